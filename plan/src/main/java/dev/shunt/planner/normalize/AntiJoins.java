package dev.shunt.planner.normalize;

import dev.shunt.algebra.JoinKind;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Atom.Attachment;
import dev.shunt.planner.form.Attribute.Passed;
import dev.shunt.planner.form.Canonical;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.TermLogic;
import dev.shunt.planner.form.Terms;
import dev.shunt.value.Lists;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Reads {@code LEFT JOIN r ... WHERE r.key IS NULL} as {@code NOT EXISTS}, within one view. So too {@code NOT IN} where
 * neither side can be NULL: its test for NULLs has then fallen away, and left one row joined that nothing reads.
 *
 * <p>The left joins of its inputs are left as they are. There the test is a filter on rows that others read too, and
 * only as a filter can it be added, removed or split on without a second copy.
 */
final class AntiJoins {
    private final Set<Identity> inherited = new HashSet<>();

    /** The groups without GROUP BY that the view's own filters name. */
    private final Set<Identity> tested = new HashSet<>();

    void noteFilter(Expression condition, List<Term> columns) {
        Expressions.columns(condition).stream()
                .mapToObj(columns::get)
                .flatMap(column -> Terms.leaves(column).stream())
                .map(leaf -> leaf.instance().atom())
                .filter(atom -> atom instanceof Atom.Group group && group.global())
                .forEach(atom -> tested.add(atom.id()));
    }

    void noteInput(Rows rows) {
        for (Instance instance : rows.instances()) {
            if (instance.atom() instanceof Attachment join && join.kind() == JoinKind.LEFT) {
                inherited.add(join.right().id());
            }
        }
    }

    /** The same rows and columns. A join is rewritten only if none of the terms {@code used} reads its right side. */
    NormalRelation recognize(NormalRelation block, List<Term> used) {
        for (Term condition : block.rows().conditions()) {
            if (condition instanceof Term.Call test
                    && test.function() == Function.IS_NULL
                    && test.argument(0) instanceof Term.Leaf leaf
                    && leaf.instance().atom() instanceof Attachment join
                    && !inherited.contains(join.right().id())
                    && isPresentInEveryMatch(leaf, join)) {
                var others = new ArrayList<>(block.rows().conjuncts());
                others.remove(condition);
                if (!isRead(leaf.instance(), block.rows(), Lists.concatenate(used, others))) {
                    var anti = Attachment.of(JoinKind.ANTI, join.right(), join.condition(), join.unique());
                    return replace(block, used, leaf.instance(), List.of(Instance.of(anti)), others);
                }
            }
        }
        return withoutIdleRow(block, used);
    }

    /** Groups without GROUP BY are exactly one row, so joining them changes no other. */
    private NormalRelation withoutIdleRow(NormalRelation block, List<Term> used) {
        Rows rows = block.rows();
        return rows.instances().stream()
                .filter(instance -> tested.contains(instance.atom().id())
                        && !isRead(instance, rows, Lists.concatenate(used, rows.conjuncts())))
                .findFirst()
                .map(idle -> replace(block, used, idle, List.of(), rows.conjuncts()))
                .orElse(block);
    }

    private static boolean isPresentInEveryMatch(Term.Leaf leaf, Attachment join) {
        Term value = ((Passed) leaf.attribute()).term();
        return TermLogic.implies(Terms.and(join.right().conjuncts()), Terms.present(value))
                || TermLogic.implies(Terms.and(join.condition()), Terms.present(Instance.SELF.leaf(leaf.attribute())));
    }

    private static boolean isRead(Instance join, Rows rows, List<Term> terms) {
        var leaves = new ArrayList<>(Terms.leaves(terms));
        rows.instances().forEach(instance -> leaves.addAll(instance.anchors()));
        return leaves.stream().anyMatch(leaf -> leaf.instance().equals(join));
    }

    private NormalRelation replace(
            NormalRelation block, List<Term> used, Instance outer, List<Instance> others, List<Term> conjuncts) {
        var instances = new ArrayList<>(block.rows().instances());
        instances.remove(outer);
        instances.addAll(others);
        var canonical = new Canonical(instances, conjuncts);
        List<Term> columns = block.columns().stream()
                .map(column -> Terms.replaceLeaves(
                        column, leaf -> leaf.instance().equals(outer) ? Terms.literal(null, leaf.type()) : leaf))
                .toList();
        return recognize(new NormalRelation(canonical.rows(), canonical.restate(columns)), canonical.restate(used));
    }
}
