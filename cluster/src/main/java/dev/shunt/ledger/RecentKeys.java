package dev.shunt.ledger;

import dev.shunt.database.CommitPoint;
import dev.shunt.dataflow.StoreId;
import dev.shunt.protocol.KeyBounds;
import dev.shunt.protocol.KeysRead;
import dev.shunt.protocol.KeysWritten;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The keys written lately, to refuse a write that was worked out from rows which have changed since. The newest are
 * known by their hashes, and older ones only by their bounds. Those still tell a purge of old rows from a day's new ones.
 */
final class RecentKeys {
    private static final int HASHES_KEPT = 1 << 20;
    private static final int WRITES_KEPT = 1 << 16;
    /** The oldest writes are merged so many at a time, or up to an eighth of all hashes. */
    private static final int WRITES_MERGED = 1 << 10;

    private static final int MERGED_KEPT = 1 << 11;

    /** A write has bounds for each of its tables, of up to 170 bytes. These limits are for the smallest heap, as all voters must forget alike. */
    private static final int NEWEST_BOUNDS_KEPT = 1 << 17;

    private static final int MERGED_BOUNDS_KEPT = 1 << 14;

    record Written(CommitPoint point, KeysWritten keys) {
        int boundCount() {
            return keys.bounds().size();
        }
    }

    record Saved(CommitPoint forgottenUpTo, List<Written> merged, List<Written> newest) {}

    static final Saved EMPTY = new Saved(CommitPoint.START, List.of(), List.of());

    private final ArrayDeque<Written> merged;
    private final ArrayDeque<Written> newest;
    private CommitPoint forgottenUpTo;
    private long hashCount;
    private long newestBounds;
    private long mergedBounds;
    private boolean countsBounds;

    RecentKeys(Saved saved) {
        forgottenUpTo = saved.forgottenUpTo;
        merged = new ArrayDeque<>(saved.merged);
        newest = new ArrayDeque<>(saved.newest);
        hashCount = newest.stream().mapToLong(write -> write.keys.hashCount()).sum();
        newestBounds = newest.stream().mapToLong(Written::boundCount).sum();
        mergedBounds = merged.stream().mapToLong(Written::boundCount).sum();
    }

    /** Below level 5 some voter may not count bounds, and would then find other conflicts. */
    void setFeatureLevel(int level) {
        countsBounds = level >= 5;
    }

    Saved save() {
        return new Saved(forgottenUpTo, List.copyOf(merged), List.copyOf(newest));
    }

    void add(CommitPoint point, KeysWritten keys) {
        newest.add(new Written(point, keys));
        hashCount += keys.hashCount();
        newestBounds += keys.bounds().size();
        while (hashCount > HASHES_KEPT
                || newest.size() > WRITES_KEPT
                || (countsBounds && newestBounds > NEWEST_BOUNDS_KEPT)) {
            mergeOldest();
        }
    }

    /** A read from further back than is remembered counts as a conflict. */
    boolean conflictsWith(KeysRead reads) {
        return conflicting(reads).findAny().isPresent();
    }

    /** The writes that may have changed one of these keys since it was read. */
    Stream<Written> conflicting(KeysRead reads) {
        if (reads.tables().isEmpty()) {
            return Stream.empty();
        }
        var readAt = new Long2LongOpenHashMap(reads.hashes().length);
        readAt.defaultReturnValue(Long.MAX_VALUE);
        for (int i = 0; i < reads.hashes().length; i++) {
            readAt.mergeLong(reads.hashes()[i], reads.readAt()[i], Math::min);
        }
        return reads.tables().stream()
                .flatMap(read -> after(read.earliest(), read.bounds())
                        .filter(write -> !read.listed() || mayHaveChanged(write, readAt)));
    }

    /** Whether the write at this point has not been merged with others yet. */
    boolean knowsApart(CommitPoint point) {
        return !newest.isEmpty() && point.covers(newest.getFirst().point);
    }

    /** Those of each table after its point, perhaps with others. */
    List<KeysWritten> after(Map<StoreId, CommitPoint> points) {
        return points.entrySet().stream()
                .flatMap(table -> after(table.getValue(), KeyBounds.ofWholeTable(table.getKey())))
                .map(Written::keys)
                .distinct()
                .toList();
    }

    private Stream<Written> after(CommitPoint point, KeyBounds bounds) {
        if (!point.covers(forgottenUpTo)) {
            return Stream.of(new Written(forgottenUpTo, new KeysWritten(List.of(bounds), Optional.empty())));
        }
        return Stream.concat(newest.reversed().stream(), merged.reversed().stream())
                .takeWhile(write -> !point.covers(write.point))
                .filter(write -> write.keys.overlaps(bounds));
    }

    private static boolean mayHaveChanged(Written write, Long2LongOpenHashMap readAt) {
        return write.keys
                .hashes()
                .map(hashes -> Arrays.stream(hashes).anyMatch(hash -> readAt.get(hash) < write.point.position()))
                .orElse(true);
    }

    private void mergeOldest() {
        var bounds = new KeyBounds.Builder();
        long target = hashCount - HASHES_KEPT / 8;
        long boundsTarget = countsBounds ? newestBounds - NEWEST_BOUNDS_KEPT / 8 : -1;
        CommitPoint last = CommitPoint.START;
        for (int count = 0;
                count < WRITES_MERGED && hashCount > target && newestBounds > boundsTarget && !newest.isEmpty();
                count++) {
            Written oldest = newest.remove();
            oldest.keys.bounds().forEach(bounds::add);
            hashCount -= oldest.keys.hashCount();
            newestBounds -= oldest.boundCount();
            last = oldest.point;
        }
        merged.add(new Written(last, new KeysWritten(bounds.build(), Optional.empty())));
        mergedBounds += merged.getLast().boundCount();
        if (merged.size() > MERGED_KEPT) {
            mergedBounds -= merged.getFirst().boundCount();
            forgottenUpTo = merged.remove().point;
        }
        while (countsBounds && mergedBounds > MERGED_BOUNDS_KEPT && merged.size() > 1) {
            joinTwoOldest();
        }
    }

    /** To forget them would make an old read of any table conflict. */
    private void joinTwoOldest() {
        Written first = merged.remove();
        Written second = merged.remove();
        var bounds = new KeyBounds.Builder();
        first.keys.bounds().forEach(bounds::add);
        second.keys.bounds().forEach(bounds::add);
        merged.addFirst(new Written(second.point, new KeysWritten(bounds.build(), Optional.empty())));
        mergedBounds += merged.getFirst().boundCount() - first.boundCount() - second.boundCount();
    }
}
