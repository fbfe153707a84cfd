package dev.shunt.engine.build;

import dev.shunt.batch.BatchCursor;
import dev.shunt.engine.program.Backfill;
import dev.shunt.engine.program.FurtherColumns;
import dev.shunt.operator.BatchCursors;
import dev.shunt.operator.PartShape;
import dev.shunt.operator.StoreOperator;
import dev.shunt.trace.Trace;
import dev.shunt.trace.TraceWidener;
import dev.shunt.work.Credits;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Does all that one shard's runs need before they can be attached, so that the epoch has no row to read. */
final class FinishTask implements BuildTask {
    private final RunningBackfill owner;
    private final BuiltShard shard;
    private final WorkContext work;
    private final Map<String, RunMerge> merges = new TreeMap<>();
    private final Map<String, Trace> parts = new TreeMap<>();
    private final BatchCursor steps;
    private StoreOperator.Update update;

    FinishTask(RunningBackfill owner, BuiltShard shard) {
        this.owner = owner;
        this.shard = shard;
        work = owner.newWork();
        shard.parts().forEach((name, trace) -> merges.put(name, new RunMerge(trace, shard.snapshot.runs(), work)));
        var all = new ArrayList<Supplier<BatchCursor>>();
        merges.values().forEach(merge -> all.add(() -> merge));
        all.add(this::gather);
        all.add(this::giveToStore);
        steps = BatchCursors.inTurn(all);
    }

    private BatchCursor gather() {
        merges.forEach((name, merge) -> parts.put(name, merge.merged()));
        return owner.backfill.further().map(this::widen).orElse(BatchCursor.NONE);
    }

    /** The scans have given only the new columns, which now go beside the narrower store's runs. */
    private BatchCursor widen(FurtherColumns further) {
        var widener = new TraceWidener(
                traceOf(
                        further.narrow(),
                        shard.snapshot.now().get(further.origin().store())),
                traceOf(further.values(), parts),
                further.wide().rows(),
                shard.snapshot.runs(),
                work);
        return BatchCursors.inTurn(List.of(() -> widener, () -> {
            parts.clear();
            parts.put(further.wide().name(), widener.widened());
            return BatchCursor.NONE;
        }));
    }

    private static Trace traceOf(PartShape part, Map<String, Trace> state) {
        return state.getOrDefault(part.name(), Trace.empty(part.rows()));
    }

    private BatchCursor giveToStore() {
        parts.values().removeIf(trace -> trace.runs().isEmpty());
        Backfill backfill = owner.backfill;
        if (!backfill.stopsItsStore() || parts.isEmpty()) {
            return () -> null;
        }
        update = backfill.target()
                .operator()
                .attach(shard.snapshot.now().get(backfill.store()), parts, shard.snapshot.runs(), work);
        return update;
    }

    @Override
    public List<RunningBackfill> owners() {
        return List.of(owner);
    }

    @Override
    public boolean step() {
        for (int batch = 0; batch < BATCHES_IN_A_STEP; batch++) {
            Credits.OF_NODE.giveWay();
            if (steps.next() == null) {
                // Progress is measured against the estimate, which counts all rows that are fed.
                long rows = BuiltRuns.rowsIn(parts) + (update == null ? 0 : update.rowsLeftOut());
                shard.result = new BuiltRuns(update == null ? parts : update.after(), update != null, rows);
                owner.finished();
                return false;
            }
        }
        return true;
    }

    @Override
    public void close() {
        work.close();
    }
}
