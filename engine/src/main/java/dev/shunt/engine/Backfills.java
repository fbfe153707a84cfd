package dev.shunt.engine;

import dev.shunt.dataflow.RowFailure;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.build.BuildOrder;
import dev.shunt.engine.build.BuildStatus;
import dev.shunt.engine.build.BulkBuilder;
import dev.shunt.engine.program.Backfill;
import dev.shunt.engine.program.BackfillId;
import dev.shunt.engine.program.Program;
import dev.shunt.engine.shard.BuildStep;
import dev.shunt.engine.shard.Shard;
import dev.shunt.engine.shard.ShardReport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** Decides which backfills each epoch starts and attaches on a node, and says how far they are. */
final class Backfills {
    private final BulkBuilder builder;
    private final Collection<Shard> shards;

    /** What the last epoch left, for a status that is asked for during the next. */
    private record Attached(SortedSet<BackfillId> all, SortedSet<BackfillId> done, boolean applying) {}

    private volatile Attached attached = new Attached(new TreeSet<>(), new TreeSet<>(), false);

    /** {@code shards} is a live view. */
    Backfills(BulkBuilder builder, Collection<Shard> shards) {
        this.builder = builder;
        this.shards = shards;
    }

    /** Once the shards have adopted the program. */
    BuildStep begin(long epoch, Program program, BuildOrder order) {
        var starting = new ArrayList<Backfill>();
        var attaching = new TreeSet<BackfillId>();
        var resuming = new TreeSet<BackfillId>();
        return new BuildStep(
                order, builder, starting, attaching, builder.begin(epoch, program, starting, resuming, order));
    }

    EpochOutcome end(Program program, BuildStep step, List<ShardReport> reports) {
        step.attaching().forEach(builder::end);
        var all = new TreeSet<BackfillId>();
        var done = new TreeSet<BackfillId>();
        for (Backfill backfill : program.backfills()) {
            all.add(backfill.id());
            if (step.order().advances()) {
                done.add(backfill.id());
            }
        }
        attached = new Attached(all, done, false);
        Map<StoreId, RowFailure> failures = new LinkedHashMap<>();
        Map<Integer, Long> written = new TreeMap<>();
        for (ShardReport report : reports) {
            report.failures().forEach(failure -> failures.putIfAbsent(failure.check(), failure));
            report.rowsWrittenByStore().forEach((store, rows) -> written.merge(store, rows, Long::sum));
        }
        return new EpochOutcome(
                done.size() == all.size(),
                List.copyOf(failures.values()),
                builder.takeRowsScanned(),
                written,
                reports.stream().mapToLong(ShardReport::rowsChanged).sum(),
                reports.stream().mapToLong(ShardReport::rowsApplied).max().orElse(0));
    }

    BuildStatus status() {
        Attached last = attached;
        // A node that leads no shard holds nobody up.
        return shards.isEmpty()
                ? new BuildStatus(last.all, last.all, false, false)
                : builder.status(last.done, last.applying);
    }
}
