package dev.shunt.operator;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.trace.RunStore;
import dev.shunt.trace.Trace;
import dev.shunt.work.WorkContext;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Keeps one store. A shard's state of the store is some traces, by name: one for each {@linkplain PartShape part} that has been
 * added to, and any that the operator derives from those, such as a window's results. An empty map is an empty store.
 */
public interface StoreOperator {
    /** What one of the store's inputs adds to its parts. It runs where the source's rows lie, ahead of the exchange. */
    List<BatchInput> inputs(StoreInput input);

    /**
     * @param additions what all shards sent to this one, by the name of the part. They may be far larger than memory
     * @param columns those that the store's readers use. The changes have at least these and the key, and may leave out an update of others
     */
    Update apply(
            Map<String, Trace> before, Map<String, Trace> additions, BitSet columns, RunStore runs, WorkContext work);

    /** The same where nothing reads the changes, as for a backfill. Its cursor's rows mean nothing, and most operators read none. */
    default Update attach(Map<String, Trace> before, Map<String, Trace> additions, RunStore runs, WorkContext work) {
        return apply(before, additions, new BitSet(), runs, work);
    }

    /** The changes alone, where no state is to be kept. The additions are the difference of two states, and may be dense. */
    default BatchCursor changes(
            Map<String, Trace> before, Map<String, Trace> additions, BitSet columns, RunStore runs, WorkContext work) {
        return apply(before, additions, columns, runs, work);
    }

    /** A state that was kept for another shape of the store, or for the origin of a fork, without what this one does not name. */
    default Map<String, Trace> adopt(Map<String, Trace> state) {
        return state;
    }

    /**
     * The traces of a state that are multisets of all that has been added, if the store's rows follow from those alone. One state is then
     * another with the difference of their runs {@linkplain #changes added}. Empty if they are not.
     */
    default Optional<Map<String, Trace>> multisets(Map<String, Trace> state) {
        return Optional.empty();
    }

    /** Those of a state's traces on which these columns of its rows depend, or whether there is a row. */
    default Map<String, Trace> behind(BitSet columns, Map<String, Trace> state) {
        return state;
    }

    /** Every weight is positive. A patch can make that of a part's row negative for a time, and such a row is not shown. */
    StoreRows rows(Map<String, Trace> state);

    /**
     * Gives the changes of the store's rows in the order of their keys: each old row with a negative weight, and each new one with a
     * positive one. No space is written, so an update that is abandoned needs no undoing.
     */
    interface Update extends BatchCursor {
        /** The new state, once the cursor has ended. */
        Map<String, Trace> after();

        /** Once it has ended: how many more rows the additions stand for than they have. */
        default long rowsLeftOut() {
            return 0;
        }

        static Update of(Map<String, Trace> after, BatchCursor changes) {
            return new Update() {
                @Override
                public Map<String, Trace> after() {
                    return after;
                }

                @Override
                public WeightedBatch next() {
                    return changes.next();
                }
            };
        }
    }

    /** Each part with its additions attached. */
    static Map<String, Trace> sum(Map<String, Trace> before, Map<String, Trace> additions, WorkContext work) {
        var after = new TreeMap<>(before);
        additions.forEach((part, rows) -> after.merge(part, rows, (older, newer) -> older.plus(newer, work)));
        return after;
    }
}
