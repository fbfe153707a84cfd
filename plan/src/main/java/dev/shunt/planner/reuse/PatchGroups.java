package dev.shunt.planner.reuse;

import dev.shunt.dataflow.Store;
import dev.shunt.planner.reuse.WantedGroups.Match;
import java.util.Optional;

/**
 * Forks live groups, and gives the fork the rows that differ. If none do, it takes the live groups over.
 *
 * <p>Safety: see {@link Patch}. It holds for any two stores of one shape.
 */
final class PatchGroups implements ReuseRule<WantedGroups> {
    @Override
    public Proof<Candidate> consider(WantedGroups wanted) {
        return Predecessor.nearest(
                        wanted.design(),
                        wanted.edges().getFirst(),
                        wanted.reuse(),
                        store -> matchOf((Store.Groups) store, wanted),
                        Match.NEAREST_FIRST)
                .map(nearest -> () -> place(wanted, nearest));
    }

    @Override
    public Optional<Shortcut> shortcut() {
        return Optional.of(Shortcut.PATCH);
    }

    /** The first accumulator says which groups there are, so it decides whether the store is worth patching. */
    private static Proof<Match> matchOf(Store.Groups store, WantedGroups wanted) {
        return wanted.match(store, store.accumulators().getFirst(), 0);
    }

    private static PlacedStore place(WantedGroups wanted, Match nearest) {
        ReuseState reuse = wanted.reuse();
        Store.Groups store = nearest.store();
        boolean inPlace = nearest.patch().isEmpty()
                && wanted.edges().stream().noneMatch(column -> reuse.comesAfter(column, store.id()))
                && reuse.claim(store.id());
        var assembly = new GroupAssembly(wanted);
        return inPlace ? assembly.extend(store) : assembly.fork(store);
    }
}
