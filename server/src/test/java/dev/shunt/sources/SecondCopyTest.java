package dev.shunt.sources;

import static dev.shunt.testing.BrokenPromise.promised;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.testing.BrokenPromise;
import dev.shunt.testing.Eventually;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One of a source's two tables is rewritten at the origin, and so is copied again. The test holds that copy up. */
class SecondCopyTest {
    private static final String TABLES =
            "CREATE TABLE small (id INT PRIMARY KEY); CREATE TABLE large (id INT PRIMARY KEY, v INT, note TEXT);";

    @Test
    @ExpectedToFail(
            value = "All of a source's tables stand still while one is copied again",
            withExceptions = BrokenPromise.class)
    void theOtherIsFollowedMeanwhile() throws SQLException, InterruptedException {
        try (var server = new FollowedServer(TABLES, TABLES + "CREATE PUBLICATION shunt FOR TABLE small, large")) {
            server.execute("INSERT INTO large SELECT generate_series(1, 5000), 1, repeat('x', 1000)");
            server.follow("small", "large");
            server.pause();
            server.execute("ALTER TABLE large ALTER v TYPE BIGINT USING v + 1");
            var copying = new AtomicBoolean();
            var released = new CompletableFuture<Void>();
            server.database.beforeLoadedRow(() -> {
                if (!copying.getAndSet(true)) {
                    released.join();
                }
            });

            List<String> meanwhile;
            try {
                server.declare("small", "large");
                Eventually.eventually(() -> assertThat(copying).isTrue());
                server.execute("INSERT INTO small VALUES (1)");
                for (int tenths = 0; tenths < 100 && server.rows("small").isEmpty(); tenths++) {
                    Thread.sleep(100);
                }
                meanwhile = server.rows("small");
            } finally {
                released.complete(null);
            }

            server.awaitSame("small");
            promised(
                    () -> assertThat(meanwhile).as("its rows after ten seconds").containsExactly("1"));
        }
    }

    /** The stream has only the insertion, just as it does in the case above. */
    @Test
    void noTransactionThatHasRewrittenTheOneShowsInTheOtherBeforeTheCopy() throws SQLException {
        try (var server = new FollowedServer(TABLES, TABLES + "CREATE PUBLICATION shunt FOR TABLE small, large")) {
            server.execute("INSERT INTO large VALUES (1, 1, 'x')");
            server.follow("small", "large");
            Set<String> states = ConcurrentHashMap.newKeySet();
            server.database.beforeCommit(() -> states.add(server.rows("small") + " " + server.rows("large")));

            server.execute("ALTER TABLE large ALTER v TYPE BIGINT USING v + 1; INSERT INTO small VALUES (1)");

            server.awaitSame("large");
            assertThat(states).contains("[] [1 1 x]").isSubsetOf("[] [1 1 x]", "[1] [1 2 x]");
        }
    }
}
