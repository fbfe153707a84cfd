package dev.shunt.operator.join;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.StoreId;
import dev.shunt.operator.StoreRows;
import dev.shunt.work.WorkContext;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/** The rows of a {@link Source.LookedUp} at one moment, in the order of its facts. A range of it is a range of those. */
final class LookedUpRows implements StoreRows {
    /** Where the facts' own filter leaves fewer than one in so many, the stores beside them are probed, and not read along. */
    private static final int MERGED_FOR_A_PROBE = 12;

    private final LookupPlan plan;
    private final Map<StoreId, StoreRows> stores = new HashMap<>();
    private final StoreRows facts;

    /** Null if each cursor has its own. */
    private final LoadedCopies shared;

    private final FactSearch search;

    /** For reads that may stop early, or want only a few ranges. */
    LookedUpRows(LookupPlan plan, Function<StoreId, StoreRows> all) {
        this(plan, all, null, null);
    }

    LookedUpRows(LookupPlan plan, Function<StoreId, StoreRows> all, LoadedCopies shared, FactSearch search) {
        this.search = search;
        this.plan = plan;
        this.shared = shared;
        facts = all.apply(plan.facts.store);
        plan.lookups.forEach(lookup -> stores.computeIfAbsent(lookup.side.store, all));
    }

    @Override
    public BatchCursor read(List<PositionRange> ranges, BitSet columns, WorkContext work) {
        return readWithKey(ranges, 0, work);
    }

    /** Each row is followed by the first {@code keyWidth} columns of its fact's key. */
    BatchCursor readWithKey(List<PositionRange> ranges, int keyWidth, WorkContext work) {
        return search == null
                ? complete(facts, ranges, keyWidth, work)
                : search.then(found -> complete(found, ranges, keyWidth, work));
    }

    /** @param candidates all facts, or some among which are all that pass */
    private BatchCursor complete(StoreRows candidates, List<PositionRange> ranges, int keyWidth, WorkContext work) {
        boolean sparse = candidates instanceof ReferringFacts;
        long factsForEach = sparse ? facts.storedRows() / candidates.storedRows() : 1;
        WorkContext reading = work.child(work.toString(), Long.MAX_VALUE);
        LoadedCopies copies = shared == null ? new LoadedCopies(LoadedCopies.shareOf(reading)) : shared;
        var finder = new StoredFinder(stores::get, copies, true, reading);
        var portions = new Portions(reading);
        SideCursor cursor = SideCursor.of(plan.facts, candidates.within(plan.facts.bounds), ranges, reading);
        var thinned = new AtomicBoolean();
        BatchCursor started = cursor.flatMap(batch -> {
            thinned.set((long) MERGED_FOR_A_PROBE * batch.size()
                    < cursor.lastStored().size());
            copies.countFacts(factsForEach * cursor.lastStored().size());
            WeightedBatch all = plan.start(batch.rows(), keyWidth);
            return screens() && !sparse
                    ? portions.map(all, (some, bounded) -> {
                        finder.expectSparseFacts(thinned.get());
                        return plan.screen(some, finder, bounded);
                    })
                    : Stages.only(all);
        });
        // A scan that goes on to the last fact can wait for full batches of the few that pass a filter.
        BatchCursor rows = (shared == null
                        ? started
                        : new Coalescing(started, work.sizes().batchRows()))
                .flatMap(batch -> portions.map(batch, (some, bounded) -> {
                    finder.expectSparseFacts(sparse || thinned.get() || screens());
                    return plan.complete(some, finder, bounded);
                }));
        return new Stages().then(() -> rows).thenRun(reading::close);
    }

    private boolean screens() {
        return shared != null && plan.screens();
    }

    @Override
    public List<PositionRange> split(PositionRange range, int keyWidth, long rows, WorkContext work) {
        return facts.split(range, keyWidth, rows, work);
    }

    @Override
    public Optional<byte[]> keyOfLast(int rows, PositionRange range, int keyWidth, WorkContext work) {
        return facts.keyOfLast(rows, range, keyWidth, work);
    }

    @Override
    public long storedRows() {
        return facts.storedRows();
    }
}
