package dev.shunt.planner.reuse;

import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.expression.logic.Prover;
import dev.shunt.planner.wiring.Input;
import dev.shunt.planner.wiring.Wire;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The wires that turn a fork of one part into another, by the rows that differ.
 *
 * <p>Safety: a fork starts as the sum of the old wires, and the old wires keep it so. The others are filled, so they end
 * as new minus old, and the total is the sum of the new wires. This holds for any two parts of one shape, whatever they
 * mean; matching wires only decides how little is scanned. An old wire may be moved onto forks of its inputs, since they
 * start equal, and then it brings along the patches made above. At every moment each input row counts under either its
 * old or its new definition, so no count is negative.
 *
 * @param distance how many conjuncts and wires differ
 * @param isEmpty whether the old part is the new one already
 */
record Patch(List<Wire> wires, int distance, boolean isEmpty) {
    private static final Expression MINUS_ONE = new Expression.Constant(-1L, Type.BIGINT);
    /** A whole wire differs by more than any likely filter does. */
    private static final int WIRE_DISTANCE = 100;

    /** Empty if no wire is kept, as then building anew is cheaper. */
    static Optional<Patch> between(List<Wire> before, List<Wire> after, Workbench bench) {
        var gone = new ArrayList<>(before);
        var wires = new ArrayList<Wire>();
        int distance = 0;
        boolean keepsRows = false;
        for (Wire wire : after) {
            Optional<Wire> match = gone.stream()
                    .filter(old -> differOnlyInFilter(old, wire, bench))
                    .min(Comparator.comparingInt(old -> distance(old, wire)));
            if (match.isPresent()) {
                gone.remove(match.get());
                wires.addAll(refiltered(match.get(), wire, bench));
                distance += distance(match.get(), wire);
                keepsRows |= !(wire.input() instanceof Input.Unit);
            } else {
                wires.add(bench.filled(wire));
                distance += WIRE_DISTANCE;
            }
        }
        boolean isEmpty = gone.isEmpty() && wires.size() == before.size() && sameMultiset(wires, before);
        for (Wire old : gone) {
            wires.add(old);
            wires.add(bench.filled(negated(old)));
        }
        return keepsRows || isEmpty
                ? Optional.of(new Patch(List.copyOf(wires), distance + WIRE_DISTANCE * gone.size(), isEmpty))
                : Optional.empty();
    }

    private static boolean sameMultiset(List<Wire> first, List<Wire> second) {
        var rest = new ArrayList<>(first);
        second.forEach(rest::remove);
        return rest.isEmpty();
    }

    private static boolean differOnlyInFilter(Wire old, Wire wire, Workbench bench) {
        return sameInput(old, wire, bench)
                && old.columns().equals(wire.columns())
                && old.copies().equals(wire.copies())
                && bench.canRead(moved(old, wire))
                && (old.filter().equals(wire.filter()) || !Prover.disjoint(old.filter(), wire.filter()));
    }

    /** Whether the new wire reads what the old one does, or forks of it. */
    static boolean sameInput(Wire old, Wire wire, Workbench bench) {
        Input unforked = wire.input().map(bench::original, _ -> Expression.TRUE);
        return unforked.equals(old.input().map(id -> id, _ -> Expression.TRUE))
                && Prover.equivalent(condition(old), condition(wire));
    }

    private static Expression condition(Wire wire) {
        return wire.input() instanceof Input.Join join ? join.condition() : Expression.TRUE;
    }

    private static Wire moved(Wire old, Wire wire) {
        return old.withInput(wire.input().map(id -> id, _ -> condition(old)));
    }

    private static List<Wire> refiltered(Wire old, Wire wire, Workbench bench) {
        var wires = new ArrayList<>(List.of(moved(old, wire)));
        if (!Prover.implies(old.filter(), wire.filter())) {
            wires.add(bench.filled(negated(wire.withFilter(butNot(old.filter(), wire.filter())))));
        }
        if (!Prover.implies(wire.filter(), old.filter())) {
            wires.add(bench.filled(wire.withFilter(butNot(wire.filter(), old.filter()))));
        }
        return wires;
    }

    /** A row for which the second filter is NULL does not pass it either. */
    private static Expression butNot(Expression passed, Expression failed) {
        var rest = Expressions.and(without(failed, passed));
        var isTrue = new Expression.Call(Function.COALESCE, List.of(rest, Expression.FALSE), Type.BOOLEAN);
        return Expressions.and(List.of(passed, Expressions.not(isTrue)));
    }

    private static int distance(Wire old, Wire wire) {
        return without(old.filter(), wire.filter()).size()
                + without(wire.filter(), old.filter()).size();
    }

    private static List<Expression> without(Expression filter, Expression other) {
        var conjuncts = new ArrayList<>(Expressions.conjuncts(filter));
        conjuncts.removeAll(Expressions.conjuncts(other));
        return conjuncts;
    }

    private static Wire negated(Wire wire) {
        return wire.withCopies(
                wire.copies().equals(Expression.ONE)
                        ? MINUS_ONE
                        : new Expression.Call(Function.NEGATE, List.of(wire.copies()), Type.BIGINT));
    }
}
