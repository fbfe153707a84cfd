package dev.shunt.trace;

import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.vector.PackedColumns;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * Divides a segment's columns into a few <em>stripes</em>. Each block is cut into a part for each stripe, and the parts of one stripe lie
 * together, so a scan of some numbers does not read the texts beside them. See journal/stripes.md.
 *
 * <p>A part is where each of its columns starts, and then those, as in {@link PackedColumns}. With one stripe, it is the whole block.
 */
final class Stripes {
    static final Stripes ONE = new Stripes(new byte[0]);

    /** A row's stripes are read side by side, but each costs a page of the disk. */
    private static final int MOST = 4;

    /** Columns of like size go into one stripe until a row takes so much there, and in the rest. */
    private static final int BYTES_OF_A_ROW = 64;

    /** A column that takes a quarter of that does not join much lighter ones. */
    private static final int BYTES_OF_A_HEAVY_VALUE = BYTES_OF_A_ROW / 4;

    /** The last column is the weights. */
    private final byte[] ofColumn;

    /** For each column, where its part says that it starts, and in the low byte its stripe. */
    final int[] places;

    private final BitSet[] columns;

    private Stripes(byte[] ofColumn) {
        this.ofColumn = ofColumn;
        int last = 0;
        for (byte stripe : ofColumn) {
            last = Math.max(last, stripe);
        }
        columns = new BitSet[last + 1];
        Arrays.setAll(columns, _ -> new BitSet());
        places = new int[ofColumn.length];
        var counts = new int[columns.length];
        for (int column = 0; column < ofColumn.length; column++) {
            places[column] = Integer.BYTES * counts[ofColumn[column]]++ << Byte.SIZE | ofColumn[column];
            columns[ofColumn[column]].set(column);
        }
    }

    /**
     * Puts columns of like size together, the lightest first. So a scan of light ones reads little else.
     *
     * @param bytes what each column takes for so many rows
     * @param leading those that every reader needs. They and the weights are in the first stripe
     */
    static Stripes choose(long[] bytes, long rows, BitSet leading) {
        int weights = bytes.length - 1;
        long left = Arrays.stream(bytes).sum();
        long limit = Math.max(BYTES_OF_A_ROW * rows, left / MOST);
        long size = bytes[weights]
                + leading.stream().mapToLong(column -> bytes[column]).sum();
        var ofColumn = new byte[bytes.length];
        byte stripe = 0;
        for (int column : IntStream.range(0, weights)
                .filter(each -> !leading.get(each))
                .boxed()
                .sorted(Comparator.comparingLong(each -> bytes[each]))
                .toList()) {
            boolean outweighs = bytes[column] >= Math.max(size, BYTES_OF_A_HEAVY_VALUE * rows);
            if (stripe + 1 < MOST && (outweighs || Math.min(size, left - size) >= limit)) {
                left -= size;
                stripe++;
                size = 0;
            }
            ofColumn[column] = stripe;
            size += bytes[column];
        }
        return stripe == 0 ? ONE : new Stripes(ofColumn);
    }

    static Stripes read(ByteReader in) {
        int width = in.readVarInt();
        return width == 0 ? ONE : new Stripes(in.readBytes(width));
    }

    void write(ByteWriter out) {
        out.writeVarLong(ofColumn.length);
        out.writeBytes(ofColumn);
    }

    int count() {
        return columns.length;
    }

    /** Whether a reader of these columns needs it. */
    boolean isNeeded(int stripe, BitSet wanted) {
        return stripe == 0 || (stripe < columns.length && columns[stripe].intersects(wanted));
    }

    /** Replaces the buffer's contents with one part of a block that fills its array. */
    void cut(byte[] block, int stripe, ByteWriter out) {
        out.reset();
        if (count() == 1) {
            out.writeBytes(block);
            return;
        }
        BitSet own = columns[stripe];
        out.skip(Integer.BYTES * own.cardinality());
        for (int from = own.nextSetBit(0), until; from >= 0; from = own.nextSetBit(until)) {
            until = own.nextClearBit(from);
            int start = PackedColumns.startIn(block, from);
            for (int column = from; column < until; column++) {
                int moved = out.size() + PackedColumns.startIn(block, column) - start;
                PackedColumns.setInt(out.array(), places[column] >>> Byte.SIZE, moved);
            }
            out.writeBytes(block, start, PackedColumns.endIn(block, until - 1) - start);
        }
    }
}
