package dev.shunt.operator.table;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.BatchShape;
import dev.shunt.batch.Keys;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.operator.BatchInput;
import dev.shunt.operator.Replacements;
import dev.shunt.operator.Sequence;
import dev.shunt.operator.StoreOperator;
import dev.shunt.operator.StoreRows;
import dev.shunt.operator.index.IndexOperator;
import dev.shunt.trace.RunStore;
import dev.shunt.trace.Trace;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.vector.Vectors;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Keeps an index that {@linkplain Store.Index#becomes becomes} a table. It is fed a multiset, in which two rows may have one key, if only
 * for a while. The first row of each key lies in a table's trace, and all others in a second one, the <em>surplus</em>. The two add up to
 * all that was fed, so no row is lost to a collision that is mended later. With no surplus, the state is the table's as it stands.
 */
public final class FilledTableOperator implements StoreOperator {
    private static final String SURPLUS = "surplus";

    private final IndexOperator index;
    private final TableOperator table;
    private final BatchShape multiset;
    private final int keyWidth;
    private final BitSet all = new BitSet();

    public FilledTableOperator(Store.Index store) {
        Store.Table shape = store.becomes().orElseThrow();
        index = new IndexOperator(store);
        table = new TableOperator(shape);
        multiset = index.partOfWidth(shape.missingValues().size()).rows();
        keyWidth = store.keyWidth();
        all.set(0, multiset.width());
    }

    /** The rows whose key another has. */
    public static Optional<Trace> surplusOf(Map<String, Trace> state) {
        return Optional.ofNullable(state.get(SURPLUS));
    }

    @Override
    public List<BatchInput> inputs(StoreInput input) {
        return index.inputs(input);
    }

    @Override
    public StoreRows rows(Map<String, Trace> state) {
        return table.rows(state);
    }

    @Override
    public Update apply(
            Map<String, Trace> before, Map<String, Trace> additions, BitSet columns, RunStore runs, WorkContext work) {
        return additions.isEmpty()
                ? Update.of(before, BatchCursor.NONE)
                : new Sorting(before, additions.values().iterator().next(), runs, work);
    }

    /** Goes through the keys that were fed, in order, and divides the rows of each anew. */
    private final class Sorting implements Update {
        private final Map<String, Trace> before;
        private final Trace fed;
        private final WorkContext work;
        private final RunStore.Output written;
        private final RunStore.Output surplus;
        private final BatchCursor changes;

        /** A key's rows may fill many batches, and are all divided at the first. */
        private byte[] lastKey;

        Sorting(Map<String, Trace> before, Trace fed, RunStore runs, WorkContext work) {
            this.before = before;
            this.fed = fed;
            this.work = work;
            written = runs.create(table.shapeOfSlots(), work);
            surplus = runs.create(multiset, work);
            changes = fed.read(List.of(PositionRange.ALL), all, work)
                    .flatMap(rows -> BatchCursor.of(rows, Replacements.keysInBatch(work)))
                    .flatMap(this::divide);
        }

        private BatchCursor divide(WeightedBatch rows) {
            Keys keys = Keys.ofSorted(multiset.order(), keyWidth, rows);
            int from = Arrays.equals(keyAt(rows, 0), lastKey) ? 1 : 0;
            int last = keys.size() - 1;
            lastKey = keyAt(rows, rows.size() - 1);
            if (before.isEmpty() && from < last && keys.size() == rows.size() && areSingle(rows)) {
                // As in a backfill. Only the last key may have further rows.
                WeightedBatch alone = rows.slice(from, last);
                written.add(table.asStored(alone));
                return Sequence.inTurn(() -> BatchCursor.of(alone, alone.size()), () -> divide(keys, last));
            }
            return from > last ? BatchCursor.NONE : divide(keys, from);
        }

        private BatchCursor divide(Keys ofBatch, int from) {
            int[] rest = Arrays.copyOfRange(Vectors.newAscending(ofBatch.size()), from, ofBatch.size());
            Keys keys = ofBatch.select(rest, rest.length);
            WeightedBatch old = gather(rows(before).lookup(keys, all, work).toList());
            Trace whole = surplusOf(before)
                    .orElse(Trace.empty(multiset))
                    .plus(fed, work)
                    .insertConsolidated(old, work);
            WeightedBatch first = weighted(
                    gather(whole.lookupFirst(keys, 1, all, work).toList()).whereWeight(weight -> weight > 0), 1);
            WeightedBatch gained = gather(List.of(weighted(old, -1), first));
            if (gained.size() > 0) {
                written.add(table.shapeOfSlots().consolidate(table.asStored(gained)));
            }
            BatchCursor left = fed.insert(gather(List.of(old, weighted(first, -1))), work)
                    .lookup(keys, all, work)
                    .flatMap(rows -> {
                        surplus.add(rows);
                        return BatchCursor.NONE;
                    });
            return Sequence.inTurn(
                    () -> left,
                    () -> BatchCursor.of(
                            multiset.consolidate(gained), work.sizes().batchRows()));
        }

        @Override
        public WeightedBatch next() {
            return changes.next();
        }

        @Override
        public Map<String, Trace> after() {
            var added = new TreeMap<String, Trace>();
            added.put(TableOperator.PART, Trace.empty(table.shapeOfSlots()).attach(written.finish()));
            added.put(SURPLUS, Trace.empty(multiset).attach(surplus.finish()));
            added.values().removeIf(trace -> trace.runs().isEmpty());
            return StoreOperator.sum(before, added, work);
        }
    }

    private byte[] keyAt(WeightedBatch rows, int row) {
        var key = new ByteWriter();
        multiset.order().writeLeading(keyWidth, rows, row, key);
        return key.toByteArray();
    }

    private WeightedBatch gather(List<WeightedBatch> batches) {
        var some = new ArrayList<>(batches);
        some.removeIf(rows -> rows.size() == 0);
        return some.isEmpty() ? WeightedBatch.EMPTY : multiset.concatenate(some);
    }

    private static boolean areSingle(WeightedBatch rows) {
        return Arrays.stream(rows.weights(), 0, rows.size()).allMatch(weight -> weight == 1);
    }

    private static WeightedBatch weighted(WeightedBatch rows, long weight) {
        var weights = new long[rows.size()];
        Arrays.fill(weights, weight);
        return new WeightedBatch(rows.columns(), weights, rows.size());
    }
}
