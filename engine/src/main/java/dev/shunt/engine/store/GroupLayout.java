package dev.shunt.engine.store;

import dev.shunt.dataflow.Accumulator.Kind;
import dev.shunt.dataflow.Store;
import dev.shunt.engine.row.RowScan;
import dev.shunt.storage.StateReader;
import dev.shunt.value.ByteReader;
import dev.shunt.value.KeyCodec;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiFunction;

final class GroupLayout implements EntryLayout {
    private final int space;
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
        return state.getAll(space, keys);
    }

    @Override
    public RowScan scan(StateReader state, RowScan.Range range) {
        return new EntryScan(this, state.scan(space, range.prefix(), range.from()), range.limit());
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
