package dev.shunt.sources;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.dataflow.Dataflow;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A table follows one source, then another, and then the first again. */
class ChangeOfSourceTest {
    private static final String HERE = "CREATE TABLE t (id INT PRIMARY KEY);";
    private static final String THERE = HERE + """
            CREATE TABLE other (id INT PRIMARY KEY); INSERT INTO t VALUES (1); INSERT INTO other VALUES (7);
            CREATE PUBLICATION shunt FOR ALL TABLES""";

    @Test
    void theFirstGoesOnOnlyIfTheOtherHasNotWrittenToIt() throws SQLException {
        try (var server = new FollowedServer(HERE, THERE)) {
            Map<String, SourceSpec> successor = Map.of("successor", server.spec(Map.of("t", "other")));
            server.follow("t");
            server.declare(successor);
            eventually(() -> assertThat(
                            server.sources.status(server.database.recentCatalog(), Dataflow.EMPTY, Duration.ZERO))
                    .anyMatch(status -> status.detail().contains("already holds rows")));
            server.follow("t");

            server.declare(successor);
            server.sources.reset("successor");
            eventually(() -> assertThat(server.rows("t")).containsExactly("7"));
            server.declare("t");
            server.await(State.STOPPED, "table t already holds rows");

            server.sources.reset("source");
            server.awaitSame("t");
        }
    }
}
