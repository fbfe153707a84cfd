package dev.shunt.sinks;

import dev.shunt.database.Changelog;
import dev.shunt.database.ScratchMap;
import dev.shunt.sources.sink.Halt;
import dev.shunt.subscription.Bookmark;
import java.math.BigInteger;
import java.util.function.Consumer;
import java.util.function.Function;

/** The keys that a view has, for a sink that has to check that they are unique. */
final class KeySet implements AutoCloseable {
    private final ScratchMap counts;

    KeySet(ScratchMap counts) {
        this.counts = counts;
    }

    /** Takes those at a position: the keys of the newest rows, with the changes since undone. */
    void load(Changelog log, Bookmark at, String view, Function<Object[], byte[]> keyOf) {
        at.requireWithin(
                log.bounds().orElseThrow(() -> Halt.restarting("the changelog cannot be read just now")), view);
        addAll(log.rows(), 1, keyOf);
        addAll(log.changesFrom(at.position().next()), -1, keyOf);
    }

    private void addAll(Changelog.Cursor changes, int sign, Function<Object[], byte[]> keyOf) {
        try (changes) {
            for (Changelog.Delta change = changes.next(); change != null; change = changes.next()) {
                add(keyOf.apply(change.row()), sign * change.weight());
            }
        }
    }

    /** Gives how many rows have the key now. */
    long add(byte[] key, long rows) {
        byte[] before = counts.get(key);
        long count = rows + (before == null ? 0 : new BigInteger(before).longValue());
        counts.put(key, BigInteger.valueOf(count).toByteArray());
        return count;
    }

    void forEachRepeated(Consumer<byte[]> action) {
        counts.forEach((key, count) -> {
            if (new BigInteger(count).longValue() > 1) {
                action.accept(key);
            }
        });
    }

    @Override
    public void close() {
        counts.close();
    }
}
