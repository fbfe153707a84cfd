package dev.shunt.sources;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.SourceStatus.State;
import dev.shunt.testing.Postgres;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes at a PostgreSQL origin that its stream does not tell of. In the tables of cases, {@code /} ends a transaction. */
@Tag("long")
class OriginChangesTest {
    private static final String HERE =
            "CREATE TABLE t (id INT PRIMARY KEY, v TEXT); CREATE TABLE u (id INT PRIMARY KEY);";
    private static final String COMMON = """
            CREATE TABLE u (id INT PRIMARY KEY);
            CREATE PUBLICATION shunt FOR ALL TABLES WITH (publish_via_partition_root);
            CREATE TYPE state AS ENUM ('open', 'done'); CREATE TYPE pair AS (a INT); CREATE DOMAIN states AS state[];
            """;
    private static final String NEW_PARTITION = "CREATE TABLE p1 PARTITION OF t FOR VALUES FROM (100) TO (200)";

    private static final String LEAF = """
            CREATE TABLE r (id INT PRIMARY KEY, v INT) PARTITION BY RANGE (id);
            CREATE TABLE m PARTITION OF r DEFAULT PARTITION BY RANGE (id);
            CREATE TABLE t PARTITION OF m DEFAULT; INSERT INTO t VALUES (1, 1), (2, 2);
            """;

    private static final String TWO_VALUES =
            COMMON + "CREATE TABLE t (id INT PRIMARY KEY, o INT, v INT); INSERT INTO t VALUES (1)";

    private enum Table {
        PLAIN("CREATE TABLE t (id INT PRIMARY KEY, v INT NOT NULL); INSERT INTO t VALUES (1, 1), (2, 2)"),
        PARTED("""
                CREATE TABLE t (id INT PRIMARY KEY, v INT NOT NULL) PARTITION BY RANGE (id);
                CREATE TABLE p0 PARTITION OF t FOR VALUES FROM (0) TO (100); INSERT INTO t VALUES (1, 1), (2, 2)"""),
        WIDE("CREATE TABLE t (id INT PRIMARY KEY, w INT, v INT); INSERT INTO t VALUES (1, 10, 1)"),
        ENUM("CREATE TABLE t (id INT PRIMARY KEY, v state); INSERT INTO t VALUES (1, 'open')"),
        NESTED("CREATE TABLE t (id INT PRIMARY KEY, v states); INSERT INTO t VALUES (1, '{open}')"),
        COMPOSITE("CREATE TABLE t (id INT PRIMARY KEY, v pair); INSERT INTO t VALUES (1, '(1)')");

        private final String sql;

        Table(String sql) {
            this.sql = sql;
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            PLAIN  | has the key [id]         | ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (id, v) / INSERT INTO t VALUES (1, 10)
            PLAIN  | has the key [id]         | ALTER TABLE t DROP CONSTRAINT t_pkey, REPLICA IDENTITY FULL / INSERT INTO t VALUES (1, 10)
            PLAIN  | has the key [id]         | CREATE UNIQUE INDEX i ON t (v); ALTER TABLE t REPLICA IDENTITY USING INDEX i / UPDATE t SET id = 9 WHERE id = 1
            PARTED | as its replica identity  | CREATE UNIQUE INDEX i ON p0 (v); ALTER TABLE p0 REPLICA IDENTITY USING INDEX i / UPDATE t SET id = 9 WHERE id = 1
            PLAIN  | has no v for column v    | ALTER TABLE t RENAME v TO cents; ALTER TABLE t ALTER cents TYPE BIGINT
            PARTED | unlogged                 | ALTER TABLE p0 SET UNLOGGED
            PARTED | unlogged                 | CREATE UNLOGGED TABLE p1 PARTITION OF t FOR VALUES FROM (100) TO (200)
            """)
    void whatCannotBeFollowedStopsTheSourceBeforeAnyOfItIsCommitted(Table table, String why, String changes)
            throws SQLException {
        try (FollowedServer server = follow(table)) {
            server.execute(changes.split("/", -1));
            server.await(State.STOPPED, why);
            assertThat(server.rows("t")).containsExactly("1 1", "2 2");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            PLAIN     | CREATE TABLE n (LIKE t INCLUDING ALL); INSERT INTO n VALUES (3, 3) / ALTER TABLE t RENAME TO o; ALTER TABLE n RENAME TO t
            PLAIN     | CREATE UNIQUE INDEX i ON t (v); ALTER TABLE t REPLICA IDENTITY USING INDEX i / UPDATE t SET id = 9 WHERE id = 1 / ALTER TABLE t REPLICA IDENTITY DEFAULT
            PLAIN     | ALTER TABLE t DROP CONSTRAINT t_pkey, REPLICA IDENTITY FULL / INSERT INTO t VALUES (1, 10) / DELETE FROM t WHERE v = 10 / ALTER TABLE t ADD PRIMARY KEY (id)
            PLAIN     | TRUNCATE t; INSERT INTO t VALUES (3, 3); ALTER TABLE t ALTER v TYPE INT USING v * 100
            PLAIN     | TRUNCATE t; INSERT INTO t VALUES (3, 3); ALTER TABLE t ALTER v TYPE INT USING v * 100 / ALTER TABLE t ALTER v DROP NOT NULL
            PLAIN     | INSERT INTO t VALUES (3, -1) / ALTER TABLE t ALTER v TYPE OID
            PLAIN     | ALTER TABLE t RENAME v TO o; ALTER TABLE t ADD v INT / UPDATE t SET v = 9 / ALTER TABLE t DROP v; ALTER TABLE t RENAME o TO v
            ENUM      | ALTER TYPE state RENAME VALUE 'open' TO 'pending'
            ENUM      | ALTER TYPE state ADD VALUE 'new' / INSERT INTO t VALUES (2, 'new') / ALTER TYPE state RENAME VALUE 'new' TO 'newer'
            NESTED    | ALTER TYPE state RENAME VALUE 'open' TO 'pending'
            COMPOSITE | ALTER TYPE pair ADD ATTRIBUTE b INT
            PARTED    | %s / INSERT INTO t VALUES (101, 1) / TRUNCATE p1
            PARTED    | %s; INSERT INTO t VALUES (101, 1); TRUNCATE p1
            PARTED    | BEGIN; SAVEPOINT s; %s; INSERT INTO t VALUES (101, 1); TRUNCATE p1; COMMIT
            PARTED    | TRUNCATE t; INSERT INTO t VALUES (3, 3); TRUNCATE p0
            PARTED    | %s / INSERT INTO t VALUES (101, 1) / DROP TABLE p1
            PARTED    | %s / INSERT INTO t VALUES (101, 1) / ALTER TABLE t DETACH PARTITION p1
            PARTED    | ALTER TABLE t DETACH PARTITION p0 / DELETE FROM p0 WHERE id = 1 / ALTER TABLE t ATTACH PARTITION p0 DEFAULT
            PARTED    | CREATE TABLE p1 (LIKE t, raw TEXT); INSERT INTO p1 VALUES (101, 1) / ALTER TABLE p1 DROP raw; ALTER TABLE t ATTACH PARTITION p1 DEFAULT
            PARTED    | CREATE TABLE p1 (LIKE t, raw TEXT); INSERT INTO p1 VALUES (101, 1); ALTER TABLE p1 DROP raw; ALTER TABLE t ATTACH PARTITION p1 DEFAULT
            PARTED    | CREATE TABLE p1 (LIKE t); INSERT INTO p1 VALUES (101, 1); ALTER TABLE t ATTACH PARTITION p1 DEFAULT / BEGIN; ALTER TABLE p1 ALTER v SET STATISTICS 5; ROLLBACK
            PARTED    | CREATE TABLE p1 (LIKE t); INSERT INTO p1 VALUES (101, 1) / ALTER TABLE t ATTACH PARTITION p1 DEFAULT / BEGIN; CREATE TABLE x (i SERIAL PRIMARY KEY, j TEXT UNIQUE); ALTER TABLE t DETACH PARTITION p1; ROLLBACK
            PLAIN     | TRUNCATE t; ALTER TABLE t SET UNLOGGED; INSERT INTO t VALUES (7, 7); ALTER TABLE t SET LOGGED
            PLAIN     | TRUNCATE t; INSERT INTO t VALUES (7, 7); ALTER TABLE t SET UNLOGGED; DELETE FROM t; ALTER TABLE t SET LOGGED
            NESTED    | TRUNCATE t; ALTER TABLE t SET UNLOGGED; INSERT INTO t VALUES (7, '{}'); ALTER TABLE t SET LOGGED; CLUSTER t USING t_pkey
            PARTED    | TRUNCATE t; ALTER TABLE p0 SET UNLOGGED; INSERT INTO t VALUES (7, 7); ALTER TABLE p0 SET LOGGED
            PLAIN     | CREATE TABLE r (LIKE t) PARTITION BY RANGE (id); ALTER TABLE r ATTACH PARTITION t DEFAULT / INSERT INTO t VALUES (7, 7) / ALTER TABLE r DETACH PARTITION t
            """)
    void whatChangesRowsDuringAnOutageHasTheTableCopiedAgain(Table table, String changes) throws SQLException {
        try (FollowedServer server = follow(table)) {
            server.pause();
            server.execute(changes.formatted(NEW_PARTITION).split("/", -1));
            server.declare("t", "u");
            server.catchUp();
            server.awaitSame("t");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            r                                   | ALTER TABLE m DETACH PARTITION t; DELETE FROM t WHERE id = 1; ALTER TABLE m ATTACH PARTITION t DEFAULT
            r                                   | ALTER TABLE r DETACH PARTITION m / DELETE FROM t WHERE id = 1 / ALTER TABLE r ATTACH PARTITION m DEFAULT
            t WITH (publish_via_partition_root) | ALTER PUBLICATION shunt ADD TABLE r / DELETE FROM t WHERE id = 1 / ALTER PUBLICATION shunt DROP TABLE r
            """)
    void aPartitionThatWasNotPublishedAsItselfForAWhileIsCopiedAgain(String published, String changes)
            throws SQLException {
        try (var server = new FollowedServer(HERE, LEAF + "CREATE PUBLICATION shunt FOR TABLE " + published)) {
            server.follow("t");
            server.pause();
            server.execute(changes.split("/", -1));
            server.declare("t");
            server.catchUp();
            assertThat(server.rows("t")).containsExactly("2 2");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            r                | TABLE t WHERE (id < 0)  | TABLE t                 | 3 | 3
            t WHERE (id < 5) | TABLES IN SCHEMA public | TABLES IN SCHEMA public | 7 | 2
            t WITH (publish_via_partition_root) | TABLE r WHERE (id < 0) | TABLE r | 3 | 3
            """)
    void aRowFilterThatWasAnotherForAWhileHasTheTableCopiedAgain(
            String published, String added, String dropped, int id, int rows) throws SQLException {
        try (var server = new FollowedServer(HERE, LEAF + "CREATE PUBLICATION shunt FOR TABLE " + published)) {
            server.follow("t");
            server.pause();
            server.execute(
                    "ALTER PUBLICATION shunt ADD " + added,
                    "INSERT INTO t VALUES (%d, 0)".formatted(id),
                    "ALTER PUBLICATION shunt DROP " + dropped,
                    "SELECT pg_stat_force_next_flush()");
            server.declare("t");
            server.catchUp();
            eventually(() -> assertThat(server.rows("t")).hasSize(rows));
        }
    }

    @Test
    void aRowFilterThatWasAnotherForAWhileIsNoticedWithoutStatistics() throws SQLException {
        try (var server = new FollowedServer(HERE, LEAF + "CREATE PUBLICATION shunt FOR TABLE r")) {
            server.follow("t");
            server.execute("SET track_counts = off", """
                    ALTER PUBLICATION shunt ADD TABLE t WHERE (id < 0); INSERT INTO t VALUES (3, 3);
                    ALTER PUBLICATION shunt DROP TABLE t""");
            server.catchUp();
            assertThat(server.rows("t")).hasSize(3);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            r                | TABLE t WHERE (id < 0)  | TABLE t                 | 4
            t WHERE (id < 5) | TABLES IN SCHEMA public | TABLES IN SCHEMA public | 2
            t WITH (publish_via_partition_root) | TABLE r WHERE (id < 0) | TABLE r | 4
            """)
    void soItIsEachTimeThoughTheServerCleansUpDuringTheOutage(String published, String added, String dropped, int rows)
            throws SQLException {
        try (var server = new FollowedServer(HERE, LEAF + "CREATE PUBLICATION shunt FOR TABLE " + published)) {
            server.follow("t");
            server.execute("SET track_counts = off");
            for (int id = 7; id <= 8; id++) {
                server.pause();
                server.execute(
                        "ALTER PUBLICATION shunt ADD %s; INSERT INTO t VALUES (%d, 0); ALTER PUBLICATION shunt DROP %s"
                                .formatted(added, id, dropped),
                        "CHECKPOINT",
                        "VACUUM pg_publication_rel, pg_publication_namespace");
                server.declare("t");
                server.catchUp();
            }
            assertThat(server.rows("t")).hasSize(rows);
        }
    }

    @Test
    void aRowFilterThatAnotherSchemaLiftedForAWhileHasTheTableCopiedAgain() throws SQLException {
        try (var server = new FollowedServer(HERE, Table.PLAIN.sql + """
                ; CREATE SCHEMA o; CREATE PUBLICATION shunt FOR TABLE t WHERE (id < 5), TABLES IN SCHEMA o""")) {
            server.follow("t");
            server.execute(
                    "ALTER TABLE t SET SCHEMA o; INSERT INTO o.t VALUES (7, 7); ALTER TABLE o.t SET SCHEMA public");
            server.catchUp();
            assertThat(server.rows("t")).containsExactly("1 1", "2 2");
        }
    }

    @Test
    void aPartitionIsNotCopiedForWhatHappensBesideIt() throws SQLException {
        try (var server = new FollowedServer(HERE, LEAF + "CREATE PUBLICATION shunt FOR TABLE r")) {
            server.follow("t");
            server.execute(
                    "CREATE TABLE p1 PARTITION OF m FOR VALUES FROM (100) TO (200)",
                    "ALTER TABLE r ALTER id SET STATISTICS 5",
                    "INSERT INTO r VALUES (3, 3), (101, 1)",
                    "ALTER TABLE m DETACH PARTITION p1");
            server.catchUp();
            server.awaitSame("t");
            assertThat(server.status().changes()).isEqualTo(3);
        }
    }

    @ParameterizedTest
    @CsvSource({"PLAIN, 2", "NESTED, 1"})
    void aTruncationAndALoadInOneTransactionNeedNoCopy(Table table, int rows) throws SQLException {
        try (FollowedServer server = follow(table)) {
            server.execute("CREATE TEMP TABLE kept AS TABLE t", "TRUNCATE t; INSERT INTO t TABLE kept; DELETE FROM t");
            server.catchUp();
            // Each row was copied, truncated, inserted and deleted.
            assertThat(server.status().changes()).isEqualTo(4L * rows);
        }
    }

    @Test
    void anUnloggedLoadIsNoticedThoughTheTableIsThenMoved() throws IOException, SQLException {
        try (Postgres own = Postgres.ofItsOwn();
                var server = new FollowedServer(own, HERE, COMMON + Table.PLAIN.sql)) {
            server.execute("SET allow_in_place_tablespaces = on", "CREATE TABLESPACE far LOCATION ''");
            server.follow("t");
            server.execute("""
                    TRUNCATE t; ALTER TABLE t SET UNLOGGED; INSERT INTO t VALUES (7, 7); ALTER TABLE t SET LOGGED;
                    ALTER TABLE t SET TABLESPACE far; ALTER INDEX t_pkey SET TABLESPACE far""");
            server.catchUp();
            assertThat(server.rows("t")).containsExactly("7 7");
        }
    }

    @Test
    void nothingThatFollowsAnUnannouncedChangeIsCommittedBeforeTheNewCopy() throws SQLException {
        try (FollowedServer server = follow(Table.PLAIN)) {
            Set<List<String>> states = ConcurrentHashMap.newKeySet();
            server.database.beforeCommit(() -> states.add(server.rows("t")));
            server.execute("ALTER TABLE t ALTER v TYPE INT USING v * 100; INSERT INTO t VALUES (3, 300)");
            server.awaitSame("t");
            assertThat(states).isSubsetOf(List.of(List.of("1 1", "2 2"), List.of("1 100", "2 200", "3 300")));
        }
    }

    @Test
    void aRewriteIsNoticedThoughAnotherTableIsTruncatedAllTheTime() throws SQLException {
        try (FollowedServer server = follow(Table.PLAIN)) {
            server.execute("TRUNCATE u", "ALTER TABLE t ALTER v TYPE INT USING v * 100");
            eventually(() -> {
                server.execute("TRUNCATE u", "SELECT pg_sleep(0.1)");
                assertThat(server.rows("t")).containsExactly("1 100", "2 200");
            });
        }
    }

    @Test
    void whatTheStreamDoesTellNeedsNoCopy() throws SQLException {
        try (FollowedServer server = follow(Table.PARTED)) {
            server.pause();
            server.execute(
                    "ALTER TABLE t REPLICA IDENTITY FULL; ALTER TABLE p0 REPLICA IDENTITY FULL",
                    NEW_PARTITION,
                    "INSERT INTO t VALUES (101, 1)",
                    "TRUNCATE u",
                    "TRUNCATE t, u",
                    "INSERT INTO t VALUES (3, 3), (102, 2)",
                    "TRUNCATE u",
                    "REINDEX TABLE CONCURRENTLY u",
                    "ALTER TYPE state RENAME VALUE 'open' TO 'pending'",
                    "UPDATE t SET v = 4 WHERE id = 3");
            server.declare("t", "u");
            server.catchUp();
            server.awaitSame("t");
            // Two rows were copied, three inserted, one updated and three truncated.
            assertThat(server.status().changes()).isEqualTo(9);
        }
    }

    @Test
    void aTableThatNeedsCopyAfterCopyStillMovesOn() throws SQLException {
        try (FollowedServer server = follow(Table.PARTED)) {
            eventually(() -> {
                // It waits for a copy's lock, and so tends to come just after the copy.
                server.execute("TRUNCATE p0; INSERT INTO t VALUES (3, 3)", "SELECT pg_sleep(0.1)");
                assertThat(server.rows("t")).containsExactly("3 3");
            });
        }
    }

    @Test
    void aTableThatNeedsCopyAfterCopyMovesOnThoughAnotherIsTruncatedAsOften() throws SQLException {
        try (FollowedServer server = follow(Table.PARTED)) {
            server.pause();
            server.execute("INSERT INTO t VALUES (3, 3)", "TRUNCATE p0", "INSERT INTO t VALUES (4, 4)");
            server.declare("t", "u");
            // The copy's lock is waited for here, so that the changes come just after each copy.
            eventually(() -> {
                for (int round = 0; round < 20; round++) {
                    server.execute("""
                            DO $$ BEGIN FOR i IN 1..500 LOOP
                                EXIT WHEN EXISTS (SELECT FROM pg_locks WHERE relation = 'p0'::regclass AND mode = 'AccessShareLock');
                                PERFORM pg_sleep(0.001);
                            END LOOP; TRUNCATE p0; TRUNCATE u; INSERT INTO t VALUES (4, 4); END $$""");
                }
                assertThat(server.rows("t")).containsExactly("4 4");
            });
        }
    }

    @Test
    void changesFromWhileTwoColumnsHadEachOthersNamesAreNotKept() throws SQLException {
        String swap = "ALTER TABLE t RENAME v TO x; ALTER TABLE t RENAME w TO v; ALTER TABLE t RENAME x TO w";
        try (FollowedServer server = follow(Table.WIDE)) {
            server.pause();
            server.execute(swap, "INSERT INTO t VALUES (2, 20, 2)", swap);
            server.declare("t", "u");
            server.catchUp();
            assertThat(server.rows("t")).containsExactly("1 1", "2 2");
        }
    }

    @Test
    void columnsThatOnlyTheServerHasComeAndGoWithoutACopy() throws SQLException {
        try (FollowedServer server = follow(Table.WIDE)) {
            server.pause();
            server.execute(
                    "UPDATE t SET v = 2",
                    "ALTER TABLE t ADD x INT, ALTER v SET NOT NULL",
                    "UPDATE t SET v = 3",
                    "ALTER TABLE t DROP w",
                    "UPDATE t SET v = 4");
            server.declare("t", "u");
            server.catchUp();
            assertThat(server.rows("t")).containsExactly("1 4");
            assertThat(server.status().changes()).isEqualTo(4);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE t SET v = 7; ALTER TABLE t DROP v; ALTER TABLE t ADD v INT",
                "UPDATE t SET v = 7; ALTER TABLE t RENAME v TO x; ALTER TABLE t ADD v INT",
                "ALTER TABLE t ADD x INT; UPDATE t SET x = 7; ALTER TABLE t DROP v; ALTER TABLE t RENAME x TO v",
                "ALTER TABLE t DROP o, ADD o INT; UPDATE t SET o = 7; ALTER TABLE t DROP v; ALTER TABLE t RENAME o TO v",
                "ALTER TABLE t DROP v; ALTER TABLE t RENAME o TO v; UPDATE t SET v = 7; ALTER TABLE t DROP v; ALTER TABLE t ADD v INT",
                "ALTER TABLE t RENAME v TO x; ALTER TABLE t RENAME o TO v; UPDATE t SET v = 7; ALTER TABLE t RENAME v TO o; ALTER TABLE t RENAME x TO v"
            })
    void aNewColumnHasNoValuesOfAnotherThatHadItsName(String changes) throws SQLException {
        try (var server = new FollowedServer(HERE, TWO_VALUES)) {
            server.follow("t");
            server.execute(changes);
            server.catchUp();
            assertThat(server.rows("t")).isEqualTo(server.query("SELECT id, v FROM t"));
        }
    }

    @Test
    void aChangeThatIsSeenBeforeItIsWrittenIsJudgedWhenTheStreamHasBroughtIt() throws IOException, SQLException {
        try (Postgres own = Postgres.ofItsOwn();
                var server = new FollowedServer(own, HERE, TWO_VALUES)) {
            server.follow("t");
            server.execute(
                    "ALTER SYSTEM SET wal_writer_delay = '10s'",
                    "SELECT pg_reload_conf()",
                    "UPDATE t SET o = 1",
                    "CHECKPOINT",
                    "SELECT pg_sleep(1)");
            server.execute("UPDATE t SET v = 7; ALTER TABLE t DROP v; ALTER TABLE t ADD v INT");
            // An idle source looks every 5 s.
            server.execute("SELECT pg_sleep(7)", "ALTER SYSTEM RESET wal_writer_delay", "SELECT pg_reload_conf()");
            server.catchUp();
            assertThat(server.rows("t")).isEqualTo(server.query("SELECT id, v FROM t"));
        }
    }

    @Test
    void aColumnOutsideTheServersColumnListStopsTheSource() throws SQLException {
        try (var server = new FollowedServer(HERE, """
                CREATE TABLE t (id INT PRIMARY KEY, v INT); CREATE PUBLICATION shunt FOR TABLE t (id);
                INSERT INTO t VALUES (1, 1)""")) {
            server.declare("t");
            server.await(State.STOPPED, "not published");
            assertThat(server.rows("t")).isEmpty();
        }
    }

    @Test
    void aPartitionThatALateSubtransactionMakesAndTruncatesIsNoticed() throws SQLException {
        try (FollowedServer server = follow(Table.PARTED)) {
            server.pause();
            // Each message takes a subtransaction's number, which is given up at once.
            server.execute("""
                    DO $$ BEGIN
                        FOR i IN 1..1050000 LOOP
                            BEGIN PERFORM pg_logical_emit_message(true, '', ''); RAISE SQLSTATE 'P0001';
                            EXCEPTION WHEN raise_exception THEN END;
                        END LOOP;
                        BEGIN %s; INSERT INTO t VALUES (101, 1); TRUNCATE p1; EXCEPTION WHEN raise_exception THEN END;
                    END $$""".formatted(NEW_PARTITION));
            server.declare("t", "u");
            server.catchUp();
            server.awaitSame("t");
        }
    }

    private static FollowedServer follow(Table table) throws SQLException {
        var server = new FollowedServer(HERE, COMMON + table.sql);
        server.follow("t", "u");
        return server;
    }
}
