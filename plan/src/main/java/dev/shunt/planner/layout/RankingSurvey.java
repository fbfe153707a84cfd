package dev.shunt.planner.layout;

import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.Terms;
import dev.shunt.planner.form.WindowLayer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** What the rankings and windows of a whole graph do. No order of its views has a part in it. */
final class RankingSurvey {
    private record Spread(Identity rows, Set<Identity> columns) {
        static Spread of(Atom rows, List<Term> key) {
            return new Spread(
                    rows.id(),
                    key.stream()
                            .map(term -> term instanceof Term.Leaf leaf
                                    ? leaf.attribute().id()
                                    : term.id())
                            .collect(Collectors.toSet()));
        }
    }

    private final List<Atom.Ranked> rankings = new ArrayList<>();
    private final Set<Spread> spreads = new HashSet<>();
    private final Set<Identity> numberedWhole = new HashSet<>();

    /** Null until it is asked for. */
    private Set<Identity> stacks;

    RankingSurvey(List<Rows> views) {
        var visited = new HashSet<Identity>();
        for (var unvisited = new ArrayDeque<>(views); !unvisited.isEmpty(); ) {
            Rows rows = unvisited.remove();
            for (Instance instance : rows.instances()) {
                Atom atom = instance.atom();
                if (atom instanceof Atom.Ranked
                        && RankBounds.onAStack(rows, instance).isEmpty()) {
                    numberedWhole.add(atom.id());
                }
                if (visited.add(atom.id())) {
                    unvisited.addAll(JoinOrder.inputsOf(atom));
                    if (atom instanceof Atom.Ranked ranked) {
                        note(ranked);
                    }
                }
            }
        }
    }

    private void note(Atom.Ranked ranked) {
        rankings.add(ranked);
        List<Term> key = ranked.partition();
        ranked.input().soleAtom().ifPresent(rows -> spreads.add(Spread.of(rows, key)));
        List<Instance> partitioned =
                Terms.leaves(key).stream().map(Term.Leaf::instance).distinct().toList();
        if (partitioned.size() == 1 && partitioned.getFirst().atom() instanceof Atom.Ranked facts) {
            spreads.add(Spread.of(facts, key));
        }
        partitionsBeneath(ranked).forEach(own -> spreads.add(Spread.of(ranked, own)));
    }

    /** Its own, and those of the rankings that have the same rows, over its columns. */
    private static List<List<Term>> partitionsBeneath(Atom.Ranked ranked) {
        var all = new ArrayList<>(List.of(ranked.partition()));
        ranked.rankedInput().ifPresent(lower -> all.addAll(partitionsBeneath(lower)));
        return all.stream()
                .map(key -> key.stream().map(Instance.of(ranked)::passedOn).toList())
                .toList();
    }

    /** Whether some ranking or window keeps the atom's rows, spread by just these columns. */
    boolean isRankedBy(Atom rows, List<Term> key) {
        return spreads.contains(Spread.of(rows, key));
    }

    /** Whether some reader wants more of a ROW_NUMBER than the first rows of each partition. */
    boolean isNumberedWhole(Atom.Ranked ranked) {
        return numberedWhole.contains(ranked.id());
    }

    /** Whether a window, or one ranking over another, needs this stack. {@code live} must be the same at each call. */
    boolean hasStack(Identity store, WindowLayer.Live live) {
        if (stacks == null) {
            stacks = rankings.stream()
                    .filter(ranked ->
                            ranked.window().isPresent() || ranked.rankedInput().isPresent())
                    .map(ranked -> WindowLayer.of(ranked, live))
                    .flatMap(Optional::stream)
                    .filter(layer ->
                            layer.window().window().isPresent() || layer.below().isPresent())
                    .map(WindowLayer::storeId)
                    .collect(Collectors.toSet());
        }
        return stacks.contains(store);
    }
}
