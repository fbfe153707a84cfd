package dev.shunt.storage.state;

import static dev.shunt.storage.state.StateResources.BYTES_LEFT_TO_THE_LOG;
import static dev.shunt.storage.state.StateResources.LEAST_FREE_BESIDE_BUILDS;
import static dev.shunt.storage.state.StateResources.LEAST_FREE_DISK_BYTES;

import dev.shunt.storage.ReserveReachedException;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * The room on one node's disk that is promised and not yet written. Copies, merges, spares and migrations would otherwise each count
 * on the same free bytes. Safe from any thread. See journal/one-account-of-the-disk.md.
 */
public final class DiskAccount {
    /** A merge gives up here, a little before writers would be refused for it. */
    private static final long LEAST_FREE_BESIDE_MERGES = (LEAST_FREE_DISK_BYTES + LEAST_FREE_BESIDE_BUILDS) / 2;

    /** The most urgent first. Each gives way to those before it, and only checkpoints go before migrations. */
    private enum Purpose {
        CHECKPOINT,
        MERGE,
        THIRD_COPY
    }

    private final LongSupplier freeBytes;
    private final Map<Purpose, Long> promised = new EnumMap<>(Purpose.class);
    private volatile long ofMigrations;

    public DiskAccount(LongSupplier freeBytes) {
        this.freeBytes = freeBytes;
    }

    /** Promised or not. */
    public long freeBytes() {
        return freeBytes.getAsLong();
    }

    /** The coordinator keeps this figure, as writers must leave it too. */
    public void reserveForMigrations(long bytes) {
        ofMigrations = bytes;
    }

    /** For a checkpoint's files on a replica that holds the one before. They are never refused, as only an install frees room. */
    public synchronized Promise forACheckpoint(long bytes) {
        return new Promise(Purpose.CHECKPOINT, bytes, Long.MIN_VALUE);
    }

    /** For what checkpoints wait for, but could have elsewhere or later: a second copy, a spare's files, or those that go ahead. */
    public Optional<Promise> besideCheckpoints(long bytes) {
        return promise(Purpose.CHECKPOINT, bytes, LEAST_FREE_DISK_BYTES, BYTES_LEFT_TO_THE_LOG);
    }

    /** For a second copy that replaces older files. It may stop writers until it has freed those, as they would else wait for ever. */
    public Optional<Promise> forASecondCopyAgain(long bytes) {
        return promise(Purpose.CHECKPOINT, bytes, BYTES_LEFT_TO_THE_LOG, BYTES_LEFT_TO_THE_LOG);
    }

    /**
     * For what frees about as much when it ends: a merge, or the files that a third copy has missed. On a disk that is nearly full
     * these still get a quarter of what is left, as only they can free more.
     */
    public Optional<Promise> forAMerge(long bytes) {
        return promise(Purpose.MERGE, bytes, LEAST_FREE_BESIDE_BUILDS, LEAST_FREE_BESIDE_MERGES)
                .or(() ->
                        promise(Purpose.MERGE, bytes, 3 * (bytes + promisedTo(Purpose.MERGE)), BYTES_LEFT_TO_THE_LOG));
    }

    /** For a third copy that replaces older files. Nothing else frees those, so it may go down to the line at which writers stop. */
    public Optional<Promise> forAThirdCopyAgain(long bytes) {
        return forAMerge(bytes).or(() -> promise(Purpose.MERGE, bytes, LEAST_FREE_DISK_BYTES, LEAST_FREE_DISK_BYTES));
    }

    /** Its room is gone for good, so it must leave enough for the largest merge too. */
    public Optional<Promise> forAThirdCopy(long bytes, long largestMergeBytes) {
        return promise(
                Purpose.THIRD_COPY, bytes, LEAST_FREE_BESIDE_BUILDS + largestMergeBytes, LEAST_FREE_BESIDE_BUILDS);
    }

    /** It must leave {@code toBegin} now, and {@code toGoOn} for as long as it runs. */
    private Optional<Promise> promise(Purpose purpose, long bytes, long toBegin, long toGoOn) {
        long free = freeBytes();
        synchronized (this) {
            return roomLeftBy(purpose, free) - bytes >= toBegin
                    ? Optional.of(new Promise(purpose, bytes, toGoOn))
                    : Optional.empty();
        }
    }

    /** Once all that is as urgent has been written. */
    private synchronized long roomLeftBy(Purpose purpose, long free) {
        long left = purpose == Purpose.CHECKPOINT ? free : free - ofMigrations;
        for (Purpose other : Purpose.values()) {
            left -= other.compareTo(purpose) <= 0 ? promisedTo(other) : 0;
        }
        return left;
    }

    private synchronized long promisedTo(Purpose purpose) {
        return promised.getOrDefault(purpose, 0L);
    }

    /** Room for one piece of work, until that is written or this is closed. */
    public final class Promise implements AutoCloseable {
        private final Purpose purpose;
        private final long leastLeft;
        private long unwritten;

        private Promise(Purpose purpose, long bytes, long leastLeft) {
            this.purpose = purpose;
            this.leastLeft = leastLeft;
            unwritten = bytes;
            promised.merge(purpose, bytes, Long::sum);
        }

        /** @throws ReserveReachedException if something more urgent, or another program, has taken the room for the rest */
        public void wrote(long bytes) throws ReserveReachedException {
            release(bytes);
            if (roomLeftBy(purpose, freeBytes()) < leastLeft) {
                throw new ReserveReachedException();
            }
        }

        private void release(long bytes) {
            synchronized (DiskAccount.this) {
                long released = Math.min(bytes, unwritten);
                unwritten -= released;
                promised.merge(purpose, -released, Long::sum);
            }
        }

        @Override
        public void close() {
            release(Long.MAX_VALUE);
        }
    }
}
