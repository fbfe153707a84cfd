package dev.shunt.planner.normalize;

import dev.shunt.algebra.AggregateCall;
import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Attribute;
import dev.shunt.planner.form.Attribute.Measure;
import dev.shunt.planner.form.Canonical;
import dev.shunt.planner.form.Dependencies;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.Logic;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Substitution;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.Terms;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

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
    static Optional<Block> of(Rows rows, List<Term> keys, List<Aggregation.Call> calls) {
        if (calls.isEmpty()
                || !(Grouping.uncast(calls.getFirst().argument()) instanceof Term.Leaf first)
                || !calls.stream().allMatch(call -> addsUp(call, first.instance()))) {
            return Optional.empty();
        }
        Rows joined = rows.supplying(keys);
        return joined.instances().size() > 1
                ? new EarlyRollUp(joined, keys, calls, first.instance()).rolledUp()
                : Optional.empty();
    }

    private static boolean addsUp(Aggregation.Call call, Instance groups) {
        return !call.distinct()
                && Grouping.uncast(call.argument()) instanceof Term.Leaf leaf
                && leaf.instance().equals(groups)
                && leaf.attribute() instanceof Measure measure
                && call.kind()
                        == switch (measure.kind()) {
                            case COUNT, SUM, TOTAL -> AggregateCall.Kind.SUM;
                            case MIN -> AggregateCall.Kind.MIN;
                            case MAX -> AggregateCall.Kind.MAX;
                        };
    }

    private Optional<Block> rolledUp() {
        var uses = new ArrayList<>(Draft.concatenate(keys, rows.conjuncts()));
        rows.instances().forEach(instance -> uses.addAll(instance.anchors()));
        List<Term> used = Terms.sorted(Terms.leaves(uses).stream()
                .filter(leaf -> leaf.instance().equals(finer))
                .toList());
        Rows alone = Rows.of(finer.atom());
        if (finer.occurrence() != 0
                || used.isEmpty()
                || !used.stream().allMatch(EarlyRollUp::isExactKey)
                || Dependencies.of(alone, used).fixesRow()) {
            return Optional.empty();
        }
        Block coarser = Aggregation.of(alone, used, calls);
        Instance groups = coarser.rows().instances().getFirst();
        boolean stands = groups.atom() instanceof Atom.Group group
                && group.finer().isPresent()
                && rows.instances().stream()
                        .noneMatch(other -> other.atom().id().equals(group.id()))
                && coarser.columns().subList(0, used.size()).stream().allMatch(Term.Leaf.class::isInstance);
        return stands ? Optional.of(over(coarser, used)) : Optional.empty();
    }

    private static boolean isExactKey(Term term) {
        return ((Term.Leaf) term).attribute() instanceof Attribute.Passed && Logic.equalMeansSame(term);
    }

    private Block over(Block coarser, List<Term> used) {
        Map<Term.Leaf, Term.Leaf> leaves = new HashMap<>();
        for (int i = 0; i < used.size(); i++) {
            leaves.put((Term.Leaf) used.get(i), (Term.Leaf) coarser.columns().get(i));
        }
        Substitution exchange = Substitution.exchanging(leaves);
        var instances = new ArrayList<>(coarser.rows().instances());
        rows.instances().stream()
                .filter(other -> !other.equals(finer))
                .map(exchange::apply)
                .forEach(instances::add);
        var canonical = new Canonical(instances, exchange.apply(rows.conjuncts()));
        var outer = new ArrayList<Aggregation.Call>();
        for (Aggregation.Call call : calls) {
            Term partial = canonical.restate(coarser.columns().get(used.size() + outer.size()));
            outer.add(new Aggregation.Call(call.kind(), partial, false, call.type()));
        }
        return Aggregation.of(canonical.rows(), canonical.restate(exchange.apply(keys)), outer);
    }
}
