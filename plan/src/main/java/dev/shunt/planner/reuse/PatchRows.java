package dev.shunt.planner.reuse;

import dev.shunt.algebra.WindowCall;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.WindowStack;
import dev.shunt.expression.Expression;
import dev.shunt.planner.form.Spelling;
import dev.shunt.planner.reuse.BuildStep.Method;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.Part;
import dev.shunt.planner.wiring.Port;
import dev.shunt.planner.wiring.Stores;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * Forks a live index, ranking or check, and gives the fork the rows that differ. If none do, it takes the live one over.
 *
 * <p>Safety: see {@link Patch}. It holds for any two stores of one shape.
 */
final class PatchRows implements ReuseRule<WantedRows> {
    /** {@code edges} give every column of {@code store}, in its order. */
    private record Match(Store.Derived store, List<Integer> positions, List<Edge> edges, Patch patch) {}

    private static final Comparator<Match> NEAREST_FIRST = Comparator.comparingInt(match -> match.patch.distance());
    private static final int CONSTANT_ROWS_COMPARED = 8;
    private static final String OTHER_COLUMNS =
            "it stores a column that the live rows lack, or one with another formula";

    @Override
    public Proof<Candidate> consider(WantedRows wanted) {
        return Predecessor.nearest(
                        wanted.design(), wanted.edges(), wanted.reuse(), store -> match(wanted, store), NEAREST_FIRST)
                .map(match -> () -> place(wanted, match));
    }

    @Override
    public Optional<Shortcut> shortcut() {
        return Optional.of(Shortcut.PATCH);
    }

    private static PlacedStore place(WantedRows wanted, Match match) {
        ReuseState reuse = wanted.reuse();
        Store.Derived store = match.store;
        if (match.patch.isEmpty() && reuse.claim(store.id())) {
            reuse.keep(Part.whole(store.id()), match.edges);
        } else {
            store = Stores.like(store, new StoreId(reuse.nextNumber()), List.of(), Optional.of(store.id()));
            Method method = store instanceof Store.Check ? Method.RECHECK : Method.PATCH;
            reuse.add(
                    new BuildStep(
                            Part.whole(store.id()), method, wanted.design().view(), match.patch.edges()),
                    match.edges);
        }
        reuse.put(store, wanted.label(store.id(), match.positions));
        return new PlacedStore(store.id(), match.positions);
    }

    private static Proof<Match> match(WantedRows wanted, Store.Derived store) {
        ReuseState reuse = wanted.reuse();
        if (store instanceof Store.Ranking ranking && isRenumbered(wanted, ranking)) {
            return new Proof.Unproven<>(
                    "it is partitioned by a running total with a new formula, which would move most rows");
        }
        Alignment.Sides aligned = Alignment.of(
                reuse.circuit().edgesInto(Part.whole(store.id())),
                wanted.edges(),
                reuse,
                wanted.design().view());
        List<Optional<List<Integer>>> pairings = tellingOf(aligned.after().main())
                .flatMap(edge -> aligned.before().main().stream()
                        .filter(old -> Difference.readSameStores(old, edge, reuse))
                        .map(old -> EdgePair.of(old, edge, reuse))
                        .map(pair -> positions(wanted, pair.old(), pair.next())))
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

    /**
     * Whether its partitions are numbered by a running total, as sessions are, and that total is redefined. One step more then
     * moves all later rows, and a fork reads each partition that they leave or enter. This is a guess: see journal/live-layout.md.
     */
    private static boolean isRenumbered(WantedRows wanted, Store.Ranking live) {
        Label label = wanted.reuse().live().labels().get(live.id());
        return label.columns().stream()
                .filter(held -> held.number() < live.keyWidth()
                        && held.id().outline()
                                != wanted.columns().get(held.number()).id().outline())
                .anyMatch(held -> wanted.edges().stream()
                        .anyMatch(edge -> Port.within(edge.columns().get(held.number())).stream()
                                .anyMatch(port -> isRunningTotal(
                                        wanted.reuse().circuit().store(edge.storeAt(port)), port.column()))));
    }

    private static boolean isRunningTotal(Store store, int column) {
        return store instanceof Store.Ranking ranking
                && (column == Port.EXTRA
                                ? ranking.calls().stream()
                                : ranking.callAt(column).map(WindowStack.Call::function).stream())
                        .anyMatch(WindowCall::isRunningTotal);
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
        return wanted.arranged(store, positions, (old, edge) -> Difference.readSameStores(old, edge, reuse))
                .map(after -> Patch.between(
                                before,
                                after,
                                Integer.MAX_VALUE,
                                reuse,
                                wanted.design().view())
                        .map(patch -> new Match(store, positions, after, patch)))
                .orElseGet(() -> new Proof.Unproven<>("the live rows hold a column that its new inputs cannot give"));
    }

    /** Where the old edge has each column of the new one, or failing that, one that resembles it. */
    private static Optional<List<Integer>> positions(WantedRows wanted, Edge old, Edge edge) {
        var positions =
                new ArrayList<Integer>(Collections.nCopies(wanted.columns().size(), null));
        for (int i = 0; i < wanted.design().fixedWidth(); i++) {
            positions.set(i, i);
        }
        assign(old, edge, Expression::equals, positions);
        assign(old, edge, new Resemblance(edge, wanted.reuse())::holds, positions);
        return positions.contains(null) || old.columns().size() < positions.size()
                ? Optional.empty()
                : Optional.of(positions);
    }

    private static void assign(Edge old, Edge edge, BiPredicate<Expression, Expression> fits, List<Integer> positions) {
        for (int i = 0; i < positions.size(); i++) {
            for (int position = 0;
                    positions.get(i) == null && position < old.columns().size();
                    position++) {
                Expression held = old.columns().get(position);
                if (!positions.contains(position)
                        && fits.test(
                                held, Spelling.inOrderOf(held, edge.columns().get(i)))) {
                    positions.set(i, position);
                }
            }
        }
    }
}
