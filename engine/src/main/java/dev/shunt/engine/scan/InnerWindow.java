package dev.shunt.engine.scan;

import dev.shunt.storage.StateReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The batches of a join's inner side that an outer batch may meet. Those that the next outer batch may meet too are kept,
 * unless they are many, as under a hot key, or their values are long. Then they are read again.
 */
final class InnerWindow implements AutoCloseable {
    private static final int MOST_KEPT = 32;
    private static final long MOST_KEPT_BYTES = 4 << 20;

    private final JoinSide side;
    private final StateReader state;
    private final List<KeyedBatch> kept = new ArrayList<>();
    private StoreScan scan;
    private boolean ended;
    private boolean forgotSome = true;
    private int next;
    private byte[] floor;
    private long readByEarlierScans;

    InnerWindow(JoinSide side, StateReader state) {
        this.side = side;
        this.state = state;
    }

    /** Starts again for an outer batch. No row before its floor will be wanted any more. */
    void rewind(byte[] outerFloor) {
        floor = outerFloor;
        if (forgotSome) {
            close();
            kept.clear();
            scan = StoreScan.open(side.reader(), state, floor);
            ended = false;
            forgotSome = false;
        }
        kept.removeIf(this::isBehind);
        next = 0;
    }

    private boolean isBehind(KeyedBatch batch) {
        return Arrays.compareUnsigned(batch.greatest, floor) < 0;
    }

    /** Whether no inner row is left from the last floor on. */
    boolean isExhausted() {
        return ended && kept.isEmpty() && !forgotSome;
    }

    /** The next batch that may have keys up to this one, or null. */
    KeyedBatch next(byte[] greatest) {
        if (next == kept.size() && !ended) {
            if (next > 0 && isBehind(kept.getLast())) {
                kept.remove(--next);
            }
            if (isFull()) {
                kept.clear();
                next = 0;
                forgotSome = true;
            }
            KeyedBatch batch = side.next(scan);
            ended = batch == null;
            if (!ended) {
                kept.add(batch);
            }
        }
        return next < kept.size() && Arrays.compareUnsigned(kept.get(next).floor, greatest) <= 0
                ? kept.get(next++)
                : null;
    }

    /** One batch is kept however long it is, or it would be read again for each outer batch that ends within it. */
    private boolean isFull() {
        return kept.size() == MOST_KEPT
                || (kept.size() > 1
                        && kept.stream().mapToLong(KeyedBatch::bytes).sum() > MOST_KEPT_BYTES);
    }

    long rowsRead() {
        return readByEarlierScans + (scan == null ? 0 : scan.rowsRead());
    }

    @Override
    public void close() {
        if (scan != null) {
            readByEarlierScans = rowsRead();
            scan.close();
            scan = null;
        }
    }
}
