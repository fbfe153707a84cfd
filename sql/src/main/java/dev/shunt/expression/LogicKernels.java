package dev.shunt.expression;

import dev.shunt.value.LongForm;
import dev.shunt.value.Type;
import dev.shunt.value.Values;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Utf8Results;
import dev.shunt.value.vector.Utf8Vector;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vector.Longs;
import dev.shunt.value.vector.VectorBuilder;
import dev.shunt.value.vector.Vectors;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Three-valued logic, comparisons and conditionals, for batches. */
final class LogicKernels {
    // The outcomes of a comparison, as bits.
    static final int LESS = 1;
    static final int EQUAL = 2;
    static final int GREATER = 4;

    private static final long[] ALL_TRUE = Vectors.always(true).values();

    private LogicKernels() {}

    static KernelOperands.Factory comparison(int outcomes) {
        KernelOperands.Binary test = (left, right, size) -> compare(outcomes, left, right, size);
        return o -> Objects.requireNonNullElseGet(TimeKernels.comparison(o, test), () -> o.binary(test));
    }

    static Longs compare(int outcomes, Vector one, Vector other, int size) {
        Longs left = Vectors.longsOf(one);
        Longs right = Vectors.longsOf(other);
        if (left == null || right == null) {
            Longs ofBytes = compareBytes(outcomes, one, other, size);
            return ofBytes != null ? ofBytes : compareObjects(outcomes, Vectors.decoded(one, size), other, size);
        }
        int scale = Math.max(left.form().scale(), right.form().scale());
        long[] first = NumberKernels.rescale(left, scale, size);
        long[] second = NumberKernels.rescale(right, scale, size);
        if (first == null
                || second == null
                || left.form().kind() != right.form().kind()) {
            return compareObjects(outcomes, one, other, size);
        }
        return new Longs(
                LongForm.BOOLEAN, compare(outcomes, first, second, size), NumberKernels.eitherNull(left, right, size));
    }

    /** It has only operations on longs that the compiler does for several rows at once. */
    private static long[] compare(int outcomes, long[] first, long[] second, int size) {
        long ifEqual = (outcomes & EQUAL) / EQUAL;
        long ifGreater = (outcomes & GREATER) / GREATER;
        long turnedByUnequal = ifEqual ^ ifGreater;
        long turnedByLess = ifGreater ^ (outcomes & LESS);
        var results = new long[size];
        for (int row = 0; row < size; row++) {
            long bits = first[row] ^ second[row];
            long difference = first[row] - second[row];
            long less = (difference ^ (bits & (difference ^ first[row]))) >>> (Long.SIZE - 1);
            long unequal = (bits | -bits) >>> (Long.SIZE - 1);
            results[row] = ifEqual ^ (unequal & turnedByUnequal) ^ (less & turnedByLess);
        }
        return results;
    }

    /** Null unless one is in bytes already, and the other is of short texts too. */
    private static Longs compareBytes(int outcomes, Vector one, Vector other, int size) {
        boolean isWorthIt = one instanceof Utf8Vector || other instanceof Utf8Vector;
        Utf8Vector left = isWorthIt ? Utf8Results.bytesOf(one, size) : null;
        Utf8Vector right = left == null ? null : Utf8Results.bytesOf(other, size);
        if (right == null) {
            return null;
        }
        var results = new long[size];
        var nulls = new boolean[size];
        boolean anyNull = false;
        for (int row = 0; row < size; row++) {
            nulls[row] = left.isNull(row) || right.isNull(row);
            anyNull |= nulls[row];
            results[row] = (outcomes >> (1 + Integer.signum(left.compare(row, right)))) & 1;
        }
        return new Longs(LongForm.BOOLEAN, results, anyNull ? nulls : null);
    }

    /** A column of a few values, such as statuses, meets a constant once for each of them. */
    private static Longs compareObjects(int outcomes, Vector left, Vector right, int size) {
        if (left instanceof Vector.Coded(Object[] values, int[] codes)
                && 2 * values.length <= size
                && right instanceof Vector.Coded constant
                && constant.dictionary().length == 1) {
            var each = new Vector.Coded(values, Vectors.ascending(values.length));
            return (Longs) compareRows(outcomes, each, constant, values.length).select(codes, size);
        }
        return compareRows(outcomes, left, right, size);
    }

    private static Longs compareRows(int outcomes, Vector left, Vector right, int size) {
        var results = new long[size];
        var nulls = new boolean[size];
        for (int row = 0; row < size; row++) {
            nulls[row] = left.isNull(row) || right.isNull(row);
            if (!nulls[row]) {
                results[row] = (outcomes >> (1 + Integer.signum(Values.compare(left.get(row), right.get(row))))) & 1;
            }
        }
        return new Longs(LongForm.BOOLEAN, results, nulls);
    }

    static Kernel notDistinct(KernelOperands o) {
        return o.binary((left, right, size) -> {
            Longs equal = compare(EQUAL, left, right, size);
            if (equal.nulls() == null) {
                return equal;
            }
            var results = new long[size];
            for (int row = 0; row < size; row++) {
                results[row] = equal.isTrue(row) || (left.isNull(row) && right.isNull(row)) ? 1 : 0;
            }
            return new Longs(LongForm.BOOLEAN, results, null);
        });
    }

    /** A long list is left to the row evaluator, which hashes it. */
    static Kernel in(KernelOperands o) {
        Expression value = o.call().argument(0);
        List<Expression> tests = o.call().arguments().stream()
                .skip(1)
                .<Expression>map(item -> new Expression.Call(Function.EQUAL, List.of(value, item), Type.BOOLEAN))
                .toList();
        return tests.size() > 16 ? null : o.compiler().compile(new Expression.Call(Function.OR, tests, Type.BOOLEAN));
    }

    /** {@code deciding} is the value of any one argument that is also the result: FALSE for AND, and TRUE for OR. */
    static Kernel connective(KernelOperands o, boolean deciding) {
        List<Lazy> operands = Lazy.allOf(o);
        long flip = deciding ? 0 : 1;
        return batch -> {
            int size = batch.size();
            int first = 0;
            while (first < operands.size()
                    && Vectors.isAlways(!deciding, operands.get(first).kernel().apply(batch))) {
                first++;
            }
            if (first >= operands.size() - 1) {
                return operands.getLast().kernel().apply(batch);
            }
            var decided = new long[size];
            boolean[] unknown = null;
            for (Lazy each : operands.subList(first, operands.size())) {
                Vector operand = each.where(batch, row -> decided[row] == 0);
                if (Vectors.isAlways(!deciding, operand)) {
                    continue;
                }
                long[] truths = Vectors.truths(operand, size);
                boolean[] nulls = nullsOf(operand, size);
                if (nulls == null) {
                    for (int row = 0; row < size; row++) {
                        decided[row] |= truths[row] ^ flip;
                    }
                    continue;
                }
                unknown = unknown == null ? new boolean[size] : unknown;
                for (int row = 0; row < size; row++) {
                    unknown[row] |= nulls[row];
                    decided[row] |= truths[row] ^ (flip & ~(nulls[row] ? 1 : 0));
                }
            }
            for (int row = 0; unknown != null && row < size; row++) {
                unknown[row] &= decided[row] == 0;
            }
            for (int row = 0; row < size; row++) {
                decided[row] ^= flip;
            }
            return new Longs(LongForm.BOOLEAN, decided, unknown);
        };
    }

    /** An argument that only some rows need. */
    private record Lazy(Kernel kernel, boolean cheap) {
        static List<Lazy> allOf(KernelOperands o) {
            return o.call().arguments().stream()
                    .map(argument -> new Lazy(
                            o.compiler().compile(argument), o.compiler().isCheap(argument)))
                    .toList();
        }

        /** The other rows get any of its values. */
        Vector where(Batch batch, IntPredicate needed) {
            if (cheap) {
                return kernel.apply(batch);
            }
            var rows = new int[batch.size()];
            var places = new int[rows.length];
            int count = 0;
            for (int row = 0; row < rows.length; row++) {
                if (needed.test(row)) {
                    places[row] = count;
                    rows[count++] = row;
                }
            }
            if (count == 0) {
                return Vectors.nulls(rows.length);
            }
            Vector values = kernel.apply(batch.select(rows, count));
            return count == rows.length ? values : values.select(places, rows.length);
        }
    }

    static Kernel not(KernelOperands o) {
        return o.unary(0, (truth, size) -> {
            if (Vectors.isAlways(true, truth) || Vectors.isAlways(false, truth)) {
                return Vectors.always(!truth.isTrue(0));
            }
            long[] values = truth.values();
            var results = new long[size];
            for (int row = 0; row < size; row++) {
                results[row] = values[row] ^ 1;
            }
            return new Longs(LongForm.BOOLEAN, results, truth.nulls());
        });
    }

    static Kernel isNull(KernelOperands o) {
        Kernel operand = Objects.requireNonNullElseGet(TimeKernels.presence(o), () -> o.get(0));
        return batch -> {
            Vector value = operand.apply(batch);
            if (value == null) {
                return null;
            }
            boolean[] nulls = nullsOf(value, batch.size());
            if (nulls == null) {
                return Vectors.always(false);
            }
            var results = new long[batch.size()];
            for (int row = 0; row < results.length; row++) {
                results[row] = nulls[row] ? 1 : 0;
            }
            return new Longs(LongForm.BOOLEAN, results, null);
        };
    }

    /** A result is evaluated only for the rows that take it, as its condition often guards against a costly failure. */
    static Kernel choice(KernelOperands o) {
        List<Lazy> arguments = Lazy.allOf(o);
        return arguments.size() == 3 ? orEither(arguments, choiceByRow(o, arguments)) : choiceByRow(o, arguments);
    }

    /** A condition that is the same for all rows leaves nothing to choose. The batch remembers it for the other kernel. */
    private static Kernel orEither(List<Lazy> arguments, Kernel byRow) {
        return batch -> {
            Vector condition = arguments.getFirst().kernel().apply(batch);
            if (Vectors.isAlways(true, condition) || Vectors.isAlways(false, condition)) {
                return arguments.get(condition.isTrue(0) ? 1 : 2).kernel().apply(batch);
            }
            return byRow.apply(batch);
        };
    }

    private static Kernel choiceByRow(KernelOperands o, List<Lazy> arguments) {
        if (IntStream.range(0, o.count())
                .filter(at -> at % 2 == 1 || at == o.count() - 1)
                .allMatch(at -> o.call().argument(at) instanceof Expression.Constant)) {
            return choiceOfConstants(o, arguments);
        }
        if (o.count() == 3 && o.call().arguments().stream().skip(1).noneMatch(Expression.Call.class::isInstance)) {
            return choiceOfValues(o.get(0), o.get(1), o.get(2));
        }
        return batch -> {
            int size = batch.size();
            var places = new int[size];
            Arrays.fill(places, -1);
            var results = new VectorBuilder(size);
            for (int at = 0, taken = 0; taken < size; at += 2) {
                boolean otherwise = at == arguments.size() - 1;
                Vector condition = otherwise ? null : arguments.get(at).where(batch, row -> places[row] < 0);
                var rows = new int[size];
                int count = openRowsWhere(condition, places, rows);
                if (count > 0) {
                    Vector result =
                            arguments.get(otherwise ? at : at + 1).kernel().apply(batch.select(rows, count));
                    if (count == size) {
                        return result;
                    }
                    results.add(result, null, 0, count);
                }
                for (int index = 0; index < count; index++) {
                    places[rows[index]] = taken++;
                }
            }
            return results.build().select(places, size);
        };
    }

    /** As in a classification, and in most aggregates with a FILTER. Each row gets the number of its result. */
    private static Kernel choiceOfConstants(KernelOperands o, List<Lazy> arguments) {
        int last = o.count() / 2;
        var constants = new Object[last + 1];
        Arrays.setAll(constants, number -> o.constant(Math.min(2 * number + 1, o.count() - 1)));
        Vector results = Vectors.of(constants, constants.length);
        return batch -> {
            var numbers = new int[batch.size()];
            boolean anyOpen = true;
            for (int number = 0; number < last && anyOpen; number++) {
                int open = number;
                Vector condition = arguments.get(2 * number).where(batch, row -> numbers[row] == open);
                anyOpen = passOn(numbers, open, Vectors.truths(condition, numbers.length));
            }
            return Vectors.withOneScale(results.select(numbers, numbers.length), numbers.length);
        };
    }

    /** Gives the next number to the rows that have this one, and fail its condition. Returns whether there are any. */
    private static boolean passOn(int[] numbers, int open, long[] truths) {
        int any = 0;
        for (int row = 0; row < numbers.length; row++) {
            int passes = (open - 1 - numbers[row]) >>> (Integer.SIZE - 1) & ~(int) truths[row];
            numbers[row] += passes;
            any |= passes;
        }
        return any != 0;
    }

    /** Between two columns or constants. */
    private static Kernel choiceOfValues(Kernel condition, Kernel ifTrue, Kernel otherwise) {
        return batch -> {
            long[] truths = Vectors.truths(condition.apply(batch), batch.size());
            var chosen = new boolean[batch.size()];
            for (int row = 0; row < chosen.length; row++) {
                chosen[row] = (int) truths[row] != 0;
            }
            return pick(chosen, ifTrue.apply(batch), otherwise.apply(batch), chosen.length);
        };
    }

    /** Lists the rows that have no place yet and meet the condition, if there is one. Returns how many they are. */
    private static int openRowsWhere(Vector condition, int[] places, int[] rows) {
        int count = 0;
        long[] truths = condition == null ? ALL_TRUE : Vectors.truths(condition, rows.length);
        for (int row = 0; row < rows.length; row++) {
            rows[count] = row;
            count += (places[row] >>> 31) & (int) truths[row];
        }
        return count;
    }

    static Kernel coalesce(KernelOperands o) {
        List<Lazy> arguments = Lazy.allOf(o);
        return batch -> {
            Vector result = arguments.getFirst().kernel().apply(batch);
            for (Lazy next : arguments.subList(1, arguments.size())) {
                boolean[] nulls = nullsOf(result, batch.size());
                if (nulls == null) {
                    break;
                }
                result = pick(nulls, next.where(batch, row -> nulls[row]), result, batch.size());
            }
            return result;
        };
    }

    /** It may be null if there are none. */
    static boolean[] nullsOf(Vector values, int size) {
        Longs longs = Vectors.longsOf(values);
        if (longs != null) {
            return longs.nulls();
        }
        var nulls = new boolean[size];
        for (int row = 0; row < size; row++) {
            nulls[row] = values.isNull(row);
        }
        return nulls;
    }

    static Kernel nullIf(KernelOperands o) {
        return o.binary((value, other, size) -> {
            Longs equal = compare(EQUAL, value, other, size);
            var hidden = new boolean[size];
            for (int row = 0; row < size; row++) {
                hidden[row] = equal.isTrue(row);
            }
            return pick(hidden, Vectors.nulls(size), value, size);
        });
    }

    static Kernel extreme(KernelOperands o, int better) {
        return o.all().stream()
                .reduce((first, second) ->
                        KernelOperands.binary(first, second, (best, next, size) -> extreme(better, best, next, size)))
                .orElseThrow();
    }

    /** NULL loses. Of equal values the first wins, which shows in a numeric's scale. */
    static Vector extreme(int better, Vector best, Vector next, int size) {
        long[] wins = Vectors.truths(compare(better, next, best, size), size);
        boolean[] nulls = nullsOf(best, size);
        boolean[] replaced = nulls == null ? new boolean[size] : Arrays.copyOf(nulls, size);
        for (int row = 0; row < size; row++) {
            replaced[row] |= (int) wins[row] != 0;
        }
        return pick(replaced, next, best, size);
    }

    private static Longs blend(boolean[] chosen, Longs ifChosen, Longs otherwise, int size) {
        long[] ones = ifChosen.values();
        long[] others = otherwise.values();
        var values = new long[size];
        for (int row = 0; row < size; row++) {
            values[row] = others[row] ^ ((ones[row] ^ others[row]) & -(chosen[row] ? 1 : 0));
        }
        if (ifChosen.nulls() == null && otherwise.nulls() == null) {
            return new Longs(ifChosen.form(), values, null);
        }
        var nulls = new boolean[size];
        boolean[] ofOnes = ifChosen.nulls() == null ? nulls : ifChosen.nulls();
        boolean[] ofOthers = otherwise.nulls() == null ? nulls : otherwise.nulls();
        boolean any = false;
        for (int row = 0; row < size; row++) {
            boolean differs = ofOnes[row] ^ ofOthers[row];
            differs &= chosen[row];
            nulls[row] = ofOthers[row] ^ differs;
            any |= nulls[row];
        }
        return new Longs(ifChosen.form(), values, any ? nulls : null);
    }

    private static Vector pick(boolean[] chosen, Vector ifChosen, Vector otherwise, int size) {
        int count = 0;
        for (int row = 0; row < size; row++) {
            count += chosen[row] ? 1 : 0;
        }
        if (count == 0 || count == size) {
            return count == 0 ? otherwise : ifChosen;
        }
        if (ifChosen instanceof Longs one && otherwise instanceof Longs other && one.form() == other.form()) {
            return blend(chosen, one, other, size);
        }
        if (Vectors.isAllNull(ifChosen, size)) {
            return Vectors.nullWhere(chosen, otherwise, size);
        }
        if (Vectors.isAllNull(otherwise, size)) {
            var others = new boolean[size];
            for (int row = 0; row < size; row++) {
                others[row] = !chosen[row];
            }
            return Vectors.nullWhere(others, ifChosen, size);
        }
        var places = new int[size];
        for (int row = 0; row < size; row++) {
            places[row] = row + (chosen[row] ? 1 : 0) * size;
        }
        return Vectors.concatenate(new Vector[] {otherwise, ifChosen}, new int[] {size, size})
                .select(places, size);
    }
}
