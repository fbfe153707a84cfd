package dev.shunt.sources.compare;

import dev.shunt.database.ScratchMap;
import dev.shunt.sources.sink.KeyWatch;
import dev.shunt.sources.sink.TableRows;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Compares a table without a key with its origin's, once. It takes only insertions. So the origin must have each row at least as often
 * as it was here before, and at most as often as it is once the stream has caught up.
 */
final class KeylessRound {
    /** No row has it, so only a truncation touches it. */
    private static final ByteBuffer NO_KEY = ByteBuffer.allocate(0);

    private enum Reading {
        HERE_BEFORE,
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
        if (difference(false).isEmpty()) {
            return new Verdict.Equal();
        } else if (waits.isOriginBehind()) {
            return new Verdict.OriginBehind();
        }
        return difference(true).<Verdict>map(Verdict.Different::new).orElseGet(Verdict.Equal::new);
    }

    private Optional<String> difference(boolean seesAllThatIsLogged) throws SQLException, InterruptedException {
        try (KeyWatch watch = here.watch(List.of(NO_KEY));
                ScratchMap counts = here.scratchMap()) {
            here.forEach(row -> count(counts, origin.digestOf(row), Reading.HERE_BEFORE));
            origin.forEachDigest(seesAllThatIsLogged, digest -> count(counts, digest, Reading.THERE));
            long extra = excess(counts, Reading.HERE_BEFORE, Reading.THERE);
            if (extra + excess(counts, Reading.THERE, Reading.HERE_BEFORE) == 0) {
                return Optional.empty();
            }
            waits.awaitStream();
            here.forEach(row -> count(counts, origin.digestOf(row), Reading.HERE_AFTER));
            long lacking = excess(counts, Reading.THERE, Reading.HERE_AFTER);
            int table = here.target().id();
            // A rejected update leaves one row of each sort, and a rejected insertion an unreadable one there.
            long excused = here.stale().isFull(table)
                    ? extra + entryOf(counts, OriginRows.UNREADABLE).getLong(offsetOf(Reading.THERE))
                    : here.stale().keys().getOrDefault(table, Set.of()).size();
            return Optional.of("%s has %d rows that are not at the origin, and lacks %d that are"
                            .formatted(here.target().name(), extra, lacking))
                    .filter(_ -> Math.max(extra, lacking) > excused && watch.isUntouched(NO_KEY));
        }
    }

    private static ByteBuffer entryOf(ScratchMap counts, ByteBuffer digest) {
        ByteBuffer entry = ByteBuffer.allocate(3 * Long.BYTES);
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

    /** How many rows the one has that the other lacks. */
    private static long excess(ScratchMap counts, Reading one, Reading other) {
        var sum = new AtomicLong();
        counts.forEach((_, bytes) -> {
            ByteBuffer entry = ByteBuffer.wrap(bytes);
            sum.addAndGet(Math.max(0, entry.getLong(offsetOf(one)) - entry.getLong(offsetOf(other))));
        });
        return sum.get();
    }

    private static int offsetOf(Reading reading) {
        return switch (reading) {
            case HERE_BEFORE -> 0;
            case THERE -> Long.BYTES;
            case HERE_AFTER -> 2 * Long.BYTES;
        };
    }
}
