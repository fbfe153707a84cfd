package dev.shunt.trace;

import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;

/**
 * Bounds the heap that values take which can be read again. Their owners hold them, in slots, so a hit takes no lock and no hash, and a value goes
 * with its owner. Safe from any thread. See journal/state-beyond-the-heap.md.
 *
 * <p>A value that is kept and soon evicted dies in the old generation, which costs more than reading it again. So a full cache takes few of those on
 * offer. The others stay in their slots until the next young collection.
 */
final class ClockCache {
    /** A smaller value takes little more than its slot and its entry would, and is always kept. */
    private static final int LEAST_COUNTED_BYTES = 512;

    /** While it is full, the hand passes one byte for so many on offer. */
    private static final int OFFERED_PER_PASSED = 8;

    private final LongSupplier allowedBytes;

    /** The hand is at the first. */
    private final ArrayDeque<Kept> ring = new ArrayDeque<>();

    private volatile long keptBytes;
    private long bytesToPass;

    /** A sweep drops the entries of owners that have been collected. */
    private int offersSinceSweep;

    static final class Slot<T> {
        private volatile T kept;
        private volatile WeakReference<T> passing;

        /** Since the hand last came by. Threads may lose each other's writes. */
        private boolean used;

        /** Null if it has to be read. */
        T get() {
            T value = kept;
            if (value == null) {
                WeakReference<T> reference = passing;
                return reference == null ? null : reference.get();
            }
            if (!used) {
                used = true;
            }
            return value;
        }
    }

    private static final class Kept extends WeakReference<Slot<?>> {
        final int bytes;

        Kept(Slot<?> slot, int bytes) {
            super(slot);
            this.bytes = bytes;
        }
    }

    ClockCache(long mostBytes) {
        this(() -> mostBytes);
    }

    /** If it is allowed less than it keeps, it gives the rest up at the next offer. */
    ClockCache(LongSupplier allowedBytes) {
        this.allowedBytes = allowedBytes;
    }

    long keptBytes() {
        return keptBytes;
    }

    <T> void offer(Slot<T> slot, T value, int bytes) {
        if (bytes < LEAST_COUNTED_BYTES) {
            slot.kept = value;
        } else if (!tryKeep(slot, value, bytes)) {
            slot.passing = new WeakReference<>(value);
        }
    }

    private synchronized <T> boolean tryKeep(Slot<T> slot, T value, int bytes) {
        if (slot.kept != null) {
            return true;
        }
        if (++offersSinceSweep > ring.size() / 4) {
            offersSinceSweep = 0;
            ring.removeIf(entry -> entry.refersTo(null));
            keptBytes = ring.stream().mapToLong(entry -> entry.bytes).sum();
        }
        long mostBytes = allowedBytes.getAsLong();
        while (keptBytes > mostBytes) {
            pass(ring.removeFirst(), false);
        }
        if (keptBytes + bytes > mostBytes) {
            bytesToPass += bytes / OFFERED_PER_PASSED;
            while (bytesToPass > 0 && !ring.isEmpty()) {
                bytesToPass -= ring.getFirst().bytes;
                pass(ring.removeFirst(), true);
            }
        }
        if (keptBytes + bytes > mostBytes) {
            return false;
        }
        slot.kept = value;
        slot.used = true;
        ring.add(new Kept(slot, bytes));
        keptBytes += bytes;
        return true;
    }

    private synchronized void pass(Kept entry, boolean sparesUsed) {
        Slot<?> slot = entry.get();
        if (sparesUsed && slot != null && slot.used) {
            slot.used = false;
            ring.add(entry);
            return;
        }
        keptBytes -= entry.bytes;
        if (slot != null) {
            slot.kept = null;
        }
    }
}
