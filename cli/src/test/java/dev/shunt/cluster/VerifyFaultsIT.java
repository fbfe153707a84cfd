package dev.shunt.cluster;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.InspectionApi;
import dev.shunt.client.AdminClient;
import dev.shunt.client.ClusterUrl;
import dev.shunt.client.Inspections;
import dev.shunt.inspect.Inspection.Finding;
import dev.shunt.inspect.Inspection.Request;
import dev.shunt.inspect.Inspection.Verdict;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import dev.shunt.testing.Repeater;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;

/** Every view is right, and writes go on. Whatever happens to a node, verify may be undecided but must blame none. */
@Tag("long")
class VerifyFaultsIT {
    private static final int VIEWS = 24;
    private static final int ROWS = 250_000;

    @TempDir
    private static Path folder;

    private static LocalCluster cluster;

    @BeforeAll
    static void start() throws SQLException {
        cluster = LocalCluster.start(folder, 3);
        cluster.apply(IntStream.range(0, VIEWS)
                .mapToObj(
                        "CREATE MATERIALIZED VIEW v%1$d AS SELECT id %% (1000 + %1$d) AS k, sum(amount) AS total FROM facts GROUP BY 1;\n"
                                ::formatted)
                .collect(Collectors.joining("", "CREATE TABLE facts (id INT PRIMARY KEY, amount BIGINT);\n", "")));
        String rows = IntStream.range(0, ROWS).mapToObj("%d\t1\n"::formatted).collect(Collectors.joining());
        try (Connection connection = cluster.connect(0)) {
            connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY facts FROM STDIN", new StringReader(rows));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({"KILL, true", "KILL, false", "STOP, true", "STOP, false"})
    void aNodeFailsMidRun(String signal, boolean coordinator) throws Exception {
        eventually(() -> assertThat(cluster.status().healthy()).isTrue());
        int victim = (cluster.status().coordinator() + (coordinator ? 0 : 1)) % cluster.size();
        List<Request> requests = IntStream.range(0, VIEWS)
                .mapToObj(view -> new Request("v" + view, 1, 0, 5))
                .toList();
        var seen = new AtomicInteger();
        List<Finding> findings;
        try (var client = new AdminClient(ClusterUrl.parse(cluster.url()));
                var _ = new Repeater(round -> write((victim + 1) % cluster.size(), round))) {
            findings = Inspections.run(client, InspectionApi.VERIFY, requests, 2, _ -> {
                if (seen.incrementAndGet() == 2) {
                    cluster.signal(signal, victim);
                }
            });
        } finally {
            if (signal.equals("STOP")) {
                cluster.signal("CONT", victim);
            }
            cluster.up();
        }
        for (int view = 0; view < VIEWS; view++) {
            Finding finding = findings.get(view);
            assertThat(finding.verdict()).as("%s", finding).isNotEqualTo(Verdict.DIFFERENT);
            // Two reads that were both cut short would agree too.
            assertThat(finding.rows().compared())
                    .as("%s", finding)
                    .isEqualTo(finding.verdict() == Verdict.SAME ? 1000 + view : 0);
        }
        assertThat(findings.getLast().verdict()).isEqualTo(Verdict.SAME);
    }

    private static void write(int node, long round) {
        try (Connection connection = cluster.connect(node)) {
            Postgres.execute(connection, "UPDATE facts SET amount = amount + 1 WHERE id = " + round % ROWS);
        } catch (SQLException _) {
            // The fault may cost a write. The views are right with it or without.
        }
    }
}
