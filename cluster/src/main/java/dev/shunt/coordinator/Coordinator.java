package dev.shunt.coordinator;

import dev.shunt.coordinator.command.Administration;
import dev.shunt.coordinator.command.Imports;
import dev.shunt.coordinator.command.Membership;
import dev.shunt.coordinator.command.Monitor;
import dev.shunt.coordinator.command.SurvivingUsers;
import dev.shunt.coordinator.command.Upgrades;
import dev.shunt.coordinator.epoch.Generations;
import dev.shunt.coordinator.epoch.Pace;
import dev.shunt.coordinator.epoch.SemanticsKeeper;
import dev.shunt.coordinator.migration.AdmissionMeans;
import dev.shunt.coordinator.migration.Admissions;
import dev.shunt.coordinator.migration.AlternativePlans;
import dev.shunt.coordinator.migration.BulkFallback;
import dev.shunt.coordinator.migration.Explanations;
import dev.shunt.coordinator.migration.HorizonKeeper;
import dev.shunt.coordinator.migration.LateRehearsals;
import dev.shunt.coordinator.migration.MigrationIntake;
import dev.shunt.coordinator.migration.Migrations;
import dev.shunt.coordinator.migration.PlanningAhead;
import dev.shunt.coordinator.migration.QueueRunner;
import dev.shunt.coordinator.migration.Replanning;
import dev.shunt.coordinator.migration.RetentionTimer;
import dev.shunt.coordinator.migration.SetAsideRebuilds;
import dev.shunt.coordinator.migration.SpotChecks;
import dev.shunt.coordinator.migration.Starter;
import dev.shunt.coordinator.migration.Surveyor;
import dev.shunt.coordinator.placement.FileKeeper;
import dev.shunt.coordinator.placement.LeadKeeper;
import dev.shunt.coordinator.placement.Prober;
import dev.shunt.coordinator.placement.ReplicaKeeper;
import dev.shunt.coordinator.placement.VoterKeeper;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Roster;
import dev.shunt.coordinator.term.Surroundings;
import dev.shunt.coordinator.traffic.Decision;
import dev.shunt.coordinator.traffic.DeleteLocks;
import dev.shunt.coordinator.traffic.Layouts;
import dev.shunt.coordinator.traffic.LoadKeeper;
import dev.shunt.coordinator.traffic.PendingWrites;
import dev.shunt.coordinator.traffic.ReadPoints;
import dev.shunt.coordinator.traffic.RowTurns;
import dev.shunt.coordinator.traffic.WriteIntake;
import dev.shunt.database.CommitPoint;
import dev.shunt.health.Throughput;
import dev.shunt.ledger.Import;
import dev.shunt.protocol.KeysRead;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.protocol.VersionReader;
import dev.shunt.protocol.WritePart;
import dev.shunt.protocol.WriteResult;
import dev.shunt.security.Users;
import dev.shunt.topology.NodeId;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Instant;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** The coordinator of one term. After anything has happened, each of its parts gets to take its next step. */
final class Coordinator {

    private final LeaderTerm term;
    private final Roster roster;
    private final Prober prober;
    private final ReplicaKeeper replicas;
    private final FileKeeper files;
    private final VoterKeeper voters;
    private final LeadKeeper lead;
    private final Membership membership;
    private final SurvivingUsers survivingUsers;
    private final Pace pace;
    private final SemanticsKeeper semantics;
    private final Generations generations;
    private final WriteIntake writes;
    private final DeleteLocks locks;
    private final LoadKeeper loads;
    private final ReadPoints reads;
    private final PendingWrites pending;
    private final RowTurns turns;
    private final Layouts layouts;
    private final PlanningAhead planningAhead;
    private final Migrations migrations;
    private final QueueRunner queue;
    private final SetAsideRebuilds rebuilds;
    private final Replanning replanning;
    private final HorizonKeeper horizons;
    private final BulkFallback fallback;
    private final RetentionTimer retention;
    private final Monitor monitor;
    private final Upgrades upgrades;
    private final Imports imports;
    private final Administration administration;

    Coordinator(long number, Surroundings surroundings, Optional<VersionReader> reader) {
        term = new LeaderTerm(number, surroundings, this::review);
        roster = new Roster(term);
        replicas = new ReplicaKeeper(term, roster);
        files = new FileKeeper(term, roster);
        pace = new Pace(term);
        layouts = new Layouts(term, surroundings.background());
        semantics = new SemanticsKeeper(term, roster);
        lead = new LeadKeeper(term, roster);
        generations = new Generations(term, roster, pace, semantics, lead);
        prober = new Prober(term, roster, generations::mayStop, generations::prospectsOf);
        loads = new LoadKeeper(term, roster, pace);
        writes = new WriteIntake(term, roster, pace, generations, loads);
        locks = new DeleteLocks(term, roster, writes);
        reads = new ReadPoints(term, generations, writes::acknowledged, this::outdatedViews);
        pending = new PendingWrites(term, roster, reads, writes.lockedKeys());
        turns = new RowTurns(term.loop()::now);
        var surveyor = new Surveyor(term, roster, pace.meter());
        var rehearsals = new LateRehearsals(term, surroundings.planner());
        var means = new AdmissionMeans(
                term, surveyor, surroundings.planner(), rehearsals, generations::expect, surroundings.elastic());
        planningAhead = new PlanningAhead(means);
        var admissions = new Admissions(means, planningAhead);
        var alternatives = new AlternativePlans(means);
        migrations = new Migrations(
                term,
                generations,
                new SpotChecks(term, surroundings.planner(), rehearsals, surveyor, reader),
                surroundings.planner());
        var starter = new Starter(term);
        queue = new QueueRunner(term, admissions, starter, semantics);
        var intake = new MigrationIntake(term, admissions, starter, migrations);
        rebuilds = new SetAsideRebuilds(term, semantics, admissions, intake::apply);
        horizons = new HorizonKeeper(term, intake::apply);
        replanning = new Replanning(term, semantics, intake::apply);
        fallback = new BulkFallback(term, generations, alternatives, starter);
        retention = new RetentionTimer(term);
        monitor = new Monitor(term, roster, generations, pace, writes::status, this::outdatedViews);
        voters = new VoterKeeper(term, roster);
        survivingUsers = new SurvivingUsers(term);
        membership = new Membership(term, roster, replicas, generations);
        upgrades = new Upgrades(term, roster, semantics);
        imports = new Imports(term);
        administration = new Administration(
                term,
                intake,
                migrations,
                new Explanations(term, admissions, alternatives, surveyor, surroundings.elastic()),
                membership,
                upgrades,
                monitor);
    }

    private Set<String> outdatedViews() {
        return replanning.outdatedViews();
    }

    void start() {
        prober.review();
        tick();
    }

    void heard(NodeId node, Throughput throughput) {
        roster.heard(node, throughput);
    }

    void stop() {
        term.end();
        term.sources().stop();
        term.sinks().stop();
        locks.refuseAll();
        turns.refuseAll();
        writes.refuseAll();
        reads.refuseAll();
        migrations.refuseAll();
    }

    CompletableFuture<WriteResult> write(WritePart part, BooleanSupplier isLeased) {
        CompletableFuture<Decision> result = locks.submit(part, isLeased);
        turns.committing(part).ifPresent(end -> term.loop().await(result, _ -> end.run(), _ -> end.run()));
        return result.thenCompose(Decision::answer);
    }

    Imports imports() {
        return imports;
    }

    DeleteLocks locks() {
        return locks;
    }

    CompletableFuture<ToCoordinator.RecentWrites> recentWrites(ToCoordinator.FindWrites request) {
        loads.expectReadingWrites();
        return writes.recentWrites(request);
    }

    CompletableFuture<Boolean> reserve(ToCoordinator.Reserve request) {
        return locks.reserve(request, loads);
    }

    CompletableFuture<Boolean> isLoading(CommitPoint point) {
        if (!term.ledger().committed().covers(point)) {
            throw LeaderTerm.notCoordinator();
        }
        return CompletableFuture.completedFuture(term.ledger().loads().isUnpublishedLargeLoad(point));
    }

    CompletableFuture<Boolean> isAwaited(CommitPoint from) {
        return CompletableFuture.completedFuture(loads.isAwaited(from));
    }

    CompletableFuture<ToCoordinator.Routes> route(ToCoordinator.FindRoutes request) {
        return loads.route(request);
    }

    CompletableFuture<ToCoordinator.Frontier> frontier(ToCoordinator.FindFrontier request) {
        if (request.forWriting()) {
            loads.expectReadingWrites();
        }
        return reads.find(request);
    }

    CompletableFuture<ToCoordinator.Pending> pending(ToCoordinator.FindPending request) {
        loads.expectReadingWrites();
        return request.locks()
                .map(wanted -> locks.lock(wanted).thenCompose(_ -> pending.find(request)))
                .orElseGet(() -> pending.find(request));
    }

    CompletableFuture<ToCoordinator.PendingChanges> pendingRows(ToCoordinator.FindRows request) {
        loads.expectReadingWrites();
        return request.turnOf()
                .map(gateway -> turns.take(
                                new ToCoordinator.Turn(gateway, request.keys().hashes()[0]))
                        .thenCompose(_ -> pending.findRows(request.keys())))
                .orElseGet(() -> pending.findRows(request.keys()));
    }

    CompletableFuture<Boolean> mayHaveBeenReplaced(KeysRead counted) {
        return pending.mayHaveBeenReplaced(counted);
    }

    CompletableFuture<Void> endTurn(ToCoordinator.Turn turn) {
        turns.end(turn);
        return CompletableFuture.completedFuture(null);
    }

    CompletableFuture<Long> readableVersion() {
        imports.require(Import.Stage.OVER);
        return term.log().confirmLead(term.number()).handle((_, failure) -> {
            if (failure != null) {
                throw LeaderTerm.notCoordinator();
            }
            return term.ledger().readable().version();
        });
    }

    CompletableFuture<byte[]> layout(ToCoordinator.UpdateLayout request) {
        // No client can read or write without one.
        imports.require(Import.Stage.OVER);
        return layouts.encoded(request);
    }

    public CompletableFuture<ToCoordinator.Sources> sources(long version) {
        return CompletableFuture.completedFuture(
                new ToCoordinator.Sources(layouts.graph(version).sources()));
    }

    CompletableFuture<ToCoordinator.SourceOffsets> sourceOffsetsAt(CommitPoint point) {
        return CompletableFuture.completedFuture(term.ledger()
                .sourceOffsetsAt(point)
                .map(ToCoordinator.SourceOffsets::new)
                .orElseThrow(
                        () -> new SqlException(SqlState.SERIALIZATION_FAILURE, "a checkpoint has passed the point")));
    }

    /** A coordinator that wakes from a pause does not know yet that its successor has changed them. */
    CompletableFuture<Users> users() {
        imports.require(Import.Stage.RUNNING);
        return survivingUsers
                .adopted()
                .thenCompose(_ -> term.log().confirmLead(term.number()))
                .handle((_, failure) -> {
                    if (failure != null) {
                        throw LeaderTerm.notCoordinator();
                    }
                    return term.state().users();
                });
    }

    CompletableFuture<ToCoordinator.Answer> administer(ToCoordinator.Command command, BooleanSupplier isLeased) {
        imports.require(Import.Stage.OVER);
        return administration.run(command, isLeased);
    }

    /** Safe from any thread. */
    Optional<Instant> confirmedTime() {
        return term.clock().confirmedTime();
    }

    private void tick() {
        if (!term.hasEnded()) {
            term.wake();
            term.clock().review();
            locks.review();
            turns.review();
            pending.review();
            if (imports.hasReached(Import.Stage.OVER)) {
                term.sources().keepTime(term.clock()::time, locks::heldAmong);
                term.sources().review();
                term.sinks().review();
            }
            term.loop().schedule(LeaderTerm.TICK, this::tick);
        }
    }

    private void review() {
        if (!imports.hasReached(Import.Stage.RUNNING)) {
            return;
        }
        pace.meter().committed(term.loop().now(), term.ledger().committed());
        prober.review();
        roster.review();
        lead.review();
        replicas.review();
        files.review();
        voters.review();
        membership.review();
        upgrades.review();
        semantics.review();
        if (imports.hasReached(Import.Stage.OVER)) {
            if (semantics.isAdopted()) {
                migrations.review(term.state().journal());
                queue.review();
            }
            rebuilds.review(generations.isServing());
            replanning.review(generations.isServing());
            horizons.review(generations.isServing());
        }
        fallback.review();
        retention.review(writes.heldFor());
        planningAhead.review();
        layouts.review();
        monitor.review();
        generations.review(reads.isWaitingForWrites()
                || writes.isWaitingForAnEpoch()
                || term.cutOver().wantsAnEpoch());
        writes.review();
        loads.review();
        reads.review();
    }
}
