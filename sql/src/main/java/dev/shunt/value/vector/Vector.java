package dev.shunt.value.vector;

import dev.shunt.value.ByteWriter;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.LongForm;
import dev.shunt.value.RowCodec;

/** One column's values for some rows. Its arrays never change, and may be longer than there are rows. */
public sealed interface Vector {
    /** No batch has more rows. */
    int MOST_ROWS = 1024;

    Object get(int row);

    boolean isNull(int row);

    /** Whether a condition is TRUE, and not FALSE or NULL. */
    boolean isTrue(int row);

    /** Writes a value as {@link KeyCodec} does. */
    void writeKey(int row, ByteWriter out);

    /** Writes a value as {@link RowCodec} does. */
    void write(int row, ByteWriter out);

    /** The values of the first {@code count} of these rows. */
    Vector select(int[] rows, int count);

    /** The same value for as many rows as a batch can have. */
    static Vector repeating(Object value) {
        var builder = new VectorBuilder(1);
        builder.add(value);
        return builder.build().select(new int[MOST_ROWS], MOST_ROWS);
    }

    /** Values of one form. {@code nulls} is null if there are none; where it is set, the long means nothing. */
    record Longs(LongForm form, long[] values, boolean[] nulls) implements Vector {
        @Override
        public Object get(int row) {
            return isNull(row) ? null : form.toValue(values[row]);
        }

        @Override
        public boolean isNull(int row) {
            return nulls != null && nulls[row];
        }

        @Override
        public boolean isTrue(int row) {
            return values[row] != 0 && !isNull(row);
        }

        @Override
        public void writeKey(int row, ByteWriter out) {
            if (isNull(row)) {
                KeyCodec.write(out, null);
            } else {
                KeyCodec.write(out, form, values[row]);
            }
        }

        @Override
        public void write(int row, ByteWriter out) {
            if (isNull(row)) {
                RowCodec.write(out, null);
            } else {
                RowCodec.write(out, form, values[row]);
            }
        }

        @Override
        public Vector select(int[] rows, int count) {
            var selected = new long[count];
            for (int index = 0; index < count; index++) {
                selected[index] = values[rows[index]];
            }
            boolean[] selectedNulls = nulls == null ? null : new boolean[count];
            for (int index = 0; nulls != null && index < count; index++) {
                selectedNulls[index] = nulls[rows[index]];
            }
            return new Longs(form, selected, selectedNulls);
        }
    }

    /** Any values, NULL too, each given by its place in a dictionary. */
    record Coded(Object[] dictionary, int[] codes) implements Vector {
        @Override
        public Object get(int row) {
            return dictionary[codes[row]];
        }

        @Override
        public boolean isNull(int row) {
            return get(row) == null;
        }

        @Override
        public boolean isTrue(int row) {
            return get(row) instanceof Boolean truth && truth;
        }

        @Override
        public void writeKey(int row, ByteWriter out) {
            KeyCodec.write(out, get(row));
        }

        @Override
        public void write(int row, ByteWriter out) {
            RowCodec.write(out, get(row));
        }

        @Override
        public Vector select(int[] rows, int count) {
            var selected = new int[count];
            for (int index = 0; index < count; index++) {
                selected[index] = codes[rows[index]];
            }
            return new Coded(dictionary, selected);
        }
    }
}
