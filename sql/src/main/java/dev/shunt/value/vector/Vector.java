package dev.shunt.value.vector;

import dev.shunt.value.ByteWriter;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.LongForm;
import dev.shunt.value.RowCodec;
import java.math.BigDecimal;

/** One column's values for some rows. Its arrays never change, and may be longer than there are rows. */
public sealed interface Vector permits Vector.Longs, Vector.Decimals, Vector.Coded, Utf8Vector {
    /** No batch has more rows. */
    int MOST_ROWS = 4096;

    /** Nor has any more than this, unless it is of a long scan. */
    int USUAL_ROWS = 1024;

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
        return repeating(value, MOST_ROWS);
    }

    static Vector repeating(Object value, int rows) {
        var builder = new VectorBuilder(1);
        builder.add(value);
        return builder.build().select(new int[rows], rows);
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
        public Longs select(int[] rows, int count) {
            var selected = new long[count];
            for (int index = 0; index < count; index++) {
                selected[index] = values[rows[index]];
            }
            return new Longs(form, selected, Vectors.selectNulls(nulls, rows, count));
        }
    }

    /**
     * Numerics whose scales differ, as those of {@code COALESCE(price, 0)} do. 1.50 and 0 are the values 150 and 0 at scale 2, with the
     * scales 2 and 0.
     *
     * @param values at a scale that is at least each row's own. They alone decide order, equality and sums
     */
    record Decimals(Longs values, byte[] scales) implements Vector {
        /** A value's digits at its own scale. */
        public long digits(int row) {
            long digits = values.values()[row];
            for (int scale = values.form().scale(); scale > scales[row] && digits != 0; scale--) {
                digits /= 10;
            }
            return digits;
        }

        @Override
        public Object get(int row) {
            return isNull(row) ? null : BigDecimal.valueOf(digits(row), scales[row]);
        }

        @Override
        public boolean isNull(int row) {
            return values.isNull(row);
        }

        @Override
        public boolean isTrue(int row) {
            return false;
        }

        @Override
        public void writeKey(int row, ByteWriter out) {
            values.writeKey(row, out);
        }

        @Override
        public void write(int row, ByteWriter out) {
            if (isNull(row)) {
                RowCodec.write(out, null);
            } else {
                RowCodec.write(out, LongForm.numeric(scales[row]), digits(row));
            }
        }

        @Override
        public Vector select(int[] rows, int count) {
            var selected = new byte[count];
            for (int index = 0; index < count; index++) {
                selected[index] = scales[rows[index]];
            }
            return new Decimals(values.select(rows, count), selected);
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
