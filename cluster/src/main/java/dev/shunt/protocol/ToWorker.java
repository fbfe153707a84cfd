package dev.shunt.protocol;

import dev.shunt.admin.FileBackup;
import dev.shunt.database.ChangePosition;
import dev.shunt.database.ShardWork;
import dev.shunt.dataflow.AddedState;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Semantics;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.EpochOutcome;
import dev.shunt.engine.build.BuildOrder;
import dev.shunt.engine.build.BuildStatus;
import dev.shunt.engine.build.Efforts;
import dev.shunt.engine.build.LoanMessage;
import dev.shunt.engine.build.ScanGrant;
import dev.shunt.engine.changelog.ShardChangelog;
import dev.shunt.engine.changelog.Stamp;
import dev.shunt.engine.guard.Trail;
import dev.shunt.engine.guard.WorkLimit;
import dev.shunt.engine.program.BackfillId;
import dev.shunt.estimate.sample.Depth;
import dev.shunt.estimate.sample.KeyScan;
import dev.shunt.estimate.sample.SampledRows;
import dev.shunt.estimate.sample.StoreUsage;
import dev.shunt.health.Capacity;
import dev.shunt.health.Latencies;
import dev.shunt.health.Resource;
import dev.shunt.replica.Followers;
import dev.shunt.replica.ShardReplicas;
import dev.shunt.security.Users;
import dev.shunt.storage.CheckpointId;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import dev.shunt.transport.Endpoint;
import dev.shunt.value.Since;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Orders from the coordinator, and what workers and gateways ask of a shard's leader. */
public interface ToWorker {
    Endpoint<Probe, Report> PROBE = new Endpoint<>("probe", Probe.class, Report.class);

    /** For a node whose link to the coordinator is cut. A third one passes it on. */
    @Since(RelayedProbe.LEVEL)
    Endpoint<RelayedProbe, ClientWork> RELAY_PROBE =
            new Endpoint<>("relay-probe", RelayedProbe.class, ClientWork.class);

    /** Offers a shape that the log has decided, and gives the newest that the node has on its disk. */
    Endpoint<ClusterShape, ClusterShape> SHAPE = new Endpoint<>("shape", ClusterShape.class, ClusterShape.class);

    /** The newest that the node's release supports. */
    Endpoint<Void, Integer> FEATURE_LEVEL = new Endpoint<>("feature-level", Void.class, Integer.class);

    /** Only a coordinator of feature level 4 asks this, and no node of this release may compute for it. */
    Endpoint<Fence, Semantics> UNMENDED_SEMANTICS = new Endpoint<>("semantics", Fence.class, Semantics.class);

    /** What the node computes by. One of 0.5 that was started at level 4 first turns to the semantics of level 5. */
    @Since(5)
    Endpoint<Fence, Semantics> SEMANTICS = new Endpoint<>("enact-mends", Fence.class, Semantics.class);

    /** The users that the node has on its disk. */
    Endpoint<Void, UsersOnDisk> SAVED_USERS = new Endpoint<>("saved-users", Void.class, UsersOnDisk.class);

    /** An empty disk has none, and cannot say that nobody was dropped. */
    record UsersOnDisk(Optional<Users> users) {}

    /** Takes a compressed {@code EngineExercise}. It touches no shard, and so needs no fence. */
    Endpoint<byte[], Void> WARM_UP = new Endpoint<>("warm-up", byte[].class, Void.class);

    Endpoint<StartGeneration, Void> START = new Endpoint<>("start", StartGeneration.class, Void.class);
    Endpoint<RunEpoch, EpochReport> RUN = new Endpoint<>("run", RunEpoch.class, EpochReport.class);
    Endpoint<GrantScans, Void> GRANT_SCANS = new Endpoint<>("grant-scans", GrantScans.class, Void.class);

    Endpoint<MeasureStores, StoresMeasured> MEASURE_STORES =
            new Endpoint<>("measure-stores", MeasureStores.class, StoresMeasured.class);
    Endpoint<ExpectDataflow, Void> EXPECT_DATAFLOW =
            new Endpoint<>("expect-dataflow", ExpectDataflow.class, Void.class);
    Endpoint<WatchBuilds, BuildStatus> WATCH_BUILDS =
            new Endpoint<>("watch-builds", WatchBuilds.class, BuildStatus.class);
    /** Answers as soon as the next epoch may start. */
    Endpoint<CutCheckpoint, Void> CUT = new Endpoint<>("cut", CutCheckpoint.class, Void.class);

    Endpoint<AwaitCheckpoint, Saved> SAVED = new Endpoint<>("saved", AwaitCheckpoint.class, Saved.class);
    Endpoint<Discard, Void> DISCARD = new Endpoint<>("discard", Discard.class, Void.class);
    Endpoint<TakeSamples, Samples> SAMPLE = new Endpoint<>("sample", TakeSamples.class, Samples.class);

    Endpoint<CopyRuns, CopiedRuns> COPY_RUNS = new Endpoint<>("copy-runs", CopyRuns.class, CopiedRuns.class);

    /** Counts in the same shards as {@link #SAMPLE}. */
    Endpoint<KeyScan, KeysCounted> COUNT_KEYS = new Endpoint<>("count-keys", KeyScan.class, KeysCounted.class);

    @Since(5)
    Endpoint<KeyCount, Void> KEEP_COUNT = new Endpoint<>("keep-count", KeyCount.class, Void.class);

    @Since(5)
    Endpoint<KeyScans, KeyCounts> RECALL_COUNTS = new Endpoint<>("recall-counts", KeyScans.class, KeyCounts.class);

    @Since(5)
    Endpoint<KeyScans, Void> FORGET_COUNTS = new Endpoint<>("forget-counts", KeyScans.class, Void.class);

    Endpoint<Exchange, Void> EXCHANGE = new Endpoint<>("exchange", Exchange.class, Void.class);
    /** Gives for each key whether it has a row. */
    Endpoint<FindKeys, boolean[]> FIND_KEYS = new Endpoint<>("find-keys", FindKeys.class, boolean[].class);

    /** The rows of backfills. An endpoint has a lane of its own, so no epoch waits behind them. */
    Endpoint<Exchange, Void> SHUFFLE = new Endpoint<>("shuffle", Exchange.class, Void.class);

    /** Between a shard's leader and a follower that scans pieces of its backfills. */
    @Since(Lending.LEVEL)
    Endpoint<Lending, Void> LEND = new Endpoint<>("lend", Lending.class, Void.class);

    Endpoint<OpenScan, Page> OPEN_SCAN = new Endpoint<>("open-scan", OpenScan.class, Page.class);
    Endpoint<ReadChangelog, ChangelogHead> CHANGELOG_HEAD =
            new Endpoint<>("changelog-head", ReadChangelog.class, ChangelogHead.class);
    Endpoint<ReadChangelog, Page> OPEN_CHANGELOG = new Endpoint<>("open-changelog", ReadChangelog.class, Page.class);
    Endpoint<ScanId, Page> NEXT_PAGE = new Endpoint<>("next-page", ScanId.class, Page.class);
    Endpoint<ScanId, Void> CLOSE_SCAN = new Endpoint<>("close-scan", ScanId.class, Void.class);

    /** Stops the work on a page of the scan that was opened with this ticket. */
    Endpoint<Long, Void> CANCEL_SCAN = new Endpoint<>("cancel-scan", Long.class, Void.class);

    /**
     * An order counts only from the newest term that the worker has seen, and only for the process that it was meant
     * for: a restarted worker has forgotten the terms, but it has a new incarnation.
     */
    record Fence(long term, long incarnation) {}

    /**
     * The coordinator's heartbeat, with what the log has decided.
     *
     * @param latest later than {@code published} while a large load keeps that from moving
     * @param assigned the shards that this node should have a replica of
     * @param repairs for those of them that it lacks, a node to copy from
     * @param remains for those that no node holds, the nodes that have parts
     * @param lagging those of them of which some replica is behind or away
     * @param slowIn why this node counts as slow, if it does
     * @param relieved the slow or silent nodes that have lost all their leaders
     * @param mayStop whether this node, which is stopping, has handed over all that it can
     * @param clockNanos the time by which a {@link Lease} is measured
     * @param thirdCopies those of the repairs whose shards two other nodes hold, so that they are elastic work
     * @param reservedDiskBytes what the running migrations were promised on this node, and have not used yet
     */
    record Probe(
            long term,
            long generation,
            CheckpointId checkpoint,
            EpochId published,
            EpochId latest,
            long publishedVersion,
            Retention retention,
            SortedSet<ShardId> assigned,
            Map<ShardId, NodeId> repairs,
            Map<ShardId, List<NodeId>> remains,
            SortedSet<ShardId> lagging,
            Optional<Resource> slowIn,
            KeptFiles files,
            SortedSet<NodeId> relieved,
            boolean mayStop,
            @Since(Lease.LEVEL) Optional<Long> clockNanos,
            @Since(6) Optional<SortedSet<ShardId>> thirdCopies,
            @Since(Warmth.LEVEL) Optional<Prospects> prospects,
            @Since(7) Optional<Long> reservedDiskBytes) {}

    /**
     * @param held the shards that this node can restore to {@code checkpoint}
     * @param brokenGeneration the newest generation that this node cannot go on with, or 0
     * @param staleOrders how many orders of deposed coordinators this process has refused
     * @param slowIn what the probe before this one said, which is how a new coordinator learns who is slow
     * @param interruptedIn the stores in which a fault last cut an epoch short, if nothing has been published since
     * @param cold whether this process has neither led a shard nor warmed up
     * @param wallMillis this node's time of day, if the probe told the coordinator's clock
     * @param lockHolders the open transactions that have asked for locks
     * @param backfillBytes of the files that this node's running backfills have written
     * @param work what the running epoch has cost so far
     */
    record Report(
            long incarnation,
            CheckpointId checkpoint,
            SortedSet<ShardId> held,
            SortedSet<ShardId> present,
            SortedSet<NodeId> silentPeers,
            long brokenGeneration,
            Retention retention,
            ShardReplicas.Pressure pressure,
            int staleOrders,
            List<Long> openLoads,
            Latencies latencies,
            Optional<Capacity> capacity,
            Optional<Resource> slowIn,
            List<Trail.Death> deaths,
            List<StoreId> interruptedIn,
            ReadableShards readable,
            boolean stopping,
            boolean cold,
            @Since(Lease.LEVEL) Optional<Long> wallMillis,
            @Since(5) Optional<List<Long>> lockHolders,
            @Since(6) Optional<Long> backfillBytes,
            @Since(EpochWork.LEVEL) Optional<EpochWork> work,
            @Since(6) Optional<Long> lastRoundTripMicros,
            @Since(Warmth.LEVEL) Optional<Warmth> warmth) {}

    /** It concerns only the gateway, as the node counts as down in all other respects. */
    record RelayedProbe(NodeId coordinator, NodeId to, Probe probe) {
        public static final int LEVEL = 5;
    }

    /** Those of which a node has the latest epoch. */
    record ReadableShards(long generation, SortedSet<ShardId> shards) {}

    record StartGeneration(Fence fence, long generation, List<NodeId> leaders, CheckpointId checkpoint) {}

    /** {@code dataflow} has the {@link Dataflow.Edits} since the last epoch's, compressed, if there may be any. */
    record RunEpoch(
            Fence fence,
            EpochId epoch,
            Optional<byte[]> dataflow,
            List<Portion> writes,
            boolean endsTransaction,
            BuildOrder builds,
            WorkLimit limit,
            Optional<Long> loadKeptFromTwins,
            Optional<Stamp> stamp) {}

    /**
     * @param rowsWritten the entries that the epoch wrote to each store, where it wrote any
     * @param aborted present if all nodes have taken its writes back. Only those on which it failed have a {@code failure}
     */
    record EpochReport(
            EpochOutcome outcome,
            BuildStatus builds,
            double unsavedPressure,
            Map<StoreId, Long> rowsWritten,
            Optional<EpochFailure> failure,
            @Since(6) Optional<Map<BackfillId, Efforts.Effort>> efforts,
            @Since(EpochWork.LEVEL) Optional<EpochWork> work,
            @Since(WorkLimit.ABORT_LEVEL) Optional<Boolean> aborted) {
        /** Nothing else in it means anything. */
        public static EpochReport of(EpochFailure failure) {
            return new EpochReport(
                    new EpochOutcome(false, List.of(), Map.of(), Map.of(), 0),
                    BuildStatus.UNKNOWN,
                    0,
                    Map.of(),
                    Optional.of(failure),
                    Optional.empty(),
                    Optional.empty(),
                    Optional.empty());
        }

        /**
         * The entries written for a migration that builds these stores, by their numbers. The engine knows only forks and
         * stores with a fill to be a migration's, and not those further down, which are filled by what their inputs pass on.
         */
        public Map<Integer, Long> rowsWrittenFor(Stream<StoreId> built) {
            var written = new TreeMap<>(outcome.rowsWrittenByStore());
            built.filter(rowsWritten::containsKey)
                    .forEach(store -> written.putIfAbsent(store.number(), rowsWritten.get(store)));
            return written;
        }
    }

    /** Asks about the shards that the node led in its newest epoch. It changes nothing, so it needs no fence. */
    record TakeSamples(List<StoreId> stores, Depth depth) {}

    record Samples(Map<ShardId, Map<StoreId, List<SampledRows>>> shards) {}

    /** {@code histogram} is an encoded {@code KeyHistogram} of all these shards together. */
    record KeysCounted(SortedSet<ShardId> shards, byte[] histogram) {}

    /** Over all shards. */
    record KeyCount(KeyScan scan, byte[] histogram) {}

    record KeyCounts(List<KeyCount> counts) {}

    record KeyScans(List<KeyScan> scans) {}

    record CutCheckpoint(
            Fence fence,
            EpochId after,
            CheckpointId parent,
            CheckpointId checkpoint,
            Map<ShardId, Followers> followers,
            Map<Long, AddedState> migrations) {}

    /** Lets each shard scan so many more rows for its backfills. */
    record GrantScans(Fence fence, long generation, ScanGrant scans) {}

    record MeasureStores(List<StoreId> stores, boolean keys) {}

    /** On all the shards that one node leads, of which there are so many. */
    record StoresMeasured(int shards, Map<StoreId, StoreUsage> stores) {}

    /** Only a hint, so that the node can compile what a {@link RunEpoch} is likely to bring. */
    record ExpectDataflow(Fence fence, long generation, byte[] dataflow) {}

    /** It is answered once more than so many things {@linkplain BuildStatus#waiting wait for an epoch}, or sooner. */
    record WatchBuilds(Fence fence, long generation, int waiting) {}

    record AwaitCheckpoint(Fence fence, CheckpointId checkpoint) {}

    /** {@code migrationBytes} is the disk that each migration takes in each shard, and {@code keptBytes} the same without the runs that have just been merged away. */
    record Saved(
            Map<ShardId, SortedSet<NodeId>> holders,
            Map<ShardId, Map<Long, Long>> migrationBytes,
            Map<ShardId, Map<Long, Long>> keptBytes) {
        public static Saved together(List<Saved> parts) {
            var all = new Saved(new TreeMap<>(), new TreeMap<>(), new TreeMap<>());
            for (Saved part : parts) {
                all.holders.putAll(part.holders);
                all.migrationBytes.putAll(part.migrationBytes);
                all.keptBytes.putAll(part.keptBytes);
            }
            return all;
        }

        public Map<NodeId, Long> bytesByNode(long migration) {
            return byNode(migrationBytes, migration);
        }

        public Map<NodeId, Long> keptBytesByNode(long migration) {
            return byNode(keptBytes, migration);
        }

        private Map<NodeId, Long> byNode(Map<ShardId, Map<Long, Long>> byShard, long migration) {
            var bytes = new TreeMap<NodeId, Long>();
            holders.forEach((shard, nodes) -> nodes.forEach(
                    node -> bytes.merge(node, byShard.get(shard).getOrDefault(migration, 0L), Long::sum)));
            return bytes;
        }
    }

    /** @param replicated the checkpoint that all the replicas which are wanted hold */
    record CopyRuns(EpochId epoch, ShardId shard, List<StoreId> tables, FileBackup.Target target) {}

    /** A table that the shard has never had a row of is left out. */
    record CopiedRuns(Map<StoreId, CopiedTrace> tables) {}

    record CopiedTrace(int width, List<FileBackup.RunCopy> runs) {}

    record Discard(Fence fence, ShardId shard, CheckpointId replicated) {}

    record Exchange(long generation, byte[] message) {}

    record Lending(long generation, LoanMessage message) {
        public static final int LEVEL = 6;
    }

    /**
     * @param keyPrefix a row from {@code RowCodec}
     * @param mayTakeLong whether the work may read many rows for few results
     */
    record OpenScan(
            EpochId epoch,
            List<ShardId> shards,
            EncodedFlow flow,
            byte[] keyPrefix,
            Optional<ShardWork> work,
            boolean mayTakeLong,
            long ticket) {
        public List<OpenScan> byShard() {
            return shards.stream()
                    .map(shard -> new OpenScan(epoch, List.of(shard), flow, keyPrefix, work, mayTakeLong, ticket))
                    .toList();
        }
    }

    /** Without {@code first} it asks for the view's rows. */
    record ReadChangelog(
            EpochId epoch, List<ShardId> shards, Store.Output output, Optional<ChangePosition> first, long ticket) {}

    /** Empty before the output's first stamp. */
    record ChangelogHead(Optional<ShardChangelog.Head> head) {}

    /** Each key is given as a deletion of it. */
    record FindKeys(EpochId epoch, int shardCount, ChangeBlock keys) {}

    record ScanId(EpochId epoch, long number) {}

    /**
     * @param more absent on the last page, which closes the scan
     * @param declined whether the scan is better done by a request for each shard. Nothing has been read then
     */
    record Page(byte[] rows, int count, long scanned, Optional<ScanId> more, boolean declined) {
        public static final Page DECLINED = new Page(new byte[0], 0, 0, Optional.empty(), true);
    }
}
