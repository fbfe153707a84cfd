package dev.shunt.planner.normalize;

import dev.shunt.algebra.JoinKind;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import dev.shunt.planner.form.Canonical;
import dev.shunt.planner.form.Dependencies;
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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Applies a draft's conditions that can fail, and says over which rows they are evaluated.
 *
 * <p>Those are the rows that pass the other conditions, unless the condition is a join's key. Without it they
 * could be a product. So, as in a hash join, each side's key is evaluated for its own rows, if they have any match by the rest.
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

    /** The relation's rows in the parts that keys tie together, each with the conditions on it alone. */
    static List<Rows> joinedParts(NormalRelation relation) {
        Rows rows = relation.rows().supplying(List.of());
        var whole = new PendingConditions(Draft.safe(new NormalRelation(rows, List.of())), (_, _) -> {});
        List<Set<Instance>> parts = rows.instances().stream()
                .filter(instance -> !isSingleRow(instance))
                .map(instance -> whole.joinedWith(new HashSet<>(Set.of(instance)), Set.of()))
                .distinct()
                .toList();
        if (parts.size() <= 1) {
            return rows.equals(Rows.UNIT) ? List.of() : List.of(rows);
        }
        return parts.stream()
                .map(part -> whole.part(part, List.of()).trimmed().rows())
                .toList();
    }

    /**
     * The same rows, with the part that a condition reads stored by itself, or any part if it reads none. Where the condition leaves
     * that empty, a write to another part meets nothing. In an index that is shared with the view, it would meet all rows.
     */
    static NormalRelation withPartSealed(NormalRelation relation, Term condition) {
        var whole = new PendingConditions(Draft.safe(relation), (_, _) -> {});
        var others = new LinkedHashSet<>(relation.rows().instances());
        others.removeIf(PendingConditions::isSingleRow);
        Set<Instance> read = manyRowsIn(condition);
        if (read.isEmpty()) {
            others.stream().findFirst().ifPresent(read::add);
        }
        Set<Instance> own = whole.joinedWith(read, Set.of());
        others.removeAll(own);
        if (others.isEmpty()) {
            return relation;
        }
        List<Term> terms = Lists.concatenate(List.of(whole.between(own, others)), relation.columns());
        Map<Boolean, List<Term>> leaves = leavesIn(others, terms);
        NormalRelation pairs = Joins.product(
                GraphNormalizer.sealed(whole.part(own, leaves.get(false))),
                whole.part(others, leaves.get(true)).trimmed());
        List<Term> seen = Lists.concatenate(leaves.get(false), leaves.get(true));
        List<Term> restated = terms.stream()
                .map(term -> Terms.replaceLeaves(term, leaf -> pairs.columns().get(seen.indexOf(leaf))))
                .toList();
        return pairs.with(restated.subList(1, restated.size())).where(restated.getFirst());
    }

    /**
     * No check can watch conditions on the time, and whether another fails depends on them. So the others are made one with
     * them, which keeps them out of the stores, and each read tries them all. A join's keys must be stored, and are watched.
     */
    private NormalRelation filtered(boolean isApplied) {
        NormalRelation block = draft.block();
        Term condition = TermLogic.normalize(Terms.and(draft.pending()));
        if (!Terms.usesClock(condition)) {
            watchCondition(block.with(List.of(condition)));
            return block.where(condition);
        }
        note.accept(block.rows(), condition);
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

    /**
     * The rows have the condition as their column. If that has a key which closes a cycle, they may be joined on no more than a
     * tenant. So each operand that can fail is watched over just the rows where it does, which keeps all others out of that join.
     */
    private void watchCondition(NormalRelation rows) {
        Term condition = rows.columns().getFirst();
        if (keys().allMatch(this::isLookup)) {
            note.accept(rows.rows(), condition);
            return;
        }
        Terms.conjuncts(condition).stream()
                .flatMap(conjunct ->
                        hasTwoSides(conjunct) ? ((Term.Call) conjunct).arguments().stream() : Stream.of(conjunct))
                .filter(Risks::canFail)
                .map(operand ->
                        rows.where(Terms.present(Terms.call(Function.FAILURE_OF, Type.TEXT, Risks.culprit(operand)))))
                .forEach(
                        failing -> note.accept(failing.rows(), failing.columns().getFirst()));
    }

    private List<Term> conjuncts() {
        return draft.pending().stream()
                .flatMap(condition -> TermLogic.conjuncts(condition).stream())
                .toList();
    }

    private Stream<Term.Call> keys() {
        return conjuncts().stream()
                .filter(conjunct -> hasTwoSides(conjunct) && !Terms.usesClock(conjunct))
                .map(Term.Call.class::cast);
    }

    private Optional<Term.Call> nextKey() {
        return keys().filter(
                        key -> !isLookup(key) && Collections.disjoint(sideOf(key.argument(0)), sideOf(key.argument(1))))
                .findFirst();
    }

    /** Whether the other conditions already leave each row of one side a single match. */
    private boolean isLookup(Term.Call key) {
        Set<Instance> both = manyRowsIn(key);
        return both.stream()
                        .map(instance -> Dependencies.ofRowOf(draft.block().rows(), instance))
                        .anyMatch(fixed -> both.stream().allMatch(fixed::fixes))
                && !Collections.disjoint(joinedWith(key.argument(0), Set.of()), manyRowsIn(key.argument(1)));
    }

    private void join(Term.Call key) {
        List<Term> others =
                conjuncts().stream().filter(other -> !other.equals(key)).toList();
        for (int side = 0; side < 2; side++) {
            if (Risks.canFail(key.argument(side))) {
                watchKey(key.argument(side), sideOf(key.argument(1 - side)), others);
            }
        }
        draft = new Draft(
                Draft.of(draft.block(), draft.risky(), others).carried().where(key), draft.risky());
    }

    private void watchKey(Term value, Set<Instance> opposite, List<Term> others) {
        Set<Instance> own = sideOf(value);
        // A filter on this side alone comes first, even if it can fail.
        List<Term> guards = others.stream()
                .filter(other -> !Terms.usesClock(other) && own.containsAll(manyRowsIn(other)))
                .toList();
        Term watched = guards.isEmpty()
                ? value
                : Terms.when(
                        Terms.present(Terms.call(Function.FAILURE_OF, Type.TEXT, value)),
                        Terms.and(Lists.concatenate(guards, List.of(Terms.present(value)))));
        NormalRelation rows = withMatchIn(own, watched, opposite);
        // As a condition, it keeps all but the failing rows out of the join's index.
        NormalRelation failing = rows.where(Terms.present(Terms.call(
                Function.FAILURE_OF, Type.TEXT, Risks.culprit(rows.columns().getFirst()))));
        note.accept(failing.rows(), failing.columns().getFirst());
    }

    /** The rows of one side that have a match in the other by the conditions applied so far, with one column. */
    private NormalRelation withMatchIn(Set<Instance> own, Term column, Set<Instance> opposite) {
        Term between = between(own, opposite);
        Map<Boolean, List<Term>> leaves = leavesIn(opposite, List.of(between));
        List<Term> left = Lists.concatenate(List.of(column), leaves.get(false));
        List<Term> seen = Lists.concatenate(left, leaves.get(true));
        NormalRelation matched = Joins.attach(
                JoinKind.SEMI,
                part(own, left),
                Draft.safe(part(opposite, leaves.get(true)).trimmed()),
                Terms.toExpression(between, leaf -> new Expression.Column(seen.indexOf(leaf), leaf.type())));
        return matched.with(matched.columns().subList(0, 1));
    }

    /** What the conditions applied so far say of the two sides together, and of neither alone. */
    private Term between(Set<Instance> own, Set<Instance> opposite) {
        Set<Instance> both = new HashSet<>(own);
        both.addAll(opposite);
        return Terms.and(conjunctsWithin(both).stream()
                .filter(link -> !own.containsAll(manyRowsIn(link)) && !opposite.containsAll(manyRowsIn(link)))
                .toList());
    }

    /** The terms' leaves, by whether they are of these instances. */
    private static Map<Boolean, List<Term>> leavesIn(Set<Instance> instances, List<Term> terms) {
        return Terms.leaves(terms).stream()
                .collect(Collectors.partitioningBy(
                        leaf -> instances.contains(leaf.instance()),
                        Collectors.mapping(Term.class::cast, Collectors.toList())));
    }

    private NormalRelation part(Set<Instance> instances, List<Term> columns) {
        var canonical = new Canonical(
                draft.block().rows().instances().stream()
                        .filter(instance -> instances.contains(instance) || isSingleRow(instance))
                        .toList(),
                conjunctsWithin(instances));
        return new NormalRelation(canonical.rows(), canonical.restate(columns));
    }

    /** What the conditions applied so far say of these instances alone. */
    private List<Term> conjunctsWithin(Set<Instance> instances) {
        Rows rows = draft.block().rows();
        Predicate<Term> isWithin = term -> instances.containsAll(manyRowsIn(term));
        // Beside these, a check that depends on the time could have the view refused.
        boolean untimed =
                draft.pending().stream().anyMatch(each -> Terms.usesClock(each) || Risks.failsOnlyInJson(each));
        var conjuncts = new ArrayList<Term>();
        rows.classes()
                .forEach(members -> conjuncts.addAll(
                        Terms.allEqual(members.stream().filter(isWithin).toList())));
        rows.conditions().stream()
                .filter(condition -> !untimed || !Terms.usesClock(condition) || isGuard(condition))
                .map(condition -> Terms.replaceLeaves(
                        condition,
                        leaf -> rows.classOf(leaf).stream()
                                .filter(isWithin)
                                .findFirst()
                                .orElse(leaf)))
                .filter(isWithin)
                .forEach(conjuncts::add);
        return conjuncts;
    }

    /** What is joined with the value's instances. Where a key has yet to narrow that join, its other tables are left out. */
    private Set<Instance> sideOf(Term value) {
        Set<Instance> all = joinedWith(value, Set.of());
        Set<Instance> unjoined = manyRowsIn(keys().filter(key -> all.containsAll(manyRowsIn(key)) && !isLookup(key))
                .toList());
        return unjoined.isEmpty() ? all : joinedWith(value, unjoined);
    }

    /** The instances that the term reads, and all that keys or anchors tie to them. A tie that reaches one avoided does not count. */
    private Set<Instance> joinedWith(Term term, Set<Instance> avoided) {
        return joinedWith(manyRowsIn(term), avoided);
    }

    /** Adds to the instances that it is given. */
    private Set<Instance> joinedWith(Set<Instance> found, Set<Instance> avoided) {
        Rows rows = draft.block().rows();
        var links = new ArrayList<Set<Instance>>();
        rows.classes().forEach(members -> links.add(manyRowsIn(members)));
        rows.conditions().stream().filter(Terms::isEquality).forEach(equality -> links.add(manyRowsIn(equality)));
        for (Instance instance : rows.instances()) {
            if (instance.isAttachment()) {
                Set<Instance> link = manyRowsIn(instance.anchors());
                link.add(instance);
                links.add(link);
            }
        }
        links.removeIf(link -> link.stream().anyMatch(each -> avoided.contains(each) && !found.contains(each)));
        int before;
        do {
            before = found.size();
            List.copyOf(found).forEach(instance -> found.addAll(manyRowsIn(instance.anchors())));
            links.stream().filter(link -> !Collections.disjoint(link, found)).forEach(found::addAll);
        } while (found.size() > before);
        return found;
    }

    /** Only the binder's guards try whether they fail, and a view gives those up before it is refused. */
    private static boolean isGuard(Term condition) {
        return condition instanceof Term.Call call
                && (call.function() == Function.FAILURE_OF
                        ? Terms.usesClock(call)
                        : call.arguments().stream().anyMatch(PendingConditions::isGuard));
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
