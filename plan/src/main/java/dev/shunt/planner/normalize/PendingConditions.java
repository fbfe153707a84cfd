package dev.shunt.planner.normalize;

import dev.shunt.algebra.JoinKind;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import dev.shunt.planner.form.Canonical;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.TermLogic;
import dev.shunt.planner.form.Terms;
import dev.shunt.value.Lists;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/**
 * Applies a draft's conditions that can fail, and says over which rows they are evaluated.
 *
 * <p>Those are the rows that pass the other conditions, unless the condition is all that ties two sides together. Then they
 * would be a product. So, as in a hash join, each side's key is evaluated for its own rows, if the other side has any.
 */
final class PendingConditions {
    private final BiConsumer<Rows, Term> note;
    private Draft draft;

    private PendingConditions(Draft draft, BiConsumer<Rows, Term> note) {
        this.draft = draft;
        this.note = note;
        for (Optional<Term.Call> key = nextKey(); key.isPresent(); key = nextKey()) {
            join(key.get());
        }
    }

    static NormalRelation apply(Draft draft, BiConsumer<Rows, Term> note) {
        return draft.pending().isEmpty() ? draft.block() : new PendingConditions(draft, note).filtered(true);
    }

    /** For conditions that are applied in another way, as those of an outer join are. */
    static void watch(Draft draft, BiConsumer<Rows, Term> note) {
        new PendingConditions(draft, note).filtered(false);
    }

    /**
     * No check can watch conditions on the time, and whether another fails depends on them. So the others are made one with
     * them, which keeps them out of the stores, and each read tries them all. A join's keys must be stored, and are watched.
     */
    private NormalRelation filtered(boolean isApplied) {
        NormalRelation block = draft.block();
        Term condition = TermLogic.normalize(Terms.and(draft.pending()));
        note.accept(block.rows(), condition);
        if (!Terms.usesClock(condition)) {
            return block.where(condition);
        }
        var stored = new ArrayList<Term>();
        var onRead = new ArrayList<Term>();
        for (Term conjunct : Terms.conjuncts(condition)) {
            (!Terms.usesClock(conjunct) && (!isApplied || hasTwoSides(conjunct)) ? stored : onRead).add(conjunct);
        }
        note.accept(block.rows().keeping(kept -> !Terms.usesClock(kept)), Terms.and(stored));
        stored.add(
                onRead.stream().allMatch(Terms::usesClock)
                        ? Terms.and(onRead)
                        : Terms.call(Function.COALESCE, Type.BOOLEAN, Terms.and(onRead), Terms.FALSE));
        return block.where(Terms.and(stored));
    }

    private List<Term> conjuncts() {
        return draft.pending().stream()
                .flatMap(condition -> TermLogic.conjuncts(condition).stream())
                .toList();
    }

    private Optional<Term.Call> nextKey() {
        return conjuncts().stream()
                .filter(conjunct -> hasTwoSides(conjunct) && !Terms.usesClock(conjunct))
                .map(Term.Call.class::cast)
                .filter(key -> Collections.disjoint(joinedWith(key.argument(0)), joinedWith(key.argument(1))))
                .findFirst();
    }

    private void join(Term.Call key) {
        List<Term> others =
                conjuncts().stream().filter(other -> !other.equals(key)).toList();
        for (int side = 0; side < 2; side++) {
            if (Risks.canFail(key.argument(side))) {
                watchKey(key.argument(side), key.argument(1 - side), others);
            }
        }
        draft = new Draft(
                Draft.of(draft.block(), draft.risky(), others).carried().where(key), draft.risky());
    }

    private void watchKey(Term value, Term opposite, List<Term> others) {
        Set<Instance> own = joinedWith(value);
        // A filter on this side alone comes first, even if it can fail.
        List<Term> guards = others.stream()
                .filter(other -> !Terms.usesClock(other) && own.containsAll(manyRowsIn(other)))
                .toList();
        Term watched = guards.isEmpty()
                ? value
                : Terms.when(
                        Terms.present(Terms.call(Function.FAILURE_OF, Type.TEXT, value)),
                        Terms.and(Lists.concatenate(guards, List.of(Terms.present(value)))));
        NormalRelation rows = Joins.attach(
                JoinKind.SEMI,
                part(own, List.of(watched)),
                Draft.safe(part(joinedWith(opposite), List.of()).trimmed()),
                Expression.TRUE);
        Term restated = rows.columns().getFirst();
        // As a condition, it keeps all but the failing rows out of the join's index.
        NormalRelation failing =
                rows.where(Terms.present(Terms.call(Function.FAILURE_OF, Type.TEXT, Risks.culprit(restated))));
        note.accept(failing.rows(), failing.columns().getFirst());
    }

    /** The rows of some instances, under the conditions that read no others. */
    private NormalRelation part(Set<Instance> instances, List<Term> columns) {
        Rows rows = draft.block().rows();
        boolean untimed = draft.pending().stream().anyMatch(Terms::usesClock);
        List<Term> kept = rows.conjuncts().stream()
                .filter(conjunct -> instances.containsAll(manyRowsIn(conjunct)))
                .filter(conjunct -> !untimed || !Terms.usesClock(conjunct))
                .toList();
        var canonical = new Canonical(
                rows.instances().stream()
                        .filter(instance -> instances.contains(instance) || isSingleRow(instance))
                        .toList(),
                kept);
        return new NormalRelation(canonical.rows(), canonical.restate(columns));
    }

    /** The instances that the term reads, and all that keys or anchors tie to them. */
    private Set<Instance> joinedWith(Term term) {
        Rows rows = draft.block().rows();
        var links = new ArrayList<Set<Instance>>();
        rows.classes().forEach(members -> links.add(manyRowsIn(members)));
        rows.conditions().stream().filter(Terms::isEquality).forEach(equality -> links.add(manyRowsIn(equality)));
        for (Instance instance : rows.instances()) {
            if (!isSingleRow(instance)) {
                Set<Instance> link = manyRowsIn(instance.anchors());
                link.add(instance);
                links.add(link);
            }
        }
        Set<Instance> found = manyRowsIn(term);
        boolean grew = true;
        while (grew) {
            grew = false;
            for (Set<Instance> link : links) {
                grew |= !Collections.disjoint(link, found) && found.addAll(link);
            }
        }
        return found;
    }

    private static boolean hasTwoSides(Term conjunct) {
        if (!(conjunct instanceof Term.Call call) || !Terms.isEquality(call)) {
            return false;
        }
        Set<Instance> left = manyRowsIn(call.argument(0));
        Set<Instance> right = manyRowsIn(call.argument(1));
        return !left.isEmpty() && !right.isEmpty() && Collections.disjoint(left, right);
    }

    private static Set<Instance> manyRowsIn(Term term) {
        return manyRowsIn(List.of(term));
    }

    private static Set<Instance> manyRowsIn(List<? extends Term> terms) {
        return Terms.leaves(terms).stream()
                .map(Term.Leaf::instance)
                .filter(instance -> !isSingleRow(instance))
                .collect(Collectors.toCollection(HashSet::new));
    }

    /** A product with one row does no harm, so such an instance belongs to every side. */
    private static boolean isSingleRow(Instance instance) {
        return !instance.isAttachment() && instance.key().filter(List::isEmpty).isPresent();
    }
}
