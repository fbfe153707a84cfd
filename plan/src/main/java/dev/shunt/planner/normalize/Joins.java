package dev.shunt.planner.normalize;

import static dev.shunt.value.Lists.concatenate;

import dev.shunt.algebra.JoinKind;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Attribute.Passed;
import dev.shunt.planner.form.Attribute.Passed.Side;
import dev.shunt.planner.form.Canonical;
import dev.shunt.planner.form.Dependencies;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Substitution;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.TermLogic;
import dev.shunt.planner.form.Terms;
import java.util.ArrayList;
import java.util.List;

/** The normal form of joins. */
final class Joins {
    private Joins() {}

    static NormalRelation product(NormalRelation left, NormalRelation right) {
        Substitution apart =
                Substitution.separating(right.rows().instances(), left.rows().instances());
        var canonical = new Canonical(
                concatenate(
                        left.rows().instances(),
                        right.rows().instances().stream().map(apart::apply).toList()),
                concatenate(left.rows().conjuncts(), apart.apply(right.rows().conjuncts())));
        return new NormalRelation(
                canonical.rows(), canonical.restate(concatenate(left.columns(), apart.apply(right.columns()))));
    }

    /** A left, semi or anti join. Conjuncts on the right side alone filter that side before the join. */
    static NormalRelation attach(JoinKind kind, NormalRelation left, Draft right, Expression condition) {
        var rightOnly = new ArrayList<>(right.block().rows().conjuncts());
        var leftOnly = new ArrayList<>(left.rows().conjuncts());
        var joining = new ArrayList<Term>();
        List<Term> seen = concatenate(left.columns(), throughSelf(Side.RIGHT, right.columns()));
        for (Term conjunct : TermLogic.conjuncts(Terms.from(condition, seen))) {
            if (isOfRightSide(conjunct)) {
                rightOnly.add(fromSelf(conjunct));
            } else {
                (kind == JoinKind.SEMI && isOfLeftSide(conjunct) ? leftOnly : joining).add(conjunct);
            }
        }
        var filtered = new Canonical(right.block().rows().instances(), rightOnly);
        joining.replaceAll(conjunct -> Terms.replaceLeaves(
                conjunct,
                leaf -> isSelf(leaf) ? through(Instance.SELF, Side.RIGHT, filtered.restate(fromSelf(leaf))) : leaf));

        Instance first =
                Instance.of(Atom.Attachment.of(kind, filtered.rows(), joining, isUnique(filtered.rows(), joining)));
        Instance attached =
                Substitution.separating(List.of(first), left.rows().instances()).apply(first);
        var columns = new ArrayList<>(left.columns());
        if (kind.keepsRightColumns()) {
            columns.addAll(padded(attached, Side.RIGHT, filtered.restate(right.columns()), right.risky()));
        }
        var canonical = new Canonical(concatenate(left.rows().instances(), List.of(attached)), leftOnly);
        return new NormalRelation(canonical.rows(), canonical.restate(columns));
    }

    static NormalRelation full(Draft left, Draft right, Expression condition) {
        Rows first = left.block().rows();
        Rows second = right.block().rows();
        // By shape alone, so that no change of filter exchanges the sides.
        boolean inOrder = Identity.BY_SHAPE.compare(first.id(), second.id()) <= 0;
        Side ofLeft = inOrder ? Side.LEFT : Side.RIGHT;
        Side ofRight = inOrder ? Side.RIGHT : Side.LEFT;
        List<Term> seen = concatenate(throughSelf(ofLeft, left.columns()), throughSelf(ofRight, right.columns()));
        List<Term> conjuncts = TermLogic.conjuncts(Terms.from(condition, seen));
        var atom = inOrder
                ? Atom.Full.of(first, second, conjuncts, ofLeft)
                : Atom.Full.of(second, first, conjuncts, ofLeft);
        Instance instance = Instance.of(atom);
        return new NormalRelation(
                Rows.of(atom),
                concatenate(
                        padded(instance, ofLeft, left.columns(), left.risky()),
                        padded(instance, ofRight, right.columns(), right.risky())));
    }

    /** Whether the join's equalities, or the right side's own with constants, give values for a key of that side. */
    private static boolean isUnique(Rows right, List<Term> condition) {
        var bound = new ArrayList<Term>();
        for (Term conjunct : condition) {
            if (conjunct instanceof Term.Call call
                    && (call.function() == Function.EQUAL || call.function() == Function.NOT_DISTINCT)
                    && call.arguments().stream().anyMatch(Joins::isOfLeftSide)) {
                call.arguments().stream().filter(Joins::isOfRightSide).forEach(side -> bound.add(fromSelf(side)));
            }
        }
        return Dependencies.isUnique(right, bound);
    }

    /**
     * The columns of a side that may have no match. Only leaves pass through the join and the rest is computed above
     * it, so that a change of formula changes no state.
     */
    private static List<Term> padded(Instance join, Side side, List<Term> columns, List<Boolean> risky) {
        Term matched = join.leaf(new Passed(side, Terms.TRUE));
        var padded = new ArrayList<Term>();
        for (int i = 0; i < columns.size(); i++) {
            Term value = through(join, side, columns.get(i));
            padded.add(isNullIfLeavesAre(columns.get(i)) && !risky.get(i) ? value : Terms.when(matched, value));
        }
        return padded;
    }

    private static boolean isNullIfLeavesAre(Term term) {
        return switch (term) {
            case Term.Leaf _ -> true;
            case Term.Literal literal -> Terms.isNull(literal);
            case Term.Call call ->
                call.function() == Function.NULLIF
                        ? isNullIfLeavesAre(call.argument(0))
                        : call.function().propagatesNull()
                                && call.arguments().stream().anyMatch(Joins::isNullIfLeavesAre);
        };
    }

    private static List<Term> throughSelf(Side side, List<Term> columns) {
        return columns.stream()
                .map(column -> through(Instance.SELF, side, column))
                .toList();
    }

    private static Term through(Instance join, Side side, Term term) {
        return Terms.replaceLeaves(term, leaf -> join.leaf(new Passed(side, leaf)));
    }

    private static Term fromSelf(Term term) {
        return Terms.replaceLeaves(term, leaf -> ((Passed) leaf.attribute()).term());
    }

    private static boolean isOfRightSide(Term term) {
        return Terms.leaves(term).stream().allMatch(Joins::isSelf);
    }

    private static boolean isOfLeftSide(Term term) {
        return Terms.leaves(term).stream().noneMatch(Joins::isSelf);
    }

    private static boolean isSelf(Term.Leaf leaf) {
        return leaf.instance().equals(Instance.SELF);
    }
}
