package dev.shunt.engine;

import dev.shunt.batch.PositionRange;
import dev.shunt.operator.StoreRows;
import dev.shunt.work.WorkContext;
import java.util.Iterator;
import java.util.Optional;

/** Cuts a range of a store into short ones, the last first, as stores can only be scanned forwards. They grow to the size of a batch. */
final class DescendingRanges implements Iterator<PositionRange> {
    private static final int FIRST_ROWS = 24;
    private static final int GROWTH = 3;

    private final StoreRows store;
    private final int keyWidth;
    private final WorkContext work;
    private Optional<PositionRange> remaining;
    private int rows = FIRST_ROWS;

    DescendingRanges(StoreRows store, int keyWidth, PositionRange whole, WorkContext work) {
        this.store = store;
        this.keyWidth = keyWidth;
        this.work = work;
        remaining = Optional.of(whole);
    }

    @Override
    public boolean hasNext() {
        return remaining.isPresent();
    }

    /** It may have no rows. */
    @Override
    public PositionRange next() {
        PositionRange range = remaining.orElseThrow();
        rows = Math.min(rows, work.sizes().batchRows());
        Optional<byte[]> cut = store.keyOfLast(rows, range, keyWidth, work);
        rows *= GROWTH;
        remaining = cut.map(range::before);
        return cut.map(range::from).orElse(range);
    }
}
