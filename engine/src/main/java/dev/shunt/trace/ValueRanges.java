package dev.shunt.trace;

import dev.shunt.batch.ValueBounds;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.LongForm;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import java.util.Arrays;

/**
 * The least and the greatest value of each column among some rows, where those are longs of one form. A column is stored as a byte for
 * the form, and then the least and the distance to the greatest.
 */
final class ValueRanges {
    private static final byte ONLY_NULLS = 126;
    private static final byte UNKNOWN = 127;

    private final byte[] forms;
    private final long[] least;
    private final long[] greatest;

    /** Of no rows. */
    ValueRanges(int width) {
        forms = new byte[width];
        least = new long[width];
        greatest = new long[width];
        Arrays.fill(forms, ONLY_NULLS);
    }

    static ValueRanges of(WeightedBatch rows, int width) {
        var ranges = new ValueRanges(width);
        for (int column = 0; column < width; column++) {
            Vector.Longs longs = Vectors.longsOf(rows.columns()[column]);
            if (longs != null) {
                ranges.measure(column, longs, rows.size());
            } else if (!Vectors.isAllNull(rows.columns()[column], rows.size())) {
                ranges.forms[column] = UNKNOWN;
            }
        }
        return ranges;
    }

    private void measure(int column, Vector.Longs longs, int size) {
        long[] values = longs.values();
        boolean[] nulls = longs.nulls();
        long low = Long.MAX_VALUE;
        long high = Long.MIN_VALUE;
        for (int row = 0; row < size; row++) {
            if (nulls == null || !nulls[row]) {
                low = Math.min(low, values[row]);
                high = Math.max(high, values[row]);
            }
        }
        add(column, low > high ? ONLY_NULLS : (byte) longs.form().number(), low, high);
    }

    void add(ValueRanges other) {
        for (int column = 0; column < forms.length; column++) {
            add(column, other.forms[column], other.least[column], other.greatest[column]);
        }
    }

    private void add(int column, byte form, long low, long high) {
        if (form != ONLY_NULLS) {
            boolean isFirst = forms[column] == ONLY_NULLS;
            forms[column] = isFirst || forms[column] == form ? form : UNKNOWN;
            least[column] = isFirst ? low : Math.min(least[column], low);
            greatest[column] = isFirst ? high : Math.max(greatest[column], high);
        }
    }

    void write(ByteWriter out) {
        for (int column = 0; column < forms.length; column++) {
            out.writeByte(forms[column]);
            if (forms[column] < ONLY_NULLS) {
                out.writeSignedVarLong(least[column]);
                out.writeVarLong(greatest[column] - least[column]);
            }
        }
    }

    static ValueRanges read(ByteReader in, int width) {
        var ranges = new ValueRanges(width);
        for (int column = 0; column < width; column++) {
            ranges.forms[column] = (byte) in.readByte();
            if (ranges.forms[column] < ONLY_NULLS) {
                ranges.least[column] = in.readSignedVarLong();
                ranges.greatest[column] = ranges.least[column] + in.readVarLong();
            }
        }
        return ranges;
    }

    /** Whether none of the rows is within the bounds. It says nothing of a column that they lack. */
    boolean exclude(ValueBounds bounds) {
        for (ValueBounds.Limit limit : bounds.limits()) {
            int column = limit.column();
            byte form = column < forms.length ? forms[column] : UNKNOWN;
            ValueBounds.Span span = form < ONLY_NULLS ? limit.in(LongForm.numbered(form)) : null;
            if (form == ONLY_NULLS
                    || (span != null && (greatest[column] < span.least() || least[column] > span.greatest()))) {
                return true;
            }
        }
        return false;
    }
}
