package dev.shunt.operator.join;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.BatchShape;
import dev.shunt.batch.Combine;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.expression.Expression;
import dev.shunt.operator.BatchInput;
import dev.shunt.operator.PartShape;
import dev.shunt.operator.RowInput;
import dev.shunt.operator.Sequence;
import dev.shunt.operator.StoreOperator;
import dev.shunt.operator.StoreRows;
import dev.shunt.operator.index.IndexOperator;
import dev.shunt.trace.RunStore;
import dev.shunt.trace.Trace;
import dev.shunt.work.WorkContext;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps the referrers of a lookup: an index that does not list the rows of a key that has {@linkplain Store.Index#mostListed too many}.
 *
 * <p>Each row has one more column than it was fed with. That is FALSE, except in a key's <em>mark</em>, which is the key, then NULLs, and
 * then TRUE. A second trace counts the rows that each marked key has left out, so that the mark goes with the last of them.
 * A backfill may {@linkplain CrowdedKeys feed a mark} in the place of as many rows as its weight.
 */
public final class ReferrersOperator implements StoreOperator {
    private final Store.Index store;
    private final IndexOperator index;

    /** Otherwise a key's rows could add up to none while one of them is still there, and another owed. */
    private final boolean mayUnmark;

    public ReferrersOperator(Store.Index store) {
        this.store = store;
        index = new IndexOperator(store);
        mayUnmark = store.inputs().stream()
                .allMatch(
                        input -> input.fill().isEmpty() && input.flow().copies().equals(Expression.ONE));
    }

    @Override
    public List<BatchInput> inputs(StoreInput input) {
        // All columns are keys, so that a scan's facts, which come in their own order, are in order under each key.
        int width = input.flow().columns().size() + 1;
        var part = new PartShape(
                new BatchShape(
                        RowOrder.byKey(width),
                        width,
                        store.partitionWidth(),
                        new Combine.AddWeights(),
                        store.keyWidth()),
                List.of());
        return List.of(new RowInput(input, part, List.of(Expression.FALSE)));
    }

    /** It gives no changes. A lookup reads only the state, and is woken by its facts. */
    @Override
    public Update apply(
            Map<String, Trace> before, Map<String, Trace> additions, BitSet columns, RunStore runs, WorkContext work) {
        return additions.isEmpty()
                ? index.attach(before, additions, runs, work)
                : new Marking(store, mayUnmark, before, additions, 0, runs, work);
    }

    /** If no key has too many rows, as where few facts share one, a first backfill's runs are taken as they are. */
    @Override
    public Update attach(Map<String, Trace> before, Map<String, Trace> additions, RunStore runs, WorkContext work) {
        if (additions.isEmpty()) {
            return index.attach(before, additions, runs, work);
        }
        Trace added = additions.values().iterator().next();
        var census = new ReferrersCensus(added, store.keyWidth());
        return new Update() {
            private Update update;
            private final BatchCursor steps = Sequence.inTurn(() -> census.take(work), () -> {
                boolean listsAll = before.isEmpty()
                        && !census.hasMarks
                        && census.mostRowsOfAKey <= Marking.limit(store, added.storedRows(), work.sizes());
                update = listsAll
                        ? index.attach(before, additions, runs, work)
                        : new Marking(store, mayUnmark, before, additions, census.rowsLeftOut, runs, work);
                return update;
            });

            @Override
            public WeightedBatch next() {
                return steps.next();
            }

            @Override
            public Map<String, Trace> after() {
                return update.after();
            }

            @Override
            public long rowsLeftOut() {
                return census.rowsLeftOut;
            }
        };
    }

    @Override
    public StoreRows rows(Map<String, Trace> state) {
        if (!state.containsKey(Marking.COUNTS)) {
            return index.rows(state);
        }
        var listed = new HashMap<>(state);
        listed.remove(Marking.COUNTS);
        return index.rows(listed);
    }
}
