package dev.shunt.engine;

import dev.shunt.dataflow.RowFailure;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.build.BackfillStart;
import dev.shunt.engine.build.BuildOrder;
import dev.shunt.engine.build.BuildStatus;
import dev.shunt.engine.build.BulkBuilder;
import dev.shunt.engine.build.SharedScans;
import dev.shunt.engine.program.Backfill;
import dev.shunt.engine.program.BackfillId;
import dev.shunt.engine.program.Program;
import dev.shunt.engine.shard.BuildStep;
import dev.shunt.engine.shard.Shard;
import dev.shunt.engine.shard.ShardBackfill;
import dev.shunt.engine.shard.ShardReport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Decides which backfills each epoch starts and attaches on a node, and says how far they are. */
final class Backfills {
    private final BulkBuilder builder;
    private final Collection<Shard> shards;

    /** What the last epoch left, for a status that is asked for during the next. */
    private record Attached(SortedSet<BackfillId> all, SortedSet<BackfillId> done) {}

    private volatile Attached attached = new Attached(new TreeSet<>(), new TreeSet<>());

    /** {@code shards} is a live view. */
    Backfills(BulkBuilder builder, Collection<Shard> shards) {
        this.builder = builder;
        this.shards = shards;
    }

    /** Once the shards have adopted the program. */
    BuildStep begin(long epoch, Program program, BuildOrder order) {
        var all = new ArrayList<BackfillStart>();
        var ready = new ArrayList<BackfillStart>();
        var waiting = new ArrayList<BackfillStart>();
        var attaching = new TreeSet<BackfillId>();
        Set<BackfillId> fallingBehind = order.fallingBehind().orElse(Set.of());
        if (order.advances() && !shards.isEmpty()) {
            var attached = new HashSet<BackfillId>();
            for (Backfill backfill : program.backfills()) {
                ShardBackfill own = onAnyShard(backfill);
                all.add(own.asStart());
                switch (own.phase()) {
                    case ATTACHED -> attached.add(backfill.id());
                    case SUSPENDED -> ready.add(own.asStart());
                    case WAITING -> {
                        boolean canStart =
                                attached.containsAll(backfill.awaited()) && !fallingBehind.contains(backfill.id());
                        (canStart ? ready : waiting).add(own.asStart());
                    }
                    case RUNNING -> {
                        if (order.agreed().computed().contains(backfill.id())) {
                            attaching.add(backfill.id());
                            if (own.takesChanges()) {
                                attached.add(backfill.id());
                            }
                        }
                    }
                }
            }
        }
        List<BackfillStart> starts = new SharedScans(order.scans()).worthStarting(ready, waiting, all);
        Set<BackfillId> starting =
                starts.stream().map(start -> start.backfill().id()).collect(Collectors.toSet());
        return new BuildStep(builder, attaching, starting, fallingBehind, builder.begin(epoch, program, starts, order));
    }

    private ShardBackfill onAnyShard(Backfill backfill) {
        return shards.iterator().next().backfills().of(backfill);
    }

    EpochOutcome end(Program program, BuildStep step, List<ShardReport> reports) {
        step.attaching().forEach(builder::end);
        var all = new TreeSet<BackfillId>();
        var done = new TreeSet<BackfillId>();
        for (Backfill backfill : program.backfills()) {
            all.add(backfill.id());
            if (shards.isEmpty() || onAnyShard(backfill).phase() == ShardBackfill.Phase.ATTACHED) {
                done.add(backfill.id());
            }
        }
        attached = new Attached(all, done);
        builder.announce();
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
                reports.stream().mapToLong(ShardReport::rowsChanged).sum());
    }

    BuildStatus status() {
        Attached last = attached;
        // A node that leads no shard holds nobody up.
        return shards.isEmpty()
                ? new BuildStatus(last.all, last.all, last.all, new TreeSet<>(), false, Map.of())
                : builder.status(last.done);
    }

    CompletableFuture<BuildStatus> statusBeyond(int waiting) {
        CompletableFuture<Void> news = builder.news();
        BuildStatus now = status();
        return now.waiting() > waiting ? CompletableFuture.completedFuture(now) : news.thenApply(_ -> status());
    }
}
