package dev.shunt.planner.form;

import dev.shunt.value.Lists;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The product of some instances, filtered. Of no instances it is one row. {@link Canonical} builds these. */
public final class Rows implements Identity.Bearer {
    private static final Identity TAG = Identity.of("rows");

    public static final Rows UNIT = of(List.of(), List.of(), List.of());

    private final List<Instance> instances;
    private final List<List<Term.Leaf>> classes;
    private final List<Term> conditions;
    private final Identity id;

    // Each is null until it is asked for, which all that lies below these rows may do. Threads that race find the same.
    private volatile Identity innerId;
    volatile Optional<List<Term>> key;
    volatile Optional<List<Term>> keyWithBranches;

    private Rows(List<Instance> instances, List<List<Term.Leaf>> classes, List<Term> conditions, Identity id) {
        this.instances = instances;
        this.classes = classes;
        this.conditions = conditions;
        this.id = id;
    }

    public static Rows of(Atom atom) {
        return of(List.of(Instance.of(atom)), List.of(), List.of());
    }

    static Rows of(Collection<Instance> instances, List<List<Term.Leaf>> classes, List<Term> conditions) {
        PlanningLimit.step();
        List<Instance> sorted = instances.stream().distinct().sorted(ORDER).toList();
        Identity product = TAG.andInOrder(sorted);
        Identity joined = product;
        for (List<Term.Leaf> members : classes) {
            joined = joined.andInOrder(members);
        }
        return new Rows(
                sorted,
                classes,
                conditions,
                joined.andInAnyOrder(conditions).shapedAs(joined.outlinedAs(outline(sorted, classes), product)));
    }

    private static Identity outline(List<Instance> instances, List<List<Term.Leaf>> classes) {
        return TAG.andInOrder(instances.stream()
                .filter(instance -> instances.size() == 1 || !isLookedUp(instance, classes))
                .toList());
    }

    /** The outline, and the fringe, of the rows of one atom. */
    public static long outlineOfOnly(Identity atom) {
        return TAG.andInOrder(List.<Identity.Bearer>of(() -> atom.and(0))).outline();
    }

    /** Whether it only hangs on the others, has one row, or is found by its key from columns that refer to it. */
    private static boolean isLookedUp(Instance instance, List<List<Term.Leaf>> classes) {
        return instance.isAttachment()
                || instance.key()
                        .filter(key -> key.stream().allMatch(leaf -> isReferredTo(leaf, classes)))
                        .isPresent();
    }

    private static boolean isReferredTo(Term.Leaf key, List<List<Term.Leaf>> classes) {
        return classes.stream()
                .anyMatch(members ->
                        members.indexOf(key) > 0 && members.getFirst().keyRank() < Math.max(1, key.keyRank()));
    }

    public List<Instance> instances() {
        return instances;
    }

    /** Sets of leaves that are equal. Everywhere else, the first of each stands for the others. */
    public List<List<Term.Leaf>> classes() {
        return classes;
    }

    /** The other conjuncts. */
    public List<Term> conditions() {
        return conditions;
    }

    @Override
    public Identity id() {
        return id;
    }

    public List<Term> conjuncts() {
        var conjuncts = new ArrayList<Term>();
        classes.forEach(members -> conjuncts.addAll(Terms.allEqual(members)));
        conjuncts.addAll(conditions);
        return conjuncts;
    }

    /** The leaf and all that equal it. */
    public List<Term.Leaf> classOf(Term.Leaf leaf) {
        for (List<Term.Leaf> members : classes) {
            if (members.contains(leaf)) {
                return members;
            }
        }
        return List.of(leaf);
    }

    public Optional<Atom> soleAtom() {
        return instances.size() == 1 ? Optional.of(instances.getFirst().atom()) : Optional.empty();
    }

    public boolean isFiltered() {
        return !classes.isEmpty() || !conditions.isEmpty();
    }

    /** The same product under other conditions. No instance is renumbered, so terms over it keep their meaning. */
    public Rows where(List<Term> others) {
        return of(instances, classes, TermLogic.withoutImplied(others)).including(others);
    }

    /** The conditions, gathered by the leaves that they test. */
    public Collection<List<Term>> filters() {
        return conditions.stream()
                .collect(Collectors.groupingBy(Terms::leaves, LinkedHashMap::new, Collectors.toList()))
                .values();
    }

    public Rows without(List<Term> filter) {
        return filter.isEmpty()
                ? this
                : where(conditions.stream()
                        .filter(condition -> !filter.contains(condition))
                        .toList());
    }

    /** The same product under some of its conditions. */
    public Rows keeping(Predicate<Term> kept) {
        return of(instances, classes, conditions.stream().filter(kept).toList());
    }

    /** The same rows, with the lookups of others that have the same {@link #innerId}. */
    public Rows withLookupsOf(Rows others) {
        return of(Lists.concatenate(instances, others.instances), classes, conditions);
    }

    /** Nothing in these rows may read the lookup. */
    public Rows withoutLookup(Instance lookup) {
        return of(instances.stream().filter(each -> !each.equals(lookup)).toList(), classes, conditions);
    }

    /** The identity of the joins that decide which rows there are: all but the lookups, and without the conditions. */
    public Identity innerId() {
        if (innerId == null) {
            innerId = of(
                            instances.stream()
                                    .filter(instance -> !instance.isLookup())
                                    .toList(),
                            classes,
                            List.of())
                    .id;
        }
        return innerId;
    }

    /** The conditions that {@code wider} does not have. */
    public List<Term> conditionsBeyond(Rows wider) {
        return conditions.stream()
                .filter(condition -> !wider.conditions.contains(condition))
                .toList();
    }

    /** The same rows, with just those lookups that they or the given terms need. */
    public Rows supplying(List<? extends Term> terms) {
        Set<Instance> needed = new LinkedHashSet<>();
        instances.stream().filter(instance -> !instance.isLookup()).forEach(instance -> need(instance, needed));
        Terms.leaves(conditions).forEach(leaf -> need(leaf.instance(), needed));
        return with(needed, terms);
    }

    /** The same rows, with any further lookups that the terms need. */
    public Rows including(List<? extends Term> terms) {
        return with(new LinkedHashSet<>(instances), terms);
    }

    private Rows with(Set<Instance> needed, List<? extends Term> terms) {
        Terms.leaves(terms).forEach(leaf -> need(leaf.instance(), needed));
        return needed.size() == instances.size() && needed.containsAll(instances)
                ? this
                : of(needed, classes, conditions);
    }

    private static void need(Instance instance, Set<Instance> needed) {
        if (needed.add(instance)) {
            instance.anchors().forEach(anchor -> need(anchor.instance(), needed));
        }
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Rows rows && id.equals(rows.id) && conditions.equals(rows.conditions);
    }

    @Override
    public int hashCode() {
        return id.hashCode();
    }

    @Override
    public String toString() {
        return "Rows" + List.of(instances, classes, conditions);
    }
}
