package dev.shunt.engine;

import dev.shunt.dataflow.Store;
import dev.shunt.engine.row.RowScan;
import dev.shunt.engine.store.StoreReader;
import dev.shunt.storage.StateReader;
import dev.shunt.value.Supervision;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.Iterator;

/**
 * Cuts a range of a store into short ones, the last first. Stores can only be scanned forwards, so it finds their ends by
 * halving the range of keys: the work depends on the length of the keys, and hardly on the number of rows.
 */
public final class DescendingRanges implements Iterator<KeyRange> {
    private static final int FIRST_ROWS = 64;
    private static final int MOST_ROWS = 4096;

    private final StateReader state;
    private final StoreReader keysOnly;
    private final Deque<KeyRange> remaining = new ArrayDeque<>();
    private int rowsEach = FIRST_ROWS;

    public DescendingRanges(StateReader state, Store store, KeyRange whole) {
        this.state = state;
        this.keysOnly = StoreReader.of(store, new BitSet());
        remaining.push(whole);
    }

    @Override
    public boolean hasNext() {
        return !remaining.isEmpty();
    }

    /** It may have no rows. */
    @Override
    public KeyRange next() {
        while (true) {
            Supervision.check();
            KeyRange range = remaining.pop();
            try (RowScan scan = keysOnly.scan(state, RowScan.Range.within(range.prefix(), range.from()))) {
                int rows = 0;
                while (rows <= rowsEach && scan.next() && !range.endsBefore(scan.position())) {
                    rows++;
                }
                if (rows > rowsEach) {
                    byte[] reached = scan.position();
                    byte[] middle = range.middleAfter(reached);
                    remaining.push(new KeyRange(range.prefix(), range.from(), reached));
                    remaining.push(new KeyRange(range.prefix(), reached, middle));
                    remaining.push(new KeyRange(range.prefix(), middle, range.until()));
                } else if (rows > 0 || remaining.isEmpty()) {
                    // A reader that asks for more has a filter that passes few rows.
                    rowsEach = Math.min(2 * rowsEach, MOST_ROWS);
                    return range;
                }
            }
        }
    }
}
