package dev.shunt.planner.layout;

import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Attribute;
import dev.shunt.planner.form.Attribute.Measure;
import dev.shunt.planner.form.Canonical;
import dev.shunt.planner.form.Dependencies;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.TermLogic;
import dev.shunt.planner.form.Terms;
import dev.shunt.planner.normalize.NormalRelation;
import dev.shunt.planner.normalize.Risks;
import dev.shunt.value.Lists;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Another way to feed groups of a join: its facts are grouped first, by all that the join and the keys read of them.
 *
 * <pre>
 * SELECT country, day, sum(bytes), count(DISTINCT user_id) FROM events JOIN users ... GROUP BY country, day
 *
 * events --&gt; groups by user and day --+-- lookup in users --&gt; groups by country and day
 * </pre>
 *
 * <p>Safety: facts that agree on those terms meet the same partners, pass the same filter and go to the same group. So one row of their
 * number can stand for them, and their total for their values. Each accumulator holds just what it would if it were fed the facts, so
 * the groups keep their identity, and can change from one way to the other without any work.
 */
final class GroupedFacts {
    /** The keys and then the value of one accumulator, each row of which counts {@code copies} times. */
    record Feed(Rows rows, List<Term> columns, Term copies) {}

    private final Atom.Group group;
    private final Instance facts;
    private final Atom.Group early;

    private GroupedFacts(Atom.Group group, Instance facts, Atom.Group early) {
        this.group = group;
        this.facts = facts;
        this.early = early;
    }

    /** {@code facts} is one of the instances that the group joins. Empty if no two of its rows would meet in a group. */
    static Optional<GroupedFacts> of(Atom.Group group, Instance facts) {
        Rows joined = group.input();
        var own = new ArrayList<Term>();
        var used = new ArrayList<>(group.keys());
        joined.conjuncts().forEach(conjunct -> (isOver(facts, conjunct) ? own : used).add(conjunct));
        joined.instances().forEach(instance -> used.addAll(conditionOf(instance)));
        var keys = new LinkedHashSet<Term>();
        used.forEach(term -> addKeys(term, facts, keys));
        if (!JoinOrder.isJoin(joined)
                || facts.occurrence() > 0
                || keys.isEmpty()
                || !keys.stream().allMatch(TermLogic::equalMeansSame)
                || Lists.concatenate(used, own).stream().anyMatch(Terms::usesClock)) {
            return Optional.empty();
        }
        var alone = new Canonical(List.of(facts), own);
        Rows rows = alone.rows();
        List<Term> sorted = Terms.sorted(keys);
        Atom.Group early = Atom.Group.of(rows, Dependencies.minimal(rows, sorted), false, Optional.empty());
        boolean stands = alone.restate(sorted).equals(sorted)
                && !early.fixed().fixesRow()
                && joined.instances().stream()
                        .noneMatch(other -> other.atom().id().equals(early.id())
                                || (!other.equals(facts)
                                        && other.atom().id().equals(facts.atom().id())));
        return stands ? Optional.of(new GroupedFacts(group, facts, early)) : Optional.empty();
    }

    private static boolean isOver(Instance facts, Term term) {
        return Terms.leaves(term).stream().allMatch(leaf -> leaf.instance().equals(facts));
    }

    private static List<Term> conditionOf(Instance instance) {
        return instance.atom() instanceof Atom.Attachment attachment ? attachment.condition() : List.of();
    }

    /** The largest parts that the facts give alone. They are computed even for facts without a partner, so they must not stop the work. */
    private static void addKeys(Term term, Instance facts, Set<Term> keys) {
        if (Terms.leaves(term).isEmpty()) {
            return;
        }
        if (term instanceof Term.Call call
                && !(isOver(facts, call) && TermLogic.equalMeansSame(call) && !Risks.canOutgrowLimit(call))) {
            call.arguments().forEach(argument -> addKeys(argument, facts, keys));
        } else if (isOver(facts, term)) {
            keys.add(term);
        }
    }

    Instance facts() {
        return facts;
    }

    /** The groups of the facts. */
    Atom.Group early() {
        return early;
    }

    /** Empty if the cell needs more of the facts than their groups have. {@code keys} are the group's, in their stored order. */
    Optional<Feed> feed(Cell cell, List<Term> keys) {
        if (!cell.route().isEmpty() || cell.levels().size() > 1) {
            return Optional.empty();
        }
        if (!cell.levels().isEmpty()) {
            return ofDistinctValues(cell.levels().getFirst(), cell.argument(), keys);
        }
        if (cell.isTotal() && isOver(facts, cell.argument()) && !Risks.canOutgrowLimit(cell.argument())) {
            return joined(keys).map(rows -> feedOf(rows, total(cell.argument()), Terms.ONE));
        }
        return joined(Lists.concatenate(keys, List.of(cell.argument())))
                .map(rows -> new Feed(rows.rows(), rows.columns(), total(Terms.ONE)));
    }

    /** The same for the groups that a cell's DISTINCT counts, if they need no more of the facts. */
    Optional<GroupedFacts> ofLevel(Cell cell) {
        return cell.levels().size() == 1 && cell.route().isEmpty()
                ? of(cell.levels().getFirst(), facts)
                        .filter(level -> level.early.id().equals(early.id()))
                : Optional.empty();
    }

    /** Where each joined row is a group of its own among those that a DISTINCT counts, these need not be stored. */
    private Optional<Feed> ofDistinctValues(Atom.Group level, Term argument, List<Term> keys) {
        if (!level.input().id().equals(group.input().id())
                || !Terms.leaves(argument).stream().allMatch(leaf -> leaf.attribute() instanceof Attribute.Passed)
                || !level.keys().stream().allMatch(TermLogic::equalMeansSame)
                || joined(level.keys())
                        .filter(each ->
                                Dependencies.of(each.rows(), each.columns()).fixesRow())
                        .isEmpty()) {
            return Optional.empty();
        }
        Term value = Terms.replaceLeaves(argument, leaf -> ((Attribute.Passed) leaf.attribute()).term());
        return joined(Lists.concatenate(keys, List.of(value)))
                .map(rows -> new Feed(rows.rows(), rows.columns(), Terms.ONE));
    }

    private static Feed feedOf(NormalRelation keys, Term value, Term copies) {
        return new Feed(keys.rows(), Lists.concatenate(keys.columns(), List.of(value)), copies);
    }

    private Term total(Term summand) {
        return Instance.of(early).leaf(new Measure(Measure.Kind.TOTAL, summand, List.of(), List.of()));
    }

    /** The join with the facts' groups in their place, and some terms over that. */
    private Optional<NormalRelation> joined(List<Term> terms) {
        Rows written = group.input().including(terms);
        var instances = new ArrayList<>(List.of(Instance.of(early)));
        for (Instance other : written.instances()) {
            if (!other.equals(facts)) {
                restate(other).ifPresent(instances::add);
            }
        }
        Optional<List<Term>> conjuncts = restate(written.conjuncts().stream()
                .filter(conjunct -> !isOver(facts, conjunct))
                .toList());
        if (instances.size() < written.instances().size() || conjuncts.isEmpty()) {
            return Optional.empty();
        }
        var canonical = new Canonical(instances, conjuncts.get());
        return restate(terms).map(columns -> new NormalRelation(canonical.rows(), canonical.restate(columns)));
    }

    private Optional<Instance> restate(Instance other) {
        return other.atom() instanceof Atom.Attachment old
                ? restate(old.condition())
                        .map(condition -> Instance.of(
                                Atom.Attachment.of(old.kind(), old.right(), condition, old.unique()),
                                other.occurrence()))
                : Optional.of(other);
    }

    private Optional<List<Term>> restate(List<Term> terms) {
        List<Term> restated =
                terms.stream().map(this::restate).flatMap(Optional::stream).toList();
        return restated.size() == terms.size() ? Optional.of(restated) : Optional.empty();
    }

    private Optional<Term> restate(Term term) {
        if (isOver(facts, term)) {
            return early.restate(term);
        }
        return switch (term) {
            case Term.Literal literal -> Optional.of(literal);
            case Term.Leaf leaf -> restate(leaf.instance()).map(moved -> moved.leaf(leaf.attribute()));
            case Term.Call call ->
                restate(call.arguments()).map(arguments -> Terms.call(call.function(), call.type(), arguments));
        };
    }
}
