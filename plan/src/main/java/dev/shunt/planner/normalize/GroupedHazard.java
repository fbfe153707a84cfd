package dev.shunt.planner.normalize;

import static dev.shunt.value.Lists.concatenate;

import dev.shunt.algebra.AggregateCall.Kind;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.planner.form.Canonical;
import dev.shunt.planner.form.Dependencies;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Substitution;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.Term.Leaf;
import dev.shunt.planner.form.TermLogic;
import dev.shunt.planner.form.Terms;
import dev.shunt.planner.normalize.NormalView.Hazard;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Watches a formula over a join of many rows with many, without making the pairs. Each side is grouped by what the rest reads of
 * it, but for a {@link MonotonicOperand}, of which a group keeps the extremes.
 *
 * <p>Safety: the rows of a group have the same partners, and each extreme is the value of one of them. So the formula is tried
 * only for pairs that exist, and among them is one that fails if any does.
 */
final class GroupedHazard {
    /** Each at least doubles the values for which the formula is tried. */
    private static final int MOST_OPERANDS = 3;

    private final Rows rows;
    private final List<Leaf> leaves;

    /** Over the leaves, and then a column for each operand. */
    private Expression formula;

    /** For each operand, the values to try. */
    private final List<List<Term>> extremes = new ArrayList<>();

    private final List<Term> failures = new ArrayList<>();
    private final List<Instance> ungrouped;
    private final List<Term> outside;
    private final List<Instance> groups = new ArrayList<>();
    private final List<Term> ofGroups = new ArrayList<>();
    private final Map<Leaf, Leaf> keys = new HashMap<>();

    private GroupedHazard(Rows rows, Term value) {
        this.rows = rows;
        leaves = List.copyOf(Terms.leaves(value));
        formula = Terms.toExpression(value, leaf -> new Expression.Column(leaves.indexOf(leaf), leaf.type()));
        ungrouped = new ArrayList<>(rows.instances());
        outside = new ArrayList<>(rows.conjuncts());
    }

    /** One that comes true whenever this does, and only then. It is the same if nothing can be saved. */
    static Hazard of(Hazard hazard) {
        Rows rows = hazard.rows();
        if (!(hazard.failure() instanceof Term.Call failure)
                || failure.function() != Function.FAILURE_OF
                || !multiplies(rows)
                || rows.conditions().stream().anyMatch(Terms::usesClock)) {
            return hazard;
        }
        var grouped = new GroupedHazard(rows, failure.argument(0));
        sidesOf(rows).forEach(grouped::group);
        return grouped.groups.isEmpty() ? hazard : grouped.hazard();
    }

    private static boolean multiplies(Rows rows) {
        return rows.instances().size() > 1
                && rows.instances().stream()
                        .noneMatch(
                                instance -> Dependencies.ofRowOf(rows, instance).fixesRow());
    }

    /** Each is an instance that no other looks up, with what it alone looks up. */
    private static List<List<Instance>> sidesOf(Rows rows) {
        var reaches = new ArrayList<List<Instance>>();
        rows.instances().stream()
                .filter(instance -> !instance.isAttachment())
                .map(instance -> fixedBy(Dependencies.ofRowOf(rows, instance), rows))
                .sorted(Comparator.comparingInt(reach -> -reach.size()))
                .forEachOrdered(reach -> {
                    if (reaches.stream().noneMatch(larger -> larger.containsAll(reach))) {
                        reaches.add(reach);
                    }
                });
        var sides = new ArrayList<List<Instance>>();
        for (List<Instance> reach : reaches) {
            var side = new ArrayList<>(reach);
            side.removeAll(fixedBy(Dependencies.of(rows, List.of()), rows));
            reaches.stream().filter(other -> !other.equals(reach)).forEach(side::removeAll);
            for (int round = 0; round < reach.size(); round++) {
                Set<Instance> hosts = Set.copyOf(side);
                side.removeIf(instance -> !readsOnly(instance.anchors(), hosts));
            }
            sides.add(side);
        }
        return sides;
    }

    private static List<Instance> fixedBy(Dependencies dependencies, Rows rows) {
        return rows.instances().stream().filter(dependencies::fixes).toList();
    }

    private static boolean readsOnly(List<? extends Term> terms, Set<Instance> instances) {
        return Terms.leaves(terms).stream().allMatch(leaf -> instances.contains(leaf.instance()));
    }

    /** The side that has all of the formula stays as it is, so that the error names its row. */
    private void group(List<Instance> instances) {
        Set<Instance> side = new HashSet<>(instances);
        if (side.isEmpty() || readsOnly(leaves, side)) {
            return;
        }
        List<Term> within = outside.stream()
                .filter(conjunct -> readsOnly(List.of(conjunct), side))
                .toList();
        var own = new Canonical(instances, within);
        Optional<MonotonicOperand> operand = operandOf(side);
        List<Leaf> read =
                readOutside(side, operand.map(MonotonicOperand::formula).orElse(formula));
        List<Term> grouping = own.restate(List.<Term>copyOf(read));
        // A group of 1 and 1.0 would keep just one of them, and the formula may fail for the other.
        if (!read.stream().allMatch(TermLogic::equalMeansSame)
                || multiplies(own.rows())
                || Dependencies.of(own.rows(), grouping).fixesRow()) {
            return;
        }
        Optional<Term> value = operand.map(found -> own.restate(Terms.from(found.value(), leaves)));
        var calls = new ArrayList<Aggregation.Call>();
        value.ifPresent(found -> calls.addAll(extremesOf(found, operand.get().isDivisor())));
        int count = calls.size();
        value.filter(Risks::canFail).ifPresent(found -> calls.add(call(Kind.MAX, failureOf(found))));
        NormalRelation grouped = groupsOf(own.rows(), grouping, calls);
        Substitution apart = Substitution.separating(grouped.rows().instances(), concatenate(rows.instances(), groups));
        List<Term> columns = apart.apply(grouped.columns());
        if (!columns.subList(0, read.size()).stream().allMatch(Leaf.class::isInstance)) {
            return;
        }
        ungrouped.removeAll(side);
        outside.removeAll(within);
        grouped.rows().instances().forEach(instance -> groups.add(apart.apply(instance)));
        ofGroups.addAll(apart.apply(grouped.rows().conjuncts()));
        IntStream.range(0, read.size()).forEach(i -> keys.put(read.get(i), (Leaf) columns.get(i)));
        operand.ifPresent(found -> {
            formula = found.formula();
            extremes.add(columns.subList(read.size(), read.size() + count));
            failures.addAll(columns.subList(read.size() + count, read.size() + calls.size()));
        });
    }

    /** A text that is too long would stop the groups' store. */
    private Optional<MonotonicOperand> operandOf(Set<Instance> side) {
        var columns = new BitSet();
        IntStream.range(0, leaves.size())
                .filter(column -> side.contains(leaves.get(column).instance()))
                .forEach(columns::set);
        return MonotonicOperand.in(formula, columns, leaves.size() + extremes.size())
                .filter(found ->
                        extremes.size() < MOST_OPERANDS && !Risks.canOutgrowLimit(Terms.from(found.value(), leaves)));
    }

    private List<Leaf> readOutside(Set<Instance> side, Expression remaining) {
        var terms = new ArrayList<>(rows.conjuncts());
        terms.removeIf(conjunct -> readsOnly(List.of(conjunct), side));
        rows.instances().stream()
                .filter(instance -> !side.contains(instance))
                .forEach(instance -> terms.addAll(instance.anchors()));
        Expressions.columns(remaining).get(0, leaves.size()).stream().forEach(column -> terms.add(leaves.get(column)));
        return Terms.leaves(terms).stream()
                .filter(leaf -> side.contains(leaf.instance()))
                .toList();
    }

    /** No sum with an infinity or NaN overflows, and they would hide the greatest value that does. */
    private static List<Aggregation.Call> extremesOf(Term operand, boolean isDivisor) {
        Type type = operand.type();
        Term value = type.kind() == Type.Kind.DOUBLE
                ? Terms.when(
                        Terms.test(
                                Function.LESS,
                                Terms.call(Function.ABS, type, operand),
                                Terms.literal(Double.POSITIVE_INFINITY, type)),
                        operand)
                : operand;
        var calls = new ArrayList<>(List.of(call(Kind.MIN, value), call(Kind.MAX, value)));
        if (isDivisor) {
            Term zero = Terms.from(Expressions.sample(type), List.of());
            calls.add(call(Kind.MAX, Terms.when(Terms.test(Function.LESS, value, zero), value)));
            calls.add(call(Kind.MIN, Terms.when(Terms.test(Function.GREATER_OR_EQUAL, value, zero), value)));
        }
        return calls;
    }

    /** Without a key there is a group even for no rows. */
    private static NormalRelation groupsOf(Rows input, List<Term> keys, List<Aggregation.Call> calls) {
        if (!keys.isEmpty()) {
            return Aggregation.of(input, keys, calls);
        }
        NormalRelation total = Aggregation.of(input, keys, concatenate(calls, List.of(call(Kind.COUNT, Terms.ONE))));
        return total.where(Terms.test(Function.GREATER, total.columns().getLast(), Terms.ZERO));
    }

    private static Aggregation.Call call(Kind kind, Term argument) {
        return new Aggregation.Call(kind, argument, false, argument.type());
    }

    private static Term failureOf(Term value) {
        return Terms.call(Function.FAILURE_OF, Type.TEXT, value);
    }

    private Hazard hazard() {
        Substitution byKeys = Substitution.exchanging(keys);
        List<List<Term>> tries = List.of(byKeys.apply(List.<Term>copyOf(leaves)));
        for (List<Term> values : extremes) {
            tries = tries.stream()
                    .flatMap(columns -> values.stream().map(value -> concatenate(columns, List.of(value))))
                    .toList();
        }
        tries.forEach(columns -> failures.add(failureOf(Terms.from(formula, columns))));
        var joined = new Canonical(
                concatenate(ungrouped.stream().map(byKeys::apply).toList(), groups),
                concatenate(byKeys.apply(outside), ofGroups));
        Term failure = joined.restate(Terms.call(Function.COALESCE, Type.TEXT, failures));
        return new Hazard(joined.rows().supplying(List.of(failure)), failure);
    }
}
