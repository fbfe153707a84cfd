package dev.shunt.coordinator.term;

import dev.shunt.health.EpochTimes;
import dev.shunt.health.Holdups;
import dev.shunt.health.LateReports;
import dev.shunt.health.Latencies;
import dev.shunt.health.Resource;
import dev.shunt.health.SlowNodes;
import dev.shunt.health.Throughput;
import dev.shunt.ledger.Generation;
import dev.shunt.ledger.Journal;
import dev.shunt.protocol.ClientWork;
import dev.shunt.protocol.EpochId;
import dev.shunt.protocol.EpochWork;
import dev.shunt.protocol.Retention;
import dev.shunt.protocol.ToWorker;
import dev.shunt.protocol.ToWorker.Report;
import dev.shunt.protocol.Warmth;
import dev.shunt.replica.ShardReplicas.Pressure;
import dev.shunt.storage.CheckpointId;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the coordinator knows of the nodes: which answer, which are slow, and which hold the recorded checkpoint of each shard. */
public final class Roster {
    private static final Logger LOG = LoggerFactory.getLogger(Roster.class);

    /** How long a new coordinator waits for nodes that have not answered, before it plans without them. */
    private static final Duration GRACE = Duration.ofSeconds(1);

    /** Longer than a restart or a long pause, after which copying everything would have been a waste. */
    public static final Duration PATIENCE = Duration.ofSeconds(60);

    /** One flush of a busy cloud volume can take seconds. A checkpoint that takes longer holds writers, and is too slow for a handover. */
    private static final Duration LONGEST_SAVE = Duration.ofSeconds(5);

    private static final Duration GRACE_IN_FAILOVER = Duration.ofMillis(200);

    /** The transport has called a peer silent by then. */
    private static final Duration FIRST_REPORT_WITHIN = Duration.ofMillis(3_500);

    /** A node's links open one by one, and a dial that was lost takes a second to time out. */
    private static final Duration LINKS_OPEN_WITHIN = Duration.ofSeconds(2);

    private static final Duration COMPARISON_INTERVAL = Duration.ofMillis(100);

    private final LeaderTerm term;
    private final Duration startedAt;

    /** A coordinator that hands over as planned leaves nothing to replay. */
    private final boolean followsAFailure;

    private final SortedMap<NodeId, Report> up = new TreeMap<>();
    private final Map<NodeId, Duration> lastHeard = new HashMap<>();
    private final Map<NodeId, Duration> lastAsked = new HashMap<>();
    private final Map<NodeId, Duration> returnedAt = new HashMap<>();
    private final Map<NodeId, Holdings> holdings = new HashMap<>();

    /** Of the nodes that are not up, but answer through another. */
    private final SortedMap<NodeId, ClientWork> relayed = new TreeMap<>();

    /** Those whose silence has been logged. */
    private final Set<NodeId> missed = new HashSet<>();

    private final Map<NodeId, Long> incarnations = new HashMap<>();
    private final Map<NodeId, Told> told = new HashMap<>();
    private final DiskReservations reservations = new DiskReservations();
    private final SlowNodes slow;
    private final Holdups holdups = new Holdups();
    private final LateReports lateReports = new LateReports();

    private Duration nextComparison;
    private FileCopies files = FileCopies.NONE;
    private Set<NodeId> disksOnTrial = Set.of();
    private boolean epochStandsStill;
    private boolean saveStandsStill;
    private boolean saveWasSlow;
    private boolean handoverStandsStill;

    private record Told(long incarnation, long shapeVersion) {}

    private record Holdings(CheckpointId checkpoint, Set<ShardId> shards) {}

    public Roster(LeaderTerm term) {
        this.term = term;
        slow = new SlowNodes(term.transport().self());
        startedAt = term.loop().now();
        nextComparison = startedAt;
        followsAFailure =
                !term.state().checkpoint().point().covers(term.ledger().latest().point());
    }

    public void heard(NodeId node, Report report, Duration askedAt) {
        Report before = up.put(node, report);
        reservations.heard(term.state().journal().promisedDiskBytes(), backfillBytesOfANode());
        relayed.remove(node);
        if (missed.remove(node)) {
            returnedAt.put(node, term.loop().now());
            LOG.info("{} is back", node);
        }
        lastHeard.put(node, term.loop().now());
        lastAsked.put(node, askedAt);
        slow.heard(node, report.slowIn(), askedAt, report.lastRoundTripMicros());
        heard(node, report.latencies().throughput());
        if (before == null || slow.isNews(node, report.latencies())) {
            // A coordinator that is itself slow may run only for a moment at a time.
            nextComparison = term.loop().now();
        }
        boolean sameProcess = before != null && before.incarnation() == report.incarnation();
        if (Optional.ofNullable(incarnations.put(node, report.incarnation()))
                .filter(last -> last != report.incarnation())
                .isPresent()) {
            holdups.restarted(node);
        }
        if (!sameProcess || report.checkpoint().equals(term.state().checkpoint().id())) {
            holdings.put(node, new Holdings(report.checkpoint(), report.held()));
        }
    }

    public void heard(NodeId node, Throughput throughput) {
        lateReports.heard(node, throughput, term.loop().now());
    }

    /** Compares the nodes' speeds. */
    public void review() {
        Duration now = term.loop().now();
        if (now.compareTo(nextComparison) >= 0) {
            nextComparison = now.plus(COMPARISON_INTERVAL);
            var latencies = new TreeMap<NodeId, Latencies>();
            up.forEach((node, report) -> latencies.put(node, report.latencies()));
            // A report that waits in this node's own link says nothing of its sender's.
            Latencies own = latencies.getOrDefault(term.transport().self(), Latencies.NONE);
            if (!SlowNodes.hasLongRoundTrips(own)) {
                latencies.replaceAll((node, reported) -> lateReports.assumed(node, reported, lastAsked.get(node), now));
            }
            slow.review(latencies, now);
            holdups.canariesPointTo(slow.pointTo());
        }
    }

    public void lost(NodeId node, Throwable why) {
        // Its clients keep their pins and locks until it has been asked through another.
        Optional.ofNullable(up.remove(node)).ifPresent(last -> relayed.put(node, ClientWork.of(last)));
        if (missed.add(node)) {
            LOG.warn("{} does not answer: {}", node, why.getMessage());
        }
    }

    public void forget(NodeId removed) {
        up.remove(removed);
        relayed.remove(removed);
    }

    /** Empty if it does not answer that way either. */
    public void heardThroughAnother(NodeId node, Optional<ClientWork> work) {
        work.filter(_ -> !up.containsKey(node))
                .ifPresentOrElse(some -> relayed.put(node, some), () -> relayed.remove(node));
    }

    public Stream<ClientWork> clientWork() {
        return Stream.concat(up.values().stream().map(ClientWork::of), relayed.values().stream());
    }

    public void told(NodeId node, long incarnation, ClusterShape shape) {
        told.put(node, new Told(incarnation, shape.version()));
    }

    /** Whether a node that is up has the cluster's shape on its disk. Its command line gave it the founders. */
    public boolean knowsShape(NodeId node) {
        long version = term.shape().version();
        return (version == 0 && !term.followsAVouch())
                || new Told(up.get(node).incarnation(), version).equals(told.get(node));
    }

    public boolean allKnowShape() {
        return up.keySet().stream().allMatch(this::knowsShape);
    }

    /** Knows the holders of a new checkpoint at once, and not only after the next round of reports. */
    public void saved(CheckpointId checkpoint, Map<ShardId, SortedSet<NodeId>> holders) {
        for (NodeId node : term.shape().nodes()) {
            holdings.put(
                    node,
                    new Holdings(
                            checkpoint,
                            holders.keySet().stream()
                                    .filter(shard -> holders.get(shard).contains(node))
                                    .collect(Collectors.toSet())));
        }
    }

    /** One node missing from a cluster that has run before is most likely the coordinator that has just died. */
    public boolean isSettled() {
        List<NodeId> missing = term.shape().nodes().stream()
                .filter(node -> !up.containsKey(node))
                .toList();
        boolean isFailover = missing.size() == 1 && term.state().generation().number() > 0;
        return missing.isEmpty()
                || (isFailover && term.transport().isRefusedBy(missing.getFirst()))
                || term.loop().since(startedAt).compareTo(isFailover ? GRACE_IN_FAILOVER : GRACE) > 0;
    }

    /**
     * Whether reads may go on waiting for a node that has not answered yet. After a failure it is most likely the last coordinator, whose
     * clogged link looks alive, and those reads have already waited for it to be replaced.
     */
    public boolean isWorthWaitingFor(NodeId node) {
        return awaitsFirstReport(node)
                && !(followsAFailure && term.loop().since(startedAt).compareTo(GRACE) > 0);
    }

    /** Whether a new coordinator's first probe of the node is still on its way. It may then be well, and serve or pin reads. */
    private boolean awaitsFirstReport(NodeId node) {
        return term.loop().since(startedAt).compareTo(FIRST_REPORT_WITHIN) < 0
                && !up.containsKey(node)
                && !missed.contains(node)
                && !term.transport().isRefusedBy(node);
    }

    /** Whether every node that is up has said what it holds of the recorded checkpoint. */
    public boolean isCurrent() {
        CheckpointId recorded = term.state().checkpoint().id();
        return up.keySet().stream()
                .allMatch(node -> holdings.get(node).checkpoint.equals(recorded));
    }

    public SortedMap<NodeId, Report> reports() {
        return Collections.unmodifiableSortedMap(up);
    }

    public boolean isGone(NodeId node) {
        return absenceOf(node).compareTo(PATIENCE) > 0;
    }

    /** Zero for a node that is up. */
    public Duration absenceOf(NodeId node) {
        return up.containsKey(node) ? Duration.ZERO : term.loop().since(lastHeard.getOrDefault(node, startedAt));
    }

    /** A slow node is usable, but gets work only where no other can do it. */
    public boolean isSlow(NodeId node) {
        return slow.all().containsKey(node);
    }

    /** Whether its canaries take so long that nobody should wait for it. */
    public boolean isVerySlow(NodeId node) {
        return isSlow(node) && !slow.canHandOver(node);
    }

    /**
     * Whether it should lead nothing. A leader whose canaries are slow keeps its shards while neither epochs nor checkpoints wait for it, as that mostly passes
     * before two moves could pay.
     */
    public boolean shouldGiveUpItsShards(NodeId node) {
        return holdups.holdsUp(node)
                || rests(node)
                || holdsUpSaves(node)
                || (isSlow(node)
                        && (slowFor(node).compareTo(PATIENCE) > 0
                                || !term.state().generation().leaders().contains(node)));
    }

    /** Whether an epoch or a checkpoint stands still for the node, so that its shards must move though all go back to a checkpoint. */
    public boolean stopsTheRest(NodeId node) {
        return holdups.stops(node)
                || (handoverStandsStill && holdsUpSaves(node))
                || (saveStandsStill && (isVerySlow(node) || shouldGiveUpItsShards(node)));
    }

    private boolean holdsUpSaves(NodeId node) {
        return saveWasSlow && isVerySlow(node) && slowIn(node).equals(Optional.of(Resource.DISK));
    }

    public boolean standsStill() {
        return epochStandsStill || saveStandsStill;
    }

    /** Whether only the epochs tell against the node, and none of its canaries. */
    public boolean isSlowOnlyAtWork(NodeId node) {
        return holdups.isSlowOnlyAtWork(node, term.loop().now());
    }

    /** When half the nodes are out, one that rests is the better bet. */
    private boolean rests(NodeId node) {
        Duration now = term.loop().now();
        return holdups.rests(node, now)
                && 2
                                * up.keySet().stream()
                                        .filter(each -> isSlow(each) || holdups.rests(each, now))
                                        .count()
                        < up.size();
    }

    /**
     * @param work for each leader, if it has told
     * @param isUsual false if the epoch may need pages that no node has cached
     */
    public void epochRuns(Duration took, Map<NodeId, Optional<EpochWork>> work, boolean isUsual) {
        epochStandsStill = holdups.standsStill(took);
        if (epochStandsStill) {
            holdups.epochStandsStill(timesOf(took, work, isUsual));
        }
    }

    public void epochEnded(Duration took, Map<NodeId, Optional<EpochWork>> work, boolean isUsual, boolean hadWrites) {
        epochStandsStill = false;
        holdups.epochEnded(timesOf(took, work, isUsual), hadWrites);
    }

    /** @param running zero if no checkpoint is being saved */
    public void savesTake(Duration last, Duration running) {
        saveWasSlow = last.compareTo(EpochTimes.HARMLESS) > 0;
        saveStandsStill = running.compareTo(LONGEST_SAVE) >= 0;
    }

    /** All backfills wait while a handover saves what they have scanned, which a failing disk may take long to do. */
    public void handoverHasTaken(Duration time) {
        handoverStandsStill = time.compareTo(LONGEST_SAVE) >= 0;
    }

    /** Call it before the log has the new generation. */
    public void generationStarts(List<NodeId> leaders) {
        var relieved = new TreeSet<>(term.state().generation().leaders());
        leaders.forEach(relieved::remove);
        holdups.generationStarts(relieved, this::isSlow, term.loop().now());
        epochStandsStill = false;
        saveStandsStill = false;
        handoverStandsStill = false;
    }

    private EpochTimes timesOf(Duration took, Map<NodeId, Optional<EpochWork>> work, boolean isUsual) {
        boolean allMayBeCold = !isUsual || isBeingRepaired();
        Duration now = term.loop().now();
        var leaders = new TreeMap<NodeId, EpochTimes.Leader>();
        work.forEach((node, own) -> leaders.put(
                node,
                new EpochTimes.Leader(
                        own.map(EpochWork::busy).orElse(Duration.ZERO),
                        own.map(EpochWork::processor).orElse(Duration.ZERO),
                        allMayBeCold || disksOnTrial.contains(node) || holdups.hasLatelyRelievedAnother(node, now))));
        return new EpochTimes(took, leaders);
    }

    public Optional<Resource> slowIn(NodeId node) {
        return Optional.ofNullable(slow.all().get(node));
    }

    public Duration slowFor(NodeId node) {
        return slow.slowFor(node, term.loop().now());
    }

    /** Whether the node is about to count as slow, so that it should be given nothing new. */
    public boolean isSuspect(NodeId node) {
        return slow.isSuspect(node);
    }

    /** Whether the node has been told to stop, and waits for others to take over its work. */
    public boolean isStopping(NodeId node) {
        return up.containsKey(node) && up.get(node).stopping();
    }

    public List<NodeId> stopping() {
        return up.keySet().stream().filter(this::isStopping).toList();
    }

    /** The generation of the latest epoch, if nodes that are well still have all its shards, whether or not it has ended. */
    public Optional<Generation> lastToPublish() {
        long number = term.ledger().latest().epoch().generation();
        var leaders = new TreeMap<ShardId, NodeId>();
        for (NodeId node : usable()) {
            Report report = up.get(node);
            if (report.readable().generation() == number && report.brokenGeneration() != number && !isVerySlow(node)) {
                report.readable().shards().forEach(shard -> leaders.put(shard, node));
            }
        }
        return Optional.of(new Generation(number, List.copyOf(leaders.values())))
                .filter(_ -> leaders.size() == term.shape().shardCount());
    }

    /** Those of the nodes that are neither slow nor stopping, or all of them if those could not keep enough copies. */
    public List<NodeId> withoutSlow(Collection<NodeId> nodes) {
        List<NodeId> fast = nodes.stream()
                .filter(node -> !isSlow(node) && !isStopping(node))
                .toList();
        return term.shape().areEnough(fast) ? fast : List.copyOf(nodes);
    }

    /** While it does, no checkpoint is cut, and the log keeps the writes until it has no room for more. */
    public boolean lacksNodesForThirdCopies() {
        return term.shape().outlivesTwoDisks() && usable().size() < ClusterShape.REPLICAS;
    }

    public ToWorker.Fence fence(NodeId node) {
        return new ToWorker.Fence(term.number(), up.get(node).incarnation());
    }

    public boolean holds(NodeId node, ShardId shard) {
        if (!up.containsKey(node)) {
            return false;
        }
        CheckpointId recorded = term.state().checkpoint().id();
        Holdings known = holdings.get(node);
        return recorded.equals(CheckpointId.ORIGIN)
                || (known.checkpoint.equals(recorded) && known.shards.contains(shard));
    }

    /** Whether the node is up and has anything of the shard, however old. */
    public boolean hasFilesOf(NodeId node, ShardId shard) {
        return up.containsKey(node) && up.get(node).present().contains(shard);
    }

    public FileCopies files() {
        return files;
    }

    public void setFiles(FileCopies found) {
        files = found;
    }

    /** Whether a node that is up may lack the file of a committed load that it should hold. */
    public boolean lacksFiles(NodeId node) {
        return files.waiting()
                && up.containsKey(node)
                && !Long.valueOf(up.get(node).incarnation())
                        .equals(files.complete().get(node));
    }

    public List<NodeId> holders(ShardId shard, Collection<NodeId> among) {
        return among.stream().filter(node -> holds(node, shard)).toList();
    }

    /** Nodes that are up and can all reach each other. Where links are cut, those that have just returned are left out, and then the worst connected. */
    public SortedSet<NodeId> usable() {
        var usable = new TreeSet<>(up.keySet());
        while (usable.stream()
                .anyMatch(node -> !Collections.disjoint(up.get(node).silentPeers(), usable))) {
            usable.remove(Collections.max(
                    usable,
                    Comparator.comparing((NodeId node) -> isReconnecting(node) && cutLinks(node, usable) > 0)
                            .thenComparingLong(node -> cutLinks(node, usable))
                            .thenComparing(this::isSlow)
                            .thenComparing(node -> !node.equals(term.transport().self()))
                            // Others go on calling a newcomer silent for a moment, which must not cost a generation.
                            .thenComparing(
                                    node -> !term.state().generation().leaders().contains(node))));
        }
        return usable;
    }

    private boolean isReconnecting(NodeId node) {
        return returnedAt.containsKey(node)
                && term.loop().since(returnedAt.get(node)).compareTo(LINKS_OPEN_WITHIN) < 0
                && !term.state().generation().leaders().contains(node);
    }

    /** Whether any node would be short of room after {@code moreBytes}. */
    public boolean isDiskFull(long moreBytes) {
        return up.entrySet().stream()
                .anyMatch(node -> node.getValue().pressure().freeDiskBytes()
                        < Pressure.LEAST_FREE_DISK_BYTES + reservedDiskBytes(node.getKey()) + moreBytes);
    }

    /** What the running migrations were promised on the node, and have not used yet. */
    public long reservedDiskBytes(NodeId node) {
        Journal journal = term.state().journal();
        return reservations.unspentBytes(
                journal.promisedDiskBytes(), journal.reservedDiskBytes().applyAsLong(node));
    }

    /** What running backfills have written to an average node, with the copies of other nodes' files. */
    public long backfillBytesOfANode() {
        long written = up.values().stream()
                .mapToLong(report -> report.backfillBytes().orElse(0L))
                .sum();
        return written * term.shape().replicaCount() / Math.max(1, up.size());
    }

    public double unsavedPressure() {
        return up.values().stream()
                .mapToDouble(report -> report.pressure().unsaved())
                .max()
                .orElse(0);
    }

    /** Copies and takeovers take the disks and caches of sound nodes, and a shard that moved would only add to them. */
    private boolean isBeingRepaired() {
        return anyIsTakingOver()
                || !up.keySet().containsAll(term.shape().staying())
                || term.shape().shards().stream()
                        .anyMatch(shard ->
                                term.state().placement().of(shard).stream().anyMatch(node -> !hasFilesOf(node, shard)));
    }

    /** Whether the node leads shards that it had to take cold, and is still bringing them into memory. */
    public boolean isTakingOver(NodeId node) {
        return up.containsKey(node)
                && up.get(node).warmth().filter(Warmth::reading).isPresent();
    }

    /** If epochs wait for these nodes' disks, their trials take back only the shards that were too many. */
    public void setDisksOnTrial(Set<NodeId> nodes) {
        disksOnTrial = nodes;
    }

    public boolean anyIsTakingOver() {
        return up.keySet().stream().anyMatch(this::isTakingOver);
    }

    public boolean awaitsEpoch() {
        return up.values().stream().anyMatch(report -> report.pressure().awaitsEpoch());
    }

    /** Until all nodes have reported their pins, nothing may be released. */
    public Retention retention() {
        if (!isSettled() || term.shape().nodes().stream().anyMatch(this::awaitsFirstReport)) {
            return new Retention(EpochId.NONE, new TreeSet<>());
        }
        return clientWork()
                .map(ClientWork::retention)
                .reduce(
                        Retention.of(
                                term.state().published().epoch(),
                                term.ledger().latest().epoch()),
                        Retention::and);
    }

    private long cutLinks(NodeId node, Set<NodeId> among) {
        return among.stream()
                .filter(other -> up.get(node).silentPeers().contains(other)
                        || up.get(other).silentPeers().contains(node))
                .count();
    }
}
