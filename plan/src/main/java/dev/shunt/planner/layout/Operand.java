package dev.shunt.planner.layout;

import dev.shunt.planner.form.Attribute.Passed;
import dev.shunt.planner.form.Canonical;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Substitution;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.Terms;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * One side of a join.
 *
 * @param supplies which leaves of the joined rows this side can give
 * @param restate turns a term over those leaves into one over {@code rows}
 */
record Operand(Rows rows, Predicate<Term.Leaf> supplies, UnaryOperator<Term> restate) {
    /** Some of the instances, with every conjunct that can be tested on them alone. */
    static Operand part(Rows whole, Set<Instance> instances) {
        var standIns = new HashMap<Term.Leaf, Term.Leaf>();
        var conjuncts = new ArrayList<Term>();
        for (List<Term.Leaf> members : whole.classes()) {
            List<Term.Leaf> inside = members.stream()
                    .filter(member -> instances.contains(member.instance()))
                    .toList();
            if (!inside.isEmpty()) {
                standIns.put(members.getFirst(), inside.getFirst());
                conjuncts.addAll(Terms.allEqual(inside));
            }
        }
        Predicate<Term.Leaf> supplies = leaf -> instances.contains(leaf.instance()) || standIns.containsKey(leaf);
        Substitution local = Substitution.exchanging(standIns);
        whole.conditions().stream()
                .filter(condition -> Terms.leaves(condition).stream().allMatch(supplies))
                .forEach(condition -> conjuncts.add(local.apply(condition)));
        var canonical = new Canonical(
                whole.instances().stream()
                        .filter(instances::contains)
                        .map(local::apply)
                        .toList(),
                conjuncts);
        return new Operand(canonical.rows(), supplies, term -> canonical.restate(local.apply(term)));
    }

    /** A side that lies within an atom, and is seen through its instance or, from its condition, through SELF. */
    static Operand within(Rows rows, Passed.Side side, Instance join) {
        return new Operand(
                rows,
                leaf -> (leaf.instance().equals(join) || leaf.instance().equals(Instance.SELF))
                        && leaf.attribute() instanceof Passed passed
                        && passed.side() == side,
                term -> Terms.replaceLeaves(term, leaf -> ((Passed) leaf.attribute()).term()));
    }

    boolean covers(Term term) {
        return Terms.leaves(term).stream().allMatch(supplies);
    }
}
