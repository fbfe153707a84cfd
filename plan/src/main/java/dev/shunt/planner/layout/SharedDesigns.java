package dev.shunt.planner.layout;

import dev.shunt.expression.Function;
import dev.shunt.planner.form.Dependencies;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Substitution;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.Terms;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The joins and indexes that are laid out so far, searched for those that can serve other rows too.
 *
 * <p>Safety: some rows <em>cover</em> others if they have the same inner, semi and anti joins, no condition that the
 * others lack, and every lookup that the others have. A lookup neither drops nor repeats a row. So the covering rows
 * that pass the remaining conditions are just the others, with more columns.
 */
final class SharedDesigns {
    private static final Comparator<Rows> TIGHTEST_FIRST = Comparator.<Rows>comparingInt(
                    rows -> rows.instances().size())
            .thenComparingInt(rows -> -rows.conditions().size());

    private final boolean allowsSpareLookups;
    private final Map<Identity, List<JoinDesign>> joins = new HashMap<>();
    private final Map<Identity, List<IndexDesign>> indexes = new LinkedHashMap<>();
    /** Each under one of its instances. */
    private final Map<Instance, List<Rows>> subJoins = new HashMap<>();

    SharedDesigns(boolean allowsSpareLookups) {
        this.allowsSpareLookups = allowsSpareLookups;
    }

    /** One that {@code multiplies} may be far larger than any table, and is never offered as the side of another. */
    void add(JoinDesign join, boolean multiplies) {
        joins.computeIfAbsent(join.rows().innerId(), _ -> new ArrayList<>()).add(join);
        join.rows().instances().stream()
                .filter(instance -> !multiplies && !instance.isAttachment())
                .findFirst()
                .ifPresent(instance -> subJoins.computeIfAbsent(instance, _ -> new ArrayList<>())
                        .add(join.rows()));
    }

    void add(IndexDesign index) {
        indexes.computeIfAbsent(index.store().indexed().orElseThrow().unfiltered(), _ -> new ArrayList<>())
                .add(index);
    }

    /** The indexes that hold all the rows of another, which is among the {@code unbuilt}. */
    List<IndexedRows> widerThanAnother(Predicate<RowDesign> unbuilt) {
        var found = new ArrayList<IndexedRows>();
        for (List<IndexDesign> alike : indexes.values()) {
            for (IndexDesign index : alike) {
                IndexedRows wider = index.store().indexed().orElseThrow();
                if (alike.stream()
                        .map(IndexDesign::store)
                        .anyMatch(other -> wider.isWiderThan(other.indexed().orElseThrow()) && unbuilt.test(other))) {
                    found.add(wider);
                }
            }
        }
        return found;
    }

    List<JoinDesign> joinsCovering(Rows rows) {
        return joins.getOrDefault(rows.innerId(), List.of()).stream()
                .filter(join -> covers(join.rows(), rows)
                        && rows.conditionsBeyond(join.rows()).stream().noneMatch(SharedDesigns::isJoinKey))
                .sorted(Comparator.comparing(JoinDesign::rows, TIGHTEST_FIRST))
                .toList();
    }

    boolean hasIndexLike(IndexedRows rows) {
        return indexes.containsKey(rows.unfiltered());
    }

    List<IndexDesign> indexesCovering(IndexRequest request) {
        return indexes.getOrDefault(request.indexed().unfiltered(), List.of()).stream()
                .filter(index -> covers(index.rows(), request.rows()))
                .sorted(Comparator.comparing(IndexDesign::rows, TIGHTEST_FIRST))
                .toList();
    }

    /**
     * Parts of the rows that are joined already, the largest first, and none overlapping another. Filters are ignored,
     * so that changing one leaves the order of joins alone.
     */
    List<Set<Instance>> partsOf(Rows rows) {
        var representatives = new HashMap<Term.Leaf, Term.Leaf>();
        rows.classes().forEach(members -> members.forEach(member -> representatives.put(member, members.getFirst())));
        Substitution inTheirWords = Substitution.exchanging(representatives);
        List<Set<Instance>> found = rows.instances().stream()
                .flatMap(instance -> subJoins.getOrDefault(instance, List.of()).stream())
                .flatMap(part -> within(rows, part, inTheirWords).stream())
                .sorted(Comparator.comparingInt(part -> -part.size()))
                .toList();
        var parts = new ArrayList<Set<Instance>>();
        for (Set<Instance> part : found) {
            if (parts.stream().allMatch(other -> Collections.disjoint(part, other))) {
                parts.add(part);
            }
        }
        return parts;
    }

    private static Optional<Set<Instance>> within(Rows whole, Rows part, Substitution inTheirWords) {
        if (!part.classes().stream()
                .allMatch(members -> whole.classOf(members.getFirst()).containsAll(members))) {
            return Optional.empty();
        }
        var instances = new HashSet<Instance>();
        for (Instance own : part.instances()) {
            Instance instance = inTheirWords.apply(own);
            if (whole.instances().contains(instance)) {
                instances.add(instance);
            } else if (!instance.isLookup()) {
                return Optional.empty();
            }
        }
        return Optional.<Set<Instance>>of(instances)
                .filter(_ -> instances.size() > 1
                        && instances.size() < whole.instances().size()
                        && isJoinedByKeys(whole, instances));
    }

    /** The part may have its key in a condition that the whole lacks, and then it would be a product there. */
    private static boolean isJoinedByKeys(Rows whole, Set<Instance> part) {
        return part.stream()
                .anyMatch(first -> !first.isAttachment() && Dependencies.findsOneRow(whole, Set.of(first), part));
    }

    private boolean covers(Rows wider, Rows rows) {
        return wider.instances().containsAll(rows.instances())
                && (allowsSpareLookups
                        || wider.instances().size() == rows.instances().size())
                && rows.conditions().containsAll(wider.conditions());
    }

    /** Testing such a condition after a join that was laid out without it would pair many rows only to drop them. */
    private static boolean isJoinKey(Term condition) {
        return condition instanceof Term.Call call
                && (call.function() == Function.EQUAL || call.function() == Function.NOT_DISTINCT)
                && call.arguments().stream().noneMatch(Term.Literal.class::isInstance)
                && Terms.leaves(condition).stream()
                                .map(Term.Leaf::instance)
                                .distinct()
                                .count()
                        > 1;
    }
}
