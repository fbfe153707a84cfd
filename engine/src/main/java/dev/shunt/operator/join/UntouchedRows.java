package dev.shunt.operator.join;

import dev.shunt.batch.KeyedCursor;
import dev.shunt.batch.Keys;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.operator.StoreRows;
import dev.shunt.work.WorkContext;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/** One side's rows for some keys, but only those that it had before the epoch and still has. Outside an epoch that is all of them. */
final class UntouchedRows {
    static final int NO_LIMIT = Integer.MAX_VALUE;

    private final JoinSide side;
    private final StoreRows stored;
    private final Keys keys;
    private final WorkContext work;
    private final boolean unique;

    /** Both are null if none of the keys has changes. */
    private final SideChanges changes;

    /** For each key, its index among those of the changes, or -1. */
    private final int[] changedKeys;

    UntouchedRows(JoinSide side, StoreRows stored, Keys keys, WorkContext work) {
        this(side, stored, keys, null, null, work);
    }

    UntouchedRows(SideChanges changes, Keys keys, int[] changedKeys, WorkContext work) {
        this(changes.side, changes.store.before(), keys, changedKeys == null ? null : changes, changedKeys, work);
    }

    private UntouchedRows(
            JoinSide side, StoreRows stored, Keys keys, SideChanges changes, int[] changedKeys, WorkContext work) {
        this.side = side;
        this.stored = stored;
        this.keys = keys;
        this.changes = changes;
        this.changedKeys = changedKeys;
        this.work = work;
        unique = side.unique && keys.width() == side.keyWidth;
    }

    Probe all() {
        return of(_ -> true, NO_LIMIT);
    }

    /** @param limit how many of a key's stored rows are enough. The side's filter and the changes may leave fewer */
    Probe of(IntPredicate wantedKeys, int limit) {
        return of(wantedKeys, limit, null);
    }

    /** @param stretches for each key of a join on a range, what its wanted rows meet. Others may come too. Null for any other join */
    Probe of(IntPredicate wantedKeys, int limit, IntFunction<SpanStretches> stretches) {
        var asked = new int[keys.size()];
        int count = 0;
        for (int key = 0; key < asked.length; key++) {
            boolean replaced = unique && changes != null && changedKeys[key] >= 0;
            asked[count] = key;
            count += !replaced && wantedKeys.test(key) ? 1 : 0;
        }
        return new Probe(asked, count, unique ? NO_LIMIT : limit, stretches);
    }

    final class Probe implements PartnerCursor {
        private final int[] asked;
        private final int count;
        private final int limit;
        private final KeyedCursor cursor;
        private final SpanLookup bySpans;
        private final Retractions retractions;
        private final SideCursor shown = new SideCursor(side, this::nextStored, work);

        /** For each key, how many stored rows it has given. Null if there is no limit. */
        private final int[] given;

        private Probe(int[] asked, int count, int limit, IntFunction<SpanStretches> stretches) {
            this.asked = asked;
            this.count = count;
            this.limit = limit;
            given = limit == NO_LIMIT ? null : new int[keys.size()];
            retractions = changes == null || unique
                    ? null
                    : Retractions.of(changes, changes.keys(keys.width()), changedKeys, asked, count);
            bySpans = count == 0 || stretches == null
                    ? null
                    : new SpanLookup(
                            stored,
                            keys.select(asked, count),
                            side.storedColumns,
                            index -> stretches.apply(asked[index]),
                            limit,
                            work);
            if (count == 0 || bySpans != null) {
                cursor = null;
            } else if (given == null) {
                cursor = stored.lookup(keys.select(asked, count), side.storedColumns, work);
            } else {
                cursor = stored.lookupFirst(keys.select(asked, count), limit, side.storedColumns, work);
            }
        }

        boolean asksForNothing() {
            return count == 0;
        }

        /** Whether the limit may have hidden some of a key's rows. */
        boolean wasCutShort(int key) {
            if (bySpans != null) {
                int index = Arrays.binarySearch(asked, 0, count, key);
                return index >= 0 && bySpans.wasCutShort(index);
            }
            return given != null && given[key] == limit;
        }

        @Override
        public KeyedRows next() {
            KeyedRows rows = shown.next();
            return retractions == null || rows == null || rows.size() == 0 ? rows : retractions.subtractFrom(rows);
        }

        private KeyedRows nextStored() {
            if (bySpans != null) {
                KeyedRows rows = bySpans.next();
                return rows == null
                        ? null
                        : new KeyedRows(rows.rows(), KeyedRows.select(asked, rows.keys(), rows.size()));
            }
            WeightedBatch batch = cursor == null ? null : cursor.next();
            if (batch == null) {
                return null;
            }
            if (batch.size() == 0) {
                return KeyedRows.EMPTY;
            }
            int[] indexes = count == keys.size()
                    ? cursor.keyIndexes()
                    : KeyedRows.select(asked, cursor.keyIndexes(), batch.size());
            for (int row = 0; given != null && row < batch.size(); row++) {
                given[indexes[row]]++;
            }
            return new KeyedRows(batch, indexes);
        }
    }
}
