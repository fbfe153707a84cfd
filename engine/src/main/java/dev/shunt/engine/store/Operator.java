package dev.shunt.engine.store;

import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.engine.row.Change;
import dev.shunt.engine.row.KeyMap;
import dev.shunt.engine.row.Projection;
import dev.shunt.engine.segment.SegmentCursor;
import dev.shunt.operator.BatchInput;
import dev.shunt.operator.PartShape;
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
            case Store.Index index -> new MultisetOperator(index, needed);
            case Store.Check check -> new MultisetOperator(check, needed);
            case Store.Ranking _ -> throw new UnsupportedOperationException();
        };
    }

    CompiledInput compiledInput(StoreInput input, Projection projection);

    /** Some of the store's inputs, for a bulk build. */
    List<BatchInput> batchInputs(List<StoreInput> inputs);

    /** Adds a row that was built for one of {@link #batchInputs}, for a store that must take it as a change. */
    default void addRow(PartShape shape, SegmentCursor row, KeyMap<PartialAggregate> partials) {
        RowPartial.of(row, partials).add(row.weight());
    }

    /** Tells of the row that such a store will be given next, in a later epoch. */
    default void announceRow(SegmentCursor row, KeyMap<PartialAggregate> partials) {}

    PartialAggregate newPartial(byte[] key);

    /**
     * Writes the partial aggregates, which have distinct keys and are not empty, into the state.
     *
     * @param overflowSpaces gives the space of each MINIMUM and MAXIMUM accumulator, by its id
     * @return how the needed columns changed. No position is in it twice, but for those of a ranking
     */
    List<Change> apply(ShardState state, List<PartialAggregate> partials, IntUnaryOperator overflowSpaces);
}
