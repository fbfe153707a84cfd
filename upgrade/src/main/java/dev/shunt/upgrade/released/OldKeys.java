package dev.shunt.upgrade.released;

import dev.shunt.dataflow.Partitioner;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The keys written lately, by which the old log refused a write that was worked out from rows which had changed since. The newest are
 * known by their hashes, and older ones only by their bounds. Each limit here decided some outcomes, so none can change.
 */
final class OldKeys {
    private static final int LONGEST_BOUND = 48;
    private static final int HASHES_KEPT = 1 << 20;
    private static final int WRITES_KEPT = 1 << 16;
    private static final int WRITES_MERGED = 1 << 10;
    private static final int MERGED_KEPT = 1 << 11;

    /** The least and the greatest of some keys of one table, cut short. */
    record Bounds(int table, byte[] least, byte[] greatest) {
        static Bounds of(CommittedTail.RowWrite write) {
            byte[] key = Arrays.copyOf(write.key(), Math.min(write.key().length, LONGEST_BOUND));
            return new Bounds(write.table(), key, key);
        }

        /** One for each table. */
        static List<Bounds> around(Stream<Bounds> all) {
            var byTable = new LinkedHashMap<Integer, Bounds>();
            all.forEach(more -> byTable.merge(
                    more.table,
                    more,
                    (old, _) -> new Bounds(
                            old.table,
                            Arrays.compareUnsigned(old.least, more.least) <= 0 ? old.least : more.least,
                            Arrays.compareUnsigned(old.greatest, more.greatest) >= 0 ? old.greatest : more.greatest)));
            return List.copyOf(byTable.values());
        }

        boolean overlapsAny(List<Bounds> others) {
            return others.stream()
                    .anyMatch(other -> table == other.table
                            && Arrays.compareUnsigned(least, other.greatest) <= 0
                            && Arrays.compareUnsigned(other.least, greatest) <= 0);
        }

        boolean contains(Bounds other) {
            return table == other.table
                    && Arrays.compareUnsigned(least, other.least) <= 0
                    && Arrays.compareUnsigned(other.greatest, greatest) <= 0;
        }
    }

    /** Without hashes, every key within the bounds counts as written. */
    record Touched(List<Bounds> bounds, Optional<long[]> hashes) {
        static Touched by(List<CommittedTail.RowWrite> writes) {
            return new Touched(
                    Bounds.around(writes.stream().map(Bounds::of)),
                    Optional.of(writes.stream().mapToLong(OldKeys::hashOf).toArray()));
        }

        boolean overlaps(List<Bounds> others) {
            return bounds.stream().anyMatch(own -> own.overlapsAny(others));
        }

        private int hashCount() {
            return hashes.map(all -> all.length).orElse(0);
        }
    }

    /** The keys that a transaction depends on. {@code readAt} has the commit point at which each hash's key was read. */
    record Reads(List<ReadOfTable> tables, long[] hashes, long[] readAt) {}

    /** Unless they are {@code listed} among the hashes, every key within the bounds counts as read. */
    record ReadOfTable(Bounds bounds, long earliest, boolean listed) {}

    record Commit(long point, Touched keys) {}

    record SavedKeys(long forgottenUpTo, List<Commit> merged, List<Commit> newest) {}

    private final ArrayDeque<Commit> merged = new ArrayDeque<>();
    private final ArrayDeque<Commit> newest = new ArrayDeque<>();
    private long forgottenUpTo;
    private long hashCount;

    OldKeys(long forgottenUpTo) {
        this.forgottenUpTo = forgottenUpTo;
    }

    OldKeys(SavedKeys saved) {
        this(saved.forgottenUpTo);
        merged.addAll(saved.merged);
        saved.newest.forEach(commit -> add(commit.point, commit.keys));
    }

    static long hashOf(CommittedTail.RowWrite write) {
        return Partitioner.hash(write.key(), write.key().length) + write.table() * 0x9E3779B97F4A7C15L;
    }

    void add(long point, Touched keys) {
        newest.add(new Commit(point, keys));
        hashCount += keys.hashCount();
        while (hashCount > HASHES_KEPT || newest.size() > WRITES_KEPT) {
            mergeOldest();
        }
    }

    /** A read from further back than is remembered counts as a conflict. */
    boolean conflictsWith(Reads reads) {
        var readAt = new HashMap<Long, Long>();
        for (int i = 0; i < reads.hashes.length; i++) {
            readAt.merge(reads.hashes[i], reads.readAt[i], Math::min);
        }
        return reads.tables.stream()
                .anyMatch(read -> read.earliest < forgottenUpTo
                        || Stream.concat(newest.reversed().stream(), merged.reversed().stream())
                                .takeWhile(commit -> commit.point > read.earliest)
                                .filter(commit -> read.bounds.overlapsAny(commit.keys.bounds))
                                .anyMatch(commit -> !read.listed
                                        || commit.keys.hashes.isEmpty()
                                        || Arrays.stream(commit.keys.hashes.get())
                                                .anyMatch(hash ->
                                                        readAt.getOrDefault(hash, Long.MAX_VALUE) < commit.point)));
    }

    private void mergeOldest() {
        var oldest = new ArrayList<Commit>();
        long target = hashCount - HASHES_KEPT / 8;
        while (oldest.size() < WRITES_MERGED && hashCount > target && !newest.isEmpty()) {
            oldest.add(newest.remove());
            hashCount -= oldest.getLast().keys.hashCount();
        }
        List<Bounds> bounds = Bounds.around(oldest.stream().flatMap(commit -> commit.keys.bounds.stream()));
        merged.add(new Commit(oldest.getLast().point, new Touched(bounds, Optional.empty())));
        if (merged.size() > MERGED_KEPT) {
            forgottenUpTo = merged.remove().point;
        }
    }
}
