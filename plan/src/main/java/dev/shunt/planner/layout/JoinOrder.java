package dev.shunt.planner.layout;

import dev.shunt.algebra.JoinKind;
import dev.shunt.expression.Function;
import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Attribute;
import dev.shunt.planner.form.Dependencies;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.Terms;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Orders joins from the normal form alone, so that the same meaning gets the same stores.
 *
 * <p>Every result but the last is stored, so small ones come first. There are no statistics, but keys tell much: what
 * finds its row of many others is at least as large as each. So the tips of a snowflake are joined first, and the facts
 * last. Filters are ignored, so that changing one leaves the order alone.
 */
final class JoinOrder {
    private enum Cost {
        /** No row finds more than one match. */
        LOOKUP,
        MANY_MATCHES,
        CROSS_PRODUCT
    }

    private record Step(Cost cost, int size, Set<Instance> left, Set<Instance> right, Optional<Instance> attached) {
        /** An aggregate changes whenever any of its rows does, so it should pass through few stores. */
        int derived() {
            int derived = 0;
            for (Set<Instance> side : List.of(left, right)) {
                for (Instance instance : side) {
                    derived += instance.atom() instanceof Atom.Table ? 0 : 1;
                }
            }
            return derived;
        }
    }

    private final Rows rows;
    private final List<Set<Instance>> joined = new ArrayList<>();
    private final List<Instance> unattached = new ArrayList<>();
    /** For each instance, those of which one of its rows meets at most one row. */
    private final Map<Instance, Set<Instance>> reaches = new HashMap<>();

    /** By the left side and then the right, as most candidates outlive a step. */
    private final IdentityHashMap<Set<Instance>, Map<Set<Instance>, Step>> joins = new IdentityHashMap<>();

    private JoinOrder(Rows rows) {
        this.rows = rows;
        Set<Term.Leaf> tested = Terms.leaves(rows.conditions());
        rows.classes().forEach(tested::addAll);
        for (Instance instance : rows.instances()) {
            if (instance.isAttachment()) {
                unattached.add(instance);
            } else {
                joined.add(Set.of(instance));
                reaches.put(instance, reachOf(instance, tested));
            }
        }
        if (joined.isEmpty()) {
            joined.add(Set.of());
        }
    }

    static BinaryJoin lastJoin(Rows rows) {
        var order = new JoinOrder(rows);
        Step step;
        do {
            step = order.takeCheapestStep();
        } while (order.joined.size() > 1 || !order.unattached.isEmpty());

        Operand left = Operand.part(rows, step.left);
        Operand right = step.attached.isPresent()
                ? Operand.within(
                        attachment(step.attached.get()).right(), Attribute.Passed.Side.RIGHT, step.attached.get())
                : Operand.part(rows, step.right);
        List<Term> rest =
                rows.conditions().stream().filter(term -> !left.covers(term)).toList();
        if (step.attached.isPresent()) {
            Atom.Attachment attachment = attachment(step.attached.get());
            return new BinaryJoin(attachment.kind(), left, right, List.of(), attachment.condition(), rest);
        }
        List<Term> shared = rows.classes().stream()
                .<Term>map(List::getFirst)
                .filter(leaf -> left.covers(leaf) && right.covers(leaf))
                .toList();
        return new BinaryJoin(
                JoinKind.INNER,
                left,
                right,
                shared,
                rest.stream().filter(term -> !right.covers(term)).toList(),
                List.of());
    }

    private static Atom.Attachment attachment(Instance instance) {
        return (Atom.Attachment) instance.atom();
    }

    private Set<Instance> reachOf(Instance instance, Set<Term.Leaf> tested) {
        var own = new ArrayList<Term.Leaf>(instance.key().orElse(List.of()));
        tested.stream().filter(leaf -> leaf.instance().equals(instance)).forEach(own::add);
        Dependencies fixed = Dependencies.of(rows, own);
        return rows.instances().stream()
                .filter(other -> other.equals(instance) || (!other.isAttachment() && fixed.fixes(other)))
                .collect(Collectors.toSet());
    }

    /** Candidates are listed in canonical order, and the first of the cheapest wins. */
    private Step takeCheapestStep() {
        var steps = new ArrayList<Step>();
        for (Set<Instance> left : joined) {
            Map<Set<Instance>, Step> known = joins.computeIfAbsent(left, _ -> new IdentityHashMap<>());
            joined.stream()
                    .filter(right -> !right.equals(left))
                    .forEach(right -> steps.add(known.computeIfAbsent(right, _ -> join(left, right))));
        }
        for (Set<Instance> host : joined) {
            unattached.stream()
                    .filter(instance -> supplies(host, instance.anchors()))
                    .forEach(instance -> steps.add(attach(host, instance)));
        }
        Step step = steps.stream()
                .min(Comparator.comparing(Step::cost)
                        .thenComparingInt(Step::size)
                        .thenComparingInt(Step::derived)
                        .thenComparingInt(each -> -reach(each.right).size()))
                .orElseThrow();
        var result = new HashSet<>(step.left);
        result.addAll(step.right);
        joined.set(joined.indexOf(step.left), result);
        step.attached.ifPresentOrElse(unattached::remove, () -> joined.remove(step.right));
        return step;
    }

    private Step join(Set<Instance> left, Set<Instance> right) {
        Set<Instance> reach = reach(left);
        boolean lookup = right.stream().allMatch(instance -> instance.isAttachment() || reach.contains(instance));
        reach.addAll(reach(right));
        Cost cost = !connected(left, right) ? Cost.CROSS_PRODUCT : lookup ? Cost.LOOKUP : Cost.MANY_MATCHES;
        return new Step(cost, reach.size(), left, right, Optional.empty());
    }

    private Step attach(Set<Instance> host, Instance instance) {
        Cost cost = instance.anchors().isEmpty()
                ? Cost.CROSS_PRODUCT
                : attachment(instance).multiplies() ? Cost.MANY_MATCHES : Cost.LOOKUP;
        return new Step(cost, reach(host).size(), host, Set.of(instance), Optional.of(instance));
    }

    private Set<Instance> reach(Set<Instance> instances) {
        var reach = new HashSet<Instance>();
        instances.forEach(instance -> reach.addAll(reaches.getOrDefault(instance, Set.of())));
        return reach;
    }

    private boolean connected(Set<Instance> left, Set<Instance> right) {
        for (List<Term.Leaf> members : rows.classes()) {
            if (holdsOneOf(left, members) && holdsOneOf(right, members)) {
                return true;
            }
        }
        return rows.conditions().stream()
                .anyMatch(condition -> condition instanceof Term.Call call
                        && (call.function() == Function.EQUAL || call.function() == Function.NOT_DISTINCT)
                        && ((computes(left, call.argument(0)) && computes(right, call.argument(1)))
                                || (computes(right, call.argument(0)) && computes(left, call.argument(1)))));
    }

    private boolean computes(Set<Instance> instances, Term term) {
        return !(term instanceof Term.Literal) && supplies(instances, List.copyOf(Terms.leaves(term)));
    }

    private boolean supplies(Set<Instance> instances, List<Term.Leaf> leaves) {
        return leaves.stream().allMatch(leaf -> holdsOneOf(instances, rows.classOf(leaf)));
    }

    private static boolean holdsOneOf(Set<Instance> instances, List<Term.Leaf> leaves) {
        return leaves.stream().anyMatch(leaf -> instances.contains(leaf.instance()));
    }
}
