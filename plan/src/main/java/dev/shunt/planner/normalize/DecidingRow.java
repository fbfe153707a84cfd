package dev.shunt.planner.normalize;

import dev.shunt.algebra.AggregateCall;
import dev.shunt.algebra.WindowCall;
import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Attribute;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.TermLogic;
import dev.shunt.planner.form.Terms;
import dev.shunt.planner.form.WindowLayer;
import java.util.Optional;

/**
 * The one row of a session that has some extreme. Only that row's value is stored, however long the session is, and a write looks at no
 * more than its neighbour.
 *
 * <pre>
 * min(at), max(at)                        the first or the last row that has a time, if the rows are in the order of that
 * max(landing), a FIRST_VALUE of its own  the first row
 * max(CASE WHEN step = 1 THEN url END)    the row that its condition picks
 * </pre>
 *
 * <p>Safety: in the first case values only rise or only fall along the run, and NULLs are at one end. So the extreme is in the row that has a
 * value, while its neighbour on that side has none. In the second all rows have the same value. The third keeps every row, and so is right
 * even if its condition passes many.
 *
 * @param rival a row counts unless this call over the run has a result for it. Without one, all count
 */
record DecidingRow(Optional<Atom.Ranked.Call> rival) {
    /** @param runs a layer whose partitions are the sessions. The aggregate is over its input */
    static Optional<DecidingRow> of(Aggregation.Call call, WindowLayer runs) {
        boolean isLeast = call.kind() == AggregateCall.Kind.MIN;
        if (!isLeast && call.kind() != AggregateCall.Kind.MAX) {
            return Optional.empty();
        }
        Term value = call.argument();
        Optional<Atom.Ranked.Order> order = runs.window().order().stream().findFirst();
        if (order.isPresent() && order.get().value().equals(value)) {
            Term count = TermLogic.normalize(Terms.when(Terms.present(value), Terms.ONE));
            return unless(ShortRuns.neighbour(count, isLeast == order.get().descending() ? 1 : -1));
        }
        if (runs.isSameInEachPartition(value)) {
            return unless(ShortRuns.neighbour(Terms.ONE, -1));
        }
        return Terms.conjuncts(Terms.present(value)).stream().anyMatch(DecidingRow::picksOneRow)
                ? Optional.of(new DecidingRow(Optional.empty()))
                : Optional.empty();
    }

    private static Optional<DecidingRow> unless(Atom.Ranked.Call rival) {
        return Optional.of(new DecidingRow(Optional.of(rival)));
    }

    /** As {@code step = 1} and {@code next_id IS NULL} mostly do. */
    private static boolean picksOneRow(Term condition) {
        return condition instanceof Term.Call test
                && switch (test.function()) {
                    case IS_NULL ->
                        WindowLayer.recordOpenedBy(test.argument(0))
                                .filter(Term.Leaf::isComputedByARanking)
                                .isPresent();
                    case EQUAL ->
                        test.arguments().stream().anyMatch(Term.Literal.class::isInstance)
                                && test.arguments().stream().anyMatch(DecidingRow::isRank);
                    default -> false;
                };
    }

    /** A ROW_NUMBER among other calls is a running count. */
    private static boolean isRank(Term value) {
        return value instanceof Term.Leaf leaf
                && leaf.instance().atom() instanceof Atom.Ranked ranked
                && switch (leaf.attribute()) {
                    case Attribute.Rank _ -> true;
                    case Attribute.Passed passed -> isRank(passed.term());
                    case Attribute.WindowResult result ->
                        isRunningCount(ranked.asWindow().calls().get(result.position()));
                    case Attribute _ -> false;
                };
    }

    private static boolean isRunningCount(Atom.Ranked.Call call) {
        return call.shape().kind() == WindowCall.Kind.SUM
                && call.argument().equals(Terms.ONE)
                && call.shape().frame().start().isBounded()
                        != call.shape().frame().end().isBounded();
    }
}
