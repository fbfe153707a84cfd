package dev.shunt.coordinator.term;

import dev.shunt.change.Timeline;
import dev.shunt.change.Timeline.Kind;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.build.BuildStatus;
import dev.shunt.engine.program.BackfillId;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.planner.Plan;
import dev.shunt.protocol.ToWorker.EpochReport;
import dev.shunt.topology.NodeId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** Gathers the {@link Timeline} of each migration, from all parts of one coordinator. Nothing is decided by it. */
public final class Timelines {
    private static final class Recording {
        private final Spans spans;
        private final List<StageRecord> stages = new ArrayList<>();
        private Optional<Kind> awaited = Optional.empty();
        private long awaitedSinceMillis;

        private Optional<Owners> owners = Optional.empty();

        Recording(Spans spans) {
            this.spans = spans;
        }

        @SuppressWarnings("ReferenceEquality") // Comparing plans would cost more than is saved.
        Owners ownersIn(Plan plan) {
            owners = owners.filter(known -> known.plan == plan).or(() -> Optional.of(Owners.of(plan)));
            return owners.orElseThrow();
        }
    }

    /** A plan's fills, and the views that each of its stores is for. */
    private record Owners(Plan plan, Set<Integer> fills, Map<StoreId, List<String>> views) {
        static Owners of(Plan plan) {
            var views = new HashMap<StoreId, List<String>>();
            new TreeMap<>(plan.work())
                    .forEach((view, work) -> work.stores()
                            .forEach(store -> views.computeIfAbsent(store, _ -> new ArrayList<>())
                                    .add(view)));
            return new Owners(plan, plan.transition().fills(), views);
        }
    }

    private record Proposal(Spans spans, long atMillis) {}

    private final LongSupplier clock;
    private final Map<String, Proposal> proposed = new ConcurrentHashMap<>();
    private final Map<Long, Recording> byMigration = new TreeMap<>();
    private final Map<BackfillId, StageRecord> running = new HashMap<>();

    Timelines(LongSupplier wallMillis) {
        clock = wallMillis;
    }

    /** For a change that is no migration yet. */
    public Spans newSpans() {
        return new Spans(clock);
    }

    public Spans spansOf(long migration) {
        return recordingOf(migration).spans;
    }

    private Recording recordingOf(long migration) {
        return byMigration.computeIfAbsent(migration, _ -> new Recording(newSpans()));
    }

    /** For a migration that is being logged. It may be swapped in before its author hears that it has begun. */
    public void propose(String token, Spans spans) {
        proposed.put(token, new Proposal(spans, clock.getAsLong()));
    }

    /** Gives the migration the spans that were proposed with its token, unless it has them. */
    public void adopt(long migration, String token) {
        Proposal proposal = proposed.remove(token);
        if (proposal != null) {
            proposal.spans.endNow(Kind.START, proposal.atMillis);
            add(migration, proposal.spans);
        }
    }

    /** Safe from any thread, as a failed append ends on the log's. */
    public void withdraw(String token) {
        proposed.remove(token);
    }

    public void add(long migration, Spans more) {
        more.all().forEach(spansOf(migration)::add);
    }

    /** Says what the migration waits for from now on, if that has no span of its own. */
    public void awaits(long migration, Optional<Kind> kind) {
        Recording recording = recordingOf(migration);
        if (!kind.equals(recording.awaited)) {
            recording.awaited.ifPresent(ended -> recording.spans.endNow(ended, recording.awaitedSinceMillis));
            recording.awaited = kind;
            recording.awaitedSinceMillis = clock.getAsLong();
        }
    }

    public boolean hasStages(long migration) {
        return !recordingOf(migration).stages.isEmpty();
    }

    public boolean isComputing(long migration) {
        return recordingOf(migration).stages.stream().anyMatch(stage -> !stage.computing.isEmpty());
    }

    /** For when no generation runs. The next begins new stages. */
    public void backfillsStopped() {
        for (StageRecord stage : running.values()) {
            stage.lastUntil(clock.getAsLong());
            stage.computing.clear();
        }
        running.clear();
    }

    /** Takes what all nodes have reported after an epoch. Backfills that are new to it began with that epoch. */
    public void epochEnded(
            BuildStatus agreed,
            long startedAtMillis,
            List<NodeId> nodes,
            List<EpochReport> reports,
            List<RunningMigration> filling) {
        List<BackfillId> begun = agreed.running().stream()
                .filter(backfill -> hasBegun(backfill, agreed))
                .toList();
        if (!begun.isEmpty()) {
            filling.forEach(migration -> beginItsOwn(migration, begun, startedAtMillis));
        }
        running.forEach((backfill, stage) -> agreed.scans().forEach((scan, count) -> {
            if (scan.store() == backfill.store()) {
                stage.read(scan, count.read());
            }
        }));
        for (int index = 0; index < nodes.size(); index++) {
            NodeId node = nodes.get(index);
            reports.get(index)
                    .efforts()
                    .orElse(Map.of())
                    .forEach((backfill, effort) ->
                            Optional.ofNullable(running.get(backfill)).ifPresent(stage -> stage.spent(node, effort)));
        }
        follow(agreed);
    }

    /** For the first time, or again to catch up. */
    private boolean hasBegun(BackfillId backfill, BuildStatus agreed) {
        StageRecord known = running.get(backfill);
        return known == null
                || (!known.computing.contains(backfill) && !agreed.computed().contains(backfill));
    }

    private void beginItsOwn(RunningMigration migration, List<BackfillId> begun, long atMillis) {
        Recording recording = recordingOf(migration.migration().id());
        Owners owners = recording.ownersIn(migration.plan());
        List<StageRecord> stages = recording.stages;
        for (BackfillId backfill : begun) {
            if (owners.fills.contains(backfill.fill())) {
                if (stages.isEmpty() || (stages.getLast().startedAtMillis != atMillis && stages.size() < Spans.MOST)) {
                    stages.add(new StageRecord(atMillis));
                }
                stages.getLast().add(backfill, owners.views.getOrDefault(new StoreId(backfill.store()), List.of()));
                running.put(backfill, stages.getLast());
            }
        }
    }

    /** Takes what all nodes have reported, at any time. */
    public void follow(BuildStatus agreed) {
        long now = clock.getAsLong();
        running.forEach((backfill, stage) -> {
            stage.lastUntil(now);
            if (agreed.computed().contains(backfill) || !agreed.running().contains(backfill)) {
                stage.computing.remove(backfill);
            }
        });
        running.keySet().retainAll(agreed.running());
    }

    /** As far as it has come. */
    public Optional<Timeline> of(long migration) {
        return Optional.ofNullable(byMigration.get(migration))
                .map(recording -> new Timeline(Stream.concat(
                                recording.spans.all().stream(),
                                recording.stages.stream().map(StageRecord::span))
                        .sorted(Comparator.comparingLong(Timeline.Span::startedAtMillis))
                        .toList()));
    }

    public List<Long> migrations() {
        return List.copyOf(byMigration.keySet());
    }

    public void forget(long migration) {
        byMigration.remove(migration);
    }
}
