package dev.shunt.planner.reuse;

import dev.shunt.algebra.JoinKind;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.expression.logic.Prover;
import dev.shunt.planner.wiring.Input;
import dev.shunt.planner.wiring.Port;
import dev.shunt.planner.wiring.Wire;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * One new wire minus an old one that reads the same stores, or what they are forks of.
 *
 * @param moved the old wire, on the new one's stores
 * @param corrections what must be added to {@code moved} to give the new wire. They pass only the rows that differ
 */
record Difference(Wire old, Wire moved, List<Wire> corrections, int distance) {
    /** Empty if they are not alike enough for few rows to differ. */
    static Optional<Difference> between(Wire old, Wire wire, int changeable, Workbench bench) {
        if (!readSameStores(old, wire, bench) || !old.copies().equals(wire.copies())) {
            return Optional.empty();
        }
        Wire moved = old.withInput(wire.input().map(id -> id, _ -> condition(old)));
        var changes = new ArrayList<Expression>();
        for (int i = 0; i < wire.columns().size(); i++) {
            Expression before = old.columns().get(i);
            Expression after = wire.columns().get(i);
            if (!before.equals(after)) {
                if (i >= changeable || !new Resemblance(wire, bench).holds(before, after)) {
                    return Optional.empty();
                }
                changes.add(differ(before, after));
            }
        }
        if (!bench.canRead(moved)
                || (!old.filter().equals(wire.filter()) && Prover.disjoint(old.filter(), wire.filter()))) {
            return Optional.empty();
        }
        int distance =
                changes.size() + distance(old.filter(), wire.filter()) + distance(condition(old), condition(wire));
        if (Prover.equivalent(condition(old), condition(wire))) {
            return Optional.of(new Difference(old, moved, rowByRow(moved, wire, changes), distance));
        }
        if (!changes.isEmpty() || !hasOneCandidate(wire, bench)) {
            return Optional.empty();
        }
        Wire refiltered = wire.withInput(moved.input());
        var corrections = new ArrayList<>(rowByRow(moved, refiltered, changes));
        corrections.addAll(rematched(refiltered, wire));
        return Optional.of(new Difference(old, moved, corrections, distance));
    }

    boolean isEmpty() {
        return corrections.isEmpty() && moved.equals(old);
    }

    static boolean readSameStores(Wire old, Wire wire, Workbench bench) {
        return wire.input()
                .map(bench::original, _ -> Expression.TRUE)
                .equals(old.input().map(bench::original, _ -> Expression.TRUE));
    }

    private static List<Wire> rowByRow(Wire old, Wire wire, List<Expression> changes) {
        var corrections = new ArrayList<Wire>();
        onlyIn(old, wire, changes).ifPresent(removed -> corrections.add(removed.negated()));
        onlyIn(wire, old, changes).ifPresent(corrections::add);
        return corrections;
    }

    /** The first wire's rows that the second does not give, or gives with other values. */
    private static Optional<Wire> onlyIn(Wire wire, Wire other, List<Expression> changes) {
        var reasons = new ArrayList<>(changes);
        failing(wire.filter(), other.filter()).ifPresent(reasons::add);
        return reasons.isEmpty()
                ? Optional.empty()
                : Optional.of(wire.withFilter(Expressions.and(List.of(wire.filter(), Expressions.or(reasons)))));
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
        return Expressions.not(new Expression.Call(Function.COALESCE, List.of(filter, Expression.FALSE), Type.BOOLEAN));
    }

    /** Equal values that look different, as 1.0 and 1.00 do, are different rows to a store. */
    private static Expression differ(Expression before, Expression after) {
        boolean asText = Set.of(Type.Kind.NUMERIC, Type.Kind.DOUBLE, Type.Kind.INTERVAL)
                .contains(before.type().kind());
        List<Expression> both = List.of(before, after).stream()
                .map(value -> asText ? new Expression.Call(Function.CAST, List.of(value), Type.TEXT) : value)
                .toList();
        return Expressions.not(new Expression.Call(Function.NOT_DISTINCT, both, Type.BOOLEAN));
    }

    /** Whether it is a left, semi or anti join on a key of its right side. */
    private static boolean hasOneCandidate(Wire wire, Workbench bench) {
        return wire.input() instanceof Input.Join join && join.kind() != JoinKind.FULL && bench.findsOne(join);
    }

    /** With one candidate for each left row, the rows that gain or lose their match are found by an inner join. */
    private static List<Wire> rematched(Wire old, Wire wire) {
        var corrections = new ArrayList<Wire>();
        failing(condition(old), condition(wire)).ifPresent(lost -> {
            Expression pairs = Expressions.and(List.of(condition(old), lost));
            outcome(old, pairs, true).map(Wire::negated).ifPresent(corrections::add);
            outcome(wire, pairs, false).ifPresent(corrections::add);
        });
        failing(condition(wire), condition(old)).ifPresent(gained -> {
            Expression pairs = Expressions.and(List.of(condition(wire), gained));
            outcome(old, pairs, false).map(Wire::negated).ifPresent(corrections::add);
            outcome(wire, pairs, true).ifPresent(corrections::add);
        });
        return corrections;
    }

    /** What the wire gives for the left rows of these pairs, if they match or if they do not. */
    static Optional<Wire> outcome(Wire wire, Expression pairs, boolean matched) {
        var join = (Input.Join) wire.input();
        if (join.kind() == (matched ? JoinKind.ANTI : JoinKind.SEMI)) {
            return Optional.empty();
        }
        Wire settled = wire.map(id -> id, expression -> Port.settle(expression, Port.RIGHT, matched));
        return Optional.of(settled.withInput(join.as(JoinKind.INNER, Expression.TRUE))
                .withFilter(Expressions.and(List.of(pairs, settled.filter()))));
    }

    private static Expression condition(Wire wire) {
        return wire.input() instanceof Input.Join join ? join.condition() : Expression.TRUE;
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
