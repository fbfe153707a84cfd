package dev.shunt.trace;

import dev.shunt.value.Supervision;
import dev.shunt.work.WorkContext;
import java.util.BitSet;

/**
 * Holds the blocks that one step of a cursor reads from files. They are copied here before they are checked, so the bytes that pass the
 * checksum are the bytes that are decoded. A step keeps none of them, so all cursors of a thread use the same array.
 */
final class BlockBuffer {
    /** A step takes about this much from each run, or else one row. */
    static final int STEP_BYTES = 384 << 10;

    private static final int MOST_KEPT_BYTES = 512 << 10;
    private static final ThreadLocal<byte[]> KEPT = ThreadLocal.withInitial(() -> new byte[8 << 10]);

    /** Less than this is not worth the pool's lock. */
    private static final int UNCHARGED_BYTES = 1 << 20;

    /** Only a long row makes a block this large. */
    private static final int LONG_BLOCK_BYTES = 128 << 10;

    /** They are fetched with a block. Any other can still be read, at the price of a further access. */
    final BitSet columns;

    private final WorkContext.Reservation memory;
    private byte[] bytes;
    private int used;
    private long needed;
    private long charged;

    /** For a reader of little but keys. */
    BlockBuffer(WorkContext work) {
        this(work, new BitSet());
    }

    BlockBuffer(WorkContext work, BitSet columns) {
        memory = work.newReservation();
        this.columns = columns;
    }

    /** Ends a step. A cursor that is abandoned between steps thus holds no memory. */
    void clear() {
        bytes = null;
        used = 0;
        needed = 0;
        charged = 0;
        memory.close();
    }

    /** Returns where in the {@link #array} there is room for a block. */
    int allocate(int length) {
        if (length >= LONG_BLOCK_BYTES) {
            Supervision.beforeLongRead(length);
        }
        bytes = bytes == null ? KEPT.get() : bytes;
        if (length > bytes.length - used) {
            int capacity = Math.max(length, (int) Math.min(MOST_KEPT_BYTES, 4L * bytes.length));
            boolean kept = capacity <= MOST_KEPT_BYTES && capacity > KEPT.get().length;
            charge(kept ? 0 : capacity);
            bytes = new byte[capacity];
            used = 0;
            if (kept) {
                KEPT.set(bytes);
            }
        }
        used += length;
        return used - length;
    }

    byte[] array() {
        return bytes;
    }

    /** Counts memory that this step needs. */
    void charge(long more) {
        needed += more;
        if (needed > charged + UNCHARGED_BYTES) {
            memory.resize(needed);
            charged = needed;
        }
    }
}
