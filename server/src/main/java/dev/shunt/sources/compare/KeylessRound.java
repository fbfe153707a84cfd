package dev.shunt.sources.compare;

import dev.shunt.database.ScratchMap;
import dev.shunt.sources.sink.KeyWatch;
import dev.shunt.sources.sink.StaleRows;
import dev.shunt.sources.sink.TableRows;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Compares a table without a key with its origin's, once. It takes only insertions. So the origin must have each row at least as often
 * as it was here before, and at most as often as it is once the stream has caught up.
 */
final class KeylessRound {
    /** No row has it, so only a truncation touches it. */
    private static final ByteBuffer NO_KEY = ByteBuffer.allocate(0);

    private enum Reading {
        HERE_BEFORE,
        THERE_UNCOMMITTED,
        THERE,
        HERE_AFTER
    }

    private final TableRows here;
    private final OriginRows origin;
    private final Waits waits;

    KeylessRound(TableRows here, OriginRows origin, Waits waits) {
        this.here = here;
        this.origin = origin;
        this.waits = waits;
    }

    Verdict run() throws SQLException, InterruptedException {
        if (difference(List.of(Sight.COMMITTED)).isEmpty()) {
            return new Verdict.Equal();
        } else if (waits.isOriginBehind()) {
            return new Verdict.OriginBehind();
        }
        waits.pace().noteConfirming(true);
        return difference(origin.sights()).<Verdict>map(Verdict.Different::new).orElseGet(Verdict.Equal::new);
    }

    private Optional<String> difference(List<Sight> sights) throws SQLException, InterruptedException {
        try (KeyWatch watch = here.watch(List.of(NO_KEY));
                ScratchMap counts = here.scratchMap()) {
            here.forEach(row -> count(counts, origin.digestOf(row), Reading.HERE_BEFORE));
            for (Sight sight : sights) {
                Reading reading = sight == Sight.COMMITTED ? Reading.THERE : Reading.THERE_UNCOMMITTED;
                origin.forEachDigest(sight, digest -> count(counts, digest, reading));
            }
            long extra = excess(counts, Reading.HERE_BEFORE, Reading.THERE, Reading.THERE_UNCOMMITTED);
            if (extra + excess(counts, Reading.THERE, Reading.HERE_BEFORE) == 0) {
                return Optional.empty();
            }
            waits.awaitStream();
            here.forEach(row -> count(counts, origin.digestOf(row), Reading.HERE_AFTER));
            long lacking = excess(counts, Reading.THERE, Reading.HERE_AFTER);
            // If the rejects were not counted, any extra row may be that of a rejected update or deletion.
            StaleRows.Excuses excused = here.stale()
                    .excusesOf(here.target().id())
                    .orElseGet(() -> new StaleRows.Excuses(
                            extra,
                            extra + entryOf(counts, OriginRows.UNREADABLE).getLong(offsetOf(Reading.THERE))));
            return Optional.of("%s has %d rows that are not at the origin, and lacks %d that are"
                            .formatted(here.target().name(), extra, lacking))
                    .filter(_ -> (extra > excused.extra() || lacking > excused.lacking()) && watch.isUntouched(NO_KEY));
        }
    }

    private static ByteBuffer entryOf(ScratchMap counts, ByteBuffer digest) {
        ByteBuffer entry = ByteBuffer.allocate(Reading.values().length * Long.BYTES);
        Optional.ofNullable(counts.get(digest.array())).ifPresent(entry::put);
        return entry;
    }

    private static void count(ScratchMap counts, ByteBuffer digest, Reading reading) {
        ByteBuffer entry = entryOf(counts, digest);
        counts.put(
                digest.array(),
                entry.putLong(offsetOf(reading), entry.getLong(offsetOf(reading)) + 1)
                        .array());
    }

    /** How many rows the one has that each of the others lacks. */
    private static long excess(ScratchMap counts, Reading one, Reading... others) {
        var sum = new AtomicLong();
        counts.forEach((_, bytes) -> {
            ByteBuffer entry = ByteBuffer.wrap(bytes);
            long most = Stream.of(others)
                    .mapToLong(other -> entry.getLong(offsetOf(other)))
                    .max()
                    .orElse(0);
            sum.addAndGet(Math.max(0, entry.getLong(offsetOf(one)) - most));
        });
        return sum.get();
    }

    private static int offsetOf(Reading reading) {
        return switch (reading) {
            case HERE_BEFORE -> 0;
            case THERE -> Long.BYTES;
            case HERE_AFTER -> 2 * Long.BYTES;
            case THERE_UNCOMMITTED -> 3 * Long.BYTES;
        };
    }
}
