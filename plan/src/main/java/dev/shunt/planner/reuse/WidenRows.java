package dev.shunt.planner.reuse;

import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.Widening;
import dev.shunt.dataflow.WindowStack;
import dev.shunt.expression.Expressions;
import dev.shunt.planner.layout.Pairing;
import dev.shunt.planner.layout.RowDesign;
import dev.shunt.planner.reuse.BuildStep.Method;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.LookupTree;
import dev.shunt.planner.wiring.Part;
import dev.shunt.planner.wiring.Stores;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Adds columns to a live index or ranking. If its rows change too, a fork of it is patched first, and that gains the columns.
 * Where its first few columns decide the new ones, as a key does, its runs stay. Otherwise all columns are stored again.
 *
 * <p>Safety: the narrower store has the wanted rows without the new columns, by its identity or by its {@link Patch}. So each stored row can
 * be told its values by the deciding columns alone. For its readers, see {@link WiderStores}.
 */
final class WidenRows implements ReuseRule<WantedRows> {
    /** A store that holds more columns which nothing reads is built again, and so sheds them. */
    private static final double MOST_UNREAD_SHARE = 0.1;

    /**
     * @param positions of each of the design's columns. Those of the live store come first
     * @param edges give all columns of the wider store, in its order
     * @param narrower gives the store that has the wanted rows
     */
    private record Match(
            Store.Derived live,
            int width,
            List<Integer> positions,
            List<Edge> edges,
            OptionalInt decidingWidth,
            Supplier<StoreId> narrower) {}

    @Override
    public Proof<Candidate> consider(WantedRows wanted) {
        Optional<Match> same = wanted.reuse().live().holdingRowsOf(wanted.design()).stream()
                .filter(label -> wanted.reuse().mayWiden(wanted.design(), label))
                .flatMap(label -> withTheSameRows(wanted, label).stream())
                .max(Comparator.comparing((Match match) -> match.decidingWidth.isPresent())
                        .thenComparingInt(Match::width));
        return Proof.of(same.or(() -> withOtherRows(wanted)), "no live store has its rows and some of its columns")
                .map(match -> () -> place(wanted, match));
    }

    private static PlacedStore place(WantedRows wanted, Match match) {
        ReuseState reuse = wanted.reuse();
        StoreId narrower = match.narrower.get();
        Optional<Widening> widening = match.decidingWidth.stream()
                .mapToObj(deciding -> new Widening(
                        match.live.firstWidth(match.width),
                        Optional.of(new Widening.Origin(narrower, match.width, deciding))))
                .findFirst();
        PlacedStore placed = wanted.create(
                widening,
                match.positions,
                match.edges,
                widening.isPresent() ? Method.ADD_COLUMNS : Method.WIDEN,
                wanted.columns().get(match.positions.indexOf(match.width)).view());
        int added = match.edges.getFirst().columns().size() - match.width;
        if (match.live instanceof Store.Ranking old && old.stack().isPresent()) {
            var wider = (Store.Ranking) reuse.circuit().store(placed.store());
            reuse.circuit().put(wider.withStack(shifted(old.stack().get(), match.width, added)));
        }
        reuse.wider().add(placed.store(), narrower, match.width, added);
        return placed;
    }

    /** As a fork does, it starts with the calls of the live store, which that store's readers name. */
    private static WindowStack shifted(WindowStack stack, int width, int added) {
        IntUnaryOperator shift = column -> column < width ? column : column + added;
        return new WindowStack(stack.calls().stream()
                .map(call -> call.at(call.column() + added).rewrite(each -> Expressions.remap(each, shift)))
                .toList());
    }

    /**
     * Identities say nothing of a column that is not read, so a store that has one must be fed just as before, or needs the proof of a patch.
     * A column whose new formula changes too many rows for a fork is thus written beside the old one.
     */
    private static Optional<Match> withTheSameRows(WantedRows wanted, Label label) {
        List<Integer> places = IntStream.range(0, wanted.columns().size())
                .mapToObj(column -> column < wanted.design().fixedWidth()
                        ? column
                        : label.find(wanted.columns().get(column).id()).orElse(Pairing.NONE))
                .toList();
        return match(wanted, wanted.reuse().live().store(label), places, label::store)
                .filter(match -> {
                    int unread = match.edges.getFirst().columns().size() - places.size();
                    return unread == 0
                            || (unread <= MOST_UNREAD_SHARE * match.width
                                    && match.decidingWidth.isPresent()
                                    && isFedAsBefore(match, wanted.reuse()));
                });
    }

    private static boolean isFedAsBefore(Match match, ReuseState reuse) {
        var before = new ArrayList<>(reuse.circuit().edgesInto(Part.whole(match.live.id())));
        for (Edge edge : match.edges) {
            if (!before.remove(
                    LookupTree.trimmed(edge.withColumns(edge.columns().subList(0, match.width))))) {
                return false;
            }
        }
        return before.isEmpty();
    }

    /** Were all columns stored again anyway, the fork would only add work. */
    private static Optional<Match> withOtherRows(WantedRows wanted) {
        ReuseState reuse = wanted.reuse();
        for (Store.Derived store : wanted.predecessors().all()) {
            List<Edge> before = reuse.circuit().edgesInto(Part.whole(store.id()));
            List<Integer> likely = wanted.placesAmong(before, (_, _) -> false);
            List<Integer> old = columnsWhere(likely, place -> place != Pairing.NONE);
            if (old.size() == likely.size()
                    || old.size()
                            < (1 - MOST_UNREAD_SHARE)
                                    * before.getFirst().columns().size()
                    || !reuse.mayWiden(wanted.design(), reuse.live().labels().get(store.id()))) {
                continue;
            }
            WantedRows narrow = wanted.only(old);
            Optional<Match> found = PatchRows.match(narrow, store)
                    .toOptional()
                    .flatMap(patch -> match(
                            wanted,
                            store,
                            IntStream.range(0, likely.size())
                                    .mapToObj(column -> old.contains(column)
                                            ? patch.positions().get(old.indexOf(column))
                                            : Pairing.NONE)
                                    .toList(),
                            () -> patch.patch().isEmpty()
                                    ? store.id()
                                    : patch.fork(narrow).store()))
                    .filter(match -> match.decidingWidth.isPresent());
            if (found.isPresent()) {
                return found;
            }
        }
        return Optional.empty();
    }

    /** @param places for each column its position in the live store, or {@link Pairing#NONE} */
    private static Optional<Match> match(
            WantedRows wanted, Store.Derived live, List<Integer> places, Supplier<StoreId> narrower) {
        int width = wanted.reuse()
                .circuit()
                .edgesInto(Part.whole(live.id()))
                .getFirst()
                .columns()
                .size();
        var positions = new ArrayList<Integer>();
        int wider = width;
        for (int place : places) {
            positions.add(place == Pairing.NONE ? wider++ : place);
        }
        if (live instanceof Store.Check
                || !Stores.sameShape(live, wanted.design().shape())
                || wider == width
                || positions.stream().distinct().count() != positions.size()) {
            return Optional.empty();
        }
        boolean endsInSortValues = live instanceof Store.Ranking ranking
                && !ranking.appendedSortValues().isEmpty();
        OptionalInt deciding =
                endsInSortValues ? OptionalInt.empty() : decidingWidth(wanted.design(), positions, width);
        return wanted.arranged(live, positions, (old, edge) -> Difference.readSameStores(old, edge, wanted.reuse()))
                .map(edges -> new Match(live, width, List.copyOf(positions), edges, deciding, narrower));
    }

    /** Empty also if it takes all the old columns, as then as much would be shuffled as for a build. */
    private static OptionalInt decidingWidth(RowDesign design, List<Integer> positions, int width) {
        IntFunction<List<Integer>> before = place -> columnsWhere(positions, position -> position < place);
        List<Integer> added = columnsWhere(positions, position -> position >= width);
        return IntStream.range(Math.max(1, design.fixedWidth()), width)
                .filter(count -> design.decides(before.apply(count), added))
                .findFirst();
    }

    private static List<Integer> columnsWhere(List<Integer> positions, IntPredicate test) {
        return IntStream.range(0, positions.size())
                .filter(column -> test.test(positions.get(column)))
                .boxed()
                .toList();
    }
}
