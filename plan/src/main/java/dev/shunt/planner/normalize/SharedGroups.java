package dev.shunt.planner.normalize;

import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Canonical;
import dev.shunt.planner.form.Derivation;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Substitution;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.TermLogic;
import dev.shunt.planner.form.Terms;
import dev.shunt.value.Lists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * Where a GROUP BY has several normal forms, takes one whose groups are stored. So the parts of a view that is split by a
 * test on its keys read the groups of the whole.
 *
 * <p>Safety: such a test passes or fails each group whole, so it may be made before or after grouping. Made after, it
 * keeps groups that the view does not show, and so that is chosen only where they are stored already.
 */
public final class SharedGroups {
    /** {@code rows} tells the parts of one whole apart. */
    record Use(String view, Identity rows, boolean isPart) {}

    /** Which groups were asked for, with whether they were stored, and how they were then used. */
    record Dealings(Map<Identity, Boolean> answers, Map<Identity, List<Use>> uses) {}

    private final Predicate<Identity> isStored;
    private final Map<Identity, Boolean> answers = new HashMap<>();
    private final Map<Identity, List<Use>> uses = new HashMap<>();

    public SharedGroups(Predicate<Identity> isStored) {
        this.isStored = isStored;
    }

    /**
     * The groups that were narrowed rather than split: all of their readers test them alike, and one is new to it. They
     * had better lose the rest than keep it for good.
     */
    public Set<Identity> onlyNarrowed(Predicate<String> hasOtherRows) {
        return uses.entrySet().stream()
                .filter(whole ->
                        whole.getValue().stream().map(Use::rows).distinct().count() == 1)
                .filter(whole -> whole.getValue().stream().anyMatch(use -> use.isPart && hasOtherRows.test(use.view)))
                .map(Map.Entry::getKey)
                .collect(Collectors.toCollection(HashSet::new));
    }

    /** Starts empty, so that its {@link #dealings} are one view's alone. */
    SharedGroups forOneView() {
        return new SharedGroups(isStored);
    }

    Dealings dealings() {
        return new Dealings(answers, uses);
    }

    boolean agreesWith(Dealings earlier) {
        return earlier.answers.entrySet().stream()
                .allMatch(answer -> isStored.test(answer.getKey()) == answer.getValue());
    }

    void add(Dealings view) {
        view.uses.forEach((group, more) ->
                uses.computeIfAbsent(group, _ -> new ArrayList<>()).addAll(more));
    }

    /** The keys, with what the branches of a union compute alike lifted above it, unless groups are stored by them as they stand. */
    List<Term> simplest(Rows rows, List<Term> keys) {
        List<Term> lifted = Unions.withFormulasLifted(keys);
        return lifted.equals(keys)
                        || groupOf(Aggregation.of(rows, keys, List.of()))
                                .filter(id -> isStored(id) || isStored(id.outlineAlone()))
                                .isPresent()
                ? keys
                : lifted;
    }

    NormalRelation aggregate(String view, Rows rows, List<Term> writtenKeys, List<Aggregation.Call> calls) {
        List<Term> keys = simplest(rows, writtenKeys);
        NormalRelation written = Aggregation.of(rows, keys, calls);
        if (readsStoredGroups(written)) {
            return noted(view, written, false);
        }
        for (List<Term> test : testsOnKeys(rows, keys)) {
            if (readsStoredGroups(Aggregation.filteredAfter(rows, keys, List.of(), test))) {
                return noted(view, Aggregation.filteredAfter(rows, keys, calls, test), true);
            }
        }
        return noted(
                view,
                mirrored(rows, keys, calls)
                        .filter(this::readsStoredGroups)
                        .or(() -> withoutIdleJoins(rows, keys, calls).filter(this::readsStoredGroups))
                        .orElse(written),
                false);
    }

    /** The same, with the sides of a self-join exchanged. The normal form tells them apart unless they are used alike. */
    private static Optional<NormalRelation> mirrored(Rows rows, List<Term> keys, List<Aggregation.Call> calls) {
        if (rows.instances().stream().allMatch(instance -> instance.occurrence() == 0)) {
            return Optional.empty();
        }
        Substitution mirror = Substitution.mirroring(rows.instances());
        var canonical =
                new Canonical(rows.instances().stream().map(mirror::apply).toList(), mirror.apply(rows.conjuncts()));
        return Optional.of(over(canonical, keys, calls, mirror::apply));
    }

    /**
     * The same, without the joins that give each row exactly one partner and that nothing here reads: lookups, and groups
     * without GROUP BY. That is how an input's new {@code SUM(x) OVER (...)} leaves these groups as they are.
     */
    private static Optional<NormalRelation> withoutIdleJoins(Rows rows, List<Term> keys, List<Aggregation.Call> calls) {
        List<Term> used = Lists.concatenate(
                keys, calls.stream().map(Aggregation.Call::argument).toList());
        Rows needed = rows.supplying(used);
        var read = new HashSet<>(Terms.leaves(Lists.concatenate(used, needed.conjuncts())));
        needed.instances().forEach(instance -> read.addAll(instance.anchors()));
        List<Instance> kept = needed.instances().stream()
                .filter(instance -> !(instance.atom() instanceof Atom.Group group && group.global())
                        || read.stream().anyMatch(leaf -> leaf.instance().equals(instance)))
                .toList();
        return kept.size() == rows.instances().size()
                ? Optional.empty()
                : Optional.of(over(new Canonical(kept, needed.conjuncts()), keys, calls, term -> term));
    }

    private static NormalRelation over(
            Canonical canonical, List<Term> keys, List<Aggregation.Call> calls, UnaryOperator<Term> moved) {
        UnaryOperator<Term> restated = term -> canonical.restate(moved.apply(term));
        return Aggregation.of(
                canonical.rows(),
                keys.stream().map(restated).toList(),
                calls.stream()
                        .map(call -> call.over(restated.apply(call.argument())))
                        .toList());
    }

    private NormalRelation noted(String view, NormalRelation block, boolean isPart) {
        groupOf(block)
                .ifPresent(group -> uses.computeIfAbsent(group, _ -> new ArrayList<>())
                        .add(new Use(view, block.rows().id(), isPart)));
        return block;
    }

    boolean readsStoredGroups(NormalRelation block) {
        return groupOf(block).filter(this::isStored).isPresent();
    }

    /** Whether groups are stored that differ from these only in filters or joins to a key, and so can be patched. */
    boolean resemblesStoredGroups(NormalRelation block) {
        return groupOf(block).map(Identity::outlineAlone).filter(this::isStored).isPresent();
    }

    /** The answer is noted, since the view's normal form holds only as long as it does. */
    boolean isStored(Identity id) {
        return answers.computeIfAbsent(id, isStored::test);
    }

    private static Optional<Identity> groupOf(NormalRelation block) {
        return block.rows().soleAtom().filter(Atom.Group.class::isInstance).map(Atom::id);
    }

    /** Each condition on the keys alone, and then all of them. */
    private static List<List<Term>> testsOnKeys(Rows rows, List<Term> keys) {
        List<Term> all = rows.conditions().stream()
                .filter(condition -> isOnKeys(condition, keys))
                .toList();
        var tests = new ArrayList<List<Term>>();
        all.forEach(condition -> tests.add(List.of(condition)));
        if (all.size() > 1) {
            tests.add(all);
        }
        return tests;
    }

    /** A key such as 1.0 stands for 1.00 too, which a test could tell from it. */
    private static boolean isOnKeys(Term condition, List<Term> keys) {
        return !Terms.leaves(condition).isEmpty()
                && Derivation.derive(
                                condition,
                                part -> Optional.of(part).filter(keys::contains).filter(TermLogic::equalMeansSame))
                        .isPresent();
    }
}
