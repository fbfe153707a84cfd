package dev.shunt.sources;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;

/** Reads the bank and the meters from one node after another, and fails on half a transfer or on a step back. */
final class Watch {
    private static final String TOTALS = "SELECT money, moves, coalesce(total, 0) FROM bank, readings";

    private record Seen(long moves, long readings) {}

    private final LocalCluster cluster;
    private volatile Seen last = new Seen(0, 0);

    Watch(LocalCluster cluster) {
        this.cluster = cluster;
    }

    void look(long round) {
        String url = cluster.jdbcUrl((int) (round % cluster.size())) + "&loginTimeout=1&socketTimeout=2";
        List<String> row;
        try (Connection connection = DriverManager.getConnection(url)) {
            row = Postgres.query(connection, TOTALS).getFirst();
        } catch (SQLException _) {
            // A fault may cost an answer. That answers keep coming is for awaitProgress to check.
            return;
        }
        var seen = new Seen(Long.parseLong(row.get(1)), Long.parseLong(row.get(2)));
        assertThat(row.getFirst()).as("all the money").isEqualTo("0");
        assertThat(seen.moves).isGreaterThanOrEqualTo(last.moves);
        assertThat(seen.readings).isGreaterThanOrEqualTo(last.readings);
        last = seen;
    }

    /** Until the rows of both sources have been seen to move on, twice. */
    void awaitProgress() {
        for (int i = 0; i < 2; i++) {
            Seen before = last;
            eventually(
                    () -> assertThat(last).matches(now -> now.moves > before.moves && now.readings > before.readings));
        }
    }
}
