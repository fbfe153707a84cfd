package dev.shunt.operator.join;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.KeyMerge;
import dev.shunt.batch.Keys;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.StoreId;
import dev.shunt.operator.Sequence;
import dev.shunt.operator.SourceOperator;
import dev.shunt.operator.StoreRows;
import dev.shunt.work.WorkContext;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * One epoch's changes of a {@link Source.LookedUp}.
 *
 * <p>A retracted fact is completed from the stores as they were, and an inserted one from the stores as they are. A fact that has not
 * changed, but whose lookups may have, counts as both. {@link TouchedFacts} gives each of those once, however many changes lead to it.
 */
final class LookupChanges implements Derivation {

    private final LookupPlan plan;
    private final Function<StoreId, SourceOperator.Transition> stores;
    private final WorkContext work;
    private final SideChanges facts;
    private final TouchedFacts touched;
    private final LoadedCopies copies;
    private final Map<LookupSide, SideChanges> changes = new HashMap<>();

    /** The keys for which each lookup may find another row than before. A lookup that has none is left out. */
    private final Map<LookupSide, Keys> changedKeys = new LinkedHashMap<>();

    LookupChanges(LookupOperator operator, Function<StoreId, SourceOperator.Transition> stores, WorkContext work) {
        this.work = work;
        this.stores = stores;
        plan = operator.plan;

        facts = new SideChanges(plan.facts, stores.apply(plan.facts.store), work);
        touched = new TouchedFacts(operator, stores, facts, changedKeys, work);
        copies = new LoadedCopies(LoadedCopies.shareOf(work));
    }

    /** If no lookup has changed, the facts' changes need not be held. */
    @Override
    public BatchCursor prepare() {
        var stages = new Stages();
        for (LookupSide lookup : plan.lookups) {
            SourceOperator.Transition store = stores.apply(lookup.side.store);
            if (!store.changes().equals(StoreRows.NONE)) {
                var its = new SideChanges(lookup.side, store, work);
                stages.then(its::load).then(() -> findChangedKeys(lookup, its));
            }
        }
        return stages.then(() ->
                        changedKeys.isEmpty() ? BatchCursor.NONE : Sequence.inTurn(facts::load, touched::findPrefixes))
                .thenRun(() -> copies.foresee(facts.rows.size() + touched.prefixCount()));
    }

    /**
     * An update of a column that is not read changes nothing, unless its key has several rows, as in the middle of a patch. Then it may
     * change which of those is the first.
     */
    private BatchCursor findChangedKeys(LookupSide lookup, SideChanges its) {
        if (its.hasOneRowForAKey() || its.rows.size() == its.all.size()) {
            if (!its.isEmpty()) {
                note(lookup, its, its.keys());
            }
            return BatchCursor.NONE;
        }
        Keys keys = lookup.side.keysOf(its.all);
        int[] effective = KeyMerge.find(KeyMerge.rowsOf(keys), its.keys());
        var rowsOfKey = new int[keys.size()];
        return new Stages()
                .then(() -> new UntouchedRows(lookup.side, its.store.after(), keys, work)
                        .of(key -> effective[key] < 0, UntouchedRows.NO_LIMIT)
                        .flatMap(rows -> {
                            for (int row = 0; row < rows.size(); row++) {
                                rowsOfKey[rows.keys()[row]]++;
                            }
                            return BatchCursor.NONE;
                        }))
                .thenRun(() ->
                        note(lookup, its, KeyMerge.where(keys, key -> effective[key] >= 0 || rowsOfKey[key] > 1)));
    }

    private void note(LookupSide lookup, SideChanges its, Keys keys) {
        if (keys.size() > 0) {
            changes.put(lookup, its);
            changedKeys.put(lookup, keys);
        }
    }

    /** Makes now all that would otherwise be made when it is first needed. Any threads may then derive ranges. */
    void prepareForRanges() {
        if (!facts.isEmpty()) {
            var _ = facts.keys();
        }
        changes.values().stream().filter(its -> !its.isEmpty()).forEach(SideChanges::keys);
        touched.sortPrefixes();
    }

    @Override
    public BatchCursor derive() {
        return derive(PositionRange.ALL, work);
    }

    /** Those of the facts in a range. */
    BatchCursor derive(PositionRange range, WorkContext own) {
        var started = new Stages();
        if (changedKeys.isEmpty()) {
            started.then(() -> SideCursor.of(plan.facts, facts.store.changes(), List.of(range), own)
                    .flatMap(some -> start(SideChanges.withoutIdleUpdates(some.rows()))));
        } else {
            started.then(() -> start(plan.facts.within(range, facts.rows)))
                    .then(() -> touched.within(range, own).flatMap(some -> start(asUpdates(some.rows()))));
        }
        var unchanged = new StoredFinder(id -> stores.apply(id).before(), copies, false, own);
        changedKeys.forEach((lookup, keys) -> {
            if (lookup.isCopy()) {
                unchanged.learnHome(keys);
            }
        });
        RowFinder finder = (lookup, asked, bounded) -> find(lookup, asked, unchanged, bounded);
        var portions = new Portions(own);
        return new Coalescing(started, own.sizes().batchRows())
                .flatMap(rows -> portions.map(rows, (some, bounded) -> complete(some, finder, bounded)));
    }

    private BatchCursor start(WeightedBatch rows) {
        return rows.size() == 0 ? BatchCursor.NONE : Stages.only(plan.start(rows, 0));
    }

    private WeightedBatch complete(WeightedBatch started, RowFinder finder, WorkContext bounded) {
        WeightedBatch rows = plan.complete(started, finder, bounded);
        WeightedBatch changed = SideChanges.withoutIdleUpdates(rows);
        bounded.countSteps(rows.size() - changed.size());
        return changed;
    }

    /** Each row twice: retracted, and inserted. */
    private static WeightedBatch asUpdates(WeightedBatch rows) {
        var twice = new int[2 * rows.size()];
        for (int index = 0; index < twice.length; index++) {
            twice[index] = index / 2;
        }
        WeightedBatch updates = rows.select(twice, twice.length);
        var weights = new long[twice.length];
        for (int row = 0; row < rows.size(); row++) {
            weights[2 * row] = -rows.weights()[row];
            weights[2 * row + 1] = rows.weights()[row];
        }
        return new WeightedBatch(updates.columns(), weights, weights.length);
    }

    private FoundRows find(LookupSide lookup, AskedKeys asked, StoredFinder unchanged, WorkContext bounded) {
        SideChanges its = changes.get(lookup);
        if (its == null) {
            return unchanged.find(lookup, asked, bounded);
        }
        Keys keys = unchanged.keysOf(lookup, asked, its.store.after());
        int[] changed = KeyMerge.find(KeyMerge.rowsOf(keys), changedKeys.get(lookup));
        return its.hasOneRowForAKey()
                ? findAmongChanges(its, asked, keys, changed, bounded)
                : findAtBothTimes(its, asked, keys, changed, bounded);
    }

    /** The changes of a key that has one row at most are its old row and its new one, so it needs no probe. */
    private static FoundRows findAmongChanges(
            SideChanges its, AskedKeys asked, Keys keys, int[] changed, WorkContext bounded) {
        var found = new FirstRows(its.side, bounded);
        var stored = new UntouchedRows(its.side, its.store.before(), keys, bounded);
        int[] oldRows = found.addAll(stored.of(key -> changed[key] < 0, UntouchedRows.NO_LIMIT), keys);
        int[] newRows = oldRows.clone();
        int[] starts = its.keys().firstRows();
        var chosen = new int[2 * keys.size()];
        int count = 0;
        for (int key = 0; key < changed.length; key++) {
            if (changed[key] >= 0) {
                for (int row = starts[changed[key]]; row < starts[changed[key] + 1]; row++) {
                    (its.rows.weights()[row] < 0 ? oldRows : newRows)[key] = found.size() + count;
                    chosen[count++] = row;
                }
            }
        }
        found.add(its.rows, chosen, count);
        return found.of(asked, keys, oldRows, newRows);
    }

    /** An index may have other rows for a key than its changes tell of, so the first is looked for in each state. */
    private static FoundRows findAtBothTimes(
            SideChanges its, AskedKeys asked, Keys keys, int[] changed, WorkContext bounded) {
        var wantsOld = new boolean[keys.size()];
        var wantsNew = new boolean[keys.size()];
        for (int fact = 0; fact < asked.size; fact++) {
            int key = keys.keyOfRow()[fact];
            if (key >= 0) {
                (asked.weights[fact] < 0 && changed[key] >= 0 ? wantsOld : wantsNew)[key] = true;
            }
        }
        var found = new FirstRows(its.side, bounded);
        var before = new UntouchedRows(its.side, its.store.before(), keys, bounded);
        var after = new UntouchedRows(its.side, its.store.after(), keys, bounded);
        int[] oldRows = found.addAll(before.of(key -> wantsOld[key], UntouchedRows.NO_LIMIT), keys);
        int[] newRows = found.addAll(after.of(key -> wantsNew[key], UntouchedRows.NO_LIMIT), keys);
        for (int key = 0; key < changed.length; key++) {
            oldRows[key] = changed[key] < 0 ? newRows[key] : oldRows[key];
        }
        return found.of(asked, keys, oldRows, newRows);
    }
}
