package dev.shunt.planner.wiring;

import dev.shunt.dataflow.Accumulator;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.value.Lists;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Fills the totals of a full join of key to key without a second pass through the kept side's lookups. The other side's rows that have no
 * match are all of its rows, less the matches that the left join's pass sees anyway. It is for a transition only: the sum is the same at
 * every moment, so the swap puts the plain edges in their place.
 *
 * <p>It applies where all unmatched rows fall into one group. Otherwise each row that has a match might be sent and sorted twice more.
 */
public final class UnmatchedTotals {
    private final Circuit circuit;

    /** The parts of one store of groups that are being filled, and their edges. */
    private final Map<Part, List<Edge>> filled = new LinkedHashMap<>();

    private UnmatchedTotals(Circuit circuit) {
        this.circuit = circuit;
    }

    /** The circuit with such fills replaced, among these parts. The given one does not change. */
    public static Circuit bySubtraction(Circuit circuit, Set<Part> parts) {
        var replaced = new LinkedHashMap<Part, List<Edge>>();
        for (Store store : circuit.stores()) {
            // A patch reads only the rows that differ.
            if (store instanceof Store.Groups groups && groups.forkOf().isEmpty()) {
                replaced.putAll(new UnmatchedTotals(circuit).edgesInto(groups, parts));
            }
        }
        if (replaced.isEmpty()) {
            return circuit;
        }
        Circuit other = circuit.copy();
        replaced.forEach(other::connect);
        return other;
    }

    /** For all parts that are being filled, or for none, as one that is left would need the pass by itself. */
    private Map<Part, List<Edge>> edgesInto(Store.Groups groups, Set<Part> parts) {
        for (Accumulator accumulator : groups.accumulators()) {
            var part = new Part(groups.id(), accumulator.id());
            if (parts.contains(part) && circuit.edgesInto(part).stream().anyMatch(Edge::fill)) {
                if (accumulator.kind().keepsValues()) {
                    return Map.of();
                }
                filled.put(part, circuit.edgesInto(part));
            }
        }
        var replaced = new LinkedHashMap<Part, List<Edge>>();
        filled.forEach((part, edges) -> subtracted(edges).ifPresent(others -> replaced.put(part, others)));
        return replaced.size() == filled.size() ? replaced : Map.of();
    }

    private Optional<List<Edge>> subtracted(List<Edge> edges) {
        List<Edge> constants = edges.stream().filter(Edge::isConstant).toList();
        List<Edge> halves = edges.stream().filter(edge -> !edge.isConstant()).toList();
        if (halves.size() != 2
                || !halves.stream()
                        .allMatch(edge -> edge.fill()
                                && edge.copies().equals(Expression.ONE)
                                && edge.input() instanceof Input.Lookups)) {
            return Optional.empty();
        }
        return subtracted(halves.getFirst(), halves.getLast())
                .or(() -> subtracted(halves.getLast(), halves.getFirst()))
                .map(others -> Lists.concatenate(others, constants));
    }

    /** Empty unless the second edge gives just those rows of its root that match none of the first's. */
    private Optional<List<Edge>> subtracted(Edge kept, Edge unmatched) {
        StoreId keptRoot = kept.input().root().orElseThrow();
        var otherInput = (Input.Lookups) unmatched.input();
        Optional<Lookup> toKept = lookupByKey(otherInput.rows(), keptRoot).filter(otherInput.lookups()::contains);
        Optional<Lookup> toOther = lookupByKey(keptRoot, otherInput.rows());
        var own = new ArrayList<>(Expressions.conjuncts(unmatched.filter()));
        List<Expression> across =
                own.stream().filter(each -> !readsOnlyRoot(each)).toList();
        own.removeAll(across);
        List<Expression> columns = unmatched.columns();
        if (toKept.isEmpty()
                || toOther.isEmpty()
                || across.size() != 1
                || !columns.stream().allMatch(UnmatchedTotals::readsOnlyRoot)
                || !columns.subList(0, columns.size() - 1).stream().allMatch(UnmatchedTotals::isConstant)
                || Truth.failedIn(across.getFirst())
                        .flatMap(match -> fromItsSide(
                                match, otherInput, otherInput.lookups().indexOf(toKept.get()) + 1))
                        .filter(match -> passTheSameRows(match, kept))
                        .isEmpty()) {
            return Optional.empty();
        }
        Edge all = unmatched.withInput(new Input.Scan(otherInput.rows())).withFilter(Expressions.and(own));
        var tree = new LookupTree(keptRoot, kept.input().lookups());
        int side = tree.add(toOther.get());
        Edge moved = all.over(tree.input(), each -> Port.onSide(each, side));
        Edge matched = moved.withFilter(Expressions.and(List.of(kept.filter(), Port.presence(side), moved.filter())));
        return Optional.of(List.of(kept, all, LookupTree.trimmed(matched).negated()));
    }

    /** One that some edge has, and that finds a store's one row for the root's one row of the same key. */
    private Optional<Lookup> lookupByKey(StoreId root, StoreId store) {
        Store rows = circuit.store(root);
        List<Integer> key = rows.keyColumns().stream()
                .map(column -> new Port(Port.LEFT, column).index())
                .toList();
        return filled.values().stream()
                .filter(_ -> rows instanceof Store.Table || rows instanceof Store.Groups)
                .flatMap(List::stream)
                .filter(edge -> edge.input().root().equals(Optional.of(root)))
                .flatMap(edge -> edge.input().lookups().stream())
                .filter(lookup ->
                        lookup.store().equals(store) && lookup.referrers().isEmpty())
                .filter(lookup -> lookup.key().stream()
                        .map(part -> Lookup.unrounded(part) instanceof Expression.Column column ? column.index() : -1)
                        .toList()
                        .equals(key))
                .findFirst();
    }

    /** The condition as the filter of an edge whose root is that side. Empty unless it needs a row there, and reads only what that leads to. */
    private static Optional<Edge> fromItsSide(Expression condition, Input.Lookups input, int side) {
        var old = new LookupTree(input.rows(), input.lookups());
        var tree = new LookupTree(input.storeAt(side));
        var sides = new int[input.lookups().size() + 1];
        UnaryOperator<Expression> move =
                each -> Port.move(Port.settle(each, side, true), port -> new Port(sides[port.side()], port.column()));
        for (int later = side + 1; later < sides.length; later++) {
            if (old.leadsTo(side, later)) {
                sides[later] = tree.add(input.lookups().get(later - 1).map(id -> id, move));
            }
        }
        return demandsOf(condition).contains(Port.presence(side))
                        && Port.within(condition).stream().allMatch(port -> old.leadsTo(side, port.side()))
                ? Optional.of(new Edge(tree.input(), move.apply(condition), List.of(), Expression.ONE))
                : Optional.empty();
    }

    private static boolean passTheSameRows(Edge one, Edge other) {
        List<Edge> both = LookupTree.united(List.of(one, other));
        return demandsOf(both.getFirst().filter())
                .equals(demandsOf(both.getLast().filter()));
    }

    /** Its conjuncts, and the presence of each side without whose row one of them fails. */
    private static Set<Expression> demandsOf(Expression filter) {
        var demands = new HashSet<>(Expressions.conjuncts(filter));
        for (Expression conjunct : Expressions.conjuncts(filter)) {
            List<Integer> sides =
                    Port.within(conjunct).stream().map(Port::side).distinct().toList();
            if (sides.size() == 1 && sides.getFirst() != Port.LEFT && Port.isNullWithoutRow(conjunct)) {
                demands.add(Port.presence(sides.getFirst()));
            }
        }
        return demands;
    }

    private static boolean readsOnlyRoot(Expression expression) {
        return Port.within(expression).stream()
                .allMatch(port -> port.side() == Port.LEFT && port.column() != Port.EXTRA);
    }

    /** Also a CASE that tells the halves apart, and so is decided before it reads a column. */
    private static boolean isConstant(Expression value) {
        if (value instanceof Expression.Call call && call.function() == Function.CASE) {
            int last = call.arguments().size() - 1;
            for (int test = 0; test < last && Expressions.firstColumn(call.argument(test)) < 0; test += 2) {
                if (Expressions.fold(call.argument(test)).equals(Expression.TRUE)) {
                    return isConstant(call.argument(test + 1));
                }
            }
        }
        return Expressions.firstColumn(value) < 0;
    }
}
