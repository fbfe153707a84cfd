package dev.shunt.planner.reuse;

import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.Widening;
import dev.shunt.planner.layout.RowDesign;
import dev.shunt.planner.wiring.Part;
import dev.shunt.planner.wiring.Stores;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * Takes the runs of a live index or ranking that has the wanted rows, and adds the columns that it lacks.
 *
 * <p>Safety: equal identities mean equal contents, so at every point the live store has the wanted rows without the new columns. Its
 * first few columns decide those, as a key does, so each stored row is told its values by these alone.
 */
final class WidenRows implements ReuseRule<WantedRows> {
    /** @param positions of each of the design's columns. The live store's come first */
    private record Match(Store.Derived store, int width, List<Integer> positions, int decidingWidth) {}

    @Override
    public Proof<Candidate> consider(WantedRows wanted) {
        return Proof.of(
                        wanted.reuse().live().holdingRowsOf(wanted.design()).stream()
                                .filter(label -> wanted.reuse().mayWiden(wanted.design(), label))
                                .flatMap(label -> match(wanted, label).stream())
                                .max(Comparator.comparingInt(Match::width)),
                        "no live store has its rows, with a key that decides the new columns")
                .map(match -> () -> place(wanted, match));
    }

    private static PlacedStore place(WantedRows wanted, Match match) {
        int firstWidth = match.store.firstWidth(match.width);
        var origin = new Widening.Origin(match.store.id(), match.width, match.decidingWidth);
        return wanted.create(
                Optional.of(new Widening(firstWidth, Optional.of(origin))),
                match.positions,
                BuildStep.Method.ADD_COLUMNS,
                wanted.columns().get(match.positions.indexOf(match.width)).view());
    }

    /** A store that holds a column which nothing reads any more is built again, and so sheds it. */
    private static Optional<Match> match(WantedRows wanted, Label label) {
        RowDesign design = wanted.design();
        Store.Derived store = wanted.reuse().live().store(label);
        if (!Stores.sameShape(store, design.shape())
                || (store instanceof Store.Ranking ranking
                        && !ranking.appendedSortValues().isEmpty())) {
            return Optional.empty();
        }
        int width = wanted.reuse()
                .circuit()
                .edgesInto(Part.whole(store.id()))
                .getFirst()
                .columns()
                .size();
        var positions = new ArrayList<Integer>();
        int wider = width;
        for (RowDesign.Column column : wanted.columns()) {
            OptionalInt live =
                    positions.size() < design.fixedWidth() ? OptionalInt.of(positions.size()) : label.find(column.id());
            positions.add(live.isPresent() ? live.getAsInt() : wider++);
        }
        if (wider == width
                || positions.size() != wider
                || positions.stream().distinct().count() != wider) {
            return Optional.empty();
        }
        List<Integer> inOrder =
                IntStream.range(0, wider).mapToObj(positions::indexOf).toList();
        // If it took all the old columns to tell a row, as much would be shuffled as for a build.
        return IntStream.range(Math.max(1, design.fixedWidth()), width)
                .filter(deciding ->
                        design.decides(inOrder.subList(0, deciding), inOrder.subList(width, inOrder.size())))
                .mapToObj(deciding -> new Match(store, width, List.copyOf(positions), deciding))
                .findFirst();
    }
}
