package dev.shunt.simulation;

import static dev.shunt.testing.BrokenPromise.promised;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.MigrationApi;
import dev.shunt.admin.StatusApi;
import dev.shunt.change.Budget;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.change.PlanOptions;
import dev.shunt.database.Freeze;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.StoreId;
import dev.shunt.ledger.Entry;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.Migration;
import dev.shunt.ledger.QueuedMigration;
import dev.shunt.ledger.Restart;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.ledger.Step;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.client.Client;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.model.Feature;
import dev.shunt.simulation.model.Put;
import dev.shunt.simulation.world.World;
import dev.shunt.testing.BrokenPromise;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Only a view's own size keeps the cluster from building it again. */
class SetAsideRebuildsTest {
    private static final Budget TINY_SHARE = Budget.UNLIMITED.withShare(1e-7);

    private final Rehearsal rehearsal = new Rehearsal(1);
    private final SimulatedCluster cluster = rehearsal.cluster;
    private final World world = rehearsal.world;

    @BeforeEach
    void stopReadersOfEveryView() {
        cluster.traffic.stop();
        world.runFor(ofSeconds(5));
        cluster.audits.migrations().expectSetAside(SetAside.Cause.HEAVY_WRITE, SetAside.Cause.TOO_LARGE);
    }

    @Test
    void aRowOnWhichAReaderFailsIsNoObstacle() {
        add("SELECT buyer, 100 / (total - 1000000) AS odds FROM by_customer");
        rehearsal.await(rehearsal.write(List.of(new Put("orders", 1_000, List.of(777, 1_000_000, 2), 1))));
        world.runFor(ofSeconds(2));
        assertThat(cluster.state().published().failures()).isNotEmpty();

        setAside("by_customer");
        world.runFor(ofSeconds(20));

        assertThat(status().setAside()).isEmpty();
        assertThat(cluster.state().published().failures()).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHoldThatBeginsAgainOutlastsAFailingRow(boolean afterAConversion) {
        var options = new PlanOptions(false, false, false, Optional.empty()).holding(true);
        long id = rehearsal
                .await(cluster.operator
                        .editInAView("odds", "SELECT sum(100 / (region - 777)) AS odds FROM customers", options)
                        .thenCompose(cluster.operator::follow))
                .id();
        rehearsal.await(rehearsal.write(List.of(new Put("customers", 1_000, List.of(777), 1))));
        world.runFor(ofSeconds(5));
        assertThat(journal().running(id).orElseThrow().phase()).isEqualTo(Phase.HELD);
        // Or the audit would end the run at the rollback.
        cluster.audits.migrations().cancelling(id);

        beginAgain(id);
        if (afterAConversion) {
            queueAsConverted(id, options);
        }
        world.runFor(ofSeconds(20));

        promised(() ->
                assertThat(journal().running(id)).as(() -> ended(id).detail()).isPresent());
        assertThat(rehearsal
                        .await(cluster.operator.askToPromote(id))
                        .problem()
                        .orElseThrow()
                        .message())
                .contains("stays held", "odds fails");
    }

    @Test
    void aConvertedChangeWithABudgetDoesNotBuildTheViewsThatAreSetAside() {
        long id = begin(Change.GREEN.target(), Budget.ofDisk(5L << 20));
        PlanOptions options = rehearsal.migration().options();
        beginAgain(id);
        queueAsConverted(id, options);
        setAside("by_customer");

        world.runUntil(
                "its second beginning",
                Calm.PATIENCE,
                () -> journal().running(id).isPresent());

        assertThat(cluster.log.witness().setAside().all()).isEmpty();
        world.runFor(ofSeconds(30));
        assertThat(ended(id).phase()).isEqualTo(Phase.DONE);
    }

    @Test
    void andKeepsToItsShare() {
        long id = begin(Change.GREEN.target(), TINY_SHARE);
        PlanOptions options = rehearsal.migration().options();
        beginAgain(id);
        queueAsConverted(id, options);

        world.runUntil(
                "its second beginning",
                Calm.PATIENCE,
                () -> journal().running(id).isPresent());

        assertThat(rehearsal.migration().pacing().allowedRowsPerSecond()).isPresent();
    }

    private void queueAsConverted(long id, PlanOptions options) {
        world.runUntil(
                "it queued", Calm.PATIENCE, () -> journal().queue().find(id).isPresent());
        QueuedMigration entry = journal().queue().find(id).orElseThrow();
        var request = new MigrationApi.PlanRequest(
                entry.request().sources(), options, entry.request().edits(), true);
        var converted = new QueuedMigration(
                id,
                entry.submission(),
                request,
                entry.expected(),
                entry.tables(),
                entry.claim(),
                Optional.of(Restart.afterAConversion(options.hold())));
        cluster.log.replay(new Entry(cluster.log.term(), new Step.Enqueue(converted)));
    }

    @Test
    void theRebuildIsNotTakenForTheMigrationOfAnUnknownToken() {
        cluster.network.chargeFor(request -> request instanceof ToWorker.RunEpoch ? ofSeconds(1) : Duration.ZERO);
        setAside("by_customer");
        world.runUntil("the rebuild", ofSeconds(60), () -> !journal().running().isEmpty());

        var reply = cluster.member(new NodeId(0))
                .client()
                .gateway()
                .administer(MigrationApi.APPLY, MigrationApi.ApplyRequest.askingFor("never sent"));

        assertThat(rehearsal.await(reply).migration()).isEmpty();
    }

    @Test
    void norIsAnotherViewThatIsTooLarge() {
        add("""
                SELECT id * 2 AS k, count(*) AS n FROM orders GROUP BY id * 2;
                CREATE MATERIALIZED VIEW totals AS SELECT region, count(*) AS n FROM customers GROUP BY region""");
        rehearsal.enlargeSamples(catalog().tables().get("orders").store().id()::equals, 1e18);

        setAside("extra");
        setAside("totals");
        world.runFor(ofSeconds(30));

        assertThat(status().setAside()).singleElement().satisfies(group -> {
            assertThat(group.views()).containsExactly("extra");
            assertThat(group.failed()).isTrue();
        });
    }

    @Test
    void aLongMigrationThatOverlapsTheRebuildMakesWayForIt() {
        long slow = begin(Definition.PLAIN.toggle(Feature.WEIGHTS), TINY_SHARE);

        setAside("by_customer");
        world.runFor(ofSeconds(25));

        assertThat(status().setAside()).isEmpty();
        assertThat(cluster.state().journal().running(slow)).isPresent();
    }

    @Test
    void norDoesOneWithAWindowKeepTheViewSetAside() {
        var budget = new Budget(Optional.of(Long.MAX_VALUE / 2), Optional.empty(), Optional.empty(), Optional.empty());
        begin(Definition.PLAIN.toggle(Feature.WEIGHTS), budget.withShare(1e-7));

        setAside("by_customer");
        world.runFor(ofSeconds(25));

        assertThat(status().setAside()).as("what is still set aside").isEmpty();
    }

    @Test
    void itKeepsWhatIsLeftOfItsWindow() {
        Migration first = beginWithAWindowOf(10);

        setAside("by_customer");
        world.runFor(ofSeconds(25));

        Migration second = rehearsal.migration();
        assertThat(second.id()).isEqualTo(first.id());
        assertThat(second.startedAtMillis()).isGreaterThan(first.startedAtMillis());
        assertThat(second.windowEndsAtMillis()).isPresent().isEqualTo(first.windowEndsAtMillis());
    }

    @Test
    void butOneWhoseWindowHasNoRoomForThatGoesOn() {
        Migration first = beginWithAWindowOf(1.5);

        setAside("by_customer");
        world.runFor(ofSeconds(25));

        assertThat(journal().running(first.id()).map(RunningMigration::migration))
                .contains(first);
    }

    /** It could begin again only after the other one and the rebuild, and its window does not hold both. */
    @Test
    void soDoesOneThatWouldAlsoWaitForAnotherInTheWay() {
        rehearsal.await(cluster.operator.cancel(
                beginReader("other", 1e-9, Optional.empty()).id()));
        long bound = (long) (1000 * rehearsal.migration().estimate().upperSeconds());
        Migration first = beginReader("extra", 1e-7, Optional.of(bound / 10));
        beginReader("other", 1e-9, Optional.of(bound * 3 / 2));
        assertThat(3 * 1000 * first.estimate().upperSeconds()).isLessThan(bound / 10.0);

        setAside("by_customer");
        world.runFor(ofSeconds(15));

        assertThat(status().setAside()).isNotEmpty();
        assertThat(journal().running(first.id()).map(RunningMigration::migration))
                .contains(first);
    }

    private Migration beginReader(String name, double share, Optional<Long> windowMillis) {
        var budget = new Budget(windowMillis, Optional.empty(), Optional.empty(), Optional.of(share));
        String query = "SELECT id, total AS %s FROM orders JOIN by_customer ON buyer = customer".formatted(name);
        MigrationReport report = rehearsal.await(
                cluster.operator.editInAView(name, query, new PlanOptions(false, false, true, Optional.of(budget))));
        return journal().running(report.id()).orElseThrow().migration();
    }

    @Test
    void oneThatBeginsAgainEndsWithinItsWindow() {
        var budget = new Budget(Optional.of(50_000L), Optional.empty(), Optional.empty(), Optional.of(3e-4));
        long id = begin(Definition.PLAIN.toggle(Feature.WEIGHTS), budget);
        long windowEnds = world.now().toMillis() + 50_000;
        for (int i = 0; i < 6; i++) {
            world.runUntil(
                    "its next try", Calm.PATIENCE, () -> journal().running(id).isPresent());
            world.runFor(ofSeconds(5));
            beginAgain(id);
            world.runFor(ofMillis(400));
        }

        world.runUntil(
                "its end", Calm.PATIENCE, () -> journal().history().find(id).isPresent());

        promised(() -> assertThat(world.now().toMillis()).as("its end").isLessThan(windowEnds));
    }

    @Test
    @ExpectedToFail(
            value = "A migration that is made to begin again until its window ends passes that",
            withExceptions = BrokenPromise.class)
    void evenIfThatGoesOnToItsLastMoment() {
        var budget = new Budget(Optional.of(50_000L), Optional.empty(), Optional.empty(), Optional.of(3e-4));
        long id = begin(Definition.PLAIN.toggle(Feature.WEIGHTS), budget);
        long windowEnds = world.now().toMillis() + 50_000;
        while (world.now().toMillis() < windowEnds) {
            journal().running(id).ifPresent(_ -> beginAgain(id));
            world.runFor(ofMillis(10));
        }

        promised(() -> assertThat(journal().history().find(id)).as("its end").isPresent());
    }

    @Test
    void oneThatCatchesUpEndsWithinItsWindow() {
        var budget = new Budget(Optional.of(50_000L), Optional.empty(), Optional.empty(), Optional.of(3e-4));
        long id = begin(Definition.PLAIN.toggle(Feature.WEIGHTS), budget);
        long windowEnds = world.now().toMillis() + 50_000;
        Outpacing.begin(cluster, epoch -> epoch.writes().stream().anyMatch(writes -> writes.rows() > 0));
        for (int i = 0; i < 6; i++) {
            world.runUntil(
                    "it out of the queue",
                    Calm.PATIENCE,
                    () -> journal().queue().find(id).isEmpty());
            world.runFor(ofSeconds(5));
            rehearsal.await(rehearsal.write(List.of(new Put("orders", 1_000 + i, List.of(1, 90, 2), 1))));
            world.runFor(ofMillis(400));
        }

        world.runUntil(
                "its end", Calm.PATIENCE, () -> journal().history().find(id).isPresent());

        promised(() -> assertThat(world.now().toMillis()).as("its end").isLessThan(windowEnds));
    }

    @Test
    void oneThatHasStoppedViewsKeepsNoOtherSetAside() {
        var options = new PlanOptions(false, true, true, Optional.of(TINY_SHARE));
        var _ = cluster.operator.begin(Change.REBUILD.target().toggle(Feature.WEIGHTS), options);
        world.runUntil("its freeze", Calm.PATIENCE, () -> journal().freeze().isPresent());

        setAside("spread");
        world.runFor(ofSeconds(25));

        assertThat(status().setAside()).as("what is still set aside").isEmpty();
    }

    /** The audit judges the rows. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itsViewsAnswerWhereTheyStoppedUntilItHasEnded(boolean failover) {
        var options = new PlanOptions(false, true, true, Optional.of(TINY_SHARE));
        var _ = cluster.operator.begin(Change.REBUILD.target().toggle(Feature.WEIGHTS), options);
        world.runUntil("its freeze", Calm.PATIENCE, () -> journal().freeze().isPresent());
        Freeze freeze = journal().freeze().orElseThrow();
        long id = rehearsal.migration().id();
        rehearsal.await(rehearsal.write(List.of(new Put("orders", 1_000, List.of(1, 90, 2), 1))));
        cluster.network.stall(ToWorker.SHUFFLE, ofSeconds(35));

        setAside("spread");
        world.runUntil("it make way", Calm.PATIENCE, () -> journal().running(id).isEmpty());
        if (failover) {
            rehearsal.crashAWhile(cluster.log.leader().orElseThrow());
        }
        world.runFor(ofSeconds(15));

        Client.Reading read =
                rehearsal.await(cluster.member(new NodeId(0)).client().read(false, Duration.ZERO, _ -> true));
        assertThat(read.rows().keySet()).containsAll(freeze.views());
        assertThat(read.publication().setAside())
                .anyMatch(group -> group.freeze().map(Freeze::point).equals(Optional.of(freeze.point())));
        world.runFor(ofSeconds(60));
        assertThat(ended(id).phase()).isEqualTo(Phase.DONE);
        assertThat(status().setAside()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"METADATA", "GREEN"})
    void aHoldMakesWayForAnApplyThatBuildsAFailedView(Change change) {
        var options = new PlanOptions(false, false, false, Optional.empty()).holding(true);
        long hold = rehearsal
                .await(cluster.operator.begin(change.target(), options))
                .orElseThrow()
                .id();
        beginAgain(hold);
        setAside("by_customer", SetAside.Cause.TOO_LARGE);
        world.runFor(ofSeconds(8));
        assertThat(journal().running(hold).map(RunningMigration::phase)).contains(Phase.HELD);
        assertThat(status().setAside()).isNotEmpty();

        var _ = cluster.operator.applyUnchanged();
        world.runFor(ofSeconds(30));

        assertThat(status().setAside()).isEmpty();
        assertThat(journal().running(hold).map(RunningMigration::phase)).contains(Phase.HELD);
    }

    private Migration beginWithAWindowOf(double timesItsBound) {
        Definition target = Definition.PLAIN.toggle(Feature.WEIGHTS);
        rehearsal.await(cluster.operator.cancel(begin(target, TINY_SHARE)));
        long millis =
                (long) (1000 * timesItsBound * rehearsal.migration().estimate().upperSeconds());
        begin(target, new Budget(Optional.of(millis), Optional.empty(), Optional.empty(), TINY_SHARE.cpuShare()));
        return rehearsal.migration();
    }

    @Test
    void aQueuedEditOfTheViewThatCannotBeginDoesNotKeepItSetAside() {
        begin(Definition.PLAIN.toggle(Feature.WEIGHTS), TINY_SHARE);
        MigrationReport edit = rehearsal.await(cluster.operator.edit(Feature.OTHER_KEY));

        setAside("by_customer");
        world.runFor(ofSeconds(25));

        assertThat(status().setAside()).isEmpty();
        assertThat(cluster.state().journal().queue().find(edit.id())).isPresent();
    }

    @Test
    void aSlowEditOfOneViewDoesNotKeepAnotherSetAside() {
        setAside("by_customer");
        begin(Change.GREEN.target(), TINY_SHARE);

        setAside("spread");
        world.runFor(ofSeconds(25));

        assertThat(status().setAside())
                .singleElement()
                .satisfies(group -> assertThat(group.views()).contains("by_customer"));
    }

    /** The hold waits for all views to be back, and one of them is left to the migration. */
    @Test
    void aRestartDoesNotWaitForAHoldThatEditsNothing() {
        long edit = begin(Change.GREEN.target().toggle(Feature.WEIGHTS), TINY_SHARE);
        setAside("spread");
        var options = new PlanOptions(false, false, false, Optional.empty()).holding(true);
        long hold = rehearsal
                .await(cluster.operator.applyUnchanged(options))
                .migration()
                .orElseThrow()
                .id();
        beginAgain(edit);
        world.runUntil("the hold", Calm.PATIENCE, () -> journal().running(hold).isPresent());
        beginAgain(hold);
        setAside("by_customer");

        world.runFor(ofSeconds(60));

        assertThat(status().setAside()).isEmpty();
        assertThat(ended(edit).phase()).isEqualTo(Phase.DONE);
    }

    /** The apply waits for the restart, and that for the cluster's rebuild, which must not wait for the apply in turn. */
    @Test
    void norDoesTheClustersRebuildWaitForAnApplyThatIsQueuedBehindARestart() {
        long edit = begin(Change.ROLL_UP.target().toggle(Feature.WEIGHTS), TINY_SHARE);
        setAside("by_customer", SetAside.Cause.TOO_LARGE);
        beginAgain(edit);
        setAside("spread", SetAside.Cause.TOO_LARGE);
        long apply = rehearsal
                .await(cluster.operator.applyUnchanged())
                .migration()
                .orElseThrow()
                .id();
        setAside("by_customer");
        world.runUntil("the cluster's rebuild", Calm.PATIENCE, () -> journal().lastMigration() > apply);
        if (journal().running(edit).isPresent()) {
            beginAgain(edit);
        }

        world.runFor(ofSeconds(60));

        assertThat(status().setAside()).allMatch(StatusApi.StaleViews::failed);
        assertThat(journal().queue().find(edit)).isEmpty();
    }

    @Test
    void aMigrationThatAWriteHasTakenPastItsLimitOnDiskGoesOn() {
        assertThat(ended(beginAgainWithMoreRows(1e9, false)).phase()).isEqualTo(Phase.DONE);
    }

    /** Only a disk that does fill ends it, and writers are not stopped for room that is not there. */
    @Test
    void soDoesOneThatIsNowExpectedToFillADisk() {
        assertThat(ended(beginAgainWithMoreRows(1e25, false)).phase()).isEqualTo(Phase.DONE);
        assertThat(rehearsal.migration().reservedDiskBytes()).isZero();
    }

    @Test
    void soDoesOneThatBuildsAViewThatIsSetAside() {
        assertThat(ended(beginAgainWithMoreRows(1e9, true)).phase()).isEqualTo(Phase.DONE);
    }

    /** One heavy write was too much for both. Readers wait for it, and the cluster starts no rebuild of its own. */
    @Test
    void thatOneGivesUpItsShare() {
        long id = begin(Change.GREEN.target(), TINY_SHARE);
        beginAgain(id);
        setAside("by_customer");

        world.runFor(ofSeconds(30));

        assertThat(journal().history().find(id)).as("its end").isPresent();
    }

    private long beginAgainWithMoreRows(double times, boolean viewIsSetAside) {
        var budget = new Budget(Optional.empty(), Optional.of(5L << 20), Optional.empty(), Optional.empty());
        long id = begin(Change.GREEN.target(), budget);
        rehearsal.enlargeSamples(_ -> true, times);
        beginAgain(id);
        if (viewIsSetAside) {
            setAside("by_customer");
        }
        world.runFor(ofSeconds(30));
        return id;
    }

    private void beginAgain(long id) {
        cluster.log.replay(new Entry(cluster.log.term(), new Step.Requeue(id, "it changes too many of its rows", 0)));
    }

    private Journal journal() {
        return cluster.state().journal();
    }

    private long begin(Definition target, Budget budget) {
        var _ = cluster.operator.begin(target, new PlanOptions(false, false, true, Optional.of(budget)));
        world.runUntil(
                "its beginning",
                Calm.PATIENCE,
                () -> !cluster.state().journal().running().isEmpty());
        return rehearsal.migration().id();
    }

    private MigrationReport ended(long migration) {
        return cluster.state().journal().history().reports().stream()
                .filter(report -> report.id() == migration)
                .findFirst()
                .orElseThrow();
    }

    private void add(String query) {
        assertThat(rehearsal.await(cluster.operator.addView("extra", query)).phase())
                .isEqualTo(Phase.DONE);
    }

    private void setAside(String view) {
        setAside(view, SetAside.Cause.HEAVY_WRITE);
    }

    private void setAside(String view, SetAside.Cause cause) {
        List<StoreId> stores = catalog().relations().get(view).stores().toList();
        cluster.log.replay(new Entry(cluster.log.term(), new Step.SetAsideStores(stores, cause, "of a write", 0)));
        world.runUntil(
                "it set aside",
                Calm.PATIENCE,
                () -> cluster.log.witness().setAside().all().stream()
                        .anyMatch(group ->
                                group.cause() == cause && group.stores().containsAll(stores)));
    }

    private Catalog catalog() {
        return cluster.state().journal().live().catalog();
    }

    private StatusApi.Status status() {
        return rehearsal.await(cluster.operator.status());
    }
}
