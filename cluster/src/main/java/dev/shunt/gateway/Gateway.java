package dev.shunt.gateway;

import dev.shunt.admin.Backup;
import dev.shunt.admin.FileBackup;
import dev.shunt.admin.InspectionApi;
import dev.shunt.admin.Json;
import dev.shunt.admin.RecoveryApi;
import dev.shunt.admin.Requests;
import dev.shunt.admin.SourceStatus;
import dev.shunt.admin.StatusApi;
import dev.shunt.database.Changelog;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.Database;
import dev.shunt.database.Database.Outcome;
import dev.shunt.database.Database.TableKeys;
import dev.shunt.database.Load;
import dev.shunt.database.RowLocks;
import dev.shunt.database.ScratchMap;
import dev.shunt.database.Snapshot;
import dev.shunt.database.Write;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.RowChange;
import dev.shunt.health.Resource;
import dev.shunt.load.LoadFiles;
import dev.shunt.loop.ThreadLoop;
import dev.shunt.planner.GraphVersion;
import dev.shunt.protocol.KeysRead;
import dev.shunt.protocol.Publication;
import dev.shunt.protocol.Retention;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.protocol.ToCoordinator.FindFrontier;
import dev.shunt.protocol.ToCoordinator.Frontier;
import dev.shunt.protocol.ToWorker;
import dev.shunt.protocol.WritePart;
import dev.shunt.query.spill.SpillSpace;
import dev.shunt.replica.files.Scratch;
import dev.shunt.security.UserSource;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Transport;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.worker.Worker;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Serves this node's client connections, each of which calls it on a thread of its own. */
public final class Gateway implements Database, Worker.Readers {

    private static final int MOST_FRONTIERS = 5;

    private final long incarnation;
    private final Transport transport;
    private final CoordinatorLink coordinator;
    private final Pins pins = new Pins();
    private final SharedFrontier frontiers;
    private final KeyLookup keyLookup;
    private final LayoutCache layouts;
    private final WriteSender writes;
    private final RemoteLocks locks;
    private final Loads loads;
    private final Inspector inspector;
    private final BackupPoints backups;
    private final UserCache users;
    private final CommandSender commands;
    private final StaleSources staleSources = new StaleSources(this::sourceStatus);
    private final Scratch scratch;
    private final Outages outages;
    private final Supplier<ClusterShape> shape;
    private final long maxWriteBytes;
    private final StatusApi.NodeProcess process;
    private volatile Optional<String> slowIn = Optional.empty();

    public Gateway(
            long incarnation,
            Transport transport,
            LoadFiles loadFiles,
            long maxWriteBytes,
            SpillSpace spill,
            Scratch scratch,
            Supplier<ClusterShape> shape) {
        process = StatusApi.NodeProcess.of(incarnation);
        this.incarnation = incarnation;
        this.scratch = scratch;
        this.shape = shape;
        this.transport = transport;
        this.maxWriteBytes = maxWriteBytes;
        coordinator = new CoordinatorLink(transport);
        frontiers = new SharedFrontier(coordinator);
        keyLookup = new KeyLookup(transport, coordinator, pins, new PendingRows(loadFiles), this::recentCatalog, shape);
        locks = new RemoteLocks(coordinator);
        layouts = new LayoutCache(coordinator);
        writes = new WriteSender(
                incarnation,
                coordinator,
                CoordinatorLink.PATIENCE,
                () -> shape.get().featureLevel());
        loads = new Loads(
                new ThreadLoop("loads"),
                loadFiles,
                coordinator,
                writes,
                scratch,
                () -> latestSnapshot(CommitPoint.START, true),
                this::recentCatalog,
                maxWriteBytes);
        inspector = new Inspector(() -> pin(new FindFrontier(CommitPoint.START, true)), coordinator, spill);
        backups =
                new BackupPoints(() -> pin(new FindFrontier(CommitPoint.START, true)), coordinator, this::featureLevel);
        users = new UserCache(coordinator);
        commands = new CommandSender(coordinator, users);
        outages = new Outages(transport, shape);
    }

    @Override
    public int featureLevel() {
        return shape.get().featureLevel();
    }

    public boolean isInTouch() {
        return coordinator.isInTouch();
    }

    public UserSource users() {
        return users;
    }

    @Override
    public void learn(NodeId node, ToWorker.Probe probe) {
        pins.observe(probe);
        layouts.observe(probe.term());
        probe.clockNanos().ifPresent(nanos -> coordinator.clock().learn(probe.term(), nanos));
        coordinator.learn(node);
        locks.learn(probe.term());
        slowIn = probe.slowIn().map(Resource::toString);
        layouts.prefetch(probe.publishedVersion());
    }

    @Override
    public Retention retention() {
        return pins.retention();
    }

    @Override
    public Catalog recentCatalog() {
        return layouts.newest().catalog();
    }

    @Override
    public Catalog latestCatalog() {
        long version = coordinator.ask(ToCoordinator.READABLE_VERSION, null);
        LayoutCache.Version known = layouts.newest();
        return (known.name().version() >= version ? known : layouts.get(LayoutCache.Name.withoutHolds(version)))
                .catalog();
    }

    @Override
    public Snapshot snapshot(CommitPoint atLeast) {
        return pin(new FindFrontier(atLeast, false));
    }

    @Override
    public Snapshot flushedSnapshot() {
        return pin(new FindFrontier(CommitPoint.START, true));
    }

    @Override
    public FoundKeys findKeys(List<TableKeys> keys) {
        return keyLookup.find(keys, Optional.empty());
    }

    @Override
    public boolean mayHaveBeenReplaced(List<Write.KeyRead> counted) {
        var keys = new KeysRead.Builder();
        counted.forEach(keys::add);
        return coordinator.ask(ToCoordinator.REPLACED, keys.build());
    }

    @Override
    public FoundKeys lockAndFind(RowLocks holder, List<TableKeys> toLock, List<TableKeys> toFind) {
        return keyLookup.find(toFind, Optional.of(locks.request(holder, toLock)));
    }

    @Override
    public Optional<LatestRows> findRows(TableKeys keys, boolean inTurn) {
        var request = new ToCoordinator.FindRows(
                ToCoordinator.HashedKeys.of(keys.table().id(), keys.keys()),
                Optional.of(incarnation).filter(_ -> inTurn));
        do {
            Pins.Asking asking = pins.beginAsking();
            try {
                ToCoordinator.PendingChanges pending = coordinator.ask(ToCoordinator.PENDING_ROWS, request);
                if (pending.locked().isEmpty()) {
                    return latestRows(pending);
                }
            } finally {
                pins.endAsking(asking);
            }
            if (inTurn) {
                endTurn(keys);
            }
        } while (CoordinatorLink.pause());
        throw CoordinatorLink.cancelled();
    }

    private Optional<LatestRows> latestRows(ToCoordinator.PendingChanges pending) {
        LayoutCache.Version version = layouts.newest();
        return pending.changes()
                .filter(_ -> version.name()
                        .equals(LayoutCache.Name.of(pending.frontier().publication())))
                .map(block -> {
                    var changes = new ArrayList<RowChange>();
                    block.forEach(changes::add);
                    return new LatestRows(
                            new ClusterSnapshot(transport, pending.frontier(), version, pins, _ -> true),
                            changes,
                            pending.upTo());
                });
    }

    @Override
    public void endTurn(TableKeys key) {
        var _ = coordinator.call(
                ToCoordinator.END_TURN,
                new ToCoordinator.Turn(
                        incarnation,
                        WritePart.keyHash(key.table().id(), key.keys().getFirst())));
    }

    @Override
    public boolean isLoadAwaited(CommitPoint from) {
        return coordinator.ask(ToCoordinator.IS_AWAITED, from);
    }

    @Override
    public RowLocks rowLocks() {
        return locks.open(writes.newHolder());
    }

    @Override
    public Snapshot flush(CommitPoint atLeast) {
        return pin(FindFrontier.flushOnly(atLeast));
    }

    @Override
    public Snapshot latestSnapshot(CommitPoint atLeast, boolean flush) {
        return pin(FindFrontier.latest(atLeast, flush));
    }

    @Override
    public Changelog changelog(String view) {
        ClusterSnapshot snapshot = pin(FindFrontier.latest(CommitPoint.START, false));
        try {
            return new ClusterChangelog(view, snapshot, transport, coordinator, pins::isRelieved);
        } catch (RuntimeException failure) {
            snapshot.close();
            throw failure;
        }
    }

    @Override
    public Snapshot backupPart(String handle) {
        return snapshotOf(BackupPoints.Part.of(handle));
    }

    private ClusterSnapshot snapshotOf(BackupPoints.Part part) {
        LayoutCache.Version version = layouts.get(
                LayoutCache.Name.withoutHolds(part.frontier().publication().version()));
        return new ClusterSnapshot(transport, part.frontier(), version.tablesOnly(), pins, part.shards()::contains);
    }

    @Override
    public Outcome commit(Write write) {
        Outcome outcome = writes.send(write);
        if (outcome instanceof Outcome.Committed && !write.counts().rows().isEmpty()) {
            write.counts().locks().ifPresent(locks::released);
        }
        return outcome;
    }

    @Override
    public Outcome commitUnlessLocked(Write write) {
        return writes.send(write, () -> {
            throw new SqlException(SqlState.LOCK_NOT_AVAILABLE, "an open transaction has deleted one of its rows");
        });
    }

    @Override
    public Load beginLoad(LongConsumer memory) {
        return loads.begin(memory);
    }

    @Override
    public ScratchMap scratchMap(LongConsumer memory) {
        return new SpillingMap(scratch, memory);
    }

    @Override
    public List<Long> openLoads() {
        return loads.open();
    }

    @Override
    public Optional<List<Long>> lockHolders() {
        return Optional.of(locks.holders());
    }

    @Override
    public long maxWriteBytes() {
        return maxWriteBytes;
    }

    @Override
    public Optional<String> slowIn() {
        return slowIn;
    }

    @Override
    public String administer(String command, String request) {
        if (command.equals(Backup.BEGIN_BACKUP.name())) {
            return Json.write(backups.begin(Requests.read(request, Backup.Begin.class)));
        }
        if (command.equals(FileBackup.SAVE_RUNS.name())) {
            var save = Requests.read(request, FileBackup.Save.class);
            var part = BackupPoints.Part.of(save.part());
            try (ClusterSnapshot snapshot = snapshotOf(part)) {
                return Json.write(
                        new RunSaver(transport, pins::isRelieved).save(part, snapshot.catalog(), save.target()));
            }
        }
        if (command.equals(StatusApi.PROCESS.name())) {
            return Json.write(process);
        }
        if (command.equals(RecoveryApi.DIAGNOSE.name())) {
            return Json.write(outages.diagnose());
        }
        if (command.equals(RecoveryApi.VOUCH.name())) {
            return Json.write(outages.vouch(Requests.read(request, RecoveryApi.Vouch.class)));
        }
        if (InspectionApi.NAMES.contains(command)) {
            return inspector.run(command, request);
        }
        return commands.send(command, request);
    }

    /** As {@link dev.shunt.protocol.VersionReader} asks. */
    public Optional<Snapshot> snapshotOf(GraphVersion version, Predicate<Publication> hasItsStores) {
        try (ClusterSnapshot latest = pin(FindFrontier.latest(CommitPoint.START, false))) {
            var layout = new LayoutCache.Version(
                    LayoutCache.Name.withoutHolds(version.number()),
                    version.catalog(),
                    version.dataflow().storesById());
            return Optional.of(latest.frontier().withNoViewOutdated())
                    .filter(frontier -> hasItsStores.test(frontier.publication()))
                    .map(frontier -> new ClusterSnapshot(transport, frontier, layout, pins, _ -> true));
        }
    }

    private List<SourceStatus> sourceStatus() {
        return Json.read(commands.send(StatusApi.STATUS.name(), "{}"), StatusApi.Status.class)
                .sources();
    }

    private ClusterSnapshot pin(FindFrontier request) {
        Pins.Asking asking = pins.beginAsking();
        try {
            for (int tries = 1; ; tries++) {
                Optional<StaleSources.Inquiry> inquiry =
                        request.flush() && featureLevel() < 7 ? Optional.of(staleSources.inquiry()) : Optional.empty();
                Frontier frontier = frontiers.find(request);
                try {
                    LayoutCache.Version version = layouts.get(frontier.publication());
                    return new ClusterSnapshot(transport, frontier, version, pins, _ -> true, inquiry);
                } catch (SqlException failure) {
                    // A hold has ended between the two questions, and the next frontier will not name it.
                    if (failure.state() != SqlState.SERIALIZATION_FAILURE || tries == MOST_FRONTIERS) {
                        throw failure;
                    }
                }
            }
        } finally {
            pins.endAsking(asking);
        }
    }
}
