package dev.shunt.operator.join;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.KeyedCursor;
import dev.shunt.batch.Keys;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.operator.Sequence;
import dev.shunt.operator.StoreRows;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import dev.shunt.work.WorkContext;
import dev.shunt.work.WorkFailure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;

/**
 * Looks for a way around a scan of all facts. A fact passes only if each {@linkplain LookupPlan#required required} lookup finds a row. So
 * where one of those has few rows that pass its filter, it is scanned instead, and their keys lead to the facts as an update of them would.
 * A lookup is given up as soon as it leads to too many, which most often its first rows show.
 *
 * <p>All pieces of one shard's scan share it, and whichever of them run take its steps.
 */
final class FactSearch {
    /** Finding one fact through its referrers costs about as much as scanning so many, and testing each. */
    private static final int SCANNED_FOR_ONE_FOUND = 10;

    /** One in so many facts may be found early on, as keys are uneven. It is also about what a lookup that is given up has cost. */
    private static final int SHARE_FOUND_EARLY = 256;

    private static final int FEW_FACTS = 8;

    /** With the sorted prefixes and their encoding. */
    private static final long BYTES_TO_SORT = 48;

    /** A scan of all positions starts with a full batch, and any other with a few rows. */
    private static final PositionRange ALL_BY_DEGREES = PositionRange.ALL.from(new byte[1]);

    private final LookupOperator operator;
    private final Function<StoreId, StoreRows> stores;
    private final StoreRows facts;
    private final Iterator<LookupSide> untried;
    private final WorkContext shared;
    private Attempt attempt;
    private volatile StoreRows result;

    /** @param shared holds what is found until it is closed */
    FactSearch(LookupOperator operator, Function<StoreId, StoreRows> stores, WorkContext shared) {
        this.operator = operator;
        this.stores = stores;
        this.shared = shared;
        facts = stores.apply(operator.plan.facts.store);
        untried = operator.plan.required.stream()
                .filter(_ -> 2 * facts.storedRows() >= shared.sizes().usualRows())
                .filter(lookup -> lookup.isCopy() ? prefixWidthOfReferrers() > 0 : lookup.sharedWidth > 0)
                .iterator();
    }

    private Store storeOfFacts() {
        return operator.store(operator.plan.facts.store);
    }

    private int prefixWidthOfReferrers() {
        return storeOfFacts().partitionWidth();
    }

    /** What a reader makes of the facts that may pass, once the search has ended. */
    BatchCursor then(Function<StoreRows, BatchCursor> reader) {
        return new Stages()
                .then(() -> () -> result == null && step() ? WeightedBatch.EMPTY : null)
                .then(() -> reader.apply(result));
    }

    private synchronized boolean step() {
        if (result == null && attempt == null) {
            attempt = untried.hasNext() ? new Attempt(untried.next()) : null;
            result = attempt == null ? facts : null;
        }
        if (result != null) {
            return false;
        }
        // Any other piece that comes here after a failure goes on without it.
        Attempt own = attempt;
        attempt = null;
        try {
            attempt = own.advance() ? own : null;
        } catch (WorkFailure.OutOfMemory _) {
            // A scan needs none of that memory.
        }
        if (attempt == null && result == null) {
            own.context.close();
        }
        return true;
    }

    private final class Attempt {
        private final WorkContext context = shared.child(shared.toString(), Long.MAX_VALUE);
        private final WorkContext.Reservation memory = context.newReservation();
        private final List<WeightedBatch> prefixes = new ArrayList<>();
        private final LookupSide lookup;
        private final StoreRows stored;
        private final SideCursor rows;
        private BatchCursor following = BatchCursor.NONE;
        private double rowsDone;
        private long found;
        private long bytes;
        private boolean metMark;

        Attempt(LookupSide lookup) {
            this.lookup = lookup;
            stored = stores.apply(lookup.side.store);
            rows = SideCursor.of(lookup.keysOnly(), stored, List.of(ALL_BY_DEGREES), context);
        }

        /** Returns false at its end, with or without a result. */
        boolean advance() {
            if (following.next() == null) {
                KeyedRows batch = rows.next();
                if (batch == null) {
                    finish();
                    return false;
                }
                take(batch.rows(), rows.lastStored().size());
            }
            return !metMark && found <= mostFound();
        }

        private long mostFound() {
            double progress = Math.min(1, rowsDone / Math.max(1, stored.storedRows()));
            return Math.min(FEW_FACTS, context.sizes().usualRows())
                    + (long) (facts.storedRows() * (progress / SCANNED_FOR_ONE_FOUND + 1.0 / SHARE_FOUND_EARLY));
        }

        private void take(WeightedBatch passed, int read) {
            following = BatchCursor.NONE;
            if (passed.size() > 0 && lookup.isCopy()) {
                follow(lookup.side.keysOf(passed), read);
            } else {
                add(passed.columns(), 0, lookup.sharedWidth, passed.size());
                rowsDone += read;
            }
        }

        /** Twice as many keys each time, since a key may have any number of facts. */
        private void follow(Keys keys, int read) {
            var parts = new ArrayList<int[]>();
            int[] all = Vectors.newAscending(keys.size());
            for (int from = 0, count = (int) Math.max(1, rowsDone); from < keys.size(); count *= 2) {
                parts.add(Arrays.copyOfRange(all, from, from + Math.min(count, keys.size() - from)));
                from += parts.getLast().length;
            }
            following = Sequence.of(parts, part -> {
                rowsDone += (double) read * part.length / keys.size();
                return listed(keys.select(part, part.length));
            });
        }

        private BatchCursor listed(Keys keys) {
            var referrers =
                    (Store.Index) operator.store(lookup.source.referrers().orElseThrow());
            int markColumn = keys.width() + prefixWidthOfReferrers();
            var columns = new BitSet();
            columns.set(keys.width(), markColumn + (referrers.mostListed().isPresent() ? 1 : 0));
            // A key that reaches this has too many by itself.
            int limit = Math.clamp(mostFound() - found + 1, 1, Integer.MAX_VALUE - 1);
            KeyedCursor listed = stores.apply(referrers.id()).lookupFirst(keys, limit, columns, context);
            return listed.flatMap(some -> {
                for (int row = 0; columns.get(markColumn) && row < some.size(); row++) {
                    metMark |= some.columns()[markColumn].isTrue(row);
                }
                add(some.columns(), keys.width(), prefixWidthOfReferrers(), some.size());
                return BatchCursor.NONE;
            });
        }

        private void add(Vector[] columns, int first, int width, int size) {
            if (size > 0) {
                var own = new Vector[width];
                Arrays.setAll(own, column -> Vectors.trimmed(columns[first + column], size));
                var some = new WeightedBatch(own, new long[size], size);
                bytes += some.heapBytes() + BYTES_TO_SORT * size;
                memory.resize(bytes);
                prefixes.add(some);
                found += size;
            }
        }

        private void finish() {
            WeightedBatch all = Coalescing.concatenate(prefixes);
            prefixes.clear();
            result = all.size() == 0
                    ? StoreRows.NONE
                    : new ReferringFacts(facts, storeOfFacts().keyColumns(), Keys.of(all.columns(), all.size()));
        }
    }
}
