package dev.shunt.coordinator.epoch;

import dev.shunt.coordinator.term.FileCopies;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Roster;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.Freeze;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.RowFailure;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.EpochOutcome;
import dev.shunt.engine.build.BuildOrder;
import dev.shunt.engine.changelog.Stamp;
import dev.shunt.engine.guard.WorkLimit;
import dev.shunt.estimate.Countdown;
import dev.shunt.ledger.Checkpoint;
import dev.shunt.ledger.FillProgress;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.Ledger;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.ledger.SetAsides;
import dev.shunt.ledger.Step;
import dev.shunt.ledger.Stretch;
import dev.shunt.ledger.Twins;
import dev.shunt.protocol.EpochFailure;
import dev.shunt.protocol.EpochId;
import dev.shunt.protocol.EpochWork;
import dev.shunt.protocol.Interim;
import dev.shunt.protocol.Publication;
import dev.shunt.protocol.ToWorker;
import dev.shunt.protocol.ToWorker.EpochReport;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Cuts the log into epochs for one generation, has the crew compute each, and publishes those that reads may see. */
final class EpochDriver {
    private static final Logger LOG = LoggerFactory.getLogger(EpochDriver.class);

    private static final long MAX_EPOCH_BYTES = 32 << 20;
    private static final double PRESSURE_THAT_STOPS_FILLS = 0.7;

    private final LeaderTerm term;
    private final Roster roster;
    private final GenerationWorkers workers;
    private final Pace pace;
    private final EpochFailureHandler failures;
    private final CatchUps catchUps;
    private final WriteGap gap = new WriteGap();
    private final Checkpointer checkpoints;
    private final Rounds rounds;
    private final Stamper stamper;
    private final Handover handover;
    private final ScanProgress scans;
    private final DataflowSender dataflows;
    private final WriteWindow window;
    private final LargeLoadFeed loadFeed;
    private final LostRows.Marks scanMarks;
    private final Checkpoint from;

    private EpochId epoch;
    private CommitPoint point;
    private Optional<Stage> stage = Optional.empty();
    private Optional<BuildDriver> fills = Optional.empty();
    private List<MigrationBuild> builds = List.of();
    private boolean lacksABuild;
    private boolean unsent;
    private Optional<Twins> twins = Optional.empty();
    private Duration writesTakenAt;
    private Duration writesComputedAt;

    /** Until then a migration that is being admitted may begin at any moment. */
    private Duration startExpectedBy;

    /** Present while an epoch runs. */
    private Optional<Duration> epochStartedAt = Optional.empty();

    /** The input of an epoch without writes, as it was when the demand for one was last asked. */
    private Optional<Ledger.Work> idle = Optional.empty();

    private EpochsWait waitsFor = EpochsWait.WORKERS;
    private boolean busy = true;
    private boolean started;
    private boolean caughtUp;

    /** Whether the last to start has only such work as those before it had, so that its pages should be cached. */
    private boolean epochIsUsual;

    /** The time that a checkpoint's cut has taken since the last epoch ended. It waits for all leaders too. */
    private Duration lastCut = Duration.ZERO;

    /** The held migrations that the last epoch could serve. */
    private List<Long> served = List.of();

    /** Which dataflow is in force: that of a version, with the transitions of some migrations from it or back to it. */
    private record Stage(
            long version, Dataflow live, List<Transition> transitions, List<Transition> filling, SetAsides setAside) {
        static Stage of(Journal journal, SetAsides setAside) {
            return new Stage(
                    journal.live().number(),
                    journal.live().dataflow(),
                    journal.inTransition().stream().map(Transition::of).toList(),
                    journal.filling().stream().map(Transition::of).toList(),
                    setAside);
        }
    }

    private record Transition(long migration, boolean undoing) {
        static Transition of(RunningMigration running) {
            return new Transition(running.migration().id(), running.isUndoing());
        }
    }

    EpochDriver(
            LeaderTerm term,
            Roster roster,
            GenerationWorkers workers,
            Pace pace,
            EpochFailureHandler failures,
            CatchUps catchUps,
            Checkpoint from,
            LostRows.Marks scanMarks) {
        this.scanMarks = scanMarks;
        this.failures = failures;
        this.catchUps = catchUps;
        this.term = term;
        this.roster = roster;
        this.workers = workers;
        this.pace = pace;
        window = pace.window();
        scans = new ScanProgress(term, workers);
        checkpoints = new Checkpointer(term, roster, workers, window, catchUps, scans.window());
        rounds = new Rounds(term, workers);
        stamper = new Stamper(term);
        handover = new Handover(term.loop(), checkpoints, scans);
        dataflows = new DataflowSender(workers);
        loadFeed = new LargeLoadFeed(term, workers, pace);
        epoch = new EpochId(workers.generation().number(), 0);
        this.from = from;
        point = from.point();
        writesTakenAt = term.loop().now();
        writesComputedAt = writesTakenAt;
        startExpectedBy = writesTakenAt;
    }

    GenerationWorkers workers() {
        return workers;
    }

    void expect(Dataflow likely) {
        dataflows.announce(likely);
        startExpectedBy = term.loop().now().plus(StagesFirst.UNTIL_A_START);
    }

    CommitPoint servesFrom() {
        return loadFeed.servesFrom();
    }

    /** All members have opened their shards. */
    void start() {
        started = true;
        busy = false;
    }

    /** The point of the generation's {@linkplain EpochId#isOpening opening}, while all members have that and the log has all after it. */
    Optional<CommitPoint> opening() {
        return Optional.of(from.point())
                .filter(_ -> started && term.state().checkpoint().equals(from));
    }

    Handover handover() {
        return handover;
    }

    boolean hasBuilt(RunningMigration running) {
        return builds.stream().anyMatch(build -> build.isOf(running) && !build.hasWorkLeft());
    }

    /** A backfill has work to lose between its stages too, so only a recorded checkpoint of the whole build counts. */
    boolean isNotBuilding() {
        return term.state().journal().filling().stream()
                .allMatch(running -> running.progress().finished());
    }

    boolean checkpointsKeepUp() {
        return scans.window().checkpointsKeepUp(term.loop().now());
    }

    /** The nodes tell with each probe what the running epoch has cost them. */
    private void reviewRunningEpoch(Duration took) {
        var work = new TreeMap<NodeId, Optional<EpochWork>>();
        var told = new ArrayList<Optional<EpochWork>>();
        for (NodeId node : workers.nodes()) {
            Optional<ToWorker.Report> report =
                    Optional.ofNullable(roster.reports().get(node));
            Optional<EpochWork> own = report.flatMap(ToWorker.Report::work)
                    .filter(some -> some.epoch().equals(epoch));
            work.put(node, own);
            if (own.isPresent() || (report.isPresent() && term.shape().featureLevel() < EpochWork.LEVEL)) {
                told.add(own);
            }
        }
        EpochCost cost = EpochCost.of(took, told);
        window.epochHasCost(cost);
        failures.epochHasCost(cost);
        roster.epochRuns(lastCut.plus(took), work, epochIsUsual);
    }

    private Map<NodeId, Optional<EpochWork>> workIn(List<EpochReport> reports) {
        List<NodeId> nodes = workers.nodes();
        var work = new TreeMap<NodeId, Optional<EpochWork>>();
        for (int node = 0; node < nodes.size(); node++) {
            work.put(nodes.get(node), reports.get(node).work());
        }
        return work;
    }

    void review(boolean urgent) {
        checkpoints.tellWindowWhetherAnyIsPossible();
        checkpoints.tellRosterWhatSavesTake();
        roster.handoverHasTaken(handover.preparingFor());
        epochStartedAt.map(term.loop()::since).ifPresent(this::reviewRunningEpoch);
        if (caughtUp) {
            loadFeed.review(point);
        }
        rounds.review(point);
        NextStep step = NextStep.of(state(), () -> demand(urgent));
        waitsFor = EpochsWait.WORKERS;
        switch (step) {
            case NextStep.Wait(EpochsWait reason) -> waitsFor = reason;
            case NextStep.CutCheckpoint _ -> stampOrCut();
            case NextStep.RunWrites _ -> runWrites();
            case NextStep.RunBackfills _ ->
                run(idle.orElseThrow(), handover.amend(fills.orElseThrow().order()), true);
            case NextStep.RunEmpty _ -> run(idle.orElseThrow(), BuildOrder.NONE, true);
        }
    }

    EpochsWait waitsFor() {
        return waitsFor;
    }

    private NextStep.State state() {
        boolean between = !busy && !loadFeed.isFeeding();
        boolean handsOver = between && caughtUp && handover.pausesEpochs(hasBuildWork());
        return new NextStep.State(
                busy,
                loadFeed.isFeeding(),
                between && epoch.number() > 0 && checkpoints.isDue(stamper.wantsACheckpoint()),
                scans.isLogged(),
                handsOver,
                checkpoints.pressure() >= 1,
                checkpoints.isWorthWaitingFor());
    }

    private NextStep.Demand demand(boolean urgent) {
        idle = workOfUpTo(0);
        if (idle.isEmpty()) {
            return new NextStep.Demand(NextStep.Writes.NOT_DUE, false, false);
        }
        enter(idle.get());
        NextStep.Writes writes = NextStep.Writes.NOT_DUE;
        if (hasWrites() && areWritesDue(urgent)) {
            writes = leavesAGap() ? NextStep.Writes.IN_A_GAP : NextStep.Writes.DUE;
        }
        return new NextStep.Demand(
                writes,
                writes != NextStep.Writes.DUE
                        && hasBackfillsLeft()
                        && (handover.needsEpoch() || fills.orElseThrow().needsEpoch()),
                isRedefined() || stamper.wantsAnEpoch() || (isNotBuilding() && checkpoints.wantsAnEmptyEpoch()));
    }

    private void stampOrCut() {
        Optional<Ledger.Work> stamping = stamper.hasStampToGive() && !unsent
                ? workOfUpTo(0)
                        .filter(work -> stage.equals(Optional.of(Stage.of(work.journal(), work.setAside())))
                                && twins.equals(work.twins()))
                : Optional.empty();
        if (stamping.isPresent()) {
            run(stamping.get(), BuildOrder.NONE, true, Optional.of(stamper.take(epoch.generation())));
        } else {
            busy = true;
            stamper.cut();
            Duration now = term.loop().now();
            Runnable resume = () -> {
                busy = false;
                lastCut = term.loop().since(now);
            };
            checkpoints.cut(epoch, point, resume, rounds.checkpointCut());
        }
    }

    private boolean hasBackfillsLeft() {
        return wantsToFill() && hasBuildWork();
    }

    private boolean hasBuildWork() {
        return rounds.haveWorkAt(point) || builds.stream().anyMatch(build -> build.hasWorkAt(point));
    }

    /** Whether writes that are due wait for a migration to catch up. */
    private boolean leavesAGap() {
        List<MigrationBuild> wanting = builds.stream()
                .filter(build -> caughtUp && build.wantsAGapAt(point) && (build.isFilled() || wantsToFill()))
                .toList();
        boolean waits = !wanting.isEmpty() && gap.extendTo(term.loop().now());
        if (!waits && gap.isOpen()) {
            wanting.forEach(MigrationBuild::gapWasTooShort);
        }
        return waits;
    }

    private boolean isRedefined() {
        Journal journal = term.state().journal();
        return unsent
                || !stage.equals(Optional.of(Stage.of(journal, term.ledger().setAside())))
                || !served.equals(heldBy(journal));
    }

    private boolean areWritesDue(boolean urgent) {
        return urgent
                || term.ledger().loads().canAdvanceLoad()
                || !caughtUp
                || (wantsToFill() && builds.stream().anyMatch(build -> build.awaitsWritesAfter(point)))
                || ((hasGatheredEnough() || areLoadsDue() || window.hasAFullEpoch()) && !awaitsAStage());
    }

    private boolean awaitsAStage() {
        Optional<BuildDriver> building = fills.filter(_ -> hasBackfillsLeft());
        Duration now = term.loop().now();
        boolean isNear = building.map(BuildDriver::isAdvancing).orElse(now.compareTo(startExpectedBy) < 0);
        return (isNear
                        && !window.hasAFullEpoch()
                        && StagesFirst.letsWritesGather(
                                now.minus(writesTakenAt), now.minus(writesComputedAt), window.fill(now)))
                || building.filter(driver -> driver.goesBeforeWrites(pace.plainEpoch()))
                        .isPresent();
    }

    private boolean hasGatheredEnough() {
        Duration interval = EpochInterval.of(term.ledger().writes().rowsAfter(point), pace.plainEpoch());
        return term.loop().since(writesTakenAt).compareTo(interval) >= 0;
    }

    private boolean areLoadsDue() {
        return Math.min(
                        term.ledger().loads().unpublishedFiledRows(),
                        term.ledger().writes().rowsAfter(point))
                >= pace.loads().rowsWorthAnEpoch();
    }

    private void runWrites() {
        writesTakenAt = term.loop().now();
        gap.close(writesTakenAt);
        workOfUpTo(term.limits().epochRows()).ifPresent(work -> {
            enter(work);
            run(work, wantsToFill() ? handover.amend(fills.orElseThrow().order()) : BuildOrder.NONE, false);
        });
    }

    private boolean hasWrites() {
        return !point.covers(term.ledger().committed());
    }

    private Optional<Ledger.Work> workOfUpTo(long rows) {
        CommitPoint end = rows == 0 ? failures.latestEndAfter(point) : latestEnd();
        Optional<Ledger.Work> work = term.ledger().writes().workBetween(point, end, rows, MAX_EPOCH_BYTES);
        if (work.isEmpty()) {
            workers.fail("the log has been trimmed past it");
        }
        return work;
    }

    private CommitPoint latestEnd() {
        CommitPoint end = failures.latestEndAfter(point);
        return window.latestEndAfter(point).filter(end::covers).orElse(end);
    }

    /** Migration work waits during recovery, and while memory is short. */
    private boolean wantsToFill() {
        return (rounds.haveWorkAt(point) || !builds.stream().allMatch(MigrationBuild::isFilled))
                && caughtUp
                && !roster.anyIsTakingOver()
                && failures.allowsPiecesAt(point)
                && checkpoints.pressure() < PRESSURE_THAT_STOPS_FILLS;
    }

    private void run(Ledger.Work work, BuildOrder order, boolean forFills) {
        run(work, order, forFills, Optional.empty());
    }

    private void run(Ledger.Work work, BuildOrder wanted, boolean forFills, Optional<Stamp> stamp) {
        busy = true;
        List<MigrationBuild> missing = builds.stream()
                .filter(build -> build.missesEpoch(point, work.writes().end()))
                .toList();
        var behind = new TreeSet<>(rounds.waitingAt(point));
        missing.forEach(build -> behind.addAll(build.fallBehind()));
        BuildOrder order = wanted.leavingBehind(behind);
        fills.ifPresent(driver -> driver.epochStarted(order));
        scans.epochStarted(order);
        Duration startedAt = term.loop().now();
        epochStartedAt = Optional.of(startedAt);
        epoch = epoch.next();
        loadFeed.taken(work.writes());
        Optional<Supplier<byte[]>> dataflow =
                unsent || !twins.equals(work.twins()) ? Optional.of(dataflows.send(work.dataflow())) : Optional.empty();
        window.backfillsRun(hasBackfillsLeft());
        window.epochStarted(work.writes().end(), dataflow.isPresent());
        WriteWindow.Forecast forecast = forecastOf(work.writes());
        epochIsUsual = caughtUp && dataflow.isEmpty() && !work.writes().includesLoad() && !forecast.isUntried();
        Optional<Duration> allowance = failures.epochStarted(
                point,
                work.writes(),
                missing.stream().map(MigrationBuild::migration).toList(),
                forecast,
                !caughtUp);
        unsent = false;
        twins = work.twins();
        served = heldBy(work.journal());
        Consumer<List<EpochReport>> done = reports -> {
            Duration took = term.loop().since(startedAt);
            EpochCost cost =
                    EpochCost.of(took, reports.stream().map(EpochReport::work).toList());
            epochStartedAt = Optional.empty();
            roster.epochEnded(
                    lastCut.plus(took),
                    workIn(reports),
                    epochIsUsual,
                    work.writes().rows() > 0);
            lastCut = Duration.ZERO;
            failures.epochHasCost(cost);
            if (reports.getFirst().aborted().isPresent()) {
                LOG.info(
                        "{} was aborted after {} ms ({} of its own, {} allowed), at point {}: {}",
                        epoch,
                        took.toMillis(),
                        Math.round(1000 * cost.ownSeconds()),
                        allowance.map(time -> Long.toString(time.toMillis())).orElse("any"),
                        point.position(),
                        failureIn(reports));
                aborted(work, took, reports);
                return;
            }
            LOG.debug(
                    "{}: {} writes, {} rows changed, {} attached, {} ms, {} busy, {} of work",
                    epoch,
                    work.writes().rows(),
                    reports.stream()
                            .mapToLong(report -> report.outcome().rowsChanged())
                            .sum(),
                    order.agreed().computed().size(),
                    took.toMillis(),
                    Math.round(1000 * cost.busySeconds()),
                    Math.round(1000 * cost.workSeconds()));
            measure(took, cost, work, forFills, reports);
            finish(work, reports);
        };
        FileCopies copies = roster.files();
        WorkLimit limit = limitOf(work.writes(), allowance);
        workers.prepare(
                () -> EpochInput.of(
                        dataflow, work.writes(), workers.generation().leaders(), copies),
                input -> workers.run(
                        (node, fence) -> new ToWorker.RunEpoch(
                                fence,
                                epoch,
                                input.dataflow(),
                                input.writes().get(node),
                                work.writes().endsTransaction(),
                                order,
                                limit,
                                work.twins().map(Twins::load),
                                stamp),
                        done));
    }

    private WriteWindow.Forecast forecastOf(Stretch writes) {
        CommitPoint end =
                writes.endsTransaction() ? writes.end() : term.ledger().committed();
        return window.forecast(point, end, writes.rows(), term.loop().now());
    }

    private WorkLimit limitOf(Stretch writes, Optional<Duration> allowance) {
        double epochs = caughtUp ? 1 : window.epochsInTheReplay();
        WorkLimit limit = WorkLimit.of(
                        writes.rows(), (long) (epochs * term.limits().fanOutEntries()))
                .allowing(allowance);
        // An abort takes back writes, and not the dataflow. Twins that this epoch drops would be forked again with a
        // part of their load.
        boolean dropsTwins = writes.load().isEmpty() && term.ledger().isWithinLargeLoad(point);
        return term.shape().featureLevel() >= WorkLimit.ABORT_LEVEL && !dropsTwins ? limit.aborting() : limit;
    }

    /** Turns to the journal's dataflow, which the next epoch brings to the workers. */
    private void enter(Ledger.Work work) {
        Journal journal = work.journal();
        Optional<Stage> next = Optional.of(Stage.of(journal, work.setAside()));
        Set<Integer> roundsBefore = rounds.numbers();
        if (!next.equals(stage) || !rounds.follows(work.loadRound())) {
            rounds.follow(work);
        }
        if (lacksABuild
                || !roundsBefore.equals(rounds.numbers())
                || !stage.map(Stage::filling).equals(next.map(Stage::filling))) {
            followBuildsOf(journal);
        }
        if (next.equals(stage)) {
            return;
        }
        if (stage.isPresent()) {
            pace.loads().forget();
            window.dataflowChanged(
                    work.dataflow().storesById()::containsKey, term.loop().now());
        }
        stage = next;
        unsent = true;
    }

    private void followBuildsOf(Journal journal) {
        lacksABuild = false;
        builds = journal.filling().stream().map(this::buildOf).toList();
        fills = builds.isEmpty() && rounds.numbers().isEmpty()
                ? Optional.empty()
                : Optional.of(new BuildDriver(term, workers, builds, rounds.numbers(), scans.ranges()));
    }

    /** One that is under way does not notice other migrations begin and end. */
    private MigrationBuild buildOf(RunningMigration running) {
        return builds.stream()
                .filter(build -> build.isOf(running))
                .findFirst()
                .orElseGet(() -> new MigrationBuild(running, term.ledger().committed(), scanMarks, catchUps));
    }

    /** The epoch counts as one without writes that is not published. The next waits until the log has the remedy. */
    private void aborted(Ledger.Work work, Duration took, List<EpochReport> reports) {
        window.takeBackTo(point);
        pace.meter().skipEpoch(term.loop().now());
        countWork(took, true, false, reports);
        stamper.epochEnded(work, reports, List.of(), false);
        trackBuilds(reports, _ -> false, List.of());
        var abort = new Step.Abort(epoch.generation(), point);
        workers.await(
                failures.epochAborted(failureIn(reports), new EpochFailureHandler.Aborted(abort, this::unfinish)),
                () -> busy = false);
    }

    private static EpochFailure failureIn(List<EpochReport> reports) {
        return reports.stream()
                .flatMap(report -> report.failure().stream())
                .reduce(EpochFailure::and)
                .orElseThrow();
    }

    /** A build that was found complete is followed anew from the next epoch on, as a new generation would. */
    private void unfinish(long migration) {
        checkpoints.unfinish(migration);
        builds = builds.stream()
                .filter(build -> build.migration() != migration || build.mayMissEpochs())
                .toList();
        lacksABuild = true;
    }

    private void finish(Ledger.Work work, List<EpochReport> reports) {
        Stretch writes = work.writes();
        point = writes.end();
        this.failures.epochEnded();
        busy = false;
        List<EpochOutcome> outcomes = reports.stream().map(EpochReport::outcome).toList();
        List<RowFailure> failures = oneForEachCheck(outcomes).stream()
                .filter(failure -> !work.setAside().isBehind(failure.check()))
                .toList();
        boolean publishable = writes.endsTransaction()
                && reachesFrontier(work.journal(), writes.load().isPresent());
        stamper.epochEnded(work, reports, failures, publishable);
        trackBuilds(
                reports,
                build -> publishable
                        && (writes.load().isEmpty()
                                || work.twins()
                                        .filter(some -> !some.reach(build.footprint()))
                                        .isPresent()),
                failures.stream()
                        .filter(failure -> !StoreId.isTwin(failure.check()))
                        .toList());
        if (publishable
                && (writes.load().isEmpty() || !caughtUp || stamper.wantsACheckpoint() || loadFeed.needsInterim())) {
            caughtUp = true;
            List<SetAside> setAside = work.setAside().published(work.journal());
            var publication = new Publication(
                    epoch,
                    point,
                    work.journal().live().number(),
                    work.twins().map(some -> some.asRead(failures)).orElse(failures),
                    work.journal().freeze().map(this::revised),
                    served,
                    builds.stream()
                            .filter(MigrationBuild::isComplete)
                            .map(MigrationBuild::migration)
                            .toList(),
                    setAside);
            long now = term.loop().wallMillis();
            workers.record(
                    writes.load()
                            .<Step>map(load -> new Step.PublishInterim(
                                    Interim.of(
                                            publication,
                                            load,
                                            work.readableDataflows(),
                                            work.twins().map(Twins::byOrigin).orElse(Map.of())),
                                    now))
                            .orElseGet(() -> new Step.Publish(publication, now)),
                    () -> {});
        }
    }

    /** A replay that has come to the point of a freeze is still short of a frontier that has the freeze. */
    private boolean reachesFrontier(Journal journal, boolean interim) {
        Publication frontier = interim ? term.ledger().latest() : term.state().published();
        Journal now = term.state().journal();
        // A freeze that has gone without a swap was that of a rebuild which begins again, and no epoch will have it.
        boolean swappedSince =
                journal.live().number() == frontier.version() && now.live().number() != frontier.version();
        boolean shortOfFreeze = frontier.freeze().isPresent()
                && journal.freeze().isEmpty()
                && (swappedSince || now.freeze().isPresent());
        return point.covers(frontier.point()) && !shortOfFreeze;
    }

    private Freeze revised(Freeze freeze) {
        Countdown countdown = builds.stream()
                .flatMap(build -> build.countdown().stream())
                .findFirst()
                .orElseThrow();
        return (served.isEmpty() ? freeze : freeze.alsoInHeldSchema())
                .dueAt(countdown.dueAtMillis(term.loop().wallMillis()));
    }

    private void measure(Duration took, EpochCost cost, Ledger.Work work, boolean forFills, List<EpochReport> reports) {
        Stretch writes = work.writes();
        countWork(took, forFills, writes.includesLoad(), reports);
        if (!forFills) {
            pace.observe(took, cost, work);
            writesComputedAt = term.loop().now();
        }
        if (work.loadRound().isEmpty()) {
            loadFeed.computed(writes, cost, reports);
        }
        window.epochEnded(writes, cost);
        if (caughtUp && fills.isEmpty() && !writes.includesLoad()) {
            pace.meter()
                    .countEpoch(
                            term.loop().now(),
                            took,
                            writes.rows(),
                            reports.stream().map(EpochReport::rowsWritten).toList());
        } else {
            pace.meter().skipEpoch(term.loop().now());
        }
    }

    private void countWork(Duration took, boolean forFills, boolean ofLoads, List<EpochReport> reports) {
        checkpoints.worked(
                took,
                forFills,
                ofLoads,
                reports.stream().mapToDouble(EpochReport::unsavedPressure).max().orElse(0));
        fills.ifPresent(driver -> driver.epochEnded(reports, !forFills));
        if (fills.filter(BuildDriver::hasFinishedAStep).isPresent()) {
            checkpoints.stepFinished();
            scans.window().stepFinished();
        }
    }

    private void trackBuilds(List<EpochReport> reports, Predicate<MigrationBuild> isWhole, List<RowFailure> failures) {
        scans.epochEnded(reports);
        if (rounds.epochEnded(reports)) {
            checkpoints.stepFinished();
        }
        for (MigrationBuild build : builds) {
            FillProgress progress = build.after(
                    reports,
                    Optional.of(point).filter(_ -> isWhole.test(build)),
                    term.state().journal().live(),
                    failures,
                    reason -> workers.attempt(new Step.RollBack(
                            build.migration(), reason, term.loop().wallMillis())));
            checkpoints.progressed(scans.log(progress, build.fills()));
        }
    }

    /** One that was built too late for the twins of a large load is served only after that. */
    private List<Long> heldBy(Journal journal) {
        return journal.held().stream()
                .filter(held -> !term.ledger().loads().lacksTwins(held.migration()))
                .map(held -> held.migration().id())
                .toList();
    }

    private static List<RowFailure> oneForEachCheck(List<EpochOutcome> outcomes) {
        var failures = new LinkedHashMap<StoreId, RowFailure>();
        outcomes.forEach(
                outcome -> outcome.failures().forEach(failure -> failures.putIfAbsent(failure.check(), failure)));
        return List.copyOf(failures.values());
    }
}
