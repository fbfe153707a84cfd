package dev.shunt.engine.program;

import dev.shunt.batch.Sizes;
import dev.shunt.dataflow.StoreId;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/**
 * Level 0 holds the tables. A derived store lies one level below the deepest of its sources, and a source on the level
 * of the deepest of its stores. So a level's stores have all their input once the levels above are done.
 *
 * @param stores in the dataflow's order, which gives each its {@link StoreNode#index}
 * @param inlets in the order of their numbers
 */
public record Program(
        List<StoreNode> stores,
        Map<StoreId, StoreNode> storesById,
        List<Level> levels,
        List<Inlet> inlets,
        List<Backfill> backfills,
        int shardCount,
        Sizes sizes) {

    public record Level(List<StoreNode> stores, List<SourceNode> sources) {}

    public StoreNode node(StoreId id) {
        return storesById.get(id);
    }

    /** The stores that are fed from a column of this one, directly or through a join. */
    public List<StoreId> readersOf(StoreNode store, int column) {
        return levels.stream()
                .flatMap(level -> level.sources().stream())
                .flatMap(source -> source.inputs().stream().filter(input -> switch (source.origin()) {
                    case SourceNode.Origin.Values _ -> false;
                    case SourceNode.Origin.Stored(StoreNode read) ->
                        read.index() == store.index() && input.flow().columns().get(column);
                    case SourceNode.Origin.Joined join ->
                        join.columns()
                                .getOrDefault(store.store().id(), new BitSet())
                                .get(column);
                }))
                .map(input -> input.target().store().id())
                .distinct()
                .toList();
    }

    public int lastLevel() {
        return levels.size() - 1;
    }
}
