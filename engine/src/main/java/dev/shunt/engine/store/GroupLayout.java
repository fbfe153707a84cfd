package dev.shunt.engine.store;

import dev.shunt.batch.RowOrder;
import dev.shunt.dataflow.Accumulator.Kind;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.row.RowScan;
import dev.shunt.storage.StateReader;
import dev.shunt.value.ByteReader;
import dev.shunt.value.KeyCodec;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiFunction;

final class GroupLayout implements EntryLayout {
    private final StoreId store;
    private final int space;
    private final RowOrder[] segmentOrders;
    private final int keyWidth;
    private final int[] ids;
    private final Kind[] kinds;
    private final NeededColumns needed;

    GroupLayout(Store.Groups groups, BitSet columns) {
        this.space = groups.id().number();
        this.keyWidth = groups.keyWidth();
        this.ids = GroupRecord.ids(groups.accumulators());
        this.kinds = GroupRecord.kinds(groups.accumulators());
        this.needed = new NeededColumns(columns);
        this.store = groups.id();
        RowOrder byKey = RowOrder.byKey(keyWidth);
        this.segmentOrders = Arrays.stream(kinds)
                .map(kind -> !kind.isExtreme()
                        ? byKey
                        : byKey.then(new RowOrder.Key(keyWidth, kind == Kind.MAXIMUM, false))
                                .then(new RowOrder.Exact(keyWidth)))
                .toArray(RowOrder[]::new);
    }

    StoreId store() {
        return store;
    }

    int keyWidth() {
        return keyWidth;
    }

    Kind kind(int accumulator) {
        return kinds[accumulator];
    }

    /** The position of the accumulator with this id, or -1. */
    int positionOf(int id) {
        int position = ids.length - 1;
        while (position >= 0 && ids[position] != id) {
            position--;
        }
        return position;
    }

    /** The order of a segment that holds this accumulator. */
    RowOrder segmentOrder(int accumulator) {
        return segmentOrders[accumulator];
    }

    StateReader.Entries entries(StateReader state, RowScan.Range range, boolean whole) {
        var segments = new GroupSegments(this, state, range.isSweep(), whole);
        return segments.newest() == 0
                ? state.scan(space, range.prefix(), range.from())
                : new GroupEntries(segments, space, state, range);
    }

    GroupRecord newRecord() {
        return new GroupRecord(ids, kinds);
    }

    boolean needs(int accumulator) {
        return needed.contains(keyWidth + accumulator);
    }

    int space() {
        return space;
    }

    @Override
    public byte[][] getAll(StateReader state, List<byte[]> keys) {
        byte[][] records = state.getAll(space, keys);
        var segments = new GroupSegments(this, state, false, false);
        for (int index = 0; index < records.length; index++) {
            records[index] = segments.complete(keys.get(index), records[index]);
        }
        return records;
    }

    @Override
    public RowScan scan(StateReader state, RowScan.Range range) {
        return new GroupScan(this, entries(state, range, false));
    }

    @Override
    public boolean isKeyedBy(int columns) {
        return columns == keyWidth;
    }

    @Override
    public Object[] row(byte[] key, byte[] value) {
        return decoder().apply(key, value);
    }

    @Override
    public BiFunction<byte[], byte[], Object[]> decoder() {
        GroupRecord record = newRecord();
        return (key, value) -> {
            record.open(value);
            return record.hasRow() ? row(key, record) : null;
        };
    }

    Object[] row(byte[] key, GroupRecord record) {
        Object[] row = new Object[needed.width()];
        ByteReader reader = new ByteReader(key);
        for (int column = 0; column < row.length; column++) {
            if (needed.contains(column)) {
                row[column] = column < keyWidth ? KeyCodec.read(reader) : record.value(column - keyWidth);
            } else if (column < keyWidth) {
                KeyCodec.skip(reader);
            }
        }
        return row;
    }
}
