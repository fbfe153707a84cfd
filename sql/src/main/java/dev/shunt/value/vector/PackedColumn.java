package dev.shunt.value.vector;

import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.LongForm;
import dev.shunt.value.RowCodec;
import java.util.Arrays;

/**
 * A vector as it is stored. It keeps every value exactly, and reads any of them in place. {@link #PADDING} bytes must
 * follow it in its array.
 */
public abstract sealed class PackedColumn {
    public static final int PADDING = Long.BYTES;

    /** In the place of a form's number. */
    private static final int DICTIONARY = 0xFF;

    public abstract Object get(int row);

    /** Writes a value as {@link KeyCodec} does. */
    public abstract void writeKey(int row, ByteWriter out);

    /** Writes a value as {@link RowCodec} does. */
    public abstract void write(int row, ByteWriter out);

    /** The values of the first {@code count} of these rows. */
    public abstract Vector select(int[] rows, int count);

    /** Leaves the reader, which reads {@code bytes}, after the column. */
    public static PackedColumn open(byte[] bytes, ByteReader in, int rows) {
        int form = in.readByte();
        return form == DICTIONARY ? new Coded(bytes, in, rows) : new Longs(LongForm.numbered(form), bytes, in, rows);
    }

    public static void pack(ByteWriter out, Vector vector, int rows) {
        switch (vector) {
            case Vector.Longs longs -> Longs.pack(out, longs, rows);
            case Vector.Coded coded -> Coded.pack(out, coded, rows);
        }
    }

    /** The form, which rows are NULL, and the longs. */
    private static final class Longs extends PackedColumn {
        private final LongForm form;
        private final PackedLongs nulls;
        private final PackedLongs values;

        Longs(LongForm form, byte[] bytes, ByteReader in, int rows) {
            this.form = form;
            this.nulls = new PackedLongs(bytes, in, rows);
            this.values = new PackedLongs(bytes, in, rows);
        }

        static void pack(ByteWriter out, Vector.Longs vector, int rows) {
            out.writeByte(vector.form().number());
            if (vector.nulls() == null) {
                PackedLongs.write(out, vector.values(), 0);
                PackedLongs.write(out, vector.values(), rows);
                return;
            }
            int present = 0;
            while (present < rows - 1 && vector.isNull(present)) {
                present++;
            }
            var nulls = new long[rows];
            var values = new long[rows];
            for (int row = 0; row < rows; row++) {
                nulls[row] = vector.isNull(row) ? 1 : 0;
                // A NULL borrows another row's long, so that it does not widen the range.
                values[row] = vector.values()[vector.isNull(row) ? present : row];
            }
            PackedLongs.write(out, nulls, rows);
            PackedLongs.write(out, values, rows);
        }

        private boolean isNull(int row) {
            return !nulls.isBlank() && nulls.get(row) != 0;
        }

        @Override
        public Object get(int row) {
            return isNull(row) ? null : form.toValue(values.get(row));
        }

        @Override
        public void writeKey(int row, ByteWriter out) {
            if (isNull(row)) {
                KeyCodec.write(out, null);
            } else {
                KeyCodec.write(out, form, values.get(row));
            }
        }

        @Override
        public void write(int row, ByteWriter out) {
            if (isNull(row)) {
                RowCodec.write(out, null);
            } else {
                RowCodec.write(out, form, values.get(row));
            }
        }

        @Override
        public Vector select(int[] rows, int count) {
            boolean[] selectedNulls = nulls.isBlank() ? null : new boolean[count];
            for (int index = 0; selectedNulls != null && index < count; index++) {
                selectedNulls[index] = nulls.get(rows[index]) != 0;
            }
            return new Vector.Longs(form, values.select(rows, count), selectedNulls);
        }
    }

    /** The dictionary's size, each row's code, where each entry starts and the last ends, and the entries. */
    private static final class Coded extends PackedColumn {
        private final byte[] bytes;
        private final int entries;
        private final PackedLongs codes;
        private final PackedLongs offsets;
        private final int start;

        /** Null until decoding entries one by one has cost as much as decoding them all. */
        private Object[] dictionary;

        private int entriesRead;

        Coded(byte[] bytes, ByteReader in, int rows) {
            this.bytes = bytes;
            entries = in.readVarInt();
            codes = new PackedLongs(bytes, in, rows);
            offsets = new PackedLongs(bytes, in, entries + 1);
            start = in.position();
            in.skip((int) offsets.get(entries));
        }

        static void pack(ByteWriter out, Vector.Coded vector, int rows) {
            Object[] dictionary = vector.dictionary();
            var encoded = new ByteWriter();
            var offsets = new long[dictionary.length + 1];
            for (int code = 0; code < dictionary.length; code++) {
                RowCodec.write(encoded, dictionary[code]);
                offsets[code + 1] = encoded.size();
            }
            var codes = new long[rows];
            for (int row = 0; row < rows; row++) {
                codes[row] = vector.codes()[row];
            }
            out.writeByte(DICTIONARY);
            out.writeVarLong(dictionary.length);
            PackedLongs.write(out, codes, rows);
            PackedLongs.write(out, offsets, offsets.length);
            out.writeBytes(encoded.array(), 0, encoded.size());
        }

        @Override
        public Object get(int row) {
            int code = (int) codes.get(row);
            return dictionary == null && ++entriesRead <= entries ? entry(code) : dictionary()[code];
        }

        private Object[] dictionary() {
            if (dictionary == null) {
                dictionary = new Object[entries];
                Arrays.setAll(dictionary, this::entry);
            }
            return dictionary;
        }

        private Object entry(int code) {
            return RowCodec.read(new ByteReader(bytes, start + (int) offsets.get(code)));
        }

        @Override
        public void writeKey(int row, ByteWriter out) {
            KeyCodec.write(out, get(row));
        }

        @Override
        public void write(int row, ByteWriter out) {
            int code = (int) codes.get(row);
            int offset = (int) offsets.get(code);
            out.writeBytes(bytes, start + offset, (int) offsets.get(code + 1) - offset);
        }

        @Override
        public Vector select(int[] rows, int count) {
            var selected = new int[count];
            for (int index = 0; index < count; index++) {
                selected[index] = (int) codes.get(rows[index]);
            }
            return new Vector.Coded(dictionary(), selected);
        }
    }
}
