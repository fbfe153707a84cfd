package dev.shunt.planner.normalize;

import dev.shunt.algebra.JoinKind;
import dev.shunt.expression.Function;
import dev.shunt.planner.form.Atom.Attachment;
import dev.shunt.planner.form.Attribute.Passed;
import dev.shunt.planner.form.Canonical;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.Logic;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.Terms;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Reads {@code LEFT JOIN r ... WHERE r.key IS NULL} as {@code NOT EXISTS}, within one view.
 *
 * <p>The left joins of its inputs are left as they are. There the test is a filter on rows that others read too, and
 * only as a filter can it be added, removed or split on without a second copy.
 */
final class AntiJoins {
    private final Set<Identity> inherited = new HashSet<>();

    void noteInput(Rows rows) {
        for (Instance instance : rows.instances()) {
            if (instance.atom() instanceof Attachment join && join.kind() == JoinKind.LEFT) {
                inherited.add(join.right().id());
            }
        }
    }

    /** The same rows and columns. A join is rewritten only if none of the terms {@code used} reads its right side. */
    Block recognize(Block block, List<Term> used) {
        for (Term condition : block.rows().conditions()) {
            if (condition instanceof Term.Call test
                    && test.function() == Function.IS_NULL
                    && test.argument(0) instanceof Term.Leaf leaf
                    && leaf.instance().atom() instanceof Attachment join
                    && join.kind() == JoinKind.LEFT
                    && !inherited.contains(join.right().id())
                    && isPresentInEveryMatch(leaf, join)) {
                var others = new ArrayList<>(block.rows().conjuncts());
                others.remove(condition);
                if (!isRead(leaf.instance(), block.rows(), Draft.concatenate(used, others))) {
                    return rewrite(block, used, leaf.instance(), join, others);
                }
            }
        }
        return block;
    }

    private static boolean isPresentInEveryMatch(Term.Leaf leaf, Attachment join) {
        Term value = ((Passed) leaf.attribute()).term();
        return Logic.implies(Terms.and(join.right().conjuncts()), Terms.present(value))
                || Logic.implies(Terms.and(join.condition()), Terms.present(Instance.SELF.leaf(leaf.attribute())));
    }

    private static boolean isRead(Instance join, Rows rows, List<Term> terms) {
        var leaves = new ArrayList<>(Terms.leaves(terms));
        rows.instances().forEach(instance -> leaves.addAll(instance.anchors()));
        return leaves.stream().anyMatch(leaf -> leaf.instance().equals(join));
    }

    private Block rewrite(Block block, List<Term> used, Instance outer, Attachment join, List<Term> conjuncts) {
        var instances = new ArrayList<>(block.rows().instances());
        instances.remove(outer);
        instances.add(Instance.of(Attachment.of(JoinKind.ANTI, join.right(), join.condition(), join.unique())));
        var canonical = new Canonical(instances, conjuncts);
        List<Term> columns = block.columns().stream()
                .map(column -> Terms.replaceLeaves(
                        column, leaf -> leaf.instance().equals(outer) ? Terms.literal(null, leaf.type()) : leaf))
                .toList();
        return recognize(new Block(canonical.rows(), canonical.restate(columns)), canonical.restate(used));
    }
}
