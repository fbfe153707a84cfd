package dev.shunt.planner.layout;

import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.Terms;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** By which terms the parts of some rows are joined. The first leaf of a class stands for all of it. */
final class JoinKeys {
    /** One way round. */
    private record Equality(Term own, List<Term.Leaf> ownLeaves, List<Term.Leaf> otherLeaves) {}

    private final Rows rows;
    private final List<Equality> equalities = new ArrayList<>();
    private Set<Set<Term>> compositeKeys;

    JoinKeys(Rows rows) {
        this.rows = rows;
        for (Term condition : rows.conditions()) {
            if (condition instanceof Term.Call call
                    && Terms.isEquality(call)
                    && call.arguments().stream().noneMatch(Term.Literal.class::isInstance)) {
                List<Term.Leaf> first = List.copyOf(Terms.leaves(call.argument(0)));
                List<Term.Leaf> second = List.copyOf(Terms.leaves(call.argument(1)));
                equalities.add(new Equality(call.argument(0), first, second));
                equalities.add(new Equality(call.argument(1), second, first));
            }
        }
    }

    /** The side's terms that equal a term of the other. */
    Set<Term> of(Set<Instance> side, Set<Instance> other) {
        var key = new HashSet<Term>();
        for (List<Term.Leaf> members : rows.classes()) {
            if (holdsOneOf(side, members) && holdsOneOf(other, members)) {
                key.add(members.getFirst());
            }
        }
        for (Equality equality : equalities) {
            if (supplies(side, equality.ownLeaves) && supplies(other, equality.otherLeaves)) {
                key.add(equality.own);
            }
        }
        return key;
    }

    /**
     * How many keys, by which some two instances are joined, have all of this one and more. If users and documents are each joined with grants by the
     * tenant and a column of their own, then the tenant alone joins users with documents.
     */
    long countWider(Set<Term> key) {
        return compositeKeys().stream()
                .filter(other -> other.size() > key.size() && other.containsAll(key))
                .count();
    }

    /** Whether it is no more than the first column of a longer key of one of the side's instances. */
    boolean isFirstColumn(Set<Term> key, Set<Instance> side) {
        return side.stream()
                .flatMap(instance -> instance.key().stream())
                .anyMatch(own -> own.size() > 1 && key.equals(Set.of(firstOfClass(own.getFirst()))));
    }

    boolean supplies(Set<Instance> instances, List<Term.Leaf> leaves) {
        for (Term.Leaf leaf : leaves) {
            if (!instances.contains(leaf.instance()) && !holdsOneOf(instances, rows.classOf(leaf))) {
                return false;
            }
        }
        return true;
    }

    static boolean holdsOneOf(Set<Instance> instances, List<Term.Leaf> leaves) {
        for (Term.Leaf leaf : leaves) {
            if (instances.contains(leaf.instance())) {
                return true;
            }
        }
        return false;
    }

    private Set<Set<Term>> compositeKeys() {
        if (compositeKeys == null) {
            compositeKeys = new HashSet<>();
            for (Instance one : rows.instances()) {
                compositeKeys.add(one.anchors().stream().map(this::firstOfClass).collect(Collectors.toSet()));
                for (Set<Instance> others : List.of(Set.of(one), withAttachments(one))) {
                    rows.instances().stream()
                            .filter(side -> !others.contains(side))
                            .forEach(side -> compositeKeys.add(of(Set.of(side), others)));
                }
            }
            compositeKeys.removeIf(key -> key.size() < 2);
        }
        return compositeKeys;
    }

    private Set<Instance> withAttachments(Instance host) {
        var all = new HashSet<>(Set.of(host));
        rows.instances().stream()
                .filter(each -> !each.anchors().isEmpty() && supplies(Set.of(host), each.anchors()))
                .forEach(all::add);
        return all;
    }

    private Term firstOfClass(Term.Leaf leaf) {
        return rows.classOf(leaf).getFirst();
    }
}
