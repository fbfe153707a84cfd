package dev.shunt.query.operator;

import dev.shunt.algebra.AggregateCall;
import dev.shunt.value.LongForm;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import java.util.Arrays;

/** The values of a batch that one aggregate call takes, by group. */
final class GroupedRows {
    private final int[] groupOfRow;
    private final Vector values;
    private final int[] rows;
    private final int size;
    private final int[] counts;

    GroupedRows(int groups, int[] groupOfRow, Vector wanted, Vector values, int all) {
        this.groupOfRow = groupOfRow;
        this.values = values;
        rows = new int[all];
        counts = new int[groups];
        long[] truths = Vectors.truths(wanted, all);
        boolean neverNull = values instanceof Vector.Longs longs && longs.nulls() == null;
        int count = 0;
        for (int row = 0; row < all; row++) {
            rows[count] = row;
            count += neverNull || !values.isNull(row) ? (int) truths[row] : 0;
        }
        size = count;
        if (groups == 1) {
            counts[0] = size;
        } else {
            for (int index = 0; index < size; index++) {
                counts[groupOfRow[rows[index]]]++;
            }
        }
    }

    int countOf(int group) {
        return counts[group];
    }

    /** For each group, one value that does as much as all of its own, or null if it has none. Null if longs cannot give them. */
    Object[] partials(AggregateCall.Kind kind) {
        if (kind == AggregateCall.Kind.COUNT) {
            return valuesOf(LongForm.BOOLEAN, new long[counts.length]);
        }
        if (!(values instanceof Vector.Longs longs)) {
            return null;
        }
        return switch (kind) {
            case SUM, AVG ->
                longs.form() == LongForm.INTEGER || longs.form().kind() == LongForm.Kind.NUMERIC ? sums(longs) : null;
            case MIN, BOOL_AND -> extremes(longs, true);
            case MAX, BOOL_OR -> extremes(longs, false);
            case COUNT -> null;
        };
    }

    private Object[] sums(Vector.Longs longs) {
        var sums = new long[counts.length];
        try {
            for (int index = 0; index < size; index++) {
                int group = groupOfRow[rows[index]];
                sums[group] = Math.addExact(sums[group], longs.values()[rows[index]]);
            }
        } catch (ArithmeticException _) {
            return null;
        }
        return valuesOf(longs.form(), sums);
    }

    private Object[] extremes(Vector.Longs longs, boolean least) {
        var best = new long[counts.length];
        Arrays.fill(best, least ? Long.MAX_VALUE : Long.MIN_VALUE);
        for (int index = 0; index < size; index++) {
            int group = groupOfRow[rows[index]];
            long value = longs.values()[rows[index]];
            best[group] = least ? Math.min(best[group], value) : Math.max(best[group], value);
        }
        return valuesOf(longs.form(), best);
    }

    private Object[] valuesOf(LongForm form, long[] ofGroup) {
        var results = new Object[counts.length];
        Arrays.setAll(results, group -> counts[group] == 0 ? null : form.toValue(ofGroup[group]));
        return results;
    }
}
