package dev.shunt.engine.store;

import dev.shunt.batch.RowOrder;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.row.RowScan;
import dev.shunt.engine.segment.Segment;
import dev.shunt.engine.segment.SegmentCatalog;
import dev.shunt.engine.segment.SegmentCursor;
import dev.shunt.storage.StateReader;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.RowCodec;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;

/**
 * An index or a check: the sum of its segment, if a build left one, and its own entries. Among those each key has a
 * {@link KeyHead}, which holds its rows if they are few. A row's position is its key and then the exact row. The key
 * columns appear in both, as their ordered form loses a numeric's scale.
 *
 * <p>A ranking lies in the same way, with its order as a part of the key, and with no heads.
 */
public final class MultisetLayout implements StoreReader {
    final int space;
    final int keyWidth;
    final boolean hasHeads;
    private final StoreId store;
    private final NeededColumns needed;

    /** The order of a segment that has so many columns. */
    private final IntFunction<RowOrder> orders;

    private final Map<Integer, RowOrder> ordersByWidth = new ConcurrentHashMap<>();

    MultisetLayout(StoreId store, int keyWidth, BitSet columns) {
        this(store, keyWidth, columns, true, width -> RowOrder.byKey(keyWidth).thenByRow(width));
    }

    MultisetLayout(StoreId store, int keyWidth, BitSet columns, boolean hasHeads, IntFunction<RowOrder> orders) {
        this.store = store;
        this.space = store.number();
        this.keyWidth = keyWidth;
        this.needed = new NeededColumns(columns);
        this.hasHeads = hasHeads;
        this.orders = orders;
    }

    RowOrder order(int width) {
        return ordersByWidth.computeIfAbsent(width, orders::apply);
    }

    void writePosition(ByteWriter writer, Object[] row) {
        for (int column = 0; column < keyWidth; column++) {
            KeyCodec.write(writer, row[column]);
        }
        RowCodec.writeRow(writer, row);
    }

    /** Whether each value of the first {@code columns} key columns has one head. */
    public boolean hasHeadsBy(int columns) {
        return columns == keyWidth;
    }

    /** Whether a row as it was fed, which may be null, can stand for the decoded one. */
    boolean suffices(Object[] fed) {
        return fed != null && fed.length >= needed.width();
    }

    /** Decodes the row that follows the key in a position. */
    Object[] row(byte[] position, int keyLength) {
        ByteReader reader = new ByteReader(position, keyLength);
        int width = reader.readVarInt();
        return needed.decodeInto(new Object[needed.width()], reader, width);
    }

    Object[] row(SegmentCursor segment) {
        var row = new Object[needed.width()];
        for (int column = 0; column < row.length; column++) {
            row[column] = needed.contains(column) ? segment.get(column) : null;
        }
        return row;
    }

    /** Null if the store has no segment. */
    public SegmentCursor segment(StateReader state, boolean sweep) {
        List<Segment> segments = SegmentCatalog.read(state, store);
        if (segments.isEmpty()) {
            return null;
        }
        Segment segment = segments.getFirst();
        RowOrder order = order(segment.width());
        return sweep ? segment.sweep(state, order) : segment.probe(state, order);
    }

    /** What has changed since the segment was built. A count may be negative. */
    public RowScan changes(StateReader state, RowScan.Range range) {
        return new CountedEntries(this, state, range);
    }

    @Override
    public RowScan scan(StateReader state, RowScan.Range range) {
        SegmentCursor segment = segment(state, range.isSweep());
        return new MultisetScan(this, new CountedEntries(this, state, range), segment, range);
    }

    /**
     * Fetches the heads of some whole keys at once. The result scans the key with a given index, or gives null if that
     * key's rows are spread. Each scan must be done with before the next is asked for.
     */
    public IntFunction<RowScan> fetch(StateReader state, List<byte[]> keys) {
        byte[][] heads = state.getAll(space, keys);
        SegmentCursor segment = segment(state, false);
        return index -> {
            byte[] key = keys.get(index);
            var head = new KeyHead(key, heads[index]);
            return head.isSpread()
                    ? null
                    : new MultisetScan(this, new CountedEntries(this, key, head), segment, RowScan.Range.within(key));
        };
    }
}
