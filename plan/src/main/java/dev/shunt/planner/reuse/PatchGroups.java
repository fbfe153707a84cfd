package dev.shunt.planner.reuse;

import dev.shunt.dataflow.Store;
import dev.shunt.planner.reuse.WantedGroups.Match;
import dev.shunt.planner.wiring.Part;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Forks live groups, and gives the fork the rows that differ. If none do, it takes the live groups over.
 *
 * <p>Safety: see {@link Patch}. It holds for any two stores of one shape.
 */
final class PatchGroups implements ReuseRule<WantedGroups> {
    @Override
    public Proof<Candidate> consider(WantedGroups wanted) {
        return wanted.predecessors()
                .nearest(
                        store -> matchOf((Store.Groups) store, wanted),
                        Match.NEAREST_FIRST
                                .thenComparingDouble(match -> aggregatesLacked(match.store(), wanted))
                                .thenComparing(
                                        match -> !wanted.reuse().live().inUse().contains(Part.first(match.store()))))
                .map(nearest -> () -> place(wanted, nearest));
    }

    @Override
    public Optional<Shortcut> shortcut() {
        return Optional.of(Shortcut.PATCH);
    }

    /** The first accumulator says which groups there are, so it decides whether the store is worth patching. */
    private static Proof<Match> matchOf(Store.Groups store, WantedGroups wanted) {
        Proof<Match> same = wanted.matchWithSameKeys(store);
        return same instanceof Proof.Proven
                        || !wanted.reuse().mayCompareFormulas(wanted.design(), store)
                        || wanted.canRollUp()
                ? same
                : wanted.match(store, store.accumulators().getFirst(), 0);
    }

    /** Groups that differ only in what they look up count the same rows. */
    private static double aggregatesLacked(Store.Groups store, WantedGroups wanted) {
        return IntStream.range(0, wanted.edges().size())
                .mapToDouble(column -> 1
                        - store.accumulators().stream()
                                .mapToDouble(each -> wanted.similarity(store, each, column))
                                .max()
                                .orElseThrow())
                .sum();
    }

    /** Whether a live accumulator needs only the changes of a fork that it looks up, though the count of rows does not read that. */
    private static boolean followsFork(Store.Groups store, int column, WantedGroups wanted) {
        return wanted.edges().get(column).stream()
                        .flatMap(edge -> edge.input().lookups().stream())
                        .anyMatch(lookup -> !wanted.reuse()
                                .ancestor(lookup.store())
                                .equals(wanted.reuse().wider().orNarrower(lookup.store())))
                && store.accumulators().stream()
                        .filter(each -> wanted.reuse().live().inUse().contains(new Part(store.id(), each.id())))
                        .anyMatch(each ->
                                wanted.match(store, each, column).toOptional().isPresent());
    }

    private static PlacedStore place(WantedGroups wanted, Match nearest) {
        ReuseState reuse = wanted.reuse();
        Store.Groups store = nearest.store();
        boolean inPlace = nearest.patch().isEmpty()
                && IntStream.range(1, wanted.edges().size()).noneMatch(column -> followsFork(store, column, wanted))
                && wanted.edges().stream().noneMatch(column -> reuse.comesAfter(column, store.id()))
                && reuse.claim(store.id());
        var assembly = new GroupAssembly(wanted);
        return inPlace ? assembly.extend(store) : assembly.fork(store);
    }
}
