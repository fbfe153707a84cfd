package dev.shunt.coordinator.epoch;

import dev.shunt.change.MigrationReport;
import dev.shunt.coordinator.placement.LeadKeeper;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Roster;
import dev.shunt.database.CommitPoint;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.ledger.Checkpoint;
import dev.shunt.ledger.ClusterState;
import dev.shunt.ledger.Generation;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.ledger.Step;
import dev.shunt.log.ReplicatedLog;
import dev.shunt.planner.GraphVersion;
import dev.shunt.protocol.EpochId;
import dev.shunt.protocol.Prospects;
import dev.shunt.protocol.Publication;
import dev.shunt.protocol.ToCoordinator.Frontier;
import dev.shunt.protocol.ToWorker;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Keeps one generation running: when it breaks, a leader is slow or is stopping, or leaders could be spread better, starts the next. */
public final class Generations {
    private static final Logger LOG = LoggerFactory.getLogger(Generations.class);

    /** Long enough for the next round of reports to show what went wrong. */
    private static final Duration RETRY_DELAY = Duration.ofMillis(250);

    private static final Duration HANDOVER_REVIEW_INTERVAL = Duration.ofMillis(200);
    private static final Duration SHORT_PAUSE = Duration.ofMillis(500);
    private static final Duration PAUSE_FOR_A_SLOW_NODE = Duration.ofSeconds(3);

    /** A handover would cost it more than another node could gain it. */
    private static final Duration SHORT_BUILD = Duration.ofSeconds(10);

    /** Three epochs must still fit into the 10 s. */
    private static final Duration LONGEST_PAUSE = Duration.ofMillis(6_500);

    /** After that, reads wait rather than grow stale. */
    private static final Duration PREDECESSOR_SERVES_FOR = Duration.ofSeconds(2);

    private final LeaderTerm term;
    private final Roster roster;
    private final Pace pace;
    private final SemanticsKeeper semantics;
    private final EpochFailureHandler failures;
    private final FailingDisks disks;
    private final LeaderChoice choice;
    private final ColdNodes coldNodes;
    private final Standbys standbys;
    private final LeadKeeper lead;
    private final FullDisks fullDisks;
    private final CatchUps catchUps;
    private final Set<NodeId> haveLed;
    private Optional<EpochDriver> running = Optional.empty();
    private final LostRows.Marks scanMarks = new LostRows.Marks();

    private boolean starting;
    private Duration handoverReviewedAt;
    private Duration evenAt;
    private Duration predecessorServesUntil;
    private Optional<Generation> predecessor = Optional.empty();

    public Generations(LeaderTerm term, Roster roster, Pace pace, SemanticsKeeper semantics, LeadKeeper lead) {
        this.lead = lead;
        this.semantics = semantics;
        this.term = term;
        this.roster = roster;
        this.pace = pace;
        disks = new FailingDisks(term, roster);
        coldNodes = new ColdNodes(term, roster);
        standbys = new Standbys(term, roster);
        choice = new LeaderChoice(term, roster, disks, coldNodes, standbys);
        handoverReviewedAt = term.loop().now();
        evenAt = term.loop().now();
        haveLed = new HashSet<>(term.state().generation().leaders());
        predecessorServesUntil = term.loop().now().plus(PREDECESSOR_SERVES_FOR);
        fullDisks = new FullDisks(term, roster);
        catchUps = new CatchUps(term);
        failures = new EpochFailureHandler(term, fullDisks, catchUps);
    }

    /** Whether the published state is that of the running generation, so that reads will find it. */
    public boolean isServing() {
        return running.filter(driver -> driver.workers().generation().number()
                        == term.ledger().latest().epoch().generation())
                .isPresent();
    }

    /** The one that reads go to. Until it has published, a generation that follows no failure leaves them to its predecessor. */
    public Optional<Generation> readable() {
        return isServing() ? Optional.of(term.state().generation()) : predecessor;
    }

    /**
     * The checkpoint that the running generation has opened, as if it were an epoch. With the log's later writes it tells which keys have
     * rows, so a DELETE need not wait for the replay. Empty unless the checkpoint has these tables' own rows, and no load is in between.
     */
    public Optional<Frontier> openingFor(Collection<StoreId> tables) {
        if (term.shape().featureLevel() < 6) {
            return Optional.empty();
        }
        GraphVersion live = term.state().journal().live();
        Map<StoreId, Store> stores = live.dataflow().storesById();
        return running.flatMap(driver -> driver.opening()
                .filter(point -> !term.ledger().loads().hasLoadsAfter(point))
                .filter(_ -> tables.stream()
                        .allMatch(id -> stores.get(id) instanceof Store.Table table
                                && table.forkOf().isEmpty()))
                .map(point -> new Frontier(
                        new Publication(
                                new EpochId(driver.workers().generation().number(), 0),
                                point,
                                live.number(),
                                List.of(),
                                Optional.empty(),
                                List.of(),
                                List.of()),
                        leadersOf(driver))));
    }

    /** Says which dataflow is likely to be the next, so that its first epoch need not wait for it to be compiled. */
    public void expect(Dataflow likely) {
        running.ifPresent(driver -> driver.expect(likely));
    }

    /** No read may use an earlier point, though it has been published. */
    public CommitPoint servesFrom() {
        return running.map(EpochDriver::servesFrom).orElse(CommitPoint.START);
    }

    /** Whether the node leads nothing for now, as it could not open or save its shards, or no more, as it read them too slowly. */
    public boolean avoidsDiskOf(NodeId node) {
        return disks.isAvoided(node) || coldNodes.isSetBack(node);
    }

    /** What it should have in memory, as it is to lead it or may have to. */
    public Prospects prospectsOf(NodeId node) {
        return new Prospects(coldNodes.dueTo(node), standbys.of(node), standbys.leadersOfReplicasOn(node));
    }

    /**
     * Whether no node is stopping, and the leaders are the best placed. Those that wait for a backfill before they move back to a
     * node count too, so that a rolling restart can go on. Those that a new node is to get do not.
     */
    public boolean hasSettled() {
        return roster.stopping().isEmpty()
                && running.filter(driver -> choice.approves(leadersOf(driver))
                                || (!driver.isNotBuilding()
                                        && haveLed.containsAll(term.shape().staying())
                                        && disks.isEmpty()
                                        && choice.allReplicasAreReady()))
                        .isPresent();
    }

    /** Whether a node that is stopping has handed over all that others can take. */
    public boolean mayStop(NodeId node) {
        if (!roster.isStopping(node) || !roster.isSettled() || !roster.isCurrent()) {
            return false;
        }
        return !choice.shardsOutliveTheStops()
                || (isServing()
                        && !leadersOf(running.orElseThrow()).contains(node)
                        && !(node.equals(term.transport().self()) && lead.hasSuccessor()));
    }

    private boolean canDoWithout(NodeId node) {
        return choice.forANewGeneration()
                .filter(leaders -> !leaders.contains(node))
                .isPresent();
    }

    private static List<NodeId> leadersOf(EpochDriver driver) {
        return driver.workers().generation().leaders();
    }

    /** The running migrations, and then the queued. Unsaved rows are not shown for long, or they would pass for finished. */
    public List<MigrationReport> migrations(ClusterState state) {
        boolean showsUnsaved = running.filter(EpochDriver::checkpointsKeepUp).isPresent();
        long now = term.loop().wallMillis();
        return Stream.concat(
                        state.journal().running().stream()
                                .map(current -> showsUnsaved ? current.reportWithUnsaved(now) : current.report(now)),
                        state.journal().queuedReports(now, term::dataAwaitedBy).stream())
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
        catchUps.review();
        running.flatMap(driver -> driver.workers().trouble()).ifPresent(this::abandon);
        running.flatMap(driver -> choice.slowAmong(leadersOf(driver), roster::stopsTheRest))
                .ifPresent(node -> abandon(node + " is slow"));
        running.flatMap(_ -> coldNodes.stalling()).ifPresent(node -> abandon(node + " does not keep the pace"));
        running.ifPresent(this::reviewHandover);
        predecessor = isServing()
                        || term.loop().now().compareTo(predecessorServesUntil) >= 0
                        || term.ledger().loads().hasUnpublishedLargeLoad()
                ? Optional.empty()
                : roster.lastToPublish();
        if (mayRepeatALostGeneration()) {
            skipGenerations();
        } else if (running.isPresent()) {
            if (semantics.admits(running.get().workers().generation().members())) {
                running.get().review(urgent);
            }
        } else if (!starting && roster.isSettled() && roster.isCurrent()) {
            choice.forANewGeneration().filter(semantics::admits).ifPresent(this::start);
        }
    }

    public CatchUps catchUps() {
        return catchUps;
    }

    public EpochsWait epochsWaitFor() {
        return running.map(EpochDriver::waitsFor).orElse(EpochsWait.GENERATION);
    }

    /** Whether a planned change of leaders would take so long that writes might not show in time. */
    public boolean expectsASlowHandover() {
        return running.filter(driver -> driver.handover().expectsALongPause()).isPresent();
    }

    /** Whether its backfills are done, though perhaps no checkpoint holds that yet. */
    public boolean hasBuilt(RunningMigration migration) {
        return running.filter(driver -> driver.hasBuilt(migration)).isPresent();
    }

    private void reviewHandover(EpochDriver driver) {
        Handover handover = driver.handover();
        if (!handover.isReady() && term.loop().since(handoverReviewedAt).compareTo(HANDOVER_REVIEW_INTERVAL) < 0) {
            return;
        }
        handoverReviewedAt = term.loop().now();
        Optional<List<NodeId>> aim = choice.aim(leadersOf(driver));
        coldNodes.review(aim, pace.plainEpoch());
        standbys.review(leadersOf(driver), choice::shouldNotLead);
        pace.window().replayWouldRead(standbys.secondsToReplayASecond(leadersOf(driver)));
        pauseWorthAHandover(driver, aim).ifPresentOrElse(handover::request, handover::callOff);
        if (handover.isReady() && !lead.handOverIfDue()) {
            LOG.info(
                    "generation {} hands over its shards",
                    driver.workers().generation().number());
            driver.workers().fail("it has handed over");
            var _ = failures.generationEnded(driver.workers());
            running = Optional.empty();
            pace.window().generationEnded();
            predecessorServesUntil = term.loop().now().plus(PREDECESSOR_SERVES_FOR);
        }
    }

    /** Empty if none is wanted. A node that leads nothing costs only its share, so a long pause must first have been saved up. */
    private Optional<Duration> pauseWorthAHandover(EpochDriver driver, Optional<List<NodeId>> aim) {
        List<NodeId> leaders = leadersOf(driver);
        boolean isUneven = aim.filter(best -> !best.equals(leaders)).isPresent();
        boolean canImprove = isUneven && !choice.forANewGeneration().equals(Optional.of(leaders));
        evenAt = canImprove || (isUneven && coldNodes.anyIsWarmingUp())
                ? evenAt
                : term.loop().now();
        if (term.ledger().loads().needsEpochBeforeLoad()) {
            return Optional.empty();
        }
        if (roster.stopping().stream()
                .anyMatch(node -> canDoWithout(node)
                        && (leaders.contains(node)
                                || (node.equals(term.transport().self()) && lead.hasSuccessor())))) {
            return Optional.of(LONGEST_PAUSE);
        }
        Duration waited = term.loop().since(evenAt);
        Duration savedUp = Collections.min(List.of(SHORT_PAUSE.plus(waited.dividedBy(5)), LONGEST_PAUSE));
        if (choice.slowAmong(leaders, roster::shouldGiveUpItsShards).isPresent()
                || coldNodes.anyGivesBack()
                || lead.wantsAHandover()) {
            return Optional.of(Collections.max(List.of(PAUSE_FOR_A_SLOW_NODE, savedUp)));
        }
        return Optional.of(savedUp)
                .filter(_ -> canImprove && !coldNodes.mostAreWarmingUp())
                .filter(_ -> driver.isNotBuilding() || waited.compareTo(SHORT_BUILD) > 0);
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

    private void abandon(String reason) {
        GenerationWorkers workers = running.orElseThrow().workers();
        LOG.atLevel(workers.trouble().isPresent() ? Level.WARN : Level.INFO)
                .log("abandoning generation {}: {}", workers.generation().number(), reason);
        workers.fail(reason);
        coldNodes.generationAbandoned();
        workers.diskShortage().ifPresent(fullDisks::generationEnded);
        running = Optional.empty();
        pace.window().generationEnded();
        predecessorServesUntil = term.loop().now();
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
        var driver = new EpochDriver(term, roster, workers, pace, failures, catchUps, from, scanMarks);
        haveLed.addAll(leaders);
        choice.generationStarts(leaders);
        roster.generationStarts(leaders);
        running = Optional.of(driver);
        workers.record(
                new Step.StartGeneration(workers.generation(), from.id()),
                () -> workers.order(
                        ToWorker.START,
                        (_, fence) -> new ToWorker.StartGeneration(
                                fence, workers.generation().number(), leaders, from.id()),
                        _ -> driver.start()));
    }
}
