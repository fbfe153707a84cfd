package dev.shunt.engine.store;

import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.RowCodec;
import java.util.BitSet;

/** An index or a check. The key columns appear twice in an entry's key, as their ordered form loses a numeric's scale. */
final class MultisetLayout implements SpaceLayout {
    private final int space;
    private final int keyWidth;
    private final NeededColumns needed;

    MultisetLayout(int space, int keyWidth, BitSet columns) {
        this.space = space;
        this.keyWidth = keyWidth;
        this.needed = new NeededColumns(columns);
    }

    void writeEntryKey(ByteWriter writer, Object[] row) {
        for (int column = 0; column < keyWidth; column++) {
            KeyCodec.write(writer, row[column]);
        }
        RowCodec.writeRow(writer, row);
    }

    @Override
    public int space() {
        return space;
    }

    @Override
    public boolean isKeyedBy(int columns) {
        return false;
    }

    @Override
    public Object[] row(byte[] key, byte[] value) {
        return count(value) > 0 ? row(key) : null;
    }

    Object[] row(byte[] key) {
        ByteReader reader = new ByteReader(key);
        for (int column = 0; column < keyWidth; column++) {
            KeyCodec.skip(reader);
        }
        int width = reader.readVarInt();
        return needed.decodeInto(new Object[needed.width()], reader, width);
    }

    @Override
    public long count(byte[] value) {
        return Counts.of(value);
    }
}
