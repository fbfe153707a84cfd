package dev.shunt.planner.reuse;

import dev.shunt.algebra.JoinKind;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.expression.logic.Prover;
import dev.shunt.planner.form.Spelling;
import dev.shunt.planner.form.TermLogic;
import dev.shunt.planner.form.TypeFacts;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.Input;
import dev.shunt.planner.wiring.LookupTree;
import dev.shunt.planner.wiring.Part;
import dev.shunt.planner.wiring.Port;
import dev.shunt.planner.wiring.Truth;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One new edge minus an old one that reads the same stores, or what they are forks of.
 *
 * @param moved the old edge, on the new one's stores, or on the narrower ones of those that gain columns
 * @param corrections what must be added to {@code moved} to give the new edge. They pass only the rows that differ
 */
record Difference(Edge old, Edge moved, List<Edge> corrections, int distance) {
    /** Unproven if they are not alike enough for few rows to differ. They must {@linkplain #readSameStores read the same stores}. */
    static Proof<Difference> between(Edge live, Edge wanted, int changeable, ReuseState reuse) {
        EdgePair pair = EdgePair.of(live, wanted, reuse);
        Edge old = pair.old();
        Edge edge = pair.next();
        if (!old.copies().equals(edge.copies())) {
            return new Proof.Unproven<>("its rows are repeated another number of times");
        }
        Edge moved = LookupTree.trimmed(old);
        Edge fromTheStart = reuse.wider().anyIn(live.input())
                ? moved
                : LookupTree.trimmed(reuse.wider().overNarrower(moved));
        if (looksUpReplacement(moved, wanted, reuse)) {
            return new Proof.Unproven<>(Patch.OTHER_INPUTS);
        }
        var changes = new ArrayList<Expression>();
        for (int i = 0; i < edge.columns().size(); i++) {
            Expression before = old.columns().get(i);
            Expression after = Spelling.inOrderOf(before, edge.columns().get(i));
            if (!before.equals(after)) {
                boolean onlyRematched = unguarded(before, edge).equals(unguarded(after, edge));
                if (!onlyRematched
                        && (i >= changeable
                                || !reuse.mayUse(Shortcut.RECOMPUTE)
                                || reuse.followsClock(edge, after)
                                || TypeFacts.family(before.type()) != TypeFacts.family(after.type()))) {
                    return new Proof.Unproven<>("a key or a stored column has a new formula");
                }
                changes.add(differ(before, after));
            }
        }
        if (!reuse.canRead(moved)) {
            return new Proof.Unproven<>("it read an aggregate that is replaced above it");
        }
        if (!old.filter().equals(edge.filter())
                && (TermLogic.disjoint(old.filter(), edge.filter())
                        || refutes(old.filter(), edge.filter())
                        || refutes(edge.filter(), old.filter()))) {
            return new Proof.Unproven<>("its new filter keeps none of the old rows");
        }
        int distance = Patch.JOIN_DISTANCE * pair.lookupsApart()
                + changes.size()
                + distance(old.filter(), edge.filter())
                + distance(condition(old), condition(edge));
        if (Prover.equivalent(condition(old), condition(edge))) {
            return new Proof.Proven<>(new Difference(live, fromTheStart, rowByRow(old, edge, changes), distance));
        }
        if (!changes.isEmpty()) {
            return new Proof.Unproven<>("a join's condition changes in the same edit as a column");
        }
        if (!hasOneCandidate(edge, reuse)) {
            return new Proof.Unproven<>(
                    "the condition changes of an outer join in which a row can have several matches");
        }
        Edge refiltered = edge.withInput(moved.input());
        var corrections = new ArrayList<>(rowByRow(moved, refiltered, changes));
        corrections.addAll(rematched(refiltered, edge));
        return new Proof.Proven<>(new Difference(live, fromTheStart, corrections, distance));
    }

    boolean isEmpty() {
        return corrections.isEmpty() && moved.equals(old);
    }

    /** Lookups do not count, as each edge can be given those of the other. */
    static boolean readSameStores(Edge old, Edge edge, ReuseState reuse) {
        if (old.input().root().isPresent()) {
            return old.input()
                    .root()
                    .map(reuse::original)
                    .equals(edge.input().root().map(reuse.asReadBy(old)));
        }
        return edge.input()
                .map(reuse.asReadBy(old), _ -> Expression.TRUE)
                .equals(old.input().map(reuse::original, _ -> Expression.TRUE));
    }

    /** Whether groups are built anew in place of some that the old edge looks up. Any row may then differ, and the old groups may be why the view is redefined. */
    private static boolean looksUpReplacement(Edge old, Edge edge, ReuseState reuse) {
        List<StoreId> now = edge.input().stores();
        Set<String> losing = old.input().stores().stream()
                .filter(store -> !now.contains(store))
                .flatMap(store -> Stream.ofNullable(reuse.labels().get(store)))
                .filter(label -> label.grouped().isPresent())
                .map(Label::view)
                .collect(Collectors.toSet());
        return !losing.isEmpty()
                && now.stream()
                        .flatMap(store -> Stream.ofNullable(
                                reuse.steps().get(Part.first(reuse.circuit().store(store)))))
                        .anyMatch(step -> step.method() == BuildStep.Method.BUILD && losing.contains(step.view()));
    }

    /** Whether the first filter says that a part of the second fails, as an anti join does of a semi join. */
    private static boolean refutes(Expression filter, Expression other) {
        return Expressions.conjuncts(filter).stream()
                .anyMatch(conjunct -> conjunct instanceof Expression.Call not
                        && not.function() == Function.NOT
                        && not.argument(0) instanceof Expression.Call test
                        && test.function() == Function.COALESCE
                        && conjunct.equals(fails(test.argument(0)))
                        && without(test.argument(0), other).isEmpty());
    }

    /** Without the tests by which a left join hides a row that it has looked up. Those decide a match, and are no new formula. */
    private static Expression unguarded(Expression value, Edge edge) {
        if (!(value instanceof Expression.Call call) || edge.input().lookups().isEmpty()) {
            return value;
        }
        boolean isGuard = call.function() == Function.CASE
                && call.arguments().size() == 3
                && call.argument(2) instanceof Expression.Constant otherwise
                && otherwise.value() == null
                && call.argument(1) instanceof Expression.Column column
                && Port.at(column.index()).side() != Port.LEFT;
        return isGuard
                ? call.argument(1)
                : new Expression.Call(
                        call.function(),
                        call.arguments().stream()
                                .map(argument -> unguarded(argument, edge))
                                .toList(),
                        call.type());
    }

    private static List<Edge> rowByRow(Edge old, Edge edge, List<Expression> changes) {
        List<Expression> lead = DifferingLookup.conditions(old, edge);
        var corrections = new ArrayList<Edge>();
        onlyIn(old, edge, changes, lead).ifPresent(removed -> corrections.add(removed.negated()));
        onlyIn(edge, old, changes, lead).ifPresent(corrections::add);
        return corrections;
    }

    /**
     * The first edge's rows that the second does not give, or gives with other values.
     *
     * @param lead conjuncts that hold of all those rows anyway, and by which they are sooner found
     */
    private static Optional<Edge> onlyIn(Edge edge, Edge other, List<Expression> changes, List<Expression> lead) {
        var reasons = new ArrayList<>(changes);
        failing(edge.filter(), other.filter()).ifPresent(reasons::add);
        var conjuncts = new LinkedHashSet<>(Expressions.conjuncts(edge.filter()));
        conjuncts.addAll(Expressions.conjuncts(Expressions.or(reasons)));
        conjuncts.addAll(lead);
        return reasons.isEmpty()
                ? Optional.empty()
                : Optional.of(LookupTree.trimmed(edge.withFilter(Expressions.and(conjuncts.stream()
                        .sorted(Comparator.comparing(Difference::seeksAFailure))
                        .toList()))));
    }

    /** That is what a check's filter ends in. It computes a whole formula, which only the rows that differ need. */
    private static boolean seeksAFailure(Expression conjunct) {
        return conjunct instanceof Expression.Call not
                && not.function() == Function.NOT
                && not.argument(0) instanceof Expression.Call test
                && test.function() == Function.IS_NULL
                && test.argument(0) instanceof Expression.Call failure
                && failure.function() == Function.FAILURE_OF;
    }

    /** Which of the rows that pass the first filter do not pass the second, for which it may be NULL. Empty if none. */
    static Optional<Expression> failing(Expression passed, Expression filter) {
        if (Prover.implies(passed, filter)) {
            return Optional.empty();
        }
        return Optional.of(fails(Expressions.and(without(filter, passed))));
    }

    /** True where the filter is false or NULL. */
    static Expression fails(Expression filter) {
        return Truth.fails(filter);
    }

    /** Equal values that look different, as 1.0 and 1.00 do, are different rows to a store. */
    static Expression differ(Expression before, Expression after) {
        Expression same = notDistinct(before, after);
        return Expressions.not(
                before.type().hasInexactEquality()
                        ? Expressions.and(List.of(
                                same, notDistinct(Expressions.appearance(before), Expressions.appearance(after))))
                        : same);
    }

    private static Expression notDistinct(Expression first, Expression second) {
        return new Expression.Call(Function.NOT_DISTINCT, List.of(first, second), Type.BOOLEAN);
    }

    /** Whether it is a left, semi or anti join on a key of its right side. */
    private static boolean hasOneCandidate(Edge edge, ReuseState reuse) {
        return edge.input() instanceof Input.Join join && join.kind() != JoinKind.FULL && reuse.findsOne(join);
    }

    /** With one candidate for each left row, the rows that gain or lose their match are found by an inner join. */
    private static List<Edge> rematched(Edge old, Edge edge) {
        var corrections = new ArrayList<Edge>();
        failing(condition(old), condition(edge)).ifPresent(lost -> {
            Expression pairs = Expressions.and(List.of(condition(old), lost));
            outcome(old, pairs, true).map(Edge::negated).ifPresent(corrections::add);
            outcome(edge, pairs, false).ifPresent(corrections::add);
        });
        failing(condition(edge), condition(old)).ifPresent(gained -> {
            Expression pairs = Expressions.and(List.of(condition(edge), gained));
            outcome(old, pairs, false).map(Edge::negated).ifPresent(corrections::add);
            outcome(edge, pairs, true).ifPresent(corrections::add);
        });
        return corrections;
    }

    /** What the edge gives for the left rows of these pairs, if they match or if they do not. */
    static Optional<Edge> outcome(Edge edge, Expression pairs, boolean matched) {
        var join = (Input.Join) edge.input();
        if (join.kind() == (matched ? JoinKind.ANTI : JoinKind.SEMI)) {
            return Optional.empty();
        }
        Edge settled = edge.map(id -> id, expression -> Port.settle(expression, Port.RIGHT, matched));
        return Optional.of(settled.withInput(join.as(JoinKind.INNER, Expression.TRUE))
                .withFilter(Expressions.and(List.of(pairs, settled.filter()))));
    }

    static Expression condition(Edge edge) {
        return edge.input() instanceof Input.Join join ? join.condition() : Expression.TRUE;
    }

    private static int distance(Expression first, Expression second) {
        return without(first, second).size() + without(second, first).size();
    }

    private static List<Expression> without(Expression filter, Expression other) {
        var conjuncts = new ArrayList<>(Expressions.conjuncts(filter));
        conjuncts.removeAll(Expressions.conjuncts(other));
        return conjuncts;
    }
}
