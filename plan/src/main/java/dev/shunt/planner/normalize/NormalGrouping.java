package dev.shunt.planner.normalize;

import dev.shunt.algebra.Percentile;
import dev.shunt.expression.Function;
import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Atom.Group;
import dev.shunt.planner.form.Attribute;
import dev.shunt.planner.form.Attribute.Measure;
import dev.shunt.planner.form.Attribute.Measure.Kind;
import dev.shunt.planner.form.Dependencies;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.TermLogic;
import dev.shunt.planner.form.Terms;
import dev.shunt.value.Lists;
import dev.shunt.value.Type;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The normal form of one GROUP BY.
 *
 * <p>Groups of whole groups are groups of the rows beneath: each of those rows is in one finer group, whose keys decide
 * its coarser group. Counts, sums and extremes of the finer groups add up to those of the rows. So a reader that rolls
 * a view up to some grain is the same whatever grain the view has. A filter on the finer keys is one on the rows. A
 * filter or a key that uses one of the finer measures, as HAVING does, breaks that argument, and then the finer groups
 * are the input.
 */
final class NormalGrouping {
    /** A value and the rows over which to measure it. */
    record Values(Term value, Aggregation.Measurer measurer) {}

    /** Written out over the rows, a key can double at each step of a chain. */
    private static final int LARGEST_KEY = 2_000;

    private final Rows written;
    private final List<Term> keys;
    private final Group group;

    private NormalGrouping(Rows written, List<Term> keys, Group group) {
        this.written = written;
        this.keys = keys;
        this.group = group;
    }

    static NormalGrouping of(Rows rows, List<Term> keys) {
        return new NormalGrouping(
                rows,
                keys.stream().map(NormalGrouping::uncast).toList(),
                collapsed(rows, keys).orElseGet(() -> over(rows, keys, keys.isEmpty(), Optional.empty())));
    }

    private static Group over(Rows rows, List<Term> keys, boolean global, Optional<Group> finer) {
        List<Term> minimal = Dependencies.minimal(
                rows, keys.stream().map(NormalGrouping::uncast).toList());
        return Group.of(inputFor(rows, minimal), minimal, global, finer);
    }

    /**
     * Leaves out the lookups in base tables, so that a measure can bring in a column without making other groups. A
     * lookup in groups stays: it might be in these very groups, which would then feed themselves.
     */
    private static Rows inputFor(Rows rows, List<Term> keys) {
        var needed = new ArrayList<>(keys);
        for (Instance instance : rows.instances()) {
            if (instance.isLookup() && !readsOnlyTables(instance)) {
                needed.add(instance.leaf(new Attribute.Passed(Attribute.Passed.Side.RIGHT, Terms.TRUE)));
            }
        }
        return rows.supplying(needed);
    }

    private static boolean readsOnlyTables(Instance instance) {
        return instance.atom() instanceof Atom.Attachment attachment
                ? attachment.right().instances().stream().allMatch(NormalGrouping::readsOnlyTables)
                : instance.atom() instanceof Atom.Table;
    }

    private static Optional<Group> collapsed(Rows rows, List<Term> keys) {
        Rows needed = inputFor(rows, keys);
        List<Term> used = Lists.concatenate(keys, needed.conditions());
        if (!needed.classes().isEmpty()
                || !(needed.soleAtom().orElse(null) instanceof Group finer)
                || finer.global()
                || !finer.keys().stream().allMatch(TermLogic::equalMeansSame)
                || !Terms.leaves(used).stream().allMatch(leaf -> leaf.attribute() instanceof Attribute.Passed)) {
            return Optional.empty();
        }
        List<Term> beneath = keys.stream().map(NormalGrouping::beneath).toList();
        if (beneath.stream().anyMatch(key -> key.size() > LARGEST_KEY)) {
            return Optional.empty();
        }
        Rows input = finer.input()
                .where(Lists.concatenate(
                        finer.input().conditions(), TermLogic.conjuncts(beneath(Terms.and(needed.conditions())))));
        Group group = over(input, beneath, keys.isEmpty(), Optional.of(finer));
        boolean coarser = group.global() || !finer.keys().stream().allMatch(group.fixed()::determines);
        boolean restated = Lists.concatenate(group.keys(), input.conditionsBeyond(finer.input())).stream()
                        .allMatch(term -> finer.restate(term).isPresent())
                && beneath.stream().allMatch(key -> group.restate(key).isPresent());
        return coarser && restated ? Optional.of(group) : Optional.empty();
    }

    static Term beneath(Term key) {
        return TermLogic.normalize(Terms.replaceLeaves(key, leaf -> ((Attribute.Passed) leaf.attribute()).term()));
    }

    /** The month of a key that is a month already is that key. Any other term comes back as it is. */
    static Term withoutIdleTruncation(Term term) {
        if (term.type().kind() != Type.Kind.DATE && term.type().kind() != Type.Kind.TIMESTAMP) {
            return term;
        }
        List<Term.Leaf> leaves = List.copyOf(Terms.leaves(term));
        return leaves.size() == 1
                        && leaves.getFirst().instance().atom() instanceof Group
                        && leaves.getFirst().attribute() instanceof Attribute.Passed key
                        && beneath(term).equals(key.term())
                ? leaves.getFirst()
                : term;
    }

    Group group() {
        return group;
    }

    /** A key as written, over the groups. */
    Term restate(Term key) {
        return group.restate(group.finer().isPresent() ? beneath(key) : key).orElseThrow();
    }

    Term measure(Kind kind, Term argument) {
        if (kind == Kind.COUNT && isNullTestThatAllPass(argument)) {
            return measure(kind, Terms.TRUE);
        }
        if (kind == Kind.COUNT && (argument.equals(Terms.FALSE) || isNullTestThatNonePass(argument))) {
            return Terms.ZERO;
        }
        Optional<CarriedConstant> constant =
                kind == Kind.MIN || kind == Kind.MAX ? CarriedConstant.of(argument) : Optional.empty();
        if (constant.isPresent()) {
            Term rows = measure(Kind.COUNT, TermLogic.normalize(Terms.present(argument)));
            return Terms.when(Aggregation.positive(rows), constant.get().value());
        }
        if (kind != Kind.COUNT && kind != Kind.TOTAL && !uncast(argument).equals(argument)) {
            return Terms.cast(measure(kind, uncast(argument)), Type.NUMERIC);
        }
        return (kind == Kind.SUM ? simplerSum(argument) : Optional.<Term>empty())
                .or(() -> addedUp(kind, argument))
                .or(() -> kind == Kind.SUM ? addedUpWhere(argument) : Optional.empty())
                .orElseGet(() -> leaf(kind, argument, group.finer().stream().toList()));
    }

    Term percentile(Percentile wanted, Term argument) {
        return Instance.of(group)
                .leaf(new Measure(
                        Kind.PERCENTILE, argument, group.finer().stream().toList(), List.of(), Optional.of(wanted)));
    }

    /** COUNT(x) is COUNT(*) where the filter lets no NULL through. */
    private boolean isNullTestThatAllPass(Term filter) {
        return filter instanceof Term.Call negation
                && negation.function() == Function.NOT
                && negation.argument(0) instanceof Term.Call test
                && test.function() == Function.IS_NULL
                && written.conjuncts().stream().anyMatch(conjunct -> TermLogic.implies(conjunct, filter));
    }

    private boolean isNullTestThatNonePass(Term filter) {
        return isNullTestThatAllPass(Terms.test(Function.NOT, filter));
    }

    /** DISTINCT measures finer groups, one for each value. */
    Values distinct(Term argument) {
        List<Term> finerKeys = Lists.concatenate(keys, List.of(argument));
        if (Dependencies.of(written, finerKeys).fixesRow()) {
            return new Values(argument, this::measure);
        }
        if (!group.global()
                && (keys.contains(argument) || Dependencies.of(written, keys).determines(argument))) {
            // Each group has one value, which is therefore its greatest.
            return new Values(measure(Kind.MAX, argument), Aggregation::ofOneRow);
        }
        List<Term> ownKeys = group.keys().stream()
                .map(key -> group.finer()
                        .map(finer -> finer.restate(key).orElseThrow())
                        .orElse(key))
                .toList();
        Rows input = group.finer().isPresent() ? written : group.input();
        Group level = over(input, Lists.concatenate(ownKeys, List.of(argument)), false, Optional.empty());
        List<Group> levels = Lists.concatenate(group.finer().stream().toList(), List.of(level));
        return new Values(level.restate(argument).orElseThrow(), (kind, value) -> leaf(kind, value, levels));
    }

    private Term leaf(Kind kind, Term argument, List<Group> levels) {
        return Instance.of(group).leaf(new Measure(kind, argument, levels, List.of()));
    }

    private Optional<Term> addedUp(Kind kind, Term argument) {
        if (group.finer().isEmpty()
                || !(argument instanceof Term.Leaf leaf)
                || !(leaf.attribute() instanceof Measure inner)) {
            return Optional.empty();
        }
        Term same = Instance.of(group).leaf(inner.addedUpFrom(group.finer().get()));
        if (kind == Kind.SUM && inner.kind() == Kind.COUNT) {
            return Optional.of(unlessEmpty(same));
        }
        return kind == inner.kind() && kind != Kind.COUNT ? Optional.of(same) : Optional.empty();
    }

    /** A total of the finer groups whose keys pass a test, as in a pivot, is a total of the rows that pass it. */
    private Optional<Term> addedUpWhere(Term argument) {
        if (group.finer().isEmpty()
                || !(argument instanceof Term.Call choice)
                || choice.function() != Function.CASE
                || choice.arguments().size() != 3
                || !Terms.isNull(choice.argument(2))
                || !Terms.leaves(choice.argument(0)).stream().allMatch(this::isFinerKey)
                || !(choice.argument(1) instanceof Term.Leaf leaf)
                || !(leaf.attribute() instanceof Measure inner)
                || !inner.levels().isEmpty()) {
            return Optional.empty();
        }
        Term test = beneath(choice.argument(0));
        return switch (inner.kind()) {
            case SUM -> Optional.of(addedUp(inner, Terms.when(test, inner.argument())));
            case COUNT ->
                Optional.of(Terms.when(
                        Aggregation.positive(addedUp(inner, test)),
                        addedUp(inner, Terms.and(List.of(test, inner.argument())))));
            case TOTAL, MIN, MAX, PERCENTILE -> Optional.empty();
        };
    }

    /** A table that is looked up beside the finer groups may pass on the very term that they are keyed by. */
    private boolean isFinerKey(Term.Leaf leaf) {
        Group finer = group.finer().orElseThrow();
        return leaf.instance().atom().id().equals(finer.id())
                && leaf.attribute() instanceof Attribute.Passed passed
                && finer.keys().contains(passed.term());
    }

    private Term addedUp(Measure inner, Term argument) {
        var measure = new Measure(inner.kind(), TermLogic.normalize(argument), List.of(), inner.route());
        return Instance.of(group).leaf(measure.addedUpFrom(group.finer().orElseThrow()));
    }

    /** Gives one form to the several ways of writing a count or a sum of some of the rows. */
    private Optional<Term> simplerSum(Term argument) {
        if (isInteger(argument, 1)) {
            return Optional.of(unlessEmpty(measure(Kind.COUNT, Terms.TRUE)));
        }
        if (!(argument instanceof Term.Call call)) {
            return Optional.empty();
        }
        if (call.function() == Function.MULTIPLY && call.type().kind() == Type.Kind.NUMERIC) {
            return scaledSum(call.argument(0), call.argument(1))
                    .or(() -> scaledSum(call.argument(1), call.argument(0)));
        }
        Term first = call.argument(0);
        if (call.function() == Function.CAST
                && first.type().kind() == Type.Kind.BOOLEAN
                && call.type().kind().integral()) {
            Term flags = measure(Kind.COUNT, TermLogic.normalize(Terms.present(first)));
            return Optional.of(Terms.when(Aggregation.positive(flags), measure(Kind.COUNT, first)));
        }
        if (!isInteger(call.arguments().getLast(), 0)) {
            return Optional.empty();
        }
        if (call.function() == Function.COALESCE && call.arguments().size() == 2) {
            return Optional.of(unlessEmpty(orZero(measure(Kind.SUM, first))));
        }
        if (call.function() == Function.CASE && call.arguments().size() == 3 && TermLogic.neverNull(call.argument(1))) {
            return Optional.of(unlessEmpty(
                    isInteger(call.argument(1), 1)
                            ? measure(Kind.COUNT, first)
                            : orZero(measure(Kind.SUM, Terms.when(first, call.argument(1))))));
        }
        return Optional.empty();
    }

    /** NUMERICs multiply exactly, so a constant factor can be applied to their sum. Integers are left, as their sum has a limit. */
    private Optional<Term> scaledSum(Term factor, Term value) {
        return factor instanceof Term.Literal
                        && !Terms.isNull(factor)
                        && uncast(value).type().kind() == Type.Kind.NUMERIC
                ? Optional.of(Terms.call(Function.MULTIPLY, Type.NUMERIC, factor, measure(Kind.SUM, value)))
                : Optional.empty();
    }

    /** An integer groups, orders and adds up as its NUMERIC does. A count is the one and a sum of counts the other. */
    static Term uncast(Term term) {
        return term instanceof Term.Call call
                        && call.function() == Function.CAST
                        && call.type().equals(Type.NUMERIC)
                        && call.argument(0).type().kind().integral()
                ? call.argument(0)
                : term;
    }

    private Term unlessEmpty(Term value) {
        Term rows = Instance.of(group).leaf(new Measure(Kind.COUNT, Terms.TRUE, List.of(), List.of()));
        return Terms.when(Aggregation.positive(rows), value);
    }

    private static Term orZero(Term sum) {
        Term zero = sum.type().kind().integral() ? Terms.ZERO : Terms.literal(BigDecimal.ZERO, Type.NUMERIC);
        return Terms.call(Function.COALESCE, sum.type(), sum, zero);
    }

    private static boolean isInteger(Term term, long value) {
        return term instanceof Term.Literal literal
                && List.of(value, BigDecimal.valueOf(value)).stream()
                        .anyMatch(form -> form.equals(literal.constant().value()));
    }
}
