package dev.shunt.value.vector;

import static dev.shunt.value.vector.PackedColumns.INT;
import static dev.shunt.value.vector.PackedColumns.LONG;

import dev.shunt.value.ByteWriter;
import dev.shunt.value.RowCodec;
import java.util.List;

/** Writes one {@link PackedColumns}. */
final class ColumnPacker {
    /** A wider number might span nine bytes, so it takes eight whole ones. */
    private static final int MOST_UNALIGNED_BITS = Long.SIZE - Byte.SIZE + 1;

    private final int rows;
    private final ByteWriter out;
    private final long[] codes;
    private int header = PackedColumns.FIRST_HEADER;

    ColumnPacker(int width, int rows) {
        this.rows = rows;
        this.codes = new long[rows + 1];
        out = new ByteWriter(64 + width * (PackedColumns.HEADER_BYTES + 2 * rows));
        out.writeInt(rows);
        out.writeInt(width);
        out.writeBytes(new byte[width * PackedColumns.HEADER_BYTES]);
    }

    byte[] pack(List<Vector> columns) {
        for (Vector column : columns) {
            switch (column) {
                case Vector.Longs longs -> packLongs(longs);
                case Vector.Coded coded -> packCoded(coded);
            }
            header += PackedColumns.HEADER_BYTES;
        }
        out.writeLong(0);
        return out.toByteArray();
    }

    private void packLongs(Vector.Longs vector) {
        out.array()[header + PackedColumns.FORM] = (byte) vector.form().number();
        long[] values = vector.nulls() == null ? vector.values() : packNulls(vector);
        long least = rows == 0 ? 0 : values[0];
        long greatest = least;
        for (int row = 1; row < rows; row++) {
            least = Math.min(least, values[row]);
            greatest = Math.max(greatest, values[row]);
        }
        long stride = greatest - least <= 0 ? 1 : strideOf(values, least);
        LONG.set(out.array(), header + PackedColumns.LEAST, least);
        LONG.set(out.array(), header + PackedColumns.STRIDE, stride);
        for (int row = 0; row < rows; row++) {
            codes[row] = stride == 1 ? values[row] - least : (values[row] - least) / stride;
        }
        writeCodes(PackedColumns.START, PackedColumns.BITS, rows, (greatest - least) / stride);
    }

    /** Returns the values, in which a NULL has borrowed another row's long, so that it does not widen the range. */
    private long[] packNulls(Vector.Longs vector) {
        int present = 0;
        while (present < rows - 1 && vector.isNull(present)) {
            present++;
        }
        var values = new long[rows];
        long anyNull = 0;
        for (int row = 0; row < rows; row++) {
            codes[row] = vector.nulls()[row] ? 1 : 0;
            anyNull |= codes[row];
            values[row] = vector.values()[vector.nulls()[row] ? present : row];
        }
        if (anyNull != 0) {
            INT.set(out.array(), header + PackedColumns.NULLS_START, out.size());
            writeBits(rows, 1);
        }
        return values;
    }

    /** The greatest common divisor of the distances. It takes twenty bits off timestamps of whole seconds. */
    private long strideOf(long[] values, long least) {
        long stride = 0;
        for (int row = 0; row < rows && stride != 1; row++) {
            long rest = values[row] - least;
            while (stride != 0 && (rest %= stride) != 0) {
                long smaller = rest;
                rest = stride;
                stride = smaller;
            }
            stride = stride == 0 ? rest : stride;
        }
        return stride;
    }

    private void packCoded(Vector.Coded vector) {
        var dictionary = new Dictionary();
        int[] renumbered = new int[rows];
        dictionary.add(vector, rows, renumbered, 0, Dictionary.repeats(vector, rows));
        for (int row = 0; row < rows; row++) {
            codes[row] = renumbered[row];
        }
        Object[] values = dictionary.values();
        out.array()[header + PackedColumns.FORM] = PackedColumns.DICTIONARY;
        INT.set(out.array(), header + PackedColumns.ENTRY_COUNT, values.length);
        writeCodes(PackedColumns.START, PackedColumns.BITS, rows, Math.max(0, values.length - 1));
        int start = out.size();
        INT.set(out.array(), header + PackedColumns.ENTRIES_START, start);
        codes[0] = 0;
        for (int code = 0; code < values.length; code++) {
            RowCodec.write(out, values[code]);
            codes[code + 1] = out.size() - start;
        }
        writeCodes(PackedColumns.OFFSETS_START, PackedColumns.OFFSET_BITS, values.length + 1, out.size() - start);
    }

    /** Writes the first so many {@link #codes}, and notes in two fields of the header where and how wide they are. */
    private void writeCodes(int startField, int bitsField, int count, long greatest) {
        int needed = Long.SIZE - Long.numberOfLeadingZeros(greatest);
        int bits = needed > MOST_UNALIGNED_BITS ? Long.SIZE : needed;
        INT.set(out.array(), header + startField, out.size());
        out.array()[header + bitsField] = (byte) bits;
        writeBits(bits == 0 ? 0 : count, bits);
    }

    private void writeBits(int count, int bits) {
        int end = out.size() + Math.ceilDiv(count * bits, Byte.SIZE);
        long word = 0;
        int free = Long.SIZE;
        for (int index = 0; index < count; index++) {
            long code = codes[index];
            free -= bits;
            if (free > 0) {
                word |= code << free;
            } else {
                out.writeLong(word | code >>> -free);
                word = free == 0 ? 0 : code << (Long.SIZE + free);
                free += Long.SIZE;
            }
        }
        out.writeLong(word);
        out.truncate(end);
    }
}
