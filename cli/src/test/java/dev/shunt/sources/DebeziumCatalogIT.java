package dev.shunt.sources;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.SourceStatus.State;
import dev.shunt.testing.LocalCluster;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What only the origin's catalog tells of a real connector's records. Each table has a source of its own name. */
class DebeziumCatalogIT {
    private static final String CONNECTOR = "catalog";
    private static final String KEY = "7d3a91ce-52af-4e0b-9a6c-1f84e2d5ac37";
    private static final String HERE = SourceRig.REJECTS + """
            CREATE TABLE coded (id INT PRIMARY KEY, code TEXT);
            CREATE TABLE spelt (id UUID PRIMARY KEY);
            CREATE TABLE hosts (id INT PRIMARY KEY, addresses TEXT[]);
            CREATE TABLE moved (id INT PRIMARY KEY, readings FLOAT8[]);
            CREATE TABLE rates (id INT PRIMARY KEY, history NUMERIC[]);
            CREATE TABLE flags (id INT PRIMARY KEY, flag BOOLEAN);
            CREATE TABLE renamed (id INT PRIMARY KEY, n INT);
            CREATE TABLE lent (id INT PRIMARY KEY, n INT);
            CREATE TABLE recoded (id INT PRIMARY KEY, code TEXT);
            CREATE TABLE listed (id INT PRIMARY KEY, w INT);
            CREATE TABLE narrow (id VARCHAR(3) PRIMARY KEY);
            CREATE TABLE odd (id TEXT PRIMARY KEY, zero REAL, wide FLOAT8, zeros FLOAT8[], term INTERVAL, days DATE[], times TIMESTAMPTZ[], opens TEXT);
            CREATE TABLE misspelt (id INT PRIMARY KEY /* misspelt */);
            CREATE TABLE excluded (id INT PRIMARY KEY /* excluded */);
            CREATE TABLE unlisted (id INT PRIMARY KEY /* unlisted */);
            CREATE TABLE parted (id INT PRIMARY KEY /* parted */);
            CREATE TABLE aliased (id INT PRIMARY KEY /* aliased */);
            CREATE TABLE quiet (id INT PRIMARY KEY /* quiet */);
            """;
    private static final String THERE = SourceRig.REJECTS + """
            CREATE TABLE coded (id INT PRIMARY KEY, code TEXT NOT NULL UNIQUE);
            ALTER TABLE coded REPLICA IDENTITY USING INDEX coded_code_key; INSERT INTO coded VALUES (1, 'a');
            CREATE TABLE spelt (id TEXT PRIMARY KEY); INSERT INTO spelt VALUES ('KEY1'), (upper('KEY1'));
            CREATE TABLE hosts (id INT PRIMARY KEY, n INT, addresses INET[]);
            INSERT INTO hosts SELECT 1, 0, array_agg('1.0.0.0'::inet + (random() * 1e9)::int) FROM generate_series(1, 2000);
            CREATE TABLE moved (id INT PRIMARY KEY, readings FLOAT8[]);
            INSERT INTO moved SELECT 1, array_agg(random()) FROM generate_series(1, 1000); INSERT INTO moved VALUES (2, NULL);
            CREATE TABLE rates (id INT PRIMARY KEY, history NUMERIC[]); INSERT INTO rates VALUES (1, '{1.5,NaN}');
            CREATE TABLE flags (id INT PRIMARY KEY, flag BIT(1)); INSERT INTO flags VALUES (1, '1');
            CREATE TABLE renamed (id INT PRIMARY KEY, n INT); INSERT INTO renamed VALUES (1, 0);
            CREATE TABLE lent (id INT PRIMARY KEY, n INT); INSERT INTO lent VALUES (1, 0);
            CREATE TABLE recoded (id INT PRIMARY KEY, code TEXT NOT NULL UNIQUE); INSERT INTO recoded VALUES (0, 'a'), (2, 'b');
            CREATE TABLE odd (id INET PRIMARY KEY, zero REAL, wide REAL, zeros FLOAT8[], term INTERVAL, days DATE[], times TIMESTAMPTZ[], opens TIMETZ);
            INSERT INTO odd VALUES ('10.0.0.1', '-0', 0.1, '{1,-0,NULL}', '1 year -3 days 25:00:01.000005', '{2020-02-29}', ARRAY[now()], '09:00+00');
            CREATE TABLE narrow (id TEXT PRIMARY KEY); INSERT INTO narrow VALUES ('a'), ('zzzzz');
            CREATE TABLE listed (id INT PRIMARY KEY); INSERT INTO listed VALUES (1);
            CREATE TABLE misspelt (id INT PRIMARY KEY); INSERT INTO misspelt VALUES (1);
            CREATE TABLE excluded (id INT PRIMARY KEY, w INT); INSERT INTO excluded VALUES (1, 1);
            CREATE TABLE unlisted (id INT PRIMARY KEY); INSERT INTO unlisted VALUES (1);
            CREATE TABLE parted (id INT PRIMARY KEY) PARTITION BY RANGE (id);
            CREATE TABLE part PARTITION OF parted DEFAULT; INSERT INTO parted VALUES (1);
            CREATE TABLE aliased (id INT PRIMARY KEY); INSERT INTO aliased VALUES (1);
            CREATE TABLE quiet (id INT PRIMARY KEY); INSERT INTO quiet VALUES (1)""".replace("KEY1", KEY);

    @TempDir
    private static Path folder;

    private static KafkaBroker broker;
    private static KafkaConnect connect;
    private static SourceRig rig;
    private static Upstream origin;
    private static String graph = HERE;

    @BeforeAll
    static void start() throws Exception {
        broker = new KafkaBroker(folder.resolve("kafka"));
        connect = new KafkaConnect(broker, folder.resolve("connect"));
        rig = new SourceRig(LocalCluster.start(folder, 1));
        rig.cluster.apply(HERE);
        origin = new Upstream();
        origin.execute(THERE);
        leaveOut("public.excluded.w,public.unlisted.w,public.listed.w");
        connect.awaitStreaming(CONNECTOR, origin);
    }

    @AfterAll
    static void stop() throws SQLException {
        rig.close();
        connect.close();
        origin.close();
        broker.close();
    }

    @Test
    void aReplicaIdentityThatLacksTheKeyStopsTheSource() {
        follow("coded");
        rig.await("coded", State.STOPPED, "the origin's log names a row by (code)");
        assertThat(rig.query("TABLE coded")).isEmpty();
    }

    @Test
    void twoTextsDoNotBecomeOneKey() {
        follow("spelt");
        rig.await("spelt", State.STOPPED, "may be another row's");
    }

    @Test
    void aNullThatMayStandForAnArrayIsNotTakenForOne() {
        follow("hosts", "moved", "rates");
        origin.execute("UPDATE moved SET id = 3 WHERE id = 2");
        rig.awaitRows("SELECT id FROM moved UNION ALL SELECT id FROM hosts ORDER BY 1", "1", "1", "3");
        origin.execute("UPDATE hosts SET n = 1; UPDATE moved SET id = 9 WHERE id = 1");
        rig.await("hosts", State.STOPPED, "whether it is NULL or unchanged");
        rig.await("moved", State.STOPPED, "whether it is NULL or unchanged");
        rig.await("rates", State.STOPPED, "holds NaN");
    }

    @Test
    void aBitCanBeSetToNull() {
        follow("flags");
        rig.awaitRows("SELECT count(*), count(flag) FROM flags", "1 1");
        origin.execute("UPDATE flags SET flag = NULL");
        rig.awaitRows("SELECT count(*), count(flag) FROM flags", "1 0");
    }

    @Test
    void aTableThatHadAnotherNameBetweenTwoHeartbeatsStopsTheSource() {
        follow("renamed");
        origin.execute(
                "ALTER TABLE renamed OWNER TO pg_monitor; GRANT SELECT ON renamed TO PUBLIC; UPDATE renamed SET n = 1");
        rig.awaitRows("TABLE renamed", "1 1");
        origin.execute("ALTER TABLE renamed RENAME TO work; UPDATE work SET n = 2; ALTER TABLE work RENAME TO renamed");
        rig.await("renamed", State.STOPPED, "it had another name or schema for a while");
        assertThat(rig.query("SELECT n FROM renamed")).containsExactly(List.of("1"));
    }

    @Test
    void soDoesOneWhoseSchemaHadButNotIfNothingWasWrittenMeanwhile() {
        follow("lent");
        rig.awaitRows("TABLE lent", "1 0");
        origin.execute("""
                ALTER TABLE lent OWNER TO pg_monitor; ALTER TABLE lent OWNER TO postgres; GRANT USAGE ON SCHEMA public TO pg_monitor;
                ALTER TABLE lent RENAME TO away; ALTER TABLE away RENAME TO lent; UPDATE lent SET n = 1""");
        rig.awaitRows("TABLE lent", "1 1");
        origin.execute("""
                ALTER SCHEMA public RENAME TO away; UPDATE away.lent SET n = 2; ALTER SCHEMA away RENAME TO public;
                INSERT INTO lent VALUES (2, 2)""");
        rig.await("lent", State.STOPPED, "it had another name or schema for a while");
        assertThat(rig.query("TABLE lent")).containsExactly(List.of("1", "1"));
    }

    @Test
    void aColumnOfARareTypeSettlesADoubtAsAnyOther() {
        follow("odd");
        rig.await("odd", State.STREAMING, "");
        origin.execute("""
                INSERT INTO odd SELECT '10.0.0.2', zero, wide, zeros, term, days, times, opens FROM odd;
                ALTER TABLE odd OWNER TO pg_monitor""");
        rig.awaitRows("SELECT count(*) FROM odd", "2");
        origin.execute("GRANT USAGE ON SCHEMA public TO PUBLIC; DELETE FROM odd WHERE id = '10.0.0.2'");
        rig.awaitRows("SELECT count(*) FROM odd", "1");
        origin.execute(
                "ALTER TABLE odd RENAME TO even; UPDATE even SET opens = '10:00+00'; ALTER TABLE even RENAME TO odd");
        rig.await("odd", State.STOPPED, "has other values at the origin, in opens");
    }

    @Test
    void aReplicaIdentityThatIsChangedBackDeletesNoOtherRow() {
        follow("recoded");
        rig.awaitRows("SELECT count(*) FROM recoded", "2");
        origin.execute("""
                ALTER TABLE recoded REPLICA IDENTITY USING INDEX recoded_code_key; DELETE FROM recoded WHERE id = 2;
                ALTER TABLE recoded REPLICA IDENTITY DEFAULT""");
        rig.await("recoded", State.STOPPED, "another replica identity for a while");
        assertThat(rig.query("TABLE recoded")).hasSize(2);
    }

    @Test
    void aColumnIsNotNullInOlderRowsJustBecauseTheirRecordsLackIt() {
        String[] tables = {"excluded", "unlisted", "parted", "aliased"};
        follow(tables);
        origin.execute("""
                ALTER TABLE listed ADD w INT; UPDATE listed SET w = 1;
                ALTER TABLE unlisted ADD w INT; INSERT INTO unlisted VALUES (2, 2);
                ALTER TABLE parted ADD w INT DEFAULT 5; ALTER TABLE parted ALTER w DROP DEFAULT;
                ALTER TABLE aliased ADD x INT; UPDATE aliased SET x = 1; ALTER TABLE aliased RENAME x TO w""");
        rig.awaitRows("SELECT count(*) FROM unlisted", "2");
        connect.stop(CONNECTOR);
        leaveOut("public.other.w");
        connect.resume(CONNECTOR);
        for (String table : tables) {
            origin.execute("INSERT INTO " + table + " VALUES (3, 3)");
        }
        for (String table : tables) {
            rig.awaitRows("SELECT max(id) FROM " + table, "3");
        }
        addColumnTo(tables);
        for (String table : tables) {
            rig.await(table, State.STOPPED, "lack column w");
        }

        // It has never seen the list that left its column out.
        follow("listed");
        rig.await("listed", State.STOPPED, "lack column w");
        assertThat(rig.query("TABLE listed")).isEmpty();
    }

    @Test
    void itIsIfTheOriginHasAddedItSoThoughNoRecordHasItYet() {
        follow("quiet");
        origin.execute("INSERT INTO quiet VALUES (2); ALTER TABLE quiet ADD w INT");
        rig.awaitRows("SELECT count(*) FROM quiet", "2");
        addColumnTo("quiet");
        origin.execute("DELETE FROM quiet WHERE id = 2");
        rig.awaitSame(origin, "TABLE quiet");
    }

    @Test
    void alsoIfItWasRenamedAfterThat() {
        follow("misspelt");
        origin.execute("ALTER TABLE misspelt ADD x INT; INSERT INTO misspelt VALUES (2)");
        rig.awaitRows("SELECT count(*) FROM misspelt", "2");
        origin.execute("ALTER TABLE misspelt RENAME x TO w; INSERT INTO misspelt VALUES (3, 3)");
        rig.awaitRows("SELECT count(*) FROM misspelt", "3");
        addColumnTo("misspelt");
        rig.awaitSame(origin, "TABLE misspelt ORDER BY id");
    }

    @Test
    void aRowThatWasRejectedForItsKeyComesOnceThatIsWidened() {
        rig.declare(Map.of("narrow", connect.source(CONNECTOR, origin.login(), Optional.of("rejects"), "narrow")));
        rig.awaitRows("TABLE narrow", "a");
        graph = graph.replace("VARCHAR(3)", "VARCHAR(9)");
        rig.cluster.apply(graph);
        rig.awaitSame(origin, "TABLE narrow ORDER BY id");
    }

    private static void leaveOut(String columns) {
        connect.connect(CONNECTOR, origin, Map.of("decimal.handling.mode", "string", "column.exclude.list", columns));
    }

    private static void addColumnTo(String... tables) {
        for (String table : tables) {
            graph = graph.replace("/* " + table + " */", ", w INT");
        }
        var _ = rig.cluster.shunt("apply", rig.cluster.graph(graph).toString(), "--yes");
    }

    private static void follow(String... tables) {
        rig.declare(Stream.of(tables)
                .collect(Collectors.toMap(
                        table -> table, table -> connect.source(CONNECTOR, origin.login(), Optional.empty(), table))));
    }
}
