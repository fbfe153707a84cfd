package dev.shunt.engine.store;

import dev.shunt.engine.row.RowScan;
import dev.shunt.storage.StateReader;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.RowCodec;
import java.util.BitSet;
import java.util.List;

/**
 * An index or a check. Each key has a {@link KeyHead}, which holds its rows if they are few. A row's position is its key
 * and then the exact row. The key columns appear in both, as their ordered form loses a numeric's scale.
 */
public final class MultisetLayout implements StoreReader {
    final int space;
    final int keyWidth;
    private final NeededColumns needed;

    MultisetLayout(int space, int keyWidth, BitSet columns) {
        this.space = space;
        this.keyWidth = keyWidth;
        this.needed = new NeededColumns(columns);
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

    /** What {@link KeyHead} reads for some keys, in their order. */
    public byte[][] heads(StateReader state, List<byte[]> keys) {
        return state.getAll(space, keys);
    }

    /** Whether a row as it was fed, which may be null, can stand for the decoded one. */
    boolean suffices(Object[] fed) {
        return fed != null && fed.length >= needed.width();
    }

    /** Decodes the row that follows the key in a position. */
    public Object[] row(byte[] position, int keyLength) {
        ByteReader reader = new ByteReader(position, keyLength);
        int width = reader.readVarInt();
        return needed.decodeInto(new Object[needed.width()], reader, width);
    }

    @Override
    public RowScan scan(StateReader state, RowScan.Range range) {
        return new MultisetScan(this, state, range);
    }
}
