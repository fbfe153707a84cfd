package dev.shunt.planner.form;

import dev.shunt.expression.Function;
import dev.shunt.planner.form.Term.Leaf;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Brings a filtered product to its one form, and restates terms over the product as terms over that form. */
public final class Canonical {
    /** The first of a class stands for the others. So a new join to some table's key leaves all terms as they were. */
    private static final Comparator<Leaf> REFERENCES_FIRST =
            Comparator.comparingInt(Leaf::keyRank).thenComparing(Term.ORDER);

    private final List<Substitution> steps = new ArrayList<>();
    private List<Instance> instances;
    private List<List<Leaf>> classes;
    private List<Term> conditions;
    private final Rows rows;

    public Canonical(List<Instance> product, List<Term> conjuncts) {
        instances = product;
        classify(conjuncts);
        if (instances.size() > 1) {
            for (var merge = selfJoinOnKey(); merge.isPresent(); merge = selfJoinOnKey()) {
                renumber(merge.get());
            }
        }
        renumber(canonicalNumbers());
        chooseRepresentatives();
        rows = Rows.of(instances, classes, TermLogic.withoutImplied(conditions));
    }

    public Rows rows() {
        return rows;
    }

    public Term restate(Term term) {
        Term result = term;
        for (Substitution step : steps) {
            result = step.apply(result);
        }
        return result;
    }

    public List<Term> restate(List<Term> terms) {
        return terms.stream().map(this::restate).toList();
    }

    private void classify(List<Term> conjuncts) {
        var sets = new ArrayList<Set<Leaf>>();
        conditions = new ArrayList<>();
        for (Term conjunct : conjuncts) {
            if (conjunct instanceof Term.Call call
                    && call.function() == Function.EQUAL
                    && call.argument(0) instanceof Leaf first
                    && call.argument(1) instanceof Leaf second
                    && interchangeable(first, second)) {
                if (first.equals(second)) {
                    conditions.addAll(Terms.conjuncts(Terms.present(first)));
                } else {
                    unite(sets, first, second);
                }
            } else {
                conditions.addAll(Terms.conjuncts(conjunct));
            }
        }
        classes = sets.stream()
                .map(members -> members.stream().sorted(REFERENCES_FIRST).toList())
                .sorted(Comparator.comparing(members -> members.getFirst().id()))
                .toList();
    }

    /** An attachment's leaf is left out, as it could come to stand for one that the attachment hangs on. */
    private static boolean interchangeable(Leaf first, Leaf second) {
        return !first.instance().isAttachment()
                && !second.instance().isAttachment()
                && TypeFacts.family(first.type()) == TypeFacts.family(second.type())
                && TermLogic.equalMeansSame(first)
                && first.scale().equals(second.scale());
    }

    private static void unite(List<Set<Leaf>> sets, Leaf first, Leaf second) {
        var united = new LinkedHashSet<>(List.of(first, second));
        sets.stream().filter(set -> set.contains(first) || set.contains(second)).forEach(united::addAll);
        sets.removeIf(united::containsAll);
        sets.add(united);
    }

    /** Two instances of one atom that agree on its key are the same row, so one will do. */
    private Optional<Map<Instance, Integer>> selfJoinOnKey() {
        for (Instance kept : instances) {
            List<Instance> later = instances.stream()
                    .filter(other -> kept.occurrence() < other.occurrence()
                            && kept.family().equals(other.family()))
                    .toList();
            Optional<List<Leaf>> key = later.isEmpty() ? Optional.empty() : kept.key();
            for (Instance other : later) {
                if (key.isPresent() && agree(key.get(), other)) {
                    return Optional.of(Map.of(other, kept.occurrence()));
                }
            }
        }
        return Optional.empty();
    }

    private boolean agree(List<Leaf> key, Instance other) {
        for (Leaf leaf : key) {
            Leaf twin = leaf.movedTo(other);
            if (classes.stream().noneMatch(members -> members.contains(leaf) && members.contains(twin))) {
                return false;
            }
        }
        return true;
    }

    /**
     * Numbers the instances of one atom by how they are used. Filters count last, so that changing one seldom changes the
     * numbers. Ties keep their order, which costs only a match.
     */
    private Map<Instance, Integer> canonicalNumbers() {
        var families = new LinkedHashMap<Identity, List<Instance>>();
        for (Instance instance : instances) {
            instance.family()
                    .ifPresent(family -> families.computeIfAbsent(family, _ -> new ArrayList<>())
                            .add(instance));
        }
        var numbers = new HashMap<Instance, Integer>();
        var joins = new HashMap<Instance, Identity>();
        for (List<Instance> family : families.values()) {
            family.sort(Comparator.comparing((Instance instance) -> joins.computeIfAbsent(instance, this::joinsOf))
                    .thenComparing(instance -> testsOf(instance, true))
                    .thenComparing(instance -> testsOf(instance, false))
                    .thenComparing(Instance::occurrence));
            for (int number = 0; number < family.size(); number++) {
                if (family.get(number).occurrence() != number) {
                    numbers.put(family.get(number), number);
                }
            }
        }
        return numbers;
    }

    private Identity joinsOf(Instance instance) {
        Identity joins = Identity.of("usage");
        for (List<Leaf> members : classes) {
            if (members.stream().anyMatch(member -> member.instance().equals(instance))) {
                joins = joins.plus(anonymous(members, instance).and("class"));
            }
        }
        return joins.and(anonymous(instance.anchors(), instance));
    }

    /** How the instance is used by the conditions that compare several instances, or by the others. */
    private Identity testsOf(Instance instance, boolean comparing) {
        return anonymous(
                conditions.stream()
                        .filter(condition -> comparesInstances(condition) == comparing)
                        .toList(),
                instance);
    }

    private static boolean comparesInstances(Term condition) {
        return Terms.leaves(condition).stream().map(Leaf::instance).distinct().count() > 1;
    }

    /** A hash that knows which leaves are the given instance's, but not the number of any instance. */
    private static Identity anonymous(List<? extends Term> terms, Instance marked) {
        Identity sum = Identity.of("terms");
        for (Term term : terms) {
            sum = sum.plus(
                    switch (term) {
                        case Leaf leaf ->
                            leaf.instance()
                                    .family()
                                    .orElseGet(() -> Identity.of("attached"))
                                    .and(leaf.attribute().id())
                                    .and(leaf.instance().equals(marked) ? 1 : 0);
                        case Term.Literal literal -> literal.id();
                        case Term.Call call -> anonymous(call, marked);
                    });
        }
        return sum;
    }

    private static Identity anonymous(Term.Call call, Instance marked) {
        Identity id = Identity.of(call.function());
        if (Spelling.commutes(call.function())) {
            return id.and(anonymous(call.arguments(), marked));
        }
        for (Term argument : call.arguments()) {
            id = id.and(anonymous(List.of(argument), marked));
        }
        return id;
    }

    private void renumber(Map<Instance, Integer> numbers) {
        if (numbers.isEmpty()) {
            return;
        }
        var conjuncts = new ArrayList<>(conditions);
        classes.forEach(members -> conjuncts.addAll(Terms.allEqual(members)));
        classify(take(Substitution.renumbering(numbers)).apply(conjuncts));
    }

    private void chooseRepresentatives() {
        var representatives = new HashMap<Leaf, Leaf>();
        for (List<Leaf> members : classes) {
            members.stream().skip(1).forEach(member -> representatives.put(member, members.getFirst()));
        }
        if (!representatives.isEmpty()) {
            List<Term> implied = conditions.isEmpty()
                    ? List.of()
                    : classes.stream()
                            .map(members -> Terms.present(members.getFirst()))
                            .toList();
            conditions = take(Substitution.exchanging(representatives)).apply(conditions).stream()
                    .flatMap(condition -> Terms.conjuncts(condition).stream())
                    .filter(condition -> !implied.contains(condition))
                    .toList();
        }
    }

    private Substitution take(Substitution step) {
        steps.add(step);
        instances = instances.stream().map(step::apply).distinct().toList();
        return step;
    }
}
