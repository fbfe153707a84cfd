package dev.shunt.sources.postgres;

import dev.shunt.admin.SourceSpec;
import dev.shunt.estimate.OriginSpeed;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.Target;
import java.net.SocketTimeoutException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;

/** Times a table's first ranges, as a {@link TableFill} would read them. */
public final class RangeSample {
    private static final Duration ENOUGH = Duration.ofMillis(500);
    private static final int MOST_ROWS = 25_600;

    private List<String> after = List.of();
    private int rows;

    private RangeSample() {}

    public static OriginSpeed of(SourceSpec.Postgres spec, String table, Target target, long maxRecordBytes) {
        try (var server = new Server(spec)) {
            Origin origin = Origin.find(server, table, target);
            try (var ranges = new KeyRanges(server, origin, maxRecordBytes)) {
                return new RangeSample().time(ranges, origin.columns());
            }
        } catch (SQLException | Halt _) {
            return OriginSpeed.UNKNOWN;
        }
    }

    private OriginSpeed time(KeyRanges ranges, List<String> columns) throws SQLException {
        ranges.giveUpOnSilence();
        long start = System.nanoTime();
        try {
            for (int limit = 100, asked = 0;
                    limit <= MOST_ROWS && rows == asked && System.nanoTime() - start < ENOUGH.toNanos();
                    limit *= 4) {
                asked += limit;
                boolean wasUnlocked = ranges.scan(after, limit, row -> {
                    after = ranges.keyOf(row, columns);
                    rows++;
                });
                if (!wasUnlocked) {
                    return OriginSpeed.UNKNOWN;
                }
            }
        } catch (SQLException e) {
            if (!(e.getCause() instanceof SocketTimeoutException)) {
                throw e;
            }
        }
        return new OriginSpeed((System.nanoTime() - start) / 1e9 / Math.max(1, rows), OptionalLong.empty());
    }
}
