package dev.shunt.releases;

import static dev.shunt.testing.Postgres.execute;

import dev.shunt.sources.KafkaBroker;
import dev.shunt.testing.Postgres;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * The PostgreSQL table and the Kafka topic that a fixture's sources follow. Each source needs a file of credentials, which
 * {@link #close} deletes. So in a test they keep their positions, and never call the ports that the fixture names.
 */
final class Origins implements AutoCloseable {
    private final Connection oracle;
    private final Postgres server = Postgres.ofItsOwn();
    private final String url = server.freshUrl();
    private final Connection database = DriverManager.getConnection(url);
    private final KafkaBroker broker;
    private final Producer<String, String> producer;
    private final Path password;
    private final Path properties;
    private int next = 1;

    Origins(Path work, Connection oracle) throws IOException, SQLException, ExecutionException, InterruptedException {
        this.oracle = oracle;
        password = Files.writeString(work.resolve("orders.password"), "none\n");
        properties = Files.writeString(work.resolve("kafka.properties"), "");
        broker = new KafkaBroker(work.resolve("kafka"));
        broker.createTopic("scans", 2);
        producer = broker.producer(Map.of());
        execute(
                database,
                "CREATE TABLE orders (%s); CREATE PUBLICATION shunt FOR TABLE orders".formatted(FixtureGraph.ORDERS));
    }

    String declarations() {
        URI address = URI.create(url.substring("jdbc:".length()));
        return """
                [sources.orders_db]
                tables = { orders = "public.orders" }
                [sources.orders_db.postgres]
                url = "postgresql://%s%s"
                user = "postgres"
                publication = "shunt"
                password-file = "%s"

                [sources.scanners]
                tables = { scans = "scans" }
                [sources.scanners.kafka]
                brokers = "%s"
                format = "json"
                properties-file = "%s"
                """.formatted(address.getAuthority(), address.getPath(), password, broker.address(), properties);
    }

    /** Adds rows to both, and to the oracle, and deletes the first of them again. */
    void write(int rows) throws SQLException {
        int first = next;
        next += rows;
        String orders = """
                INSERT INTO orders SELECT n, 'item ' || n, n / 4.0 FROM generate_series(%1$d, %2$d) n;
                DELETE FROM orders WHERE id = %1$d""".formatted(first, next - 1);
        execute(database, orders);
        execute(oracle, orders);
        for (int id = first; id < next; id++) {
            send(id, "{\"id\": %d, \"depot\": \"d%d\"}".formatted(id, id % 4));
        }
        send(first, null);
        producer.flush();
        execute(
                oracle,
                "INSERT INTO scans SELECT n, 'd' || n %% 4 FROM generate_series(%d, %d) n"
                        .formatted(first + 1, next - 1));
    }

    private void send(int id, String value) {
        var _ = producer.send(new ProducerRecord<>("scans", Integer.toString(id), value));
    }

    @Override
    public void close() throws IOException, SQLException {
        producer.close();
        broker.close();
        database.close();
        server.close();
        Files.delete(password);
        Files.delete(properties);
    }
}
