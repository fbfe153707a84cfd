package dev.shunt.engine.program;

import dev.shunt.dataflow.Dataflow;
import java.util.List;

/**
 * Level 0 holds the tables. A derived store lies one level below the deepest of its sources, and a source on the level
 * of the deepest of its stores. So a level's stores have all their input once the levels above are done.
 *
 * @param stores in the dataflow's order, which gives each its {@link StoreNode#index}
 * */
public record Program(List<StoreNode> stores, List<Level> levels, List<Backfill> backfills) {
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

    public static Program compile(Dataflow dataflow) {
        return new Compiler(dataflow).compile();
    }

    public int lastLevel() {
        return levels.size() - 1;
    }
}
