package dev.shunt.planner.reuse;

import dev.shunt.dataflow.Store;
import dev.shunt.expression.Expression;
import dev.shunt.planner.form.Spelling;
import dev.shunt.planner.reuse.BuildStep.Method;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.Part;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Forks a live index, ranking or check, and gives the fork the rows that differ. If none do, it takes the live one over.
 *
 * <p>Safety: see {@link Patch}. It holds for any two stores of one shape.
 */
final class PatchRows implements ReuseRule<WantedRows> {
    /** {@code edges} give every column of {@code store}, in its order. */
    record Match(Store.Derived store, List<Integer> positions, List<Edge> edges, Patch patch) {
        PlacedStore fork(WantedRows wanted) {
            return wanted.fork(
                    store,
                    positions,
                    store instanceof Store.Check ? Method.RECHECK : Method.PATCH,
                    patch.edges(),
                    edges);
        }
    }

    private static final Comparator<Match> NEAREST_FIRST = Comparator.comparingInt(match -> match.patch.distance());
    private static final int CONSTANT_ROWS_COMPARED = 8;
    private static final String OTHER_COLUMNS = "it stores a column that the live rows lack";

    @Override
    public Proof<Candidate> consider(WantedRows wanted) {
        return wanted.predecessors()
                .nearest(store -> match(wanted, store), NEAREST_FIRST)
                .map(match -> () -> place(wanted, match));
    }

    @Override
    public Optional<Shortcut> shortcut() {
        return Optional.of(Shortcut.PATCH);
    }

    private static PlacedStore place(WantedRows wanted, Match match) {
        ReuseState reuse = wanted.reuse();
        Store.Derived store = match.store;
        if (!match.patch.isEmpty() || !reuse.claim(store.id())) {
            return match.fork(wanted);
        }
        reuse.keep(Part.whole(store.id()), match.edges);
        reuse.put(store, wanted.label(store.id(), match.positions));
        return new PlacedStore(store.id(), match.positions);
    }

    static Proof<Match> match(WantedRows wanted, Store.Derived store) {
        ReuseState reuse = wanted.reuse();
        Alignment.Sides aligned = Alignment.of(
                reuse.circuit().edgesInto(Part.whole(store.id())),
                wanted.edges(),
                reuse,
                wanted.design().view());
        List<Optional<List<Integer>>> pairings = tellingOf(aligned.after().main())
                .flatMap(edge -> aligned.before().main().stream()
                        .filter(old -> Difference.readSameStores(old, edge, reuse))
                        .map(old -> EdgePair.of(old, edge, reuse))
                        .map(pair -> positions(wanted, store, pair)))
                .distinct()
                .toList();
        return Proof.least(
                pairings.stream()
                        .flatMap(Optional::stream)
                        .map(positions -> match(wanted, store, positions))
                        .toList(),
                NEAREST_FIRST,
                pairings.isEmpty() ? Patch.OTHER_INPUTS : OTHER_COLUMNS);
    }

    /** A few rows of a VALUES list say as much about the order of the columns as all do. */
    private static Stream<Edge> tellingOf(List<Edge> edges) {
        return Stream.concat(
                edges.stream().filter(edge -> !edge.isConstant()),
                edges.stream().filter(Edge::isConstant).limit(CONSTANT_ROWS_COMPARED));
    }

    private static Proof<Match> match(WantedRows wanted, Store.Derived store, List<Integer> positions) {
        ReuseState reuse = wanted.reuse();
        List<Edge> before = reuse.circuit().edgesInto(Part.whole(store.id()));
        // Were a new formula to move most rows, a fork would write its unread columns again too.
        int changeable = before.getFirst().columns().size() > positions.size()
                        || !reuse.mayCompareFormulas(wanted.design(), store)
                ? 0
                : Integer.MAX_VALUE;
        return wanted.arranged(store, positions, (old, edge) -> Difference.readSameStores(old, edge, reuse))
                .map(after -> Patch.between(
                                before,
                                after,
                                changeable,
                                reuse,
                                wanted.design().view())
                        .map(patch -> new Match(store, positions, after, patch)))
                .orElseGet(() -> new Proof.Unproven<>("the live rows hold a column that its new inputs cannot give"));
    }

    /** Where the old edge has each column of the new one, or failing that, one from the same base columns. */
    private static Optional<List<Integer>> positions(WantedRows wanted, Store.Derived store, EdgePair pair) {
        return wanted.positionsAmong(wanted.reuse().circuit().edgesInto(Part.whole(store.id())), (column, place) -> {
            Expression held = pair.old().columns().get(place);
            return held.equals(Spelling.inOrderOf(held, pair.next().columns().get(column)));
        });
    }
}
