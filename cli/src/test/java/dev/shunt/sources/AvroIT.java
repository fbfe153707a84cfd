package dev.shunt.sources;

import static dev.shunt.testing.Eventually.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.SinkStatus;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.testing.LocalCluster;
import io.apicurio.registry.serde.avro.AvroKafkaDeserializer;
import io.apicurio.registry.serde.avro.AvroKafkaSerializer;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Avro through a real broker, registry, serializer and connector. The tests add to one graph, and each has its own names. */
class AvroIT {
    private static final String ID = "{'name':'id','type':'long'}";
    private static final String CONVERTER = "io.apicurio.registry.utils.converter.AvroConverter";

    @TempDir
    private static Path folder;

    private static final Map<String, String> DECLARATIONS = new TreeMap<>();
    private static Path graph;
    private static Path password;
    private static ApicurioRegistry registry;
    private static KafkaBroker broker;
    private static KafkaConnect connect;
    private static SourceRig rig;
    private static KafkaProducer<byte[], byte[]> producer;

    @BeforeAll
    static void start() throws IOException {
        registry = new ApicurioRegistry(folder.resolve("registry"));
        broker = new KafkaBroker(folder.resolve("kafka"));
        connect = new KafkaConnect(broker, folder.resolve("connect"));
        rig = new SourceRig(LocalCluster.start(folder, 1));
        graph = rig.cluster.graph(SourceRig.REJECTS.replace("rejects", "bad"));
        password = Files.writeString(folder.resolve("password"), ApicurioRegistry.PASSWORD + "\n");
        producer = new KafkaProducer<>(
                Map.of("bootstrap.servers", broker.address(), "max.in.flight.requests.per.connection", 1),
                new ByteArraySerializer(),
                new ByteArraySerializer());
        registry.awaitServing();
    }

    @AfterAll
    static void stop() {
        producer.close();
        rig.close();
        connect.close();
        broker.close();
        registry.close();
    }

    @Test
    void anImportedTableFollowsItsTopicThroughNewSchemasBadRecordsAndARegistryThatIsAway() throws Exception {
        broker.createTopic("orders", 1);
        String price = ",{'name':'price','type':{'type':'bytes','logicalType':'decimal','precision':9,'scale':2}}";
        String note = ",{'name':'note','type':['null','string'],'default':null}";
        String state = ",{'name':'state','type':'string','default':'new'}";
        sendOrder(1, record(ID + price + note, 1L, cents(150), "first"));
        sendOrder(2, record(ID + price + state + note, 2L, cents(-1), "paid", null));
        declareSource("orders", "orders", "upsert", "rejects = 'bad'", "");
        assertThat(importTables("orders")).isEqualToIgnoringWhitespace("""
                CREATE TABLE orders (id bigint NOT NULL, price numeric(9,2) NOT NULL, state text NOT NULL DEFAULT 'new',
                note text, PRIMARY KEY (id));""");
        apply();
        String orders = "SELECT id, price, state, coalesce(note, '-') FROM orders ORDER BY id";
        rig.awaitRows(orders, "1 1.50 new first", "2 -0.01 paid -");

        registry.shutGate();
        sendOrder(1, null);
        sendOrder(
                3, record(ID + price + state + note + ",{'name':'extra','type':'int'}", 3L, cents(3), "sent", null, 7));
        rig.await("orders", State.RETRYING, "cannot be reached");
        Files.writeString(password, "wrong-sesame");
        registry.openGate();
        rig.await("orders", State.RETRYING, "does not let shunt");
        Files.writeString(password, ApicurioRegistry.PASSWORD);
        rig.awaitRows(orders, "2 -0.01 paid -", "3 0.03 sent -");
        assertThat(rig.query("SELECT * FROM bad")).isEmpty();

        sendOrder(2, record(ID + ",{'name':'price','type':'string'}", 2L, "dear"));
        send("orders", null, "{\"id\": 4}".getBytes(UTF_8));
        sendOrder(5, record(ID + price + note, 5L, cents(5), null));
        send("orders", null, new byte[] {0, 0, 0, 39, 15, 1});
        sendOrder(6, record(ID + price + note, 6L, cents(6), null));
        rig.await(
                "orders",
                State.STOPPED,
                "orders, partition 0, offset 7: the schema registry " + registry.url() + " has no schema 9999");
        rig.awaitRows("SELECT id FROM orders ORDER BY id", "2", "3", "5");
        DECLARATIONS.compute("orders", (_, text) -> text.replace("user =", "reject-unknown-schemas = true, user ="));
        apply();
        rig.awaitRows(orders, "2 -0.01 paid -", "3 0.03 sent -", "5 0.05 new -", "6 0.06 new -");
        rig.awaitRows(
                "SELECT record FROM bad ORDER BY place",
                "{\"id\":2,\"price\":\"dear\"}",
                "{\"id\": 4}",
                "\\x000000270f01");

        edit("orders", "note text", "note text, extra int");
        rig.awaitRows("SELECT id, extra FROM orders WHERE extra IS NOT NULL", "3 7");

        sendOrder(3, record(ID + price + state, 3L, cents(4), "gone"));
        rig.await("orders", State.STOPPED, "a newer schema of topic orders has no note");
        rig.awaitRows("SELECT price, extra FROM orders WHERE id = 3", "0.03 7");
        assertThat(Files.readString(rig.cluster.folderOf(0).resolve("node.log")))
                .doesNotContain("sesame", "sésame");
    }

    @Test
    void debeziumsOriginIsFollowed() throws Exception {
        try (var origin = new Upstream()) {
            origin.execute("""
                    CREATE TABLE stock (id INT PRIMARY KEY, price NUMERIC(9, 2) NOT NULL, exact NUMERIC NOT NULL, day DATE, at TIMESTAMP,
                      zoned TIMESTAMPTZ, clock TIME, span INTERVAL, small SMALLINT, ratio REAL, tags TEXT[], doc JSONB, token UUID,
                      label TEXT, big TEXT);
                    ALTER TABLE stock ALTER big SET STORAGE EXTERNAL""");
            String insert = """
                    INSERT INTO stock VALUES (%d, -12.50, 1.2345, '2024-02-29', '1969-12-31 23:59:59.999999', '2024-03-01 01:02:03.5+02',
                      '23:59:59.5', '1 mon 2 days 03:00', 7, 1.1, '{a,NULL}', '{"a": [1.10]}', gen_random_uuid(), NULL, repeat('x', 9000))""";
            origin.execute(insert.formatted(1));
            connect.connect("shop", origin, converters());
            connect.awaitStreaming("shop", origin);
            declareSource(
                    "stock",
                    "shop.public.stock",
                    "debezium",
                    "",
                    "connector = '%s'\norigin = { url = '%s', user = 'postgres' }"
                            .formatted(connect.addressOf("shop"), origin.url()));
            assertThat(importTables("stock")).isEqualToIgnoringWhitespace("""
                    CREATE TABLE stock (id integer NOT NULL, price numeric(9,2) NOT NULL, exact numeric NOT NULL, day date, at timestamp,
                    zoned timestamptz, clock time, span interval, small smallint, ratio real, tags text[], doc jsonb, token uuid,
                    label text, big text, PRIMARY KEY (id));""");
            apply();
            String stock = "SELECT * FROM stock ORDER BY id";
            rig.awaitSame(origin, stock);

            origin.execute(insert.formatted(2) + "; INSERT INTO stock (id, price, exact) VALUES (3, 0, 0), (4, 0, 0)");
            origin.execute(
                    "UPDATE stock SET small = 8 WHERE id = 1; UPDATE stock SET id = 5 WHERE id = 2; DELETE FROM stock WHERE id = 4");
            rig.awaitSame(origin, stock);
            origin.execute("ALTER TABLE stock ADD later INT; UPDATE stock SET later = 1 WHERE id = 3");
            edit("stock", "big text", "big text, later int");
            rig.awaitSame(origin, stock);
            origin.execute("TRUNCATE stock; " + insert.formatted(6));
            rig.awaitSame(origin, stock);
            assertThat(rig.status("stock").state()).isEqualTo(State.STREAMING);

            origin.execute("ALTER TABLE stock ALTER label SET DEFAULT 'none'; " + insert.formatted(7));
            rig.await("stock", State.STOPPED, "column label of stock has a default");
            rig.awaitRows("SELECT id FROM stock", "6");
            connect.delete("shop");
        }
    }

    @Test
    void soIsMySqlWithItsDdl() throws Exception {
        try (var origin = new MySql(folder.resolve("mysql"), false)) {
            origin.execute("""
                    CREATE DATABASE public; USE public;
                    CREATE TABLE rates (id BIGINT UNSIGNED PRIMARY KEY, rate DECIMAL(12, 3), day DATE NOT NULL DEFAULT '2020-01-01', at DATETIME(3));
                    INSERT INTO rates VALUES (18446744073709551615, -1.5, '2024-02-29', '2024-03-01 01:02:03.456'), (1, 1, '2020-01-01', NULL)""");
            connect.connect("bank", origin, converters());
            declareSource(
                    "rates",
                    "bank.public.rates",
                    "debezium",
                    "",
                    "connector = '%s'\norigin = { url = '%s', user = 'reader', password-file = '%s' }"
                            .formatted(
                                    connect.addressOf("bank"),
                                    origin.login().get("url"),
                                    origin.login().get("password_file")));
            var _ = importTables("rates");
            apply();
            origin.execute("USE public; UPDATE rates SET id = 2, at = '1969-12-31' WHERE id = 1");
            rig.awaitRows(
                    "SELECT * FROM rates ORDER BY id",
                    "2 1.000 2020-01-01 1969-12-31 00:00:00",
                    "18446744073709551615 -1.500 2024-02-29 2024-03-01 01:02:03.456");
            origin.execute("DROP TABLE public.rates");
            rig.await("rates", State.STOPPED, "rates may have missed changes");
            connect.delete("bank");
        }
    }

    private static Map<String, String> converters() {
        var settings = new HashMap<>(Map.of(
                "key.converter", CONVERTER, "value.converter", CONVERTER, "schema.name.adjustment.mode", "avro"));
        settings.putAll(registry.clientSettings("key.converter."));
        settings.putAll(registry.clientSettings("value.converter."));
        return settings;
    }

    @Test
    void whatASinkWritesIsReadByAnotherLibraryAndByASource() throws Exception {
        define("sent", """
                CREATE TABLE kinds (id INT PRIMARY KEY, flag BOOLEAN, big BIGINT, price NUMERIC(9, 2), exact NUMERIC, ratio REAL, wide FLOAT8,
                  day DATE, clock TIME, at TIMESTAMP, zoned TIMESTAMPTZ, span INTERVAL, token UUID, doc JSONB, days DATE[], label TEXT);
                CREATE MATERIALIZED VIEW sent WITH (changelog = '1 hour') AS SELECT * FROM kinds;""");
        broker.createTopic("sent", 1);
        declareSink("sent", "");
        apply();
        write("""
                INSERT INTO kinds VALUES (1, true, -9007199254740993, 0.97, 1.500, 1.5, -2.5, '1969-12-31', '00:00:01', '1970-01-01 00:00:02',
                  '1970-01-01 01:00:03+01', '1 mon', '30313233-3435-3637-3839-616263646566', '{"a": 1}', '{1970-01-02,NULL}', 'é');
                INSERT INTO kinds (id) VALUES (2), (3)""");
        String first = """
                {'id': 1} {'id': 1, 'flag': true, 'big': -9007199254740993, 'price': 'a', 'exact': '1.500', 'ratio': 1.5, 'wide': -2.5, \
                'day': -1, 'clock': 1000000, 'at': 2000000, 'zoned': 3000000, 'span': '1 mon', \
                'token': '30313233-3435-3637-3839-616263646566', 'doc': '{\\'a\\': 1}', 'days': [1, null], 'label': 'é'}""";
        eventually(() -> assertThat(recordsOf("sent")).hasSize(3).contains(first));

        declareSource("back", "sent", "upsert", "", "");
        var _ = importTables("back");
        apply();
        write("DELETE FROM kinds WHERE id = 3");
        eventually(() -> assertThat(rig.query("SELECT * FROM back ORDER BY id"))
                .hasSize(2)
                .isEqualTo(rig.query("SELECT * FROM sent ORDER BY id")));

        // The old key's tombstone would delete the row that has the same number now, if it came second.
        edit("sent", "SELECT * FROM", "SELECT id::bigint AS id, label FROM");
        eventually(() -> assertThat(recordsOf("sent")).hasSize(8));
        assertThat(recordsOf("sent").subList(4, 6)).containsExactlyInAnyOrder("{'id': 1} null", "{'id': 2} null");
        rig.await("back", State.STOPPED, "a newer schema of topic sent has no flag");

        registry.put("/config/sent-value", "{\"compatibility\": \"BACKWARD\"}");
        edit("sent", ", label FROM", ", flag AS label FROM");
        awaitSink("sent", State.STOPPED, "refuses the view's schema for the subject sent-value");
        assertThat(recordsOf("sent")).hasSize(8);
    }

    @Test
    void aSinkWithSeveralPartitionsTakesKeysOfAnotherTypeOnlyAfterAReset() throws Exception {
        define("spread", """
                CREATE TABLE parts (id INT PRIMARY KEY);
                CREATE MATERIALIZED VIEW spread WITH (changelog = '1 hour') AS SELECT id FROM parts;""");
        broker.createTopic("spread", 2);
        declareSink("spread", "");
        apply();
        write("INSERT INTO parts SELECT generate_series(1, 20)");
        eventually(() -> assertThat(recordsOf("spread")).isNotEmpty());

        edit("spread", "SELECT id FROM", "SELECT id::bigint AS id FROM");
        awaitSink("spread", State.STOPPED, "its keys have another schema");
        assertThat(recordsOf("spread")).noneMatch(record -> record.endsWith("null"));
        assertThat(rig.cluster.shunt("reset-sink", "spread").exit()).isZero();
        awaitSink("spread", State.STREAMING, "");
    }

    @Test
    void aSinkInDebeziumsEnvelopeHasOldRowsAndGoesOnAfterAKill() throws Exception {
        define("told", """
                CREATE TABLE facts (id INT PRIMARY KEY, n INT);
                CREATE MATERIALIZED VIEW told WITH (changelog = '1 hour') AS SELECT id, n FROM facts;""");
        broker.createTopic("told", 1);
        declareSink("told", "envelope = 'debezium'");
        apply();
        var expected = new ArrayList<String>();
        change(
                "INSERT INTO facts VALUES (1, 10)",
                expected,
                "{'id': 1} {'before': null, 'after': {'id': 1, 'n': 10}, 'op': 'c'}");
        change(
                "INSERT INTO facts VALUES (2, 20)",
                expected,
                "{'id': 2} {'before': null, 'after': {'id': 2, 'n': 20}, 'op': 'c'}");

        registry.shutGate();
        ProcessHandle node = ProcessHandle.of(rig.cluster.pid(0)).orElseThrow();
        node.destroyForcibly();
        node.onExit().join();
        rig.cluster.up();
        write("UPDATE facts SET n = 11 WHERE id = 1");
        awaitSink("told", State.RETRYING, "cannot be reached");
        registry.openGate();
        change(
                "SELECT 1",
                expected,
                "{'id': 1} {'before': {'id': 1, 'n': 10}, 'after': {'id': 1, 'n': 11}, 'op': 'u'}");
        change(
                "INSERT INTO facts VALUES (3, 30)",
                expected,
                "{'id': 3} {'before': null, 'after': {'id': 3, 'n': 30}, 'op': 'c'}");
        change(
                "DELETE FROM facts WHERE id = 3",
                expected,
                "{'id': 3} {'before': {'id': 3, 'n': 30}, 'after': null, 'op': 'd'}",
                "{'id': 3} null");

        // Another view is compared with the topic, which then has the old rows.
        define(
                "other",
                "CREATE MATERIALIZED VIEW other WITH (changelog = '1 hour') AS SELECT id, least(n, 15) AS n FROM facts;");
        DECLARATIONS.compute("told", (_, text) -> text.replace("view = 'told'", "view = 'other'"));
        apply();
        change(
                "SELECT 1",
                expected,
                "{'id': 2} {'before': {'id': 2, 'n': 20}, 'after': {'id': 2, 'n': 15}, 'op': 'u'}");

        declareSource("heard", "told", "debezium", "", "follows = 'topic'");
        var _ = importTables("heard");
        apply();
        rig.awaitRows("SELECT * FROM heard ORDER BY id", "1 11", "2 15");
    }

    @Test
    void aSinkRegistersNothingForAnothersTopicOrAColumnThatAvroCannotName() throws Exception {
        broker.createTopic("taken", 1);
        send("taken", null, new byte[1]);
        define("taken", """
                CREATE TABLE things (id INT PRIMARY KEY);
                CREATE MATERIALIZED VIEW taken WITH (changelog = '1 hour') AS SELECT id, 1 AS "a b" FROM things;""");
        declareSink("taken", "");
        assertThat(tryToApply().err()).contains("column \"a b\", and Avro's names");
        edit("taken", "\"a b\"", "b");
        awaitSink("taken", State.STOPPED, "already holds records");
        assertThat(registry.get("/subjects")).doesNotContain("taken");
    }

    private static void change(String sql, List<String> expected, String... records) throws SQLException {
        write(sql);
        expected.addAll(List.of(records));
        eventually(() -> assertThat(recordsOf("told")).isEqualTo(expected));
    }

    private static void awaitSink(String name, State state, String detail) {
        eventually(() -> assertThat(rig.admin.status().sinks())
                .filteredOn(SinkStatus::name, name)
                .anyMatch(sink -> sink.state() == state && sink.detail().contains(detail)));
    }

    private static void write(String sql) throws SQLException {
        try (Connection connection = rig.cluster.connect(0);
                var statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    private static void declareSource(String table, String topic, String envelope, String own, String ofKafka) {
        DECLARATIONS.put(table, """
                [sources.%s]
                tables = { %1$s = '%s' }
                %s
                [sources.%1$s.kafka]
                envelope = '%s'
                %s
                """.formatted(table, topic, own, envelope, ofKafka) + avro());
    }

    private static void declareSink(String view, String ofKafka) {
        DECLARATIONS.put(view, """
                [sinks.%s]
                view = '%1$s'
                key = ['id']
                [sinks.%1$s.kafka]
                topic = '%1$s'
                %s
                """.formatted(view, ofKafka) + avro());
    }

    private static String avro() {
        return """
                brokers = '%s'
                format = 'avro'
                schema-registry = { url = '%s', user = '%s', password-file = '%s' }
                """.formatted(broker.address(), registry.url(), ApicurioRegistry.USER, password);
    }

    /** It tries again, as a connector may not have registered its schemas yet. */
    private static String importTables(String source) throws IOException {
        Files.writeString(graph.resolve("shunt.toml"), String.join("\n", DECLARATIONS.values()));
        List<String> command =
                List.of(Path.of("shunt").toAbsolutePath().toString(), "import", source, graph.toString());
        eventually(() -> assertThat(LocalCluster.run(folder, Map.of(), command)).matches(result -> result.exit() == 0));
        return Files.readString(graph.resolve(source + ".sql"));
    }

    private static void define(String file, String sql) throws IOException {
        Files.writeString(graph.resolve(file + ".sql"), sql);
    }

    private static void edit(String file, String old, String now) throws IOException {
        define(file, Files.readString(graph.resolve(file + ".sql")).replace(old, now));
        apply();
    }

    private static void apply() throws IOException {
        assertThat(tryToApply()).matches(result -> result.exit() == 0);
    }

    private static LocalCluster.Result tryToApply() throws IOException {
        Files.writeString(graph.resolve("shunt.toml"), String.join("\n", DECLARATIONS.values()));
        return rig.cluster.shunt("apply", graph.toString(), "--overwrite", "--yes");
    }

    private static ByteBuffer cents(long cents) {
        return ByteBuffer.wrap(BigInteger.valueOf(cents).toByteArray());
    }

    private static GenericRecord record(String fields, Object... values) {
        var record = new GenericData.Record(new Schema.Parser()
                .parse("{'type':'record','name':'R','fields':[%s]}"
                        .formatted(fields)
                        .replace('\'', '"')));
        for (int at = 0; at < values.length; at++) {
            record.put(at, values[at]);
        }
        return record;
    }

    private static void sendOrder(long id, GenericRecord value) throws Exception {
        try (var keys = new AvroKafkaSerializer<GenericRecord>();
                var values = new AvroKafkaSerializer<GenericRecord>()) {
            keys.configure(registry.clientSettings(""), true);
            values.configure(registry.clientSettings(""), false);
            send("orders", keys.serialize("orders", record(ID, id)), values.serialize("orders", value));
        }
    }

    private static void send(String topic, byte[] key, byte[] value) throws Exception {
        producer.send(new ProducerRecord<>(topic, key, value)).get();
    }

    /** Each is its key and its value, as Apicurio's deserializer reads them, with ' for ". */
    private static List<String> recordsOf(String topic) {
        var partition = new TopicPartition(topic, 0);
        var records = new ArrayList<String>();
        try (var avro = new AvroKafkaDeserializer<GenericRecord>();
                var consumer = new KafkaConsumer<>(
                        Map.<String, Object>of(
                                "bootstrap.servers", broker.address(), "isolation.level", "read_committed"),
                        new ByteArrayDeserializer(),
                        new ByteArrayDeserializer())) {
            avro.configure(registry.clientSettings(""), false);
            consumer.assign(List.of(partition));
            consumer.seekToBeginning(List.of(partition));
            long end = consumer.endOffsets(List.of(partition)).get(partition);
            while (consumer.position(partition) < end) {
                consumer.poll(Duration.ofMillis(100))
                        .forEach(each -> records.add(
                                (avro.deserialize(topic, each.key()) + " " + avro.deserialize(topic, each.value()))
                                        .replace('"', '\'')));
            }
        }
        return records;
    }
}
