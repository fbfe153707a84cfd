package dev.shunt.coordinator.epoch;

import dev.shunt.change.MigrationReport;
import dev.shunt.coordinator.placement.PlacementPolicy;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Roster;
import dev.shunt.database.CommitPoint;
import dev.shunt.ledger.Checkpoint;
import dev.shunt.ledger.ClusterState;
import dev.shunt.ledger.FillProgress;
import dev.shunt.ledger.Generation;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.ledger.Step;
import dev.shunt.log.ReplicatedLog;
import dev.shunt.protocol.ToWorker;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Keeps one generation running: when it breaks, a leader is slow, or leaders could be spread better, starts the next. */
public final class Generations {
    private static final Logger LOG = LoggerFactory.getLogger(Generations.class);

    /** Long enough for the next round of reports to show what went wrong. */
    private static final Duration RETRY_DELAY = Duration.ofMillis(250);

    private final LeaderTerm term;
    private final Roster roster;
    private final Pace pace;
    private final SemanticsKeeper semantics;
    private final EpochFailureHandler failures;
    private final FailingDisks disks;
    private final FullDisks fullDisks;
    private final DeferredWrites deferred;
    private Optional<EpochDriver> running = Optional.empty();
    private final LostRows.Marks scanMarks = new LostRows.Marks();

    private boolean starting;
    private boolean wantsToMove;

    public Generations(LeaderTerm term, Roster roster, Pace pace, SemanticsKeeper semantics) {
        this.semantics = semantics;
        this.term = term;
        this.roster = roster;
        this.pace = pace;
        disks = new FailingDisks(term, roster);
        fullDisks = new FullDisks(term, roster);
        deferred = new DeferredWrites(term);
        failures = new EpochFailureHandler(term, fullDisks, deferred);
    }

    /** Whether the published state is that of the running generation, so that reads will find it. */
    public boolean isServing() {
        return running.filter(driver -> driver.workers().generation().number()
                        == term.ledger().latest().epoch().generation())
                .isPresent();
    }

    /** No read may use an earlier point, though it has been published. */
    public CommitPoint servesFrom() {
        return running.map(EpochDriver::servesFrom).orElse(CommitPoint.START);
    }

    /** Whether the node leads nothing for now, as it could not open or save its shards. */
    public boolean avoidsDiskOf(NodeId node) {
        return disks.isAvoided(node);
    }

    /** Whether the leaders are the best placed, or every replica is ready and only a backfill keeps them from moving. */
    public boolean hasSettled() {
        return isBalanced()
                || (running.filter(driver -> !driver.isNotBuilding()).isPresent()
                        && disks.isEmpty()
                        && allReplicasAreReady());
    }

    private boolean isBalanced() {
        return running.isPresent()
                && disks.isEmpty()
                && bestLeaders(roster::isSlow)
                        .equals(Optional.of(running.get().workers().generation().leaders()));
    }

    /** The running migrations, with what this generation has done for them since the last checkpoint, and then the queued. */
    public List<MigrationReport> migrations(ClusterState state) {
        List<FillProgress> unsaved =
                running.map(driver -> driver.progressSince(state.checkpoint())).orElse(List.of());
        long now = term.loop().wallMillis();
        return Stream.concat(
                        state.journal().running().stream().map(current -> current.report(now, unsaved)),
                        state.journal().queuedReports(now, term.ledger()::loadInTheWayOf).stream())
                .toList();
    }

    /** Present while an internal error keeps every epoch from finishing. */
    public Optional<String> internalError() {
        return failures.unexplainedError();
    }

    /** The migrations whose patches are too much for an epoch. */
    public SortedMap<Long, String> awaitingPlan() {
        return failures.awaitingPlan();
    }

    /** It has another plan, begins again, or has been rolled back. */
    public void stopAwaitingPlan(long migration) {
        failures.stopAwaitingPlan(migration);
    }

    public void review(boolean urgent) {
        failures.watchForDeaths(roster.reports());
        failures.watchForStall(roster.reports());
        fullDisks.review();
        deferred.review();
        running.flatMap(driver -> driver.workers().trouble()).ifPresent(this::abandon);
        running.flatMap(_ -> slowLeader()).ifPresent(node -> abandon(node + " is slow"));
        running.filter(EpochDriver::isAtCheckpoint).ifPresent(this::reviewBalance);
        if (mayRepeatALostGeneration()) {
            skipGenerations();
        } else if (running.isPresent()) {
            if (semantics.admits(running.get().workers().generation().members())) {
                running.get().review(urgent);
            }
        } else if (!starting && roster.isSettled() && roster.isCurrent()) {
            bestLeaders(node -> roster.isSlow(node) || roster.isSuspect(node))
                    .filter(semantics::admits)
                    .ifPresent(this::start);
        }
    }

    public DeferredWrites deferredWrites() {
        return deferred;
    }

    /** Whether more writes would make a failover take too long. */
    public boolean holdsWriters() {
        return running.filter(driver -> driver.holdsWriters(wantsToMove)).isPresent();
    }

    /** Whether its backfills are done, though perhaps no checkpoint holds that yet. */
    public boolean hasBuilt(RunningMigration migration) {
        return running.filter(driver -> driver.hasBuilt(migration)).isPresent();
    }

    private void reviewBalance(EpochDriver driver) {
        wantsToMove =
                !term.ledger().needsEpochBeforeLoad() && disks.isEmpty() && allReplicasAreReady() && !isBalanced();
        if (wantsToMove && driver.hasLittleToReplay()) {
            abandon("its leaders are no longer the best placed");
        }
    }

    /**
     * A wrong vouch gives up the end of the log, but replicas may still hold that end's checkpoints. They would pass for new
     * ones with the same numbers. Generations come far more slowly than milliseconds, so none has got as far as the term.
     */
    private boolean mayRepeatALostGeneration() {
        return term.number() >= ReplicatedLog.FIRST_TERM_AFTER_A_VOUCH
                && term.state().generation().number() < term.number();
    }

    private void skipGenerations() {
        if (running.isPresent()) {
            abandon("its number may have been used before");
        } else if (!starting) {
            starting = true;
            term.afterwards(term.append(new Step.SkipGenerations(term.number())), () -> starting = false);
        }
    }

    /** One that leads a shard which a node that is well could take. Waiting for a checkpoint would mean waiting for it. */
    private Optional<NodeId> slowLeader() {
        List<NodeId> leaders = running.orElseThrow().workers().generation().leaders();
        if (leaders.stream().noneMatch(roster::isSlow)) {
            return Optional.empty();
        }
        SortedSet<NodeId> usable = roster.usable();
        return term.shape().shards().stream()
                .filter(shard -> candidates(shard, usable).stream()
                        .anyMatch(node -> !roster.isSlow(node) && !roster.isSuspect(node)))
                .map(shard -> leaders.get(shard.number()))
                .filter(roster::isSlow)
                .findFirst();
    }

    private void abandon(String reason) {
        GenerationWorkers workers = running.orElseThrow().workers();
        LOG.atLevel(workers.trouble().isPresent() ? Level.WARN : Level.INFO)
                .log("abandoning generation {}: {}", workers.generation().number(), reason);
        workers.fail(reason);
        workers.diskShortage().ifPresent(fullDisks::generationEnded);
        running = Optional.empty();
        wantsToMove = false;
        starting = true;
        term.afterwards(
                failures.generationEnded(workers), () -> term.loop().schedule(RETRY_DELAY, () -> starting = false));
    }

    private void start(List<NodeId> leaders) {
        ClusterState state = term.state();
        var workers = new GenerationWorkers(
                term, roster, disks, new Generation(state.generation().number() + 1, leaders));
        scanMarks.keepOnly(state.journal().dataflow().fills());
        Checkpoint from = state.checkpoint();
        LOG.info(
                "starting generation {} on {} nodes, from checkpoint {} at point {}",
                workers.generation().number(),
                workers.generation().members().size(),
                from.id().number(),
                from.point().position());
        var driver = new EpochDriver(term, roster, workers, pace, failures, from, scanMarks);
        running = Optional.of(driver);
        workers.record(
                new Step.StartGeneration(workers.generation(), from.id()),
                () -> workers.order(
                        ToWorker.START,
                        (_, fence) -> new ToWorker.StartGeneration(
                                fence, workers.generation().number(), leaders, from.id()),
                        _ -> driver.ready()));
    }

    /** Empty while some shard has no usable replica: then the cluster waits, as it must not go on without the data. */
    private Optional<List<NodeId>> bestLeaders(Predicate<NodeId> lastResort) {
        SortedSet<NodeId> usable = roster.usable();
        var candidates = new ArrayList<List<NodeId>>();
        for (ShardId shard : term.shape().shards()) {
            List<NodeId> all = candidates(shard, usable);
            List<NodeId> preferred = all.stream().filter(lastResort.negate()).toList();
            candidates.add(preferred.isEmpty() ? all : preferred);
        }
        return candidates.stream().anyMatch(List::isEmpty)
                ? Optional.empty()
                : Optional.of(PlacementPolicy.leaders(candidates));
    }

    private List<NodeId> candidates(ShardId shard, SortedSet<NodeId> usable) {
        List<NodeId> placed = term.state().placement().of(shard);
        List<NodeId> holders =
                roster.holders(shard, placed.stream().filter(usable::contains).toList());
        return disks.bestOf(holders.isEmpty() && !placed.isEmpty() ? roster.holders(shard, usable) : holders);
    }

    /** Whether every replica could take a leader now, but for those on slow nodes, which get none. */
    private boolean allReplicasAreReady() {
        SortedSet<NodeId> usable = roster.usable();
        return term.shape().shards().stream()
                .allMatch(shard -> term.state().placement().of(shard).stream()
                        .filter(node -> !roster.isSlow(node))
                        .allMatch(
                                node -> usable.contains(node) && roster.holds(node, shard) && !roster.isSuspect(node)));
    }
}
