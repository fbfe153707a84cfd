package dev.shunt.engine;

import dev.shunt.batch.PositionRange;
import dev.shunt.operator.StoreRows;
import dev.shunt.work.WorkContext;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;

/** Cuts a range of a store into short ones, the last first, as stores can only be scanned forwards. It cuts only the part that is next. */
final class DescendingRanges implements Iterator<PositionRange> {
    private static final int PARTS = 16;

    private record Part(PositionRange range, long rows) {}

    private final StoreRows store;
    private final int keyWidth;
    private final WorkContext work;
    private final Deque<Part> remaining = new ArrayDeque<>();

    DescendingRanges(StoreRows store, int keyWidth, PositionRange whole, WorkContext work) {
        this.store = store;
        this.keyWidth = keyWidth;
        this.work = work;
        remaining.push(new Part(whole, store.storedRows()));
    }

    @Override
    public boolean hasNext() {
        return !remaining.isEmpty();
    }

    /** It may have no rows. */
    @Override
    public PositionRange next() {
        while (remaining.getFirst().rows() > work.sizes().batchRows()) {
            Part last = remaining.pop();
            long rows = Math.ceilDiv(last.rows(), PARTS);
            store.split(last.range(), keyWidth, rows, work).forEach(range -> remaining.push(new Part(range, rows)));
        }
        return remaining.pop().range();
    }
}
