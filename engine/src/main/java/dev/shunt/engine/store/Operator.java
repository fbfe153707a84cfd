package dev.shunt.engine.store;

import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.engine.row.Change;
import dev.shunt.engine.row.Projection;
import dev.shunt.storage.ShardState;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;

/** Maintains one derived store. It has no state of its own, so all of a node's shards share it. */
public interface Operator {
    /** {@code needed} holds the columns that the store's readers use. */
    static Operator of(Store.Derived store, BitSet needed) {
        return switch (store) {
            case Store.Groups groups -> new GroupOperator(groups, needed);
            case Store.Index index -> new MultisetOperator(index.id().number(), index.keyWidth(), needed);
            case Store.Check check -> new MultisetOperator(check.id().number(), 1, needed);
            case Store.Ranking ranking -> new RankingOperator(ranking);
        };
    }

    CompiledInput compiledInput(StoreInput input, Projection projection);

    PartialAggregate newPartial(byte[] key);

    /**
     * Writes the partial aggregates, which have distinct keys and are not empty, into the state.
     *
     * @param overflowSpaces gives the space of each MINIMUM and MAXIMUM accumulator, by its id
     * @return how the needed columns changed. No position is in it twice, but for those of a ranking
     */
    List<Change> apply(ShardState state, List<PartialAggregate> partials, IntUnaryOperator overflowSpaces);
}
