package dev.shunt.engine.program;

import dev.shunt.batch.Sizes;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.join.Join;
import dev.shunt.engine.row.ColumnMask;
import java.util.List;

/**
 * Level 0 holds the tables. A derived store lies one level below the deepest of its sources, and a source on the level
 * of the deepest of its stores. So a level's stores have all their input once the levels above are done.
 *
 * @param stores in the dataflow's order, which gives each its {@link StoreNode#index}
 * */
public record Program(List<StoreNode> stores, List<Level> levels, List<Backfill> backfills, Sizes sizes) {
    /** Each store has an inlet, and so has each backfill. */
    public int inletCount() {
        return stores.size() + backfills.size();
    }

    public record Level(List<StoreNode> stores, List<SourceNode> sources) {
        public boolean readsValuesOf(StoreNode store) {
            for (SourceNode source : sources) {
                if (source.input() instanceof SourceNode.Input.Values values && values.store() == store.index()) {
                    return true;
                }
            }
            return false;
        }
    }

    public static Program compile(Dataflow dataflow, Sizes sizes) {
        return new Compiler(dataflow, sizes).compile();
    }

    /** The stores that are fed from a column of this one, directly or through a join. */
    public List<StoreId> readersOf(StoreNode store, int column) {
        return levels.stream()
                .flatMap(level -> level.sources().stream())
                .flatMap(source -> source.inputs().stream().filter(input -> switch (source.input()) {
                    case SourceNode.Input.Unit _, SourceNode.Input.Values _ -> false;
                    case SourceNode.Input.Stored(int read) ->
                        read == store.index() && (input.mask() & ColumnMask.of(column)) != 0;
                    case SourceNode.Input.Joined(int left, int right, Join join) ->
                        (left == store.index() && join.leftInputs().get(column))
                                || (right == store.index() && join.rightInputs().get(column));
                }))
                .map(input -> input.target().store().id())
                .distinct()
                .toList();
    }

    public int lastLevel() {
        return levels.size() - 1;
    }
}
