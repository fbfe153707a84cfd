package dev.shunt.engine.store;

import dev.shunt.value.ByteReader;
import dev.shunt.value.RowCodec;
import java.util.BitSet;

/** The columns of a store that some reader needs. Decoding skips the others, and stops after the last. */
final class NeededColumns {
    private final boolean[] needed;

    NeededColumns(BitSet columns) {
        needed = new boolean[columns.length()];
        columns.stream().forEach(column -> needed[column] = true);
    }

    int width() {
        return needed.length;
    }

    boolean contains(int column) {
        return column < needed.length && needed[column];
    }

    /** Decodes the needed ones among the reader's next {@code available} values into {@code row}. */
    Object[] decodeInto(Object[] row, ByteReader reader, int available) {
        int end = Math.min(available, needed.length);
        for (int column = 0; column < end; column++) {
            if (needed[column]) {
                row[column] = RowCodec.read(reader);
            } else {
                RowCodec.skip(reader);
            }
        }
        return row;
    }
}
