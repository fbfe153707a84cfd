package dev.shunt.simulation;

import static dev.shunt.testing.BrokenPromise.promised;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.Budget;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.change.PlanOptions;
import dev.shunt.coordinator.term.Limits;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.guard.StoreFailure;
import dev.shunt.ledger.Entry;
import dev.shunt.ledger.HoldLimit;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.ledger.Step;
import dev.shunt.protocol.Portion;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.disk.SimulatedReplicas;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.model.Put;
import dev.shunt.simulation.world.NodeProcess;
import dev.shunt.simulation.world.Observer;
import dev.shunt.testing.BrokenPromise;
import dev.shunt.topology.ShardId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A held view with a group for each order, admitted with a limit on disk. Then many orders come. */
class GrowingHoldTest implements Observer {
    private static final long LIMIT_BYTES = 2_000_000;
    private static final long BYTES_OF_A_GROUP = 4_000;
    private static final String QUERY = "SELECT id * 2 AS k, count(*) AS n FROM orders GROUP BY 1";

    private final Rehearsal rehearsal = new Rehearsal(
            1,
            Setup.steady()
                    .withSlowestTask(ofMillis(2))
                    .with(new SimulatedReplicas.Hardware(ofMillis(5), ofMillis(300), 1_000_000))
                    .with(new Limits(10_000_000, 100_000, 1_000)),
            Definition.PLAIN);
    private final SimulatedCluster cluster = rehearsal.cluster;
    private final List<ToWorker.Saved> checkpoints = new ArrayList<>();
    private long orders;
    private long ordersAtTheCut;

    @Test
    void itIsNotAbandoned() {
        long held = holdAndWrite();

        assertThat(cluster.state().journal().history().reports())
                .filteredOn(report -> report.id() == held)
                .allMatch(report -> report.detail().contains("--max-disk"));
        promised(() -> assertThat(cluster.state().journal().running(held)).isPresent());
    }

    @Test
    @ExpectedToFail(
            value =
                    "A held version is weighed only at checkpoints, so a burst of writes takes it past its limit on disk",
            withExceptions = BrokenPromise.class)
    void itKeepsToItsLimit() {
        long held = holdAndWrite();

        long most = checkpoints.stream()
                .flatMap(saved -> saved.bytesByNode(held).values().stream())
                .reduce(0L, Math::max);
        promised(() -> assertThat(most).as("its bytes on one node").isLessThanOrEqualTo(LIMIT_BYTES));
    }

    @Test
    void itGivesUpItsStateUntilItIsPromoted() {
        long held = holdAndWrite();
        cluster.crash(cluster.log.leader().orElseThrow());
        rehearsal.world.runFor(ofSeconds(20));
        assertIsHeldWithoutState(held);

        assertThat(rehearsal.await(cluster.operator.promote(held)).phase()).isEqualTo(Phase.DONE);

        assertThat(cluster.state().journal().live().catalog().relations()).containsKey("each_order");
    }

    @Test
    void itsPromotionStartsNoBuildThatWouldFillADisk() {
        long held = holdAndWrite();
        rehearsal.enlargeSamples(_ -> true, 1e22);

        var built = new ArrayList<RunningMigration>();
        rehearsal.world.watch(new Observer() {
            @Override
            public void committed(Commit commit) {
                built.addAll(commit.after().journal().filling());
            }
        });

        assertThat(refusalToPromote(held)).contains("stays held", "Free some disk");

        assertThat(built).isEmpty();
        assertIsFreedWithItsLimit(held);
    }

    @Test
    void aRowThatCameMeanwhileAndFailsOnlyEndsItsPromotion() {
        long held = holdAndWrite("SELECT id * 2 AS k, sum(100 / (id - 5000)) AS n FROM orders GROUP BY 1");
        rehearsal.await(rehearsal.write(List.of(new Put("orders", 5_000, List.of(1, 5, 1), 1))));

        assertThat(refusalToPromote(held)).contains("stays held", "each_order fails");
        rehearsal.world.runFor(ofSeconds(20));
        assertIsFreedWithItsLimit(held);

        rehearsal.await(rehearsal.write(List.of(new Put("orders", 5_000, List.of(), 1))));
        assertThat(rehearsal.await(cluster.operator.promote(held)).phase()).isEqualTo(Phase.DONE);
    }

    @Test
    void soDoesOneThatIsTooMuchForANode() {
        long held = holdAndWrite();
        var fails = new AtomicBoolean(true);
        rehearsal.world.watch(new Observer() {
            @Override
            public void writing(int space) {
                Journal journal = cluster.state().journal();
                var store = new StoreId(space);
                if (fails.get()
                        && journal.dataflow().storesById().containsKey(store)
                        && !journal.live().dataflow().storesById().containsKey(store)) {
                    throw StoreFailure.indivisible(List.of(store), "one row needs too much memory");
                }
            }
        });

        assertThat(refusalToPromote(held)).contains("stays held", "too much memory");
        assertIsFreedWithItsLimit(held);

        fails.set(false);
        assertThat(rehearsal.await(cluster.operator.promote(held)).phase()).isEqualTo(Phase.DONE);
    }

    @Test
    void itsPromotionOutlastsItsClientAndAFailover() {
        long held = holdAndWrite();

        rehearsal.await(cluster.operator.askToPromote(held));
        assertThat(cluster.state().journal().isBeingPromoted(held)).isTrue();
        cluster.crash(cluster.log.leader().orElseThrow());
        rehearsal.world.runFor(ofSeconds(30));

        assertThat(cluster.state().journal().live().catalog().relations()).containsKey("each_order");
    }

    /** On few rows a pace is nearly all fixed cost. */
    @Test
    void itsPromotionIsPacedForTheRowsThatItHasNow() {
        long held = hold(QUERY, Budget.ofDisk(LIMIT_BYTES).withShare(0.01));
        double first = rehearsal.migration().pacing().allowedRowsPerSecond().orElseThrow();
        beginAgain(held);
        writeManyOrders();

        assertThat(rehearsal.await(cluster.operator.promote(held)).phase()).isEqualTo(Phase.DONE);

        assertThat(rehearsal.migration().pacing().allowedRowsPerSecond().orElseThrow())
                .isGreaterThan(5 * first);
    }

    private String refusalToPromote(long held) {
        for (int asked = 0; asked < 100; asked++) {
            var problem = rehearsal.await(cluster.operator.askToPromote(held)).problem();
            if (problem.isPresent()) {
                return problem.get().message();
            }
        }
        throw new AssertionError(
                "not refused: " + cluster.state().journal().reports(0).getLast());
    }

    private void assertIsFreedWithItsLimit(long held) {
        Journal journal = cluster.state().journal();
        RunningMigration hold = journal.running(held).orElseThrow();
        assertThat(hold.phase()).isEqualTo(Phase.HELD);
        assertThat(hold.holdLimit().map(HoldLimit::diskBytes)).contains(LIMIT_BYTES);
        assertThat(journal.dataflow()).isEqualTo(journal.live().dataflow());
    }

    @Test
    void anInterruptedPromotionLeavesNoHoldWithoutItsLimit() {
        long held = holdAndWrite();

        rehearsal.await(cluster.operator.askToPromote(held));
        rehearsal.world.runFor(ofSeconds(20));

        promised(() -> assertThat(cluster.state().journal().running())
                .allMatch(hold -> hold.holdLimit().isPresent()));
    }

    @Test
    void itKeepsItsLimitIfItBeginsAgain() {
        long held = hold();
        beginAgain(held);

        writeManyOrders();

        assertIsHeldWithoutState(held);
    }

    @Test
    void oneThatWasFreedBuildsNothingIfItBeginsAgain() {
        long held = holdAndWrite();
        orders = 0;

        beginAgain(held);

        assertIsHeldWithoutState(held);
        assertThat(rehearsal.await(cluster.operator.cancel(held)).phase()).isEqualTo(Phase.ROLLED_BACK);
    }

    private void assertIsHeldWithoutState(long held) {
        Journal journal = cluster.state().journal();
        MigrationReport report = journal.running(held).orElseThrow().report(0);
        assertThat(report.phase()).isEqualTo(Phase.HELD);
        assertThat(report.detail()).contains("--max-disk", "shunt promote");
        assertThat(journal.dataflow()).isEqualTo(journal.live().dataflow());
    }

    private void beginAgain(long held) {
        cluster.audits.migrations().expectSetAside(SetAside.Cause.HEAVY_WRITE);
        cluster.log.replay(new Entry(cluster.log.term(), new Step.Requeue(held, "it changes too many of its rows", 0)));
        rehearsal.world.runFor(ofSeconds(20));
    }

    /** A catch-up leaves the old rows, their retractions and the new rows on disk, until they are merged. */
    @Test
    void oneThatACatchUpHasTakenThereIsBuiltAgain() {
        long held = hold();
        Outpacing.begin(cluster, epoch -> epoch.writes().stream().anyMatch(writes -> writes.rows() > 0));
        rehearsal.await(rehearsal.write(List.of(new Put("orders", 1_000, List.of(1, 5, 1), 1))));
        rehearsal.world.runFor(ofSeconds(1));

        orders = 2_000;
        rehearsal.world.runUntil(
                "it give way",
                Calm.PATIENCE,
                () -> cluster.state().journal().running(held).isEmpty());
        orders = 0;
        rehearsal.world.runFor(ofSeconds(20));

        assertThat(cluster.state().journal().running(held).map(RunningMigration::phase))
                .contains(Phase.HELD);
    }

    /** Simulated checkpoints have no files, so this weighs each by the orders that the shards have computed. */
    @Override
    @SuppressWarnings("unchecked") // That is the reply to such a request.
    public void handling(NodeProcess receiver, Object request, CompletableFuture<?> reply) {
        if (request instanceof ToWorker.AwaitCheckpoint) {
            var saving = (CompletableFuture<ToWorker.Saved>) reply;
            var _ = saving.thenAccept(saved -> {
                var weights = new HashMap<ShardId, Map<Long, Long>>();
                long bytes = BYTES_OF_A_GROUP * ordersAtTheCut / cluster.shape().shardCount();
                saved.holders()
                        .keySet()
                        .forEach(shard ->
                                weights.put(shard, Map.of(rehearsal.migration().id(), bytes)));
                checkpoints.add(new ToWorker.Saved(saved.holders(), weights, weights));
                saving.obtrudeValue(checkpoints.getLast());
            });
        } else if (request instanceof ToWorker.CutCheckpoint) {
            ordersAtTheCut = orders;
        } else if (request instanceof ToWorker.RunEpoch epoch) {
            orders += epoch.writes().stream().mapToLong(Portion::rows).sum();
        }
    }

    private long hold() {
        return hold(QUERY, Budget.ofDisk(LIMIT_BYTES));
    }

    private long hold(String query, Budget budget) {
        cluster.traffic.stop();
        rehearsal.world.runFor(ofSeconds(30));
        var options = new PlanOptions(false, false, false, Optional.of(budget)).holding(true);
        MigrationReport held = rehearsal.await(
                cluster.operator.editInAView("each_order", query, options).thenCompose(cluster.operator::follow));
        assertThat(held.phase()).as(held.detail()).isEqualTo(Phase.HELD);
        // Or the audit would end the run at the rollback.
        cluster.audits.migrations().cancelling(held.id());
        rehearsal.world.watch(this);
        // So that a reply leaves only once it has been weighed.
        cluster.network.chargeFor(request -> request instanceof ToWorker.AwaitCheckpoint ? ofMillis(1) : Duration.ZERO);
        return held.id();
    }

    private long holdAndWrite() {
        return holdAndWrite(QUERY);
    }

    private long holdAndWrite(String query) {
        long held = hold(query, Budget.ofDisk(LIMIT_BYTES));
        writeManyOrders();
        return held;
    }

    private void writeManyOrders() {
        rehearsal.await(rehearsal.write(IntStream.range(1_000, 3_000)
                .mapToObj(id -> new Put("orders", id, List.of(1, 5, 1), 1))
                .toList()));
        rehearsal.world.runFor(ofSeconds(20));
    }
}
