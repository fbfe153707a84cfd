package dev.shunt.planner.normalize;

import dev.shunt.algebra.AggregateCall;
import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Attribute;
import dev.shunt.planner.form.Attribute.Measure;
import dev.shunt.planner.form.Canonical;
import dev.shunt.planner.form.Dependencies;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Substitution;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.TermLogic;
import dev.shunt.planner.form.Terms;
import dev.shunt.value.Lists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Where groups are joined and then added up, rolls them up before the join, to the keys that are used. Such a reader is
 * then the same whatever finer grain its input has, as one without a join is.
 *
 * <p>Safety: groups that agree on every key that the joins, filters and the reader's keys use meet the same rows, and go
 * to the same coarser group. So their sum can go in their place. That fails if one of those uses a measure, and for any
 * aggregate but a sum of totals or an extreme of extremes: a count of the joined rows, for one, counts the groups.
 */
final class EarlyRollUp {
    private final Rows rows;
    private final List<Term> keys;
    private final List<Aggregation.Call> calls;
    private final Instance finer;

    private EarlyRollUp(Rows rows, List<Term> keys, List<Aggregation.Call> calls, Instance finer) {
        this.rows = rows;
        this.keys = keys;
        this.calls = calls;
        this.finer = finer;
    }

    /** The aggregation over the coarser groups, if there are any. */
    static Optional<NormalRelation> of(Rows rows, List<Term> keys, List<Aggregation.Call> calls) {
        if (calls.isEmpty()
                || !(NormalGrouping.uncast(calls.getFirst().argument()) instanceof Term.Leaf first)
                || !calls.stream().allMatch(call -> addsUp(call, first.instance()))) {
            return Optional.empty();
        }
        Rows joined = rows.supplying(keys);
        return joined.instances().size() > 1 && first.instance().occurrence() == 0
                ? new EarlyRollUp(joined, keys, calls, first.instance()).rolledUp()
                : Optional.empty();
    }

    private static boolean addsUp(Aggregation.Call call, Instance groups) {
        return !call.distinct()
                && call.percentile().isEmpty()
                && NormalGrouping.uncast(call.argument()) instanceof Term.Leaf leaf
                && leaf.instance().equals(groups)
                && leaf.attribute() instanceof Measure measure
                && switch (measure.kind()) {
                    case COUNT, SUM, TOTAL -> call.kind() == AggregateCall.Kind.SUM;
                    case MIN -> call.kind() == AggregateCall.Kind.MIN;
                    case MAX -> call.kind() == AggregateCall.Kind.MAX;
                    case PERCENTILE -> false;
                };
    }

    private Optional<NormalRelation> rolledUp() {
        var own = new ArrayList<Term>();
        var joining = new ArrayList<Term>();
        rows.conjuncts().forEach(conjunct -> (isOwn(conjunct) ? own : joining).add(conjunct));
        List<Term> used = used(joining);
        Rows alone = Rows.of(finer.atom()).where(own);
        if (!isOfKeys(Lists.concatenate(used, own))
                || used.isEmpty()
                || Dependencies.of(alone, used).fixesRow()) {
            return Optional.empty();
        }
        NormalRelation coarser = Aggregation.of(alone, used, calls);
        boolean stands = coarser.rows().soleAtom().orElse(null) instanceof Atom.Group group
                && group.finer().isPresent()
                && rows.instances().stream()
                        .noneMatch(other -> other.atom().id().equals(group.id()))
                && IntStream.range(0, used.size())
                        .allMatch(i -> !(used.get(i) instanceof Term.Leaf)
                                || coarser.columns().get(i) instanceof Term.Leaf);
        return stands ? Optional.of(over(coarser, used, joining)) : Optional.empty();
    }

    /** The keys that the finer groups give whole, and the columns of theirs that anything else reads. */
    private List<Term> used(List<Term> joining) {
        var used = new ArrayList<Term>();
        var mixed = new ArrayList<>(joining);
        keys.forEach(key -> (isOwn(key) ? used : mixed).add(key));
        rows.instances().forEach(instance -> mixed.addAll(instance.anchors()));
        Terms.leaves(mixed).stream().filter(this::isOwn).forEach(used::add);
        return Terms.sorted(used);
    }

    private boolean isOwn(Term term) {
        Set<Term.Leaf> leaves = Terms.leaves(term);
        return !leaves.isEmpty()
                && leaves.stream().allMatch(leaf -> leaf.instance().equals(finer));
    }

    private static boolean isOfKeys(List<Term> terms) {
        return terms.stream().allMatch(TermLogic::equalMeansSame)
                && Terms.leaves(terms).stream().allMatch(leaf -> leaf.attribute() instanceof Attribute.Passed);
    }

    private NormalRelation over(NormalRelation coarser, List<Term> used, List<Term> joining) {
        Map<Term.Leaf, Term.Leaf> leaves = new HashMap<>();
        for (int i = 0; i < used.size(); i++) {
            if (used.get(i) instanceof Term.Leaf leaf) {
                leaves.put(leaf, (Term.Leaf) coarser.columns().get(i));
            }
        }
        Substitution exchange = Substitution.exchanging(leaves);
        var instances = new ArrayList<>(coarser.rows().instances());
        rows.instances().stream()
                .filter(other -> !other.equals(finer))
                .map(exchange::apply)
                .forEach(instances::add);
        var canonical =
                new Canonical(instances, Lists.concatenate(coarser.rows().conjuncts(), exchange.apply(joining)));
        List<Term> outerKeys = keys.stream()
                .map(key -> isOwn(key) ? coarser.columns().get(used.indexOf(key)) : exchange.apply(key))
                .toList();
        var outer = new ArrayList<Aggregation.Call>();
        for (Aggregation.Call call : calls) {
            Term partial = canonical.restate(coarser.columns().get(used.size() + outer.size()));
            outer.add(new Aggregation.Call(call.kind(), partial, false, call.type()));
        }
        return Aggregation.of(canonical.rows(), canonical.restate(outerKeys), outer);
    }
}
