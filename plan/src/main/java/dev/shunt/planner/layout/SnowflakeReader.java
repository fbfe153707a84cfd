package dev.shunt.planner.layout;

import dev.shunt.algebra.JoinKind;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Attribute;
import dev.shunt.planner.form.Dependencies;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.Terms;
import dev.shunt.planner.layout.Snowflake.Binding;
import dev.shunt.planner.layout.Snowflake.Step;
import dev.shunt.planner.layout.Snowflake.Target;
import dev.shunt.planner.wiring.Lookup;
import dev.shunt.planner.wiring.LookupTree;
import dev.shunt.planner.wiring.Port;
import dev.shunt.value.Lists;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Adds a {@link Snowflake}'s lookups to a tree, and reads terms from them.
 *
 * <p>A lookup goes by its key alone. All else that decides a match is tested afterwards: an inner or semi join drops the rows
 * that fail, an anti join keeps just those, and a left join shows NULL for what they found.
 */
final class SnowflakeReader {
    /** A leaf is {@code stored} where all of {@code guards} hold, and elsewhere NULL. {@code stored} reads one side. */
    private record Value(Expression stored, Supplier<List<Expression>> guards) {}

    /** @param filter the conjuncts that hold where the instance has a row */
    private record Side(java.util.function.Function<Term.Leaf, Value> leaves, Supplier<List<Expression>> filter) {}

    private final Blueprint blueprint;
    private final Snowflake snowflake;
    private final LookupTree tree;
    private final List<Term> read;
    private final Map<Instance, Side> sides = new HashMap<>();
    private final Map<Instance, List<Expression>> matches = new HashMap<>();

    /** {@code root} reads the root as a scan does, and {@code columns} are those that are known to be read. */
    private SnowflakeReader(Blueprint blueprint, Snowflake snowflake, LookupTree tree, Side root, List<Term> columns) {
        this.blueprint = blueprint;
        this.snowflake = snowflake;
        this.tree = tree;
        this.read = columns;
        sides.put(snowflake.root(), root);
    }

    /** {@code columns} are those that are known to be read. */
    static List<Tap> taps(Blueprint blueprint, Snowflake snowflake, List<Term> columns) {
        List<Term> read = allRead(snowflake, columns);
        SnowflakeRoot root = SnowflakeRoot.of(blueprint, snowflake, read);
        return root.taps().stream()
                .map(rows -> {
                    var tree = new LookupTree(rows.input().root().orElseThrow());
                    var reader = new SnowflakeReader(blueprint, snowflake, tree, sideOf(rows, Port.LEFT), read);
                    for (Step step : snowflake.steps()) {
                        reader.add(
                                step,
                                term -> Optional.ofNullable(root.keys().get(term))
                                        .orElseGet(() -> reader.stored(term)));
                    }
                    Expression filter = and(reader.filter(root.tested()));
                    return root.isStack()
                            ? new Tap(
                                    tree.input(), filter, rows.copies(), reader::read, term -> reader.read(term, rows))
                            : new Tap(tree.input(), filter, rows.copies(), reader::read);
                })
                .toList();
    }

    private static List<Term> allRead(Snowflake snowflake, List<Term> columns) {
        var terms = new ArrayList<>(columns);
        for (Step step : snowflake.steps()) {
            step.key().forEach(binding -> terms.add(binding.given()));
            terms.addAll(otherConditions(step));
        }
        snowflake.rows().conditions().stream()
                .filter(condition -> !isKey(condition, snowflake)
                        && Terms.leaves(condition).stream()
                                        .map(Term.Leaf::instance)
                                        .distinct()
                                        .mapToInt(instance -> instance.isAttachment() ? 2 : 1)
                                        .sum()
                                > 1)
                .forEach(terms::add);
        return Terms.leaves(terms).stream()
                .<Term>map(snowflake::nearest)
                .distinct()
                .toList();
    }

    private static Side sideOf(Tap scan, int side) {
        List<Expression> filter =
                List.of(side == Port.LEFT ? Expression.TRUE : Port.presence(side), Port.onSide(scan.filter(), side));
        return new Side(leaf -> new Value(Port.onSide(scan.read(leaf), side), List::of), () -> filter);
    }

    private void add(Step step, java.util.function.Function<Term, Expression> keys) {
        List<Expression> key =
                step.key().stream().map(binding -> keys.apply(binding.given())).toList();
        Instance instance = step.instance();
        sides.put(
                instance,
                switch (step.target()) {
                    case Target.OwnStore _ -> lookUp(scanOf(instance.atom()), key);
                    case Target.Counted(Atom.Group group) -> lookUp(blueprint.keysOf(group), key);
                    case Target.Indexed(Operand operand) -> lookUp(index(step, operand), key);
                    case Target.Nested(Snowflake right) -> {
                        List<Term> columns =
                                readOf(Operand.within(right.rows(), Attribute.Passed.Side.RIGHT, instance), instance);
                        var inner = new SnowflakeReader(
                                blueprint,
                                right,
                                tree,
                                lookUp(scanOf(right.root().atom()), key),
                                allRead(right, columns));
                        right.steps().forEach(each -> inner.add(each, inner::stored));
                        yield new Side(
                                leaf -> inner.valueOf(right.nearest((Term.Leaf) passed(leaf))),
                                () -> inner.filter(_ -> false));
                    }
                });
    }

    private Tap scanOf(Atom atom) {
        return blueprint.taps(Rows.of(atom), List.of()).getFirst();
    }

    private Side lookUp(Tap scan, List<Expression> key) {
        return sideOf(scan, tree.add(new Lookup(scan.input().root().orElseThrow(), key)));
    }

    /** An index of more rows can be shared only if it too has one for each key. */
    private Tap index(Step step, Operand operand) {
        List<Term> key = step.key().stream()
                .map(binding -> step.instance().isAttachment()
                        ? binding.own()
                        : operand.restate().apply(binding.own()))
                .toList();
        var request = new IndexRequest(
                operand.rows(), operand.rows().innerId(), key, key.size(), readOf(operand, step.instance()));
        return blueprint.scan(blueprint.joins().index(request, rows -> Dependencies.isUnique(rows, key)), operand);
    }

    private List<Term> readOf(Operand operand, Instance instance) {
        return Terms.leaves(read).stream()
                .filter(leaf -> leaf.instance().equals(instance))
                .map(operand.restate())
                .filter(own -> !(own instanceof Term.Literal))
                .toList();
    }

    /** The conjuncts that the rows pass, but for those conditions that the root's store has {@code tested}. */
    private List<Expression> filter(Predicate<Term> tested) {
        var filter = new ArrayList<>(sides.get(snowflake.root()).filter.get());
        Predicate<Term> holds = tested.or(condition -> isKey(condition, snowflake));
        for (Step step : snowflake.steps()) {
            JoinKind kind =
                    step.instance().atom() instanceof Atom.Attachment attachment ? attachment.kind() : JoinKind.INNER;
            if (kind == JoinKind.ANTI) {
                filter.add(Expressions.not(new Expression.Call(
                        Function.COALESCE, List.of(and(match(step)), Expression.FALSE), Type.BOOLEAN)));
            } else if (kind != JoinKind.LEFT) {
                filter.addAll(match(step));
            }
            if (kind == JoinKind.INNER && step.target() instanceof Target.Indexed(Operand operand)) {
                holds = holds.or(operand::covers);
            }
        }
        for (List<Term.Leaf> members : snowflake.rows().classes()) {
            Term.Leaf first = snowflake.nearest(members.getFirst());
            members.stream()
                    .filter(member -> !member.equals(first) && !isLookedUpByClass(member))
                    .forEach(member -> filter.add(stored(Terms.test(Function.EQUAL, first, member))));
        }
        snowflake.rows().conditions().stream()
                .filter(holds.negate())
                .forEach(condition -> filter.add(Terms.toExpression(condition, this::read)));
        return filter;
    }

    /** It then equals a member of an earlier instance, and so need not be compared with any. */
    private boolean isLookedUpByClass(Term.Leaf member) {
        return snowflake.steps().stream()
                .flatMap(step -> step.key().stream())
                .anyMatch(binding -> binding.stated().isEmpty() && binding.own().equals(member));
    }

    private static boolean isKey(Term condition, Snowflake snowflake) {
        return snowflake.steps().stream().anyMatch(step -> !step.instance().isAttachment() && isKey(condition, step));
    }

    private static boolean isKey(Term condition, Step step) {
        return step.key().stream().anyMatch(binding -> binding.stated().equals(Optional.of(condition)));
    }

    /** Those of an attachment that its key does not test, over the joined rows. */
    private static List<Term> otherConditions(Step step) {
        return step.instance().atom() instanceof Atom.Attachment attachment
                ? attachment.condition().stream()
                        .filter(condition -> !isKey(condition, step))
                        .map(condition -> Terms.replaceLeaves(
                                condition,
                                leaf -> leaf.instance().equals(Instance.SELF)
                                        ? step.instance().leaf(leaf.attribute())
                                        : leaf))
                        .toList()
                : List.of();
    }

    /** The conjuncts that hold where the step's instance has a row. The first says that its lookup found one. */
    private List<Expression> match(Step step) {
        List<Expression> known = matches.get(step.instance());
        if (known != null) {
            return known;
        }
        Side side = sides.get(step.instance());
        var match = new ArrayList<>(side.filter.get());
        Terms.leaves(step.key().stream().map(Binding::given).toList())
                .forEach(leaf -> match.addAll(valueOf(leaf).guards.get()));
        for (Term condition : otherConditions(step)) {
            match.add(Terms.toExpression(
                    condition,
                    leaf -> !leaf.instance().equals(step.instance())
                            ? read(leaf)
                            : passed(leaf) instanceof Term.Literal literal
                                    ? literal.constant()
                                    : guarded(side.leaves.apply(leaf))));
        }
        matches.put(step.instance(), Expressions.conjuncts(and(match)));
        return matches.get(step.instance());
    }

    private Expression read(Term.Leaf leaf) {
        return guarded(valueOf(snowflake.nearest(leaf)));
    }

    /** A stack is asked for whole formulas, as it may be sorted by one, or can spare the record that one opens. */
    private Expression read(Term term, Tap stack) {
        if (!(term instanceof Term.Call call) || call.function() == Function.FAILURE_OF) {
            return Terms.toExpression(term, this::read);
        }
        return Terms.leaves(call).stream().allMatch(leaf -> leaf.instance().equals(snowflake.root()))
                ? stack.read(call)
                : new Expression.Call(
                        call.function(),
                        call.arguments().stream()
                                .map(argument -> read(argument, stack))
                                .toList(),
                        call.type());
    }

    private Expression stored(Term term) {
        return Terms.toExpression(term, leaf -> valueOf(leaf).stored);
    }

    private Value valueOf(Term.Leaf leaf) {
        Side side = sides.get(leaf.instance());
        if (!leaf.instance().isAttachment()) {
            return side.leaves.apply(leaf);
        }
        Step step = snowflake.steps().stream()
                .filter(each -> each.instance().equals(leaf.instance()))
                .findFirst()
                .orElseThrow();
        Value inner =
                passed(leaf).equals(Terms.TRUE) ? new Value(match(step).getFirst(), List::of) : side.leaves.apply(leaf);
        return new Value(inner.stored, () -> Lists.concatenate(match(step), inner.guards.get()));
    }

    /** Each column is guarded by itself, and not by what it is NULL without anyway. */
    private Expression guarded(Value value) {
        List<Expression> guards = value.guards.get();
        return guards.isEmpty()
                ? value.stored
                : Expressions.replaceLeaves(value.stored, leaf -> {
                    if (!(leaf instanceof Expression.Column column)) {
                        return leaf;
                    }
                    int side = Port.at(column.index()).side();
                    Expression guard = and(guards.stream()
                            .filter(each -> !(each instanceof Expression.Column test
                                    && Port.at(test.index()).column() == Port.EXTRA
                                    && tree.leadsTo(Port.at(test.index()).side(), side)))
                            .toList());
                    return guard.equals(Expression.TRUE)
                            ? column
                            : new Expression.Call(
                                    Function.CASE,
                                    List.of(guard, column, new Expression.Constant(null, column.type())),
                                    column.type());
                });
    }

    private static Term passed(Term.Leaf leaf) {
        return ((Attribute.Passed) leaf.attribute()).term();
    }

    private static Expression and(List<Expression> conjuncts) {
        return Expressions.and(Expressions.conjuncts(Expressions.and(conjuncts)).stream()
                .distinct()
                .toList());
    }
}
