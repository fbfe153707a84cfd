package dev.shunt.operator.join;

import dev.shunt.batch.Keys;
import dev.shunt.dataflow.StoreId;
import dev.shunt.operator.StoreRows;
import dev.shunt.value.KeyCodec;
import dev.shunt.work.WorkContext;
import dev.shunt.work.WorkFailure;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/** Finds rows in stores as they are at one moment: in a copy that has been loaded, by a merge, or else by looking up a batch of keys. */
final class StoredFinder implements RowFinder {
    private final Function<StoreId, StoreRows> stores;
    private final LoadedCopies copies;
    private final boolean factsAreInOrder;
    private final WorkContext work;
    private final Map<LookupSide, MergedPartners> merges = new HashMap<>();
    private long home = -1;
    private boolean factsAreSparse;

    StoredFinder(Function<StoreId, StoreRows> stores, LoadedCopies copies, boolean factsAreInOrder, WorkContext work) {
        this.stores = stores;
        this.copies = copies;
        this.factsAreInOrder = factsAreInOrder;
        this.work = work;
    }

    @Override
    public FoundRows find(LookupSide lookup, AskedKeys asked, WorkContext bounded) {
        StoreRows stored = stores.apply(lookup.side.store);
        FoundRows loaded = lookup.isCopy() ? copies.find(lookup, stored, asked) : null;
        if (loaded != null) {
            return loaded;
        }
        Keys keys = keysOf(lookup, asked, stored);
        if (keys == null || keys.size() == 0) {
            return FoundRows.NONE;
        }
        PartnerCursor partners =
                factsAreInOrder && !factsAreSparse && lookup.isInStep() && MergedPartners.suits(keys, work)
                        ? merges.computeIfAbsent(lookup, _ -> new MergedPartners(lookup.side, stored, work))
                                .of(keys)
                        : new UntouchedRows(lookup.side, stored, keys, bounded).all();
        var found = new FirstRows(lookup.side, bounded);
        try {
            int[] rowOfKey = found.addAll(partners, keys);
            return found.of(asked, keys, rowOfKey, rowOfKey);
        } catch (WorkFailure.OutOfMemory full) {
            // Fewer facts will be tried, and a cursor that has thrown cannot go on.
            merges.remove(lookup);
            throw full;
        }
    }

    /** Null for a copy that has no rows, if no other has told the shard's home yet. */
    Keys keysOf(LookupSide lookup, AskedKeys asked, StoreRows stored) {
        if (!lookup.isCopy()) {
            return asked.distinct(factsAreInOrder && lookup.isInStep());
        }
        if (home < 0) {
            byte[] position = stored.anyPosition();
            home = position == null ? -1 : KeyCodec.firstNatural(position);
        }
        return home < 0 ? null : asked.distinctAt(home);
    }

    /** Whether most facts have been left out of the batches, so that a merge would read mostly in vain. */
    void expectSparseFacts(boolean sparse) {
        factsAreSparse = sparse;
    }

    void learnHome(Keys ofCopy) {
        home = (Long) ofCopy.columns()[0].get(0);
    }
}
