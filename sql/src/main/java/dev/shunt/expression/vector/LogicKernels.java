package dev.shunt.expression.vector;

import dev.shunt.value.LongForm;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.VectorBuilder;
import java.util.Arrays;
import java.util.List;

/** Three-valued logic and conditionals. A lenient argument never fails, so it is harmless to evaluate too much. */
final class LogicKernels {
    private LogicKernels() {}

    /** {@code deciding} is the value of any one argument that is also the result: FALSE for AND, and TRUE for OR. */
    static Vector connect(List<VectorEvaluator> arguments, Batch batch, boolean deciding) {
        int size = batch.size();
        long flip = deciding ? 0 : 1;
        var decided = new long[size];
        boolean[] unknown = null;
        for (VectorEvaluator argument : arguments) {
            Vector operand = argument.evaluate(batch);
            if (operand instanceof Vector.Longs longs && longs.nulls() == null) {
                long[] values = longs.values();
                for (int row = 0; row < size; row++) {
                    decided[row] |= values[row] ^ flip;
                }
                continue;
            }
            unknown = unknown == null ? new boolean[size] : unknown;
            for (int row = 0; row < size; row++) {
                unknown[row] |= operand.isNull(row);
                decided[row] |= !operand.isNull(row) && operand.isTrue(row) == deciding ? 1 : 0;
            }
        }
        for (int row = 0; unknown != null && row < size; row++) {
            unknown[row] &= decided[row] == 0;
        }
        for (int row = 0; row < size; row++) {
            decided[row] ^= flip;
        }
        return new Vector.Longs(LongForm.BOOLEAN, decided, unknown);
    }

    static Vector not(Vector.Longs truth, int size) {
        long[] values = truth.values();
        var results = new long[size];
        for (int row = 0; row < size; row++) {
            results[row] = values[row] ^ 1;
        }
        return new Vector.Longs(LongForm.BOOLEAN, results, truth.nulls());
    }

    static Vector isNull(Vector value, int size) {
        var results = new long[size];
        for (int row = 0; row < size; row++) {
            results[row] = value.isNull(row) ? 1 : 0;
        }
        return new Vector.Longs(LongForm.BOOLEAN, results, null);
    }

    /** A result is evaluated only for the rows that take it, as its condition often guards against a costly failure. */
    static Vector choose(List<VectorEvaluator> arguments, Batch batch) {
        int size = batch.size();
        var taken = new int[size];
        Arrays.fill(taken, -1);
        var results = new Vector[arguments.size() / 2 + 1];
        var rowsByBranch = new int[results.length][size];
        var counts = new int[results.length];
        for (int branch = 0; branch < results.length; branch++) {
            boolean otherwise = branch == results.length - 1;
            Vector condition = otherwise ? null : arguments.get(2 * branch).evaluate(batch);
            int[] rows = rowsByBranch[branch];
            int count = 0;
            for (int row = 0; row < size; row++) {
                int takes = (taken[row] < 0 ? 1 : 0) & (otherwise || condition.isTrue(row) ? 1 : 0);
                rows[count] = row;
                count += takes;
                taken[row] += takes * (branch + 1);
            }
            counts[branch] = count;
            results[branch] =
                    arguments.get(otherwise ? 2 * branch : 2 * branch + 1).evaluate(batch.select(rows, count));
        }
        Vector scattered = scatter(results, rowsByBranch, counts, size);
        return scattered == null ? interleave(results, taken) : scattered;
    }

    /** Puts the branches' results in their rows, unless they are not all NULL or of one form. */
    private static Vector scatter(Vector[] results, int[][] rowsByBranch, int[] counts, int size) {
        LongForm form = null;
        var values = new long[size];
        boolean[] nulls = null;
        for (int branch = 0; branch < results.length; branch++) {
            int[] rows = rowsByBranch[branch];
            Vector result = results[branch];
            if (result instanceof Vector.Longs longs && (form == null || form == longs.form())) {
                form = longs.form();
                for (int index = 0; index < counts[branch]; index++) {
                    values[rows[index]] = longs.values()[index];
                }
            } else if (counts[branch] > 0 && !isAllNull(result)) {
                return null;
            }
            if (!(result instanceof Vector.Longs longs && longs.nulls() == null)) {
                nulls = nulls == null ? new boolean[size] : nulls;
                for (int index = 0; index < counts[branch]; index++) {
                    nulls[rows[index]] = result.isNull(index);
                }
            }
        }
        return form == null ? null : new Vector.Longs(form, values, nulls);
    }

    private static boolean isAllNull(Vector vector) {
        return vector instanceof Vector.Coded coded && coded.dictionary().length == 1 && coded.dictionary()[0] == null;
    }

    private static Vector interleave(Vector[] results, int[] taken) {
        var next = new int[results.length];
        var merged = new VectorBuilder(taken.length);
        for (int branch : taken) {
            merged.add(results[branch], next[branch]++);
        }
        return merged.build();
    }

    static Vector coalesce(List<VectorEvaluator> arguments, Batch batch) {
        Vector result = arguments.getFirst().evaluate(batch);
        for (VectorEvaluator argument : arguments.subList(1, arguments.size())) {
            if (result instanceof Vector.Longs longs && longs.nulls() == null) {
                break;
            }
            Vector next = argument.evaluate(batch);
            var merged = new VectorBuilder(batch.size());
            for (int row = 0; row < batch.size(); row++) {
                merged.add(result.isNull(row) ? next : result, row);
            }
            result = merged.build();
        }
        return result;
    }
}
