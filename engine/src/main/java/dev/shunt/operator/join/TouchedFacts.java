package dev.shunt.operator.join;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.KeyMerge;
import dev.shunt.batch.KeyedCursor;
import dev.shunt.batch.Keys;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.operator.Sequence;
import dev.shunt.operator.SourceOperator;
import dev.shunt.value.vector.Vector;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * The facts that an epoch has not changed, but for which a lookup may now find another row. It may give other facts too, but none twice.
 *
 * <p>A changed key leads to a prefix of the facts' key: to its own first values if its store lies beside them, and for a copy to those that
 * the referrers list. The facts of all keys that the referrers only mark are found by one scan of the columns that make those keys.
 */
final class TouchedFacts {
    /** About what sorting a prefix takes, beyond its values. */
    private static final long BYTES_TO_SORT = 40;

    private final LookupOperator operator;
    private final Function<StoreId, SourceOperator.Transition> stores;
    private final SideChanges facts;
    private final Map<LookupSide, Keys> changedKeys;
    private final WorkContext work;

    private PositionRange range = PositionRange.ALL;

    /** By their width. */
    private final Map<Integer, List<WeightedBatch>> prefixes = new TreeMap<>();

    /** The changed keys that each store of referrers marks. */
    private final Map<StoreId, KeyDirectory> marked = new HashMap<>();

    /** The prefixes whose facts have been given. */
    private final List<Keys> given = new ArrayList<>();

    /** The keys that the scan found last, or null. */
    private WeightedBatch lastScanned;

    TouchedFacts(
            LookupOperator operator,
            Function<StoreId, SourceOperator.Transition> stores,
            SideChanges facts,
            Map<LookupSide, Keys> changedKeys,
            WorkContext work) {
        this.changedKeys = changedKeys;
        this.operator = operator;
        this.stores = stores;
        this.facts = facts;
        this.work = work;
    }

    /** Its cursor gives no rows. */
    BatchCursor findPrefixes() {
        var byReferrers = new LinkedHashMap<StoreId, Keys>();
        changedKeys.forEach((lookup, keys) -> {
            if (lookup.isCopy()) {
                byReferrers.merge(lookup.source.referrers().orElseThrow(), keys, TouchedFacts::union);
            } else {
                addPrefixes(keys.columns(), 0, lookup.sharedWidth, keys.size());
            }
        });
        var stages = new Stages();
        byReferrers.forEach((id, keys) -> stages.then(() -> follow((Store.Index) operator.store(id), keys)));
        return stages;
    }

    /** How many have been found. Some may be equal, and each may have any number of facts. */
    long prefixCount() {
        return prefixes.values().stream()
                .flatMap(List::stream)
                .mapToLong(WeightedBatch::size)
                .sum();
    }

    /** So that they can be cut by ranges. */
    void sortPrefixes() {
        prefixes.replaceAll((width, some) -> {
            Keys keys = distinct(some);
            return List.of(columns(keys.columns(), 0, width, keys.size()));
        });
    }

    /** Only those in a range, for another cursor. Unless it is all, the prefixes must be whole keys, and sorted. */
    TouchedFacts within(PositionRange keys, WorkContext own) {
        var some = new TouchedFacts(operator, stores, facts, changedKeys, own);
        some.range = keys;
        some.marked.putAll(marked);
        prefixes.forEach((width, all) -> some.prefixes.put(
                width,
                all.stream()
                        .map(each -> facts.side.within(keys, each))
                        .filter(each -> each.size() > 0)
                        .toList()));
        some.prefixes.values().removeIf(List::isEmpty);
        return some;
    }

    /** What the cursors that are made from the batches of those facts give, once the prefixes have been found. */
    BatchCursor flatMap(Function<KeyedRows, BatchCursor> expansion) {
        return new Stages()
                .then(() -> Sequence.of(prefixes.values(), some -> {
                    Keys keys = notGiven(distinct(some));
                    given.add(keys);
                    return factsUnder(keys).flatMap(expansion);
                }))
                .then(() -> marked.isEmpty() ? BatchCursor.NONE : scan(expansion));
    }

    private static Keys union(Keys some, Keys others) {
        return distinct(List.of(
                columns(some.columns(), 0, some.width(), some.size()),
                columns(others.columns(), 0, others.width(), others.size())));
    }

    private static Keys distinct(List<WeightedBatch> keys) {
        WeightedBatch all = Coalescing.concatenate(keys);
        return Keys.of(all.columns(), all.size());
    }

    private static WeightedBatch columns(Vector[] all, int first, int width, int size) {
        return new WeightedBatch(Arrays.copyOfRange(all, first, first + width), new long[size], size);
    }

    private void addPrefixes(Vector[] all, int first, int width, int size) {
        if (size > 0) {
            WeightedBatch some = columns(all, first, width, size);
            facts.charge(some.heapBytes() + BYTES_TO_SORT * size);
            prefixes.computeIfAbsent(width, _ -> new ArrayList<>()).add(some);
        }
    }

    /** The referrers are read as they were. So a copy's row that arrives with its first fact leads nowhere, and costs no scan. */
    private BatchCursor follow(Store.Index referrers, Keys keys) {

        int width = operator.store(facts.side.store).partitionWidth();
        int markColumn = keys.width() + width;
        var columns = new BitSet();
        columns.set(keys.width(), markColumn + (referrers.mostListed().isPresent() ? 1 : 0));
        KeyedCursor listed = stores.apply(referrers.id()).before().lookup(keys, columns, work);
        var marks = new BitSet();
        return () -> {
            WeightedBatch rows = listed.next();
            if (rows == null) {
                if (!marks.isEmpty()) {
                    Keys some = KeyMerge.where(keys, marks::get);
                    marked.put(referrers.id(), KeyDirectory.ofCopy(some.columns(), some.width(), some.size()));
                }
                return null;
            }
            var kept = new int[rows.size()];
            int count = 0;
            for (int row = 0; row < kept.length; row++) {
                if (columns.get(markColumn) && rows.columns()[markColumn].isTrue(row)) {
                    marks.set(listed.keyIndexes()[row]);
                } else {
                    kept[count++] = row;
                }
            }
            addPrefixes((count == kept.length ? rows : rows.select(kept, count)).columns(), keys.width(), width, count);
            return WeightedBatch.EMPTY;
        };
    }

    private Keys notGiven(Keys keys) {
        Keys left = keys;
        for (Keys shorter : given) {
            int[] found = KeyMerge.find(KeyMerge.rowsOf(left), shorter);
            left = KeyMerge.where(left, key -> found[key] < 0);
        }
        return left;
    }

    private PartnerCursor factsUnder(Keys keys) {
        int[] changed = facts.isEmpty() ? null : KeyMerge.find(KeyMerge.rowsOf(keys), facts.keys(keys.width()));
        return new UntouchedRows(facts, keys, changed, work).all();
    }

    /** A fact whose key for a lookup has changed is touched by the earlier lookup that changed it, so the old keys suffice. */
    private BatchCursor scan(Function<KeyedRows, BatchCursor> expansion) {
        var sought = new LinkedHashMap<LookupSide, KeyDirectory>();
        for (LookupSide lookup : changedKeys.keySet()) {
            lookup.source.referrers().map(marked::get).ifPresent(keys -> sought.put(lookup, keys));
        }
        BatchCursor all = new LookedUpRows(
                        operator.planForKeysOf(sought.keySet()),
                        id -> stores.apply(id).before())
                .readWithKey(List.of(range), facts.side.keyWidth, work);
        BatchCursor hits = () -> {
            WeightedBatch rows = all.next();
            return rows == null || rows.size() == 0 ? rows : keysOfThoseThatAsk(rows, sought);
        };
        return new Coalescing(hits, work.sizes().batchRows())
                .flatMap(found -> factsUnder(notGiven(notScanned(found))).flatMap(expansion));
    }

    private WeightedBatch keysOfThoseThatAsk(WeightedBatch rows, Map<LookupSide, KeyDirectory> sought) {
        var hits = new long[rows.size()];
        sought.forEach((lookup, keys) -> {
            int[] found = keys.find(work.evaluate(() -> lookup.keyOf(rows.asBatch())), rows.size());
            for (int row = 0; row < hits.length; row++) {
                hits[row] |= found[row] + 1;
            }
        });
        int width = rows.columns().length;
        return new WeightedBatch(
                        Arrays.copyOfRange(rows.columns(), width - facts.side.keyWidth, width), hits, hits.length)
                .whereWeight(hit -> hit != 0);
    }

    /** The rows of one key may lie in several batches of the scan. */
    private Keys notScanned(WeightedBatch found) {
        JoinSide side = facts.side;
        boolean goesOn = lastScanned != null
                && side.keyOrder.compare(side.keyWidth, lastScanned, lastScanned.size() - 1, found, 0) == 0;
        lastScanned = found;
        return KeyMerge.where(side.keysOf(found), key -> key > 0 || !goesOn);
    }
}
