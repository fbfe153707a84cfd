package dev.shunt.sources.connector;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.Json;
import dev.shunt.admin.SourceSpec;
import dev.shunt.algebra.SourceFile;
import dev.shunt.sources.postgres.HeartbeatQuery;
import dev.shunt.sql.GraphReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConnectorCheckTest {
    private static final String FAITHFUL = """
            connector.class=io.debezium.connector.postgresql.PostgresConnector
            database.password=sesame
            topic.prefix=shop.eu
            plugin.name=pgoutput
            provide.transaction.metadata=true
            skipped.operations=none
            notification.enabled.channels=log, sink
            notification.sink.topic.name=notes
            heartbeat.interval.ms=5000
            heartbeat.action.query=%s;
            snapshot.locking.mode=shared
            interval.handling.mode=string
            publish.via.partition.root=true
            value.converter=org.apache.kafka.connect.json.JsonConverter
            value.converter.replace.null.with.default=false
            """.formatted(HeartbeatQuery.of("dbz_publication"));

    @TempDir
    private Path folder;

    private String table = "CREATE TABLE orders (id NUMERIC PRIMARY KEY, total NUMERIC NOT NULL);";
    private final Map<String, Object> kafka = new HashMap<>(Map.of("brokers", "", "format", "debezium"));

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            skipped.operations=                               | set skipped.operations=none.
            skipped.operations=t                              | set skipped.operations=none.
            value.converter.schemas.enable=false              | set value.converter.schemas.enable=true.
            decimal.handling.mode=double                      | set decimal.handling.mode=string.
            snapshot.mode=no_data                             | set snapshot.mode=initial.
            snapshot.mode=always                              | set snapshot.mode=initial.
            snapshot.max.threads=4                            | set snapshot.max.threads=1.
            notification.enabled.channels=log                 | set notification.enabled.channels=sink.
            heartbeat.interval.ms=0                           | set heartbeat.interval.ms=1000.
            heartbeat.action.query=SELECT 'sesame'            | set heartbeat.action.query to "SELECT
            publication.name=other                            | SELECT 'other'::text AS publication
            snapshot.locking.mode=none                        | set snapshot.locking.mode=shared.
            offset.mismatch.strategy=trust_slot               | set offset.mismatch.strategy=no_validation.
            message.prefix.exclude.list=.*                    | remove message.prefix.exclude.list.
            snapshot.include.collection.list=public.other     | let public.orders through snapshot.include.collection.list
            snapshot.select.statement.overrides=public.orders | take public.orders out of snapshot.select.statement.overrides
            errors.tolerance=sesame                           | set errors.tolerance=none.
            transforms=flat                                   | remove transforms.
            column.mask.hash.SHA-256.with.salt.sesame=a.b.c   | remove column.mask.hash.SHA-256.with.salt.
            column.truncate.to.20.chars=a.b.c                 | remove column.truncate.to.20.chars.
            topic.prefix=shop.us                              | make topic.prefix fit shop.eu.public.orders
            table.include.list=public.order,public.orders_old | let public.orders through table.include.list
            table.exclude.list=a.b, public.ORD.*              | let public.orders through table.exclude.list
            schema.include.list=sales                         | let public.orders through schema.include.list
            connector.class=MySqlConnector                    | set bigint.unsigned.handling.mode=precise, snapshot.locking.mode=minimal.
            connector.class=SqlServerConnector                | no other can be checked
            """)
    void aSettingThatLosesInformationIsNamedAndNoValueIsRepeated(String setting, String advice) throws IOException {
        assertThat(check("c.properties", FAITHFUL + setting))
                .isInstanceOfSatisfying(
                        ConnectorCheck.Failed.class,
                        failed -> assertThat(failed.why()).contains(advice).doesNotContain("sesame"));
    }

    /** Users' connectors have this text. If it must change, the changelog needs an upgrade step. */
    @Test
    void theHeartbeatsQueryIsThatOfTheManualAndNeedsNoEscaping() throws IOException {
        assertThat(HeartbeatQuery.of("dbz_publication"))
                .isEqualTo(
                        Files.readString(Path.of("docs/debezium-heartbeat.sql")).strip())
                .containsOnlyOnce("dbz_publication")
                .doesNotContain("\"", "\\", "$");
    }

    @Test
    void eitherKindOfFileIsReadAndNoSecretIsKept() throws IOException {
        String json = FAITHFUL.strip()
                .replaceAll("(?m)^(.*?)=(.*)$", "\"$1\": \"$2\"")
                .replace("\n", ",")
                .replace("\"true\"", "true");
        ConnectorCheck passed = check(
                "c.properties",
                "\uFEFF" + FAITHFUL.replace("\n", " \r\n") + "transforms=\ntable.include.list=public.(a|orders)");
        assertThat(passed).isInstanceOf(ConnectorCheck.Passed.class);
        assertThat(passed.toString()).contains("shop.eu").doesNotContain("sesame");
        assertThat(check("c.json", "{" + json + "}")).isEqualTo(passed);
        assertThat(check("c.json", "\uFEFF{\"name\": \"c\", \"config\": {" + json + "}}"))
                .isEqualTo(passed);
    }

    @Test
    void aDeclarationCanStandInForTheSchemasOfDecimalsButNotOfTimes() throws IOException {
        String bare = FAITHFUL + "value.converter.schemas.enable=false";
        kafka.put("decimals", "precise");
        assertThat(check("c.properties", bare)).isInstanceOf(ConnectorCheck.Passed.class);
        kafka.put("timestamps", "micros");
        assertThat(check("c.properties", bare)).isInstanceOf(ConnectorCheck.Failed.class);
    }

    @Test
    void decimalsThatMayBeNullMustComeAsStrings() throws IOException {
        table = table.replace(" NOT NULL", "");
        assertThat(check("c.properties", FAITHFUL).toString()).contains("set decimal.handling.mode=string.");
        assertThat(check("c.properties", FAITHFUL + "decimal.handling.mode=string"))
                .isInstanceOf(ConnectorCheck.Passed.class);
    }

    @Test
    void theHeartbeatIsThatOfTheLastRelease() {
        assertThat(UUID.nameUUIDFromBytes(HeartbeatQuery.of("dbz_publication").getBytes(UTF_8)))
                .hasToString("8f75a2b0-f5b7-339b-9504-6dd7b8c8931e");
    }

    @Test
    void mysqlsConnectorMustLeaveEarlyYearsAloneIfADateIsFollowed() throws IOException {
        String mysql = FAITHFUL
                + "connector.class=MySqlConnector\nbigint.unsigned.handling.mode=precise\nsnapshot.locking.mode=\n";
        assertThat(check("c.properties", mysql)).isInstanceOf(ConnectorCheck.Passed.class);
        table = table.replace("total NUMERIC", "due DATE");
        assertThat(check("c.properties", mysql).toString()).contains("set enable.time.adjuster=false");
        assertThat(((ConnectorCheck.Failed) check("c.properties", mysql)).upgradeStep())
                .isPresent();
        assertThat(((ConnectorCheck.Failed) check("c.properties", mysql + "transforms=x")).upgradeStep())
                .isEmpty();
        assertThat(check("c.properties", mysql + "enable.time.adjuster=false"))
                .isInstanceOf(ConnectorCheck.Passed.class);
    }

    @Test
    void avroNeedsAConverterThatKeepsNullsAndFramesAsConfluents() throws IOException {
        kafka.putAll(Map.of(
                "format", "avro", "envelope", "debezium", "schema_registry", Map.of("url", "http://127.0.0.1:1")));
        String confluent = "value.converter=io.confluent.connect.avro.AvroConverter";
        String nulls = "value.converter.ignore.default.for.nullables=true";
        assertThat(check("c.properties", FAITHFUL).toString()).contains("set " + confluent + ", " + nulls + ".");
        assertThat(check("c.properties", FAITHFUL + confluent + "\n" + nulls))
                .isInstanceOf(ConnectorCheck.Passed.class);
        assertThat(check(
                                "c.properties",
                                FAITHFUL + "value.converter=io.apicurio.registry.utils.converter.AvroConverter")
                        .toString())
                .contains("as-confluent=true", "headers.enabled=false", "use-id=contentId");
    }

    @Test
    void aFileThatCannotBeParsedIsNotQuoted() throws IOException {
        assertThat(check("c.json", "{\"database.password\": sesame}"))
                .isInstanceOfSatisfying(
                        ConnectorCheck.Unknown.class,
                        unknown ->
                                assertThat(unknown.why()).contains("not JSON").doesNotContain("sesame"));
    }

    private ConnectorCheck check(String file, String text) throws IOException {
        kafka.put("connector", Files.writeString(folder.resolve(file), text).toString());
        return ConnectorCheck.of(
                Json.read(
                        Json.write(Map.of("tables", Map.of("orders", "shop.eu.public.orders"), "kafka", kafka)),
                        SourceSpec.class),
                new GraphReader()
                        .read(List.of(new SourceFile("orders.sql", table)))
                        .tables());
    }
}
