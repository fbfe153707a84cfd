package dev.shunt.planner.form;

import dev.shunt.expression.Function;
import dev.shunt.planner.form.Attribute.Measure;
import dev.shunt.value.Numerics;
import dev.shunt.value.Type;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;

/**
 * How large counts and sums of INTs get. The planner relies on these limits to show that {@code 100 * COUNT(*)} or
 * {@code SUM(a) - SUM(b)} cannot fail, so that such a column needs no scan.
 *
 * <p>Safety: such a measure is read clamped to its limit, so the limit holds of every value that any
 * expression sees. While the stored total is beyond it, a check makes the views that use it fail.
 */
public final class TotalLimits {
    public static final int COUNT_DIGITS = 13;
    private static final int INT_SUM_DIGITS = 18;

    /** No store holds 10^12 rows, so this many stores together hold fewer than a count's limit. */
    private static final int MOST_STORES = 10;

    private TotalLimits() {}

    /** The most digits that the measure is read with, if it has a limit. */
    public static OptionalInt digits(Measure measure) {
        return switch (measure.kind()) {
            case COUNT -> OptionalInt.of(COUNT_DIGITS);
            case SUM -> measure.type().equals(Type.BIGINT) ? OptionalInt.of(INT_SUM_DIGITS) : OptionalInt.empty();
            case TOTAL, MIN, MAX, PERCENTILE -> OptionalInt.empty();
        };
    }

    /** Whether the groups can have rows enough for the measure to reach its limit. */
    public static boolean isWithinReach(Atom.Group group, Measure measure) {
        if (digits(measure).isEmpty()) {
            return false;
        }
        boolean smallSteps = measure.kind() == Measure.Kind.COUNT
                || Type.SMALLINT.includes(measure.argument().type());
        return !smallSteps || (measure.levels().isEmpty() && !countsStoredRows(group.input()));
    }

    /** The greatest number with so many digits. */
    public static long greatest(int digits) {
        return Numerics.powerOfTen(digits) - 1;
    }

    /** The total, or the limit if it lies beyond that. */
    public static Term clamped(Term total, long limit) {
        return Terms.call(Function.CLAMP, Type.BIGINT, total, Terms.literal(limit, Type.BIGINT));
    }

    /** Whether each of the rows stands for a stored row of its own. A join of many to many gives far more, and cheaply. */
    public static boolean countsStoredRows(Rows rows) {
        return storesCounted(rows, new HashMap<>()) <= MOST_STORES;
    }

    /** There are at most as many rows as so many stores hold. */
    private static double storesCounted(Rows rows, Map<Identity, Double> known) {
        Double least = known.get(rows.id());
        if (least == null) {
            least = rows.instances().stream().allMatch(Instance::isAttachment)
                            && Dependencies.of(rows, List.of()).fixesRow()
                    ? 1
                    : rows.instances().stream()
                            .filter(instance -> !instance.isAttachment()
                                    && Dependencies.ofRowOf(rows, instance).fixesRow())
                            .mapToDouble(instance -> storesCounted(instance.atom(), known))
                            .min()
                            .orElse(Double.POSITIVE_INFINITY);
            known.put(rows.id(), least);
        }
        return least;
    }

    private static double storesCounted(Atom atom, Map<Identity, Double> known) {
        return switch (atom) {
            case Atom.Table _, Atom.Group _ -> 1;
            case Atom.Ranked ranked -> storesCounted(ranked.input(), known);
            case Atom.Sealed sealed -> storesCounted(sealed.input(), known);
            case Atom.Union union ->
                union.branches().stream()
                        .mapToDouble(branch -> !branch.copies().equals(Terms.ONE)
                                ? Double.POSITIVE_INFINITY
                                : branch.rows().instances().isEmpty() ? 0 : storesCounted(branch.rows(), known))
                        .sum();
            case Atom.Full _, Atom.Attachment _, Atom.Self _ -> Double.POSITIVE_INFINITY;
        };
    }
}
