package dev.shunt.simulation;

import static dev.shunt.testing.BrokenPromise.promised;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.Budget;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.change.PlanOptions;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.guard.StoreFailure;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.Step;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.model.Put;
import dev.shunt.simulation.world.NodeProcess;
import dev.shunt.simulation.world.Observer;
import dev.shunt.simulation.world.World;
import dev.shunt.storage.StorageException;
import dev.shunt.testing.BrokenPromise;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What becomes of a migration whose backfill is too much for a node, and of one that merely waits for a long epoch. */
class OverrunTest {
    private final List<Step> steps = new ArrayList<>();
    private Rehearsal rehearsal;
    private SimulatedCluster cluster;
    private World world;
    private ToWorker.RunEpoch running;
    private boolean hasWrites;

    @Test
    void aPatchThatCannotBeComputedIsBuiltAnew() {
        start(Setup.steady());
        stopTraffic();
        failBackfills(this::isFork);

        assertThat(rehearsal.migrate(Change.FORK.target()).phase()).isEqualTo(Phase.DONE);

        assertThat(steps).filteredOn(Step.Replan.class::isInstance).hasSize(1);
        Calm.settle(cluster, CompletableFuture.completedFuture(null));
    }

    @Test
    void itIsNotGivenUpOnTheEstimateOfThat() {
        start(Setup.steady());
        stopTraffic();
        failBackfills(this::isFork);
        MigrationReport begun =
                rehearsal.await(cluster.operator.begin(Change.FORK.target())).orElseThrow();
        rehearsal.enlargeSamples(_ -> true, 1e22);

        assertThat(rehearsal.await(cluster.operator.follow(begun)).phase()).isEqualTo(Phase.DONE);

        assertThat(steps).filteredOn(Step.Replan.class::isInstance).hasSize(1);
    }

    @Test
    void aPatchThatIsBuiltInBulkKeepsToItsBudget() {
        start(Setup.steady());
        stopTraffic();
        long windowMillis =
                (long) Math.ceil(1000 * beginThePatch(60_000).estimate().upperSeconds());
        start(Setup.steady());
        stopTraffic();
        failBackfills(this::isFork);

        MigrationReport begun = beginThePatch(windowMillis);
        rehearsal.enlargeSamples(_ -> true, 1e6);
        MigrationReport ended = rehearsal.await(cluster.operator.follow(begun));

        assertThat(1000 * ended.estimate().upperSeconds())
                .as("the bound on the milliseconds of the plan that was carried out")
                .isLessThanOrEqualTo(windowMillis);
    }

    @Test
    void aWindowMustHoldThePatchAndTheBuildThatMayFollowIt() {
        start(Setup.steady());
        stopTraffic();
        double alone = rehearsal
                .await(cluster.operator.begin(Change.FORK.target()))
                .orElseThrow()
                .estimate()
                .upperSeconds();
        start(Setup.steady());
        stopTraffic();

        assertThat(beginThePatch(60_000).estimate().upperSeconds()).isGreaterThan(alone + 1);
        assertThat(rehearsal.migration().plan().transition().forks()).isPositive();
    }

    @Test
    void oneThatHoldsOnlyTheBuildGetsThatAtOnce() {
        start(Setup.steady());
        stopTraffic();
        long forBoth = (long) (1000 * beginThePatch(60_000).estimate().upperSeconds());
        start(Setup.steady());
        stopTraffic();

        MigrationReport ended = rehearsal.await(cluster.operator.follow(beginThePatch(forBoth - 100)));

        assertThat(ended.phase()).isEqualTo(Phase.DONE);
        assertThat(rehearsal.migration().plan().transition().forks()).isZero();
        Calm.settle(cluster, CompletableFuture.completedFuture(null));
    }

    @Test
    @ExpectedToFail(
            value =
                    "A patch of groups alone is admitted under a window that cannot hold the build which follows its failure",
            withExceptions = BrokenPromise.class)
    void soMustTheWindowOfAPatchOfGroupsAlone() {
        double alone = boundOfAPatchOfGroups(Budget.UNLIMITED);
        double withAWindow = boundOfAPatchOfGroups(
                new Budget(Optional.of(60_000L), Optional.empty(), Optional.empty(), Optional.empty()));

        promised(() -> assertThat(withAWindow).isGreaterThan(alone + 1));
    }

    /** The patch then fails, and its view is built anew. */
    private double boundOfAPatchOfGroups(Budget budget) {
        start(Setup.steady());
        stopTraffic();
        String view =
                "CREATE MATERIALIZED VIEW lots AS SELECT id %% 7 AS lot, count(*) AS n FROM orders WHERE id > %d GROUP BY 1;";
        List<SourceFile> before = List.of(new SourceFile("lots.sql", view.formatted(1)));
        List<SourceFile> after = List.of(new SourceFile("lots.sql", view.formatted(9)));
        var options = new PlanOptions(false, false, true, Optional.of(budget));
        rehearsal.await(cluster.operator
                .offerEdit(List.of(), before, options)
                .thenCompose(reply -> cluster.operator.follow(reply.migration().orElseThrow())));
        failBackfills(this::isFork);
        steps.clear();

        MigrationReport begun = rehearsal
                .await(cluster.operator.offerEdit(before, after, options))
                .migration()
                .orElseThrow();

        assertThat(rehearsal.await(cluster.operator.follow(begun)).phase()).isEqualTo(Phase.DONE);
        assertThat(steps).filteredOn(Step.Replan.class::isInstance).hasSize(1);
        return begun.estimate().upperSeconds();
    }

    private MigrationReport beginThePatch(long windowMillis) {
        var budget = new Budget(Optional.of(windowMillis), Optional.empty(), Optional.empty(), Optional.empty());
        return rehearsal
                .await(cluster.operator.begin(
                        Change.FORK.target(), new PlanOptions(false, false, true, Optional.of(budget))))
                .orElseThrow();
    }

    @Test
    @ExpectedToFail(
            value = "An admitted change is rolled back if one row is too much for a node",
            withExceptions = BrokenPromise.class)
    void anAdmittedChangeIsNotAbandonedForOneRow() {
        start(Setup.steady());
        stopTraffic();
        failBackfills(this::isBuilt);

        MigrationReport begun =
                rehearsal.await(cluster.operator.begin(Change.GREEN.target())).orElseThrow();
        // Or the audit would end the run at the rollback.
        cluster.audits.migrations().cancelling(begun.id());
        MigrationReport ended = rehearsal.await(cluster.operator.follow(begun));

        promised(() -> assertThat(ended.phase()).as(ended.detail()).isNotEqualTo(Phase.ROLLED_BACK));
    }

    @Test
    void aViewWhoseRebuildPassesTheLimitFailsAndSaysWhy() {
        start(Setup.steady());
        stopTraffic();
        cluster.audits.migrations().expectSetAside(SetAside.Cause.HEAVY_WRITE, SetAside.Cause.TOO_LARGE);
        int heavy = storeOf("by_customer");

        overwhelm(space -> space == heavy);
        failBackfills(space -> space == heavy || isBuilt(space));
        rehearsal.await(rehearsal.write(List.of(new Put("orders", 1_000, List.of(1, 90, 2), 1))));
        world.runFor(Duration.ofSeconds(15));

        assertThat(rehearsal.await(cluster.operator.status()).setAside())
                .singleElement()
                .satisfies(group -> {
                    assertThat(group.failed()).isTrue();
                    assertThat(group.reason()).contains("cannot be built again");
                });
    }

    /** A rebuild that began before would have to take the same write as a change. From level 6 on the view catches up instead. */
    @Test
    void aRebuildWaitsUntilTheHeavyWriteHasBeenComputed() {
        start(Setup.steady().atFeatureLevel(5));
        stopTraffic();
        cluster.audits.migrations().expectSetAside(SetAside.Cause.HEAVY_WRITE);
        int heavy = storeOf("by_customer");
        var armed = new AtomicBoolean();
        overwhelm(space -> space == heavy
                && armed.get()
                && cluster.log.witness().setAside().all().isEmpty());
        var unpublishedAtBegin = new ArrayList<Long>();
        world.watch(new Observer() {
            @Override
            public void handling(NodeProcess receiver, Object request, CompletableFuture<?> reply) {
                if (request instanceof ToWorker.RunEpoch
                        && !cluster.log.witness().setAside().all().isEmpty()) {
                    boolean plans = cluster.log.leader().orElseThrow().equals(receiver.node());
                    receiver.delayTasks(hasWrites && !plans ? Duration.ofSeconds(1) : Duration.ZERO);
                }
            }

            @Override
            public void committed(Commit commit) {
                if (commit.entry().step() instanceof Step.BeginMigration) {
                    unpublishedAtBegin.add(commit.end().position()
                            - commit.after().published().point().position());
                }
            }
        });
        // The replay then publishes this write's point before it comes to the heavy one.
        rehearsal.await(rehearsal.write(List.of(new Put("orders", 1_001, List.of(1, 90, 2), 1))));
        world.runUntil(
                "its publication",
                Calm.PATIENCE,
                () -> cluster.state()
                        .published()
                        .point()
                        .covers(cluster.log.witness().committed()));
        armed.set(true);
        rehearsal.await(rehearsal.write(List.of(new Put("orders", 1_000, List.of(1, 90, 2), 1))));
        world.runFor(Duration.ofSeconds(30));

        assertThat(unpublishedAtBegin).containsExactly(0L);
    }

    /** The simulated nodes count no bytes, so only what they leave behind can end this. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void aViewThatKillsNodesIsSetAsideAndReturns(long seed) {
        start(seed, Setup.steady());
        stopTraffic();
        cluster.audits.migrations().expectSetAside(SetAside.Cause.HEAVY_WRITE);
        // Only the next write is fatal, so none of the earlier ones may be replayed.
        world.runUntil(
                "a checkpoint of all writes",
                Calm.PATIENCE,
                () -> cluster.state()
                        .checkpoint()
                        .point()
                        .covers(cluster.log.witness().committed()));
        killNodesInAViewForAMinute();

        assertThat(steps)
                .filteredOn(Step.SetAsideStores.class::isInstance)
                .singleElement()
                .asString()
                .contains("ran out of memory twice");
        assertThat(cluster.log.witness().setAside().all()).isEmpty();
        Calm.settle(cluster, CompletableFuture.completedFuture(null));
    }

    /** About one seed in ten shows it. */
    @Test
    void soDoesOneThatKillsThemInTheReplayOfEarlierWrites() {
        for (long seed = 1; seed <= 100; seed++) {
            start(seed, Setup.steady());
            stopTraffic();
            cluster.audits.migrations().expectSetAside(SetAside.Cause.HEAVY_WRITE);
            killNodesInAViewForAMinute();

            assertThat(cluster.log.witness().setAside().all())
                    .as("seed " + seed)
                    .isEmpty();
        }
    }

    private void killNodesInAViewForAMinute() {
        int fatal = storeOf("by_customer");
        var dying = new HashSet<NodeId>();
        world.watch(new Observer() {
            @Override
            public void writing(int space) {
                if (space == fatal) {
                    NodeId node = cluster.nodes().stream()
                            .filter(each -> cluster.trailOf(each).isComputing())
                            .findFirst()
                            .orElseThrow();
                    if (dying.add(node)) {
                        cluster.trailOf(node)
                                .runOutOfMemory(cluster.member(node)
                                        .client()
                                        .gateway()
                                        .loop()
                                        .wallMillis());
                        world.after(Duration.ZERO, () -> cluster.crash(node));
                        world.after(Duration.ofSeconds(2), () -> {
                            dying.remove(node);
                            cluster.revive(node);
                        });
                    }
                    throw new StorageException("the node is dead");
                }
            }
        });
        rehearsal.await(rehearsal.write(List.of(new Put("orders", 1_000, List.of(1, 90, 2), 1))));
        world.runFor(Duration.ofSeconds(60));
    }

    /** The audit fails the run if any view is set aside. */
    @Test
    void aLongEpochBlamesNoView() {
        start(Setup.steady());
        stopTraffic();
        MigrationReport begun =
                rehearsal.await(cluster.operator.begin(Change.GREEN.target())).orElseThrow();
        var delayed = new AtomicBoolean();
        world.watch(new Observer() {
            @Override
            public void handling(NodeProcess receiver, Object request, CompletableFuture<?> reply) {
                if (request instanceof ToWorker.RunEpoch && !delayed.getAndSet(true)) {
                    receiver.delayTasks(Duration.ofSeconds(40));
                    world.after(Duration.ofSeconds(1), () -> receiver.delayTasks(Duration.ZERO));
                }
            }
        });

        world.runFor(Duration.ofSeconds(2));
        var _ = cluster.operator.writeSome(cluster.rows);
        world.runFor(Duration.ofSeconds(33));
        assertThat(rehearsal.await(cluster.operator.status()).healthy()).isFalse();

        MigrationReport ended = world.await("the migration", Duration.ofMinutes(3), cluster.operator.follow(begun));

        assertThat(ended.phase()).isEqualTo(Phase.DONE);
    }

    private void start(Setup setup) {
        start(1, setup);
    }

    private void start(long seed, Setup setup) {
        rehearsal = new Rehearsal(seed, setup, Definition.PLAIN);
        cluster = rehearsal.cluster;
        world = rehearsal.world;
        world.watch(new Observer() {
            @Override
            public void handling(NodeProcess receiver, Object request, CompletableFuture<?> reply) {
                if (request instanceof ToWorker.RunEpoch order) {
                    running = order;
                    hasWrites = order.limit().ordinarySteps() > 0;
                }
            }

            @Override
            public void committed(Commit commit) {
                if (commit.verdict().applied()) {
                    steps.add(commit.entry().step());
                }
            }
        });
    }

    private int storeOf(String view) {
        return cluster.state()
                .journal()
                .live()
                .catalog()
                .relations()
                .get(view)
                .stores()
                .findFirst()
                .orElseThrow()
                .number();
    }

    private void stopTraffic() {
        cluster.traffic.stop();
        world.runFor(Duration.ofSeconds(5));
    }

    private boolean isFork(int space) {
        return cluster.state().journal().dataflow().storesById().get(new StoreId(space))
                        instanceof Store.Derived derived
                && derived.forkOf().isPresent();
    }

    private boolean isBuilt(int space) {
        Journal journal = cluster.state().journal();
        var store = new StoreId(space);
        return journal.dataflow().storesById().containsKey(store)
                && !journal.live().dataflow().storesById().containsKey(store);
    }

    /** With no traffic, only their backfills write to them. */
    private void failBackfills(IntPredicate stores) {
        world.watch(new Observer() {
            @Override
            public void writing(int space) {
                if (stores.test(space)) {
                    throw StoreFailure.indivisible(List.of(new StoreId(space)), "it changes too many of its rows");
                }
            }
        });
    }

    private void overwhelm(IntPredicate spaces) {
        world.watch(new Observer() {
            @Override
            public boolean overwhelms(StoreId applying) {
                return running != null && spaces.test(applying.number());
            }
        });
    }
}
