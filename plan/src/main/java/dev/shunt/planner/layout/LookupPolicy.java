package dev.shunt.planner.layout;

import dev.shunt.planner.form.Terms;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.WindowStack;
import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.normalize.GraphNormalizer;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** What the whole graph says about which joins are lookups, and from where. No order of its views has a part in it. */
public final class LookupPolicy {
    private record Spread(Identity table, Set<Identity> columns) {
        static Spread of(Atom table, List<Term> key) {
            return new Spread(
                    table.id(),
                    key.stream()
                            .map(term -> term instanceof Term.Leaf leaf
                                    ? leaf.attribute().id()
                                    : term.id())
                            .collect(Collectors.toSet()));
        }
    }

    private final ArrayDeque<Rows> unvisited;
    private final Set<Identity> visited = new HashSet<>();
    private final Set<Spread> found = new HashSet<>();

    private final Optional<StoreId> clock;
    private final boolean allowsLookups;
    private final boolean allowsSpans;
    private final int featureLevel;

    /** {@code clock} is the table of the time, if the graph has one. */
    public LookupPolicy(
            List<Rows> views, Optional<StoreId> clock, boolean allowsLookups, boolean allowsSpans, int featureLevel) {
        this.allowsSpans = allowsSpans && featureLevel >= GraphNormalizer.SEEKING_LEVEL;
        this.featureLevel = featureLevel;
        unvisited = new ArrayDeque<>(views);
        this.clock = clock;
        this.allowsLookups = allowsLookups;
    }

    Optional<StoreId> clock() {
        return clock;
    }

    /** See {@link JoinSpans}. */
    boolean allowsSpans() {
        return allowsSpans;
    }

    /** See {@link GroupedFacts}. As with spans, a plan that has failed its rehearsal is made again without. */
    boolean allowsGroupedFacts() {
        return allowsSpans;
    }

    boolean allowsLookups() {
        return allowsLookups;
    }

    /** Whether all nodes know stacks, and rankings that store their sort keys once. */
    boolean allowsNewRankings() {
        return featureLevel >= WindowStack.FEATURE_LEVEL;
    }

    /** Whether some ranking or window keeps the atom's rows, spread by just these columns. */
    boolean isRankedBy(Atom rows, List<Term> key) {
        while (!unvisited.isEmpty()) {
            unvisited.remove().instances().stream()
                    .map(Instance::atom)
                    .filter(atom -> visited.add(atom.id()))
                    .forEach(this::visit);
        }
        return found.contains(Spread.of(rows, key));
    }

    private void visit(Atom atom) {
        unvisited.addAll(JoinOrder.inputsOf(atom));
        if (atom instanceof Atom.Ranked ranked) {
            ranked.input().soleAtom().ifPresent(rows -> found.add(Spread.of(rows, ranked.partition())));
            Set<Instance> partitioned = Terms.leaves(ranked.partition()).stream()
                    .map(Term.Leaf::instance)
                    .collect(Collectors.toSet());
            if (partitioned.size() == 1 && partitioned.iterator().next().atom() instanceof Atom.Ranked facts) {
                found.add(Spread.of(facts, ranked.partition()));
            }
            found.add(Spread.of(
                    ranked,
                    ranked.partition().stream().map(Instance.of(ranked)::passedOn).toList()));
        }
    }
}
