package dev.shunt.planner.reuse;

import dev.shunt.dataflow.Store;
import dev.shunt.planner.layout.RowDesign;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.Part;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Keeps a live store of the same rows that has every wanted column.
 *
 * <p>Safety: equal identities mean equal contents.
 */
final class KeepRows implements ReuseRule<WantedRows> {
    static Optional<Label> holderOf(RowDesign design, LiveState live) {
        return live.holdingRowsOf(design).stream()
                .filter(label -> design.columns().stream()
                        .allMatch(column -> label.find(column.id()).isPresent()))
                .findFirst();
    }

    @Override
    public Proof<Candidate> consider(WantedRows wanted) {
        return Proof.of(holderOf(wanted.design(), wanted.reuse().live()), "no live store has its rows and columns")
                .map(holder -> () -> keep(wanted, holder));
    }

    /** Where a holder has each of the design's columns. */
    static List<Integer> positionsIn(Label holder, RowDesign design) {
        var positions = new ArrayList<Integer>();
        for (RowDesign.Column column : design.columns()) {
            positions.add(
                    positions.size() < design.fixedWidth()
                            ? positions.size()
                            : holder.find(column.id()).orElseThrow());
        }
        return positions;
    }

    private static PlacedStore keep(WantedRows wanted, Label label) {
        List<Integer> positions = positionsIn(label, wanted.design());
        Store.Derived store = wanted.reuse().live().store(label);
        wanted.arranged(store, positions, (old, edge) -> wanted.edges().size() == 1 && readsNoMore(old, edge))
                .ifPresent(preferred -> wanted.reuse().keep(Part.whole(store.id()), preferred));
        wanted.reuse().put(store, wanted.label(store.id(), positions).withColumns(label.columns()));
        return new PlacedStore(store.id(), positions);
    }

    private static boolean readsNoMore(Edge old, Edge edge) {
        return old.input().root().isEmpty()
                ? old.input().equals(edge.input())
                : old.input().root().equals(edge.input().root())
                        && old.input().stores().containsAll(edge.input().stores());
    }
}
