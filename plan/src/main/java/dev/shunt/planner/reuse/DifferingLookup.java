package dev.shunt.planner.reuse;

import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.LookupTree;
import dev.shunt.planner.wiring.Port;
import dev.shunt.planner.wiring.Truth;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the looked-up rows that tell where two edges differ, if the edges differ only in what they make of one lookup. A patch that asks
 * for those rows can start from them, and follow their referrers, however deep in an outer join or a formula the edit lies.
 *
 * <pre>
 * old: CASE WHEN found(o) AND o.open THEN p.price END
 * new: CASE WHEN found(o) AND o.open AND o.paid THEN p.price END     only where found(o), and o.paid is not true
 * </pre>
 *
 * <p>Safety: a call's value depends only on those of its arguments, so expressions that are alike but for some parts are equal where each
 * of those is. Where the lookup finds no row, each such part must either have no say or be equal.
 */
final class DifferingLookup {
    /** What stands around a part. It has no say unless all of {@code known} are true. */
    private record Place(boolean onlyTruthCounts, Set<Expression> known) {
        Place among(List<Expression> conjuncts) {
            var more = new LinkedHashSet<>(known);
            conjuncts.forEach(conjunct -> add(conjunct, more));
            return new Place(onlyTruthCounts, more);
        }

        private static void add(Expression truth, Set<Expression> all) {
            all.add(truth);
            if (isGuarded(truth)) {
                ((Expression.Call) truth)
                        .arguments().subList(0, 2).stream()
                                .flatMap(part -> Expressions.conjuncts(part).stream())
                                .forEach(part -> add(part, all));
            }
        }

        /** Without the tests that are known to pass, as those by which a left join hides a row. */
        Expression simplified(Expression value) {
            if (!(value instanceof Expression.Call call) || call.function() == Function.FAILURE_OF) {
                return value;
            }
            return isGuarded(call)
                            && known.containsAll(Expressions.conjuncts(call.argument(0)))
                            && call.type().equals(call.argument(1).type())
                    ? simplified(call.argument(1))
                    : new Expression.Call(
                            call.function(), Expressions.each(call.arguments(), this::simplified), call.type());
        }

        Place ofValue() {
            return new Place(false, known);
        }

        Place ofCondition() {
            return new Place(true, known);
        }
    }

    private final Set<Expression> differences = new LinkedHashSet<>();
    private final Set<Integer> sides = new LinkedHashSet<>();

    private final LookupTree lookups;

    private DifferingLookup(Edge edge) {
        lookups = new LookupTree(edge.input().root().orElseThrow(), edge.input().lookups());
    }

    /** Conjuncts that hold of each row in which the edges differ, or none. The edges have one input, and columns in one order. */
    static List<Expression> conditions(Edge old, Edge edge) {
        if (edge.input().lookups().isEmpty()) {
            return List.of();
        }
        var search = new DifferingLookup(edge);
        var top = new Place(true, Set.of());
        Place passed = top.among(common(old.filter(), edge.filter())).ofValue();
        boolean alike = search.compare(old.filter(), edge.filter(), top);
        for (int column = 0; alike && column < edge.columns().size(); column++) {
            alike = search.compare(old.columns().get(column), edge.columns().get(column), passed);
        }
        return alike && search.sides.size() == 1
                ? List.of(
                        Port.presence(search.sides.iterator().next()), Expressions.or(List.copyOf(search.differences)))
                : List.of();
    }

    /** Returns false if they differ in more than parts that each read one lookup. */
    private boolean compare(Expression before, Expression after, Place place) {
        if (before.equals(after)) {
            return true;
        }
        if (place.onlyTruthCounts && (isCallOf(Function.AND, before) || isCallOf(Function.AND, after))) {
            List<Expression> common = common(before, after);
            if (!common.isEmpty()) {
                return compare(without(before, common), without(after, common), place.among(common));
            }
        }
        return addPart(place.simplified(before), place.simplified(after), place)
                || compareArguments(before, after, place);
    }

    private boolean compareArguments(Expression before, Expression after, Place place) {
        if (!(before instanceof Expression.Call first && after instanceof Expression.Call second)
                || first.function() != second.function()
                || first.function() == Function.FAILURE_OF
                || !first.type().equals(second.type())
                || first.arguments().size() != second.arguments().size()) {
            return false;
        }
        for (int i = 0; i < first.arguments().size(); i++) {
            if (!first.argument(i).type().equals(second.argument(i).type())
                    || !compare(first.argument(i), second.argument(i), placeOf(i, first, second, place))) {
                return false;
            }
        }
        return true;
    }

    private static Place placeOf(int argument, Expression.Call first, Expression.Call second, Place place) {
        if (Truth.takesTruth(first, argument) && Truth.takesTruth(second, argument)) {
            return place.ofCondition();
        }
        return first.function() == Function.CASE && argument % 2 == 1
                ? place.among(common(first.argument(argument - 1), second.argument(argument - 1)))
                        .ofValue()
                : place.ofValue();
    }

    private boolean addPart(Expression before, Expression after, Place place) {
        List<Port> read = Stream.of(before, after)
                .flatMap(part -> Port.within(part).stream())
                .toList();
        int side = read.isEmpty() ? Port.LEFT : read.getFirst().side();
        if (side == Port.LEFT
                || !read.stream().allMatch(port -> port.side() == side && port.column() != Port.EXTRA)
                || !(place.onlyTruthCounts || before.type().equals(after.type()))) {
            return false;
        }
        Expression differs = place.onlyTruthCounts ? truthDiffers(before, after) : Difference.differ(before, after);
        if (!isFound(side, place)
                && !Expressions.fold(Port.settle(differs, side, false)).equals(Expression.FALSE)) {
            return false;
        }
        sides.add(side);
        differences.add(differs);
        return true;
    }

    private boolean isFound(int side, Place place) {
        return place.known.stream()
                .anyMatch(truth -> truth instanceof Expression.Column read
                        && lookups.leadsTo(side, Port.at(read.index()).side()));
    }

    /** Whether it has the form CASE WHEN test THEN value END. */
    private static boolean isGuarded(Expression expression) {
        return expression instanceof Expression.Call call
                && call.function() == Function.CASE
                && call.arguments().size() == 3
                && call.argument(2) instanceof Expression.Constant otherwise
                && otherwise.value() == null;
    }

    private static Expression truthDiffers(Expression before, Expression after) {
        if (before.equals(Expression.TRUE) || after.equals(Expression.TRUE)) {
            return Truth.fails(before.equals(Expression.TRUE) ? after : before);
        }
        return Difference.differ(Truth.fails(before), Truth.fails(after));
    }

    private static boolean isCallOf(Function function, Expression expression) {
        return expression instanceof Expression.Call call && call.function() == function;
    }

    private static List<Expression> common(Expression first, Expression second) {
        var conjuncts = new ArrayList<>(Expressions.conjuncts(first));
        conjuncts.retainAll(Expressions.conjuncts(second));
        return conjuncts;
    }

    private static Expression without(Expression condition, List<Expression> others) {
        var conjuncts = new ArrayList<>(Expressions.conjuncts(condition));
        conjuncts.removeAll(others);
        return Expressions.and(conjuncts);
    }
}
