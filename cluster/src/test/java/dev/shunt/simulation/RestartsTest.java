package dev.shunt.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.change.PlanOptions;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.StoreId;
import dev.shunt.ledger.Entry;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.ledger.Step;
import dev.shunt.simulation.client.Client;
import dev.shunt.simulation.model.Feature;
import dev.shunt.simulation.model.Put;
import dev.shunt.simulation.world.Observer;
import dev.shunt.simulation.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A heavy write ends no migration and no hold, and no hold keeps a view that is set aside from being built again. */
class RestartsTest implements Observer {
    private final List<Step> steps = new ArrayList<>();
    private Rehearsal rehearsal;
    private SimulatedCluster cluster;
    private World world;
    private Predicate<StoreId> overwhelmed = _ -> false;

    @ParameterizedTest
    @EnumSource(names = {"METADATA", "IN_PLACE", "FORK", "GREEN"})
    void aViewIsBuiltAgainBeneathAHold(Change change) {
        start(change);
        long hold = hold(change);

        overwhelmLive("by_customer");

        world.runUntil("the view set aside", Calm.PATIENCE, () -> !setAside().isEmpty());
        world.runUntil("the view's return", Calm.PATIENCE, () -> setAside().isEmpty());
        readAndPromote(hold);
    }

    @Test
    void anEditThatWaitsForTheHoldKeepsNoViewSetAsideAndStaysBehindIt() {
        start(Change.METADATA);
        long hold = hold(Change.METADATA);
        MigrationReport waiting = rehearsal.await(cluster.operator.edit(Feature.OTHER_KEY));

        overwhelmLive("by_customer");

        world.runUntil("the view set aside", Calm.PATIENCE, () -> !setAside().isEmpty());
        world.runUntil("the view's return", Calm.PATIENCE, () -> setAside().isEmpty());
        awaitHeld(hold);
        assertThat(journal().queue().find(waiting.id())).isPresent();
        rehearsal.await(cluster.operator.cancel(hold));
        assertThat(rehearsal.await(cluster.operator.follow(waiting)).phase()).isEqualTo(Phase.DONE);
        settle();
    }

    /** All that it would build is the view that is set aside, which the cluster must not leave waiting for a promotion. */
    @Test
    void aHoldThatEditsNothingIsDoneOnceTheViewIsBack() {
        start(Change.METADATA);
        List<StoreId> stores = journal()
                .live()
                .catalog()
                .relations()
                .get("by_customer")
                .stores()
                .toList();
        cluster.log.replay(new Entry(
                cluster.log.term(), new Step.SetAsideStores(stores, SetAside.Cause.HEAVY_WRITE, "of a write", 0)));
        world.runUntil("the view set aside", Calm.PATIENCE, () -> !setAside().isEmpty());
        var options = new PlanOptions(false, false, false, Optional.empty()).holding(true);
        MigrationReport hold = rehearsal
                .await(cluster.operator.begin(cluster.audits.migrations().live(), options))
                .orElseThrow();
        assertThat(steps)
                .anyMatch(step -> step instanceof Step.BeginMigration begin
                        && begin.migration().id() == hold.id());

        world.runUntil("the view's return", Calm.PATIENCE, () -> setAside().isEmpty());

        assertThat(rehearsal.await(cluster.operator.follow(hold)).phase()).isEqualTo(Phase.DONE);
        settle();
    }

    /** The version stays the same, so every gateway must notice that the hold has other stores. */
    @Test
    void aHoldThatBeginsAgainIsReadFromItsNewStores() {
        start(Change.GREEN);
        long hold = hold(Change.GREEN);
        long version = journal().live().number();

        beginAgain(hold);
        world.runUntil(
                "the hold give way",
                Calm.PATIENCE,
                () -> journal().running(hold).isEmpty());
        awaitHeld(hold);

        assertThat(journal().live().number()).isEqualTo(version);
        readAndPromote(hold);
    }

    @Test
    void aHoldOutlastsAWriteThatIsTooMuchForItAlone() {
        start(Change.GREEN);
        long hold = hold(Change.GREEN);
        long version = journal().live().number();

        overwhelmed =
                journal().running(hold).orElseThrow().migration().footprint().addedStores()::contains;
        write();

        world.runUntil(
                "the hold fall behind",
                Calm.PATIENCE,
                () -> cluster.state().published().held().isEmpty());
        overwhelmed = _ -> false;
        world.runUntil(
                "it catch up",
                Calm.PATIENCE,
                () -> cluster.state().published().held().contains(hold));
        assertThat(steps).noneMatch(Step.Requeue.class::isInstance);
        assertThat(journal().live().number()).isEqualTo(version);
        readAndPromote(hold);
    }

    @ParameterizedTest
    @EnumSource(names = {"IN_PLACE", "FORK", "REBUILD"})
    void aMigrationOutlastsAHeavyWrite(Change change) {
        start(change);
        MigrationReport begun = beginAndOverwhelm(change);

        assertThat(rehearsal.await(cluster.operator.follow(begun)).phase()).isEqualTo(Phase.DONE);

        assertThat(steps).anyMatch(Step.Requeue.class::isInstance);
        settle();
    }

    /** People ask for one when they do not trust the state that is there. */
    @Test
    void aFullRefreshReusesNothingWhenItBeginsAgain() {
        start(Change.FORK);
        var begun = cluster.operator.begin(Change.FORK.target(), new PlanOptions(true, false, true, Optional.empty()));
        world.runUntil(
                "its beginning", Calm.PATIENCE, () -> !journal().running().isEmpty());

        beginAgain(rehearsal.migration().id());

        assertThat(rehearsal
                        .await(cluster.operator.follow(rehearsal.await(begun).orElseThrow()))
                        .phase())
                .isEqualTo(Phase.DONE);
        assertThat(steps)
                .filteredOn(Step.BeginMigration.class::isInstance)
                .extracting(step -> ((Step.BeginMigration) step)
                        .migration()
                        .plan()
                        .transition()
                        .forks())
                .as("the stores that each plan takes from live ones")
                .containsExactly(0L, 0L);
        settle();
    }

    @Test
    void theNextCoordinatorBeginsItAgain() {
        start(Change.REBUILD);
        MigrationReport begun = beginAndOverwhelm(Change.REBUILD);

        rehearsal.crashAWhile(cluster.log.leader().orElseThrow());

        assertThat(rehearsal.await(cluster.operator.follow(begun)).phase()).isEqualTo(Phase.DONE);
        settle();
    }

    @Test
    void theViewsThatARebuildHadStoppedReturnIfItIsCancelledInTheQueue() {
        start(Change.REBUILD);
        MigrationReport begun = beginAndOverwhelm(Change.REBUILD);

        assertThat(rehearsal.await(cluster.operator.cancel(begun.id())).phase()).isEqualTo(Phase.ROLLED_BACK);

        world.runUntil("the views' return", Calm.PATIENCE, () -> setAside().isEmpty());
        settle();
    }

    @Test
    void aMigrationEndsThoughHeavyWritesGoOn() {
        start(Change.GREEN);
        cluster.traffic.stop();
        long id = rehearsal
                .await(cluster.operator.begin(Change.GREEN.target()))
                .orElseThrow()
                .id();
        overwhelmed = store -> journal().running(id).stream()
                .anyMatch(
                        running -> running.migration().footprint().addedStores().contains(store));

        Duration deadline = world.now().plusMinutes(1);
        while (world.now().compareTo(deadline) < 0 && steps.stream().noneMatch(step -> isSwapOf(id, step))) {
            rehearsal.await(cluster.operator.writeSome(cluster.rows));
            world.runFor(Duration.ofMillis(200));
        }

        assertThat(steps.stream().anyMatch(step -> isSwapOf(id, step)))
                .as(
                        "it is swapped in, having begun again %d times",
                        steps.stream().filter(Step.Requeue.class::isInstance).count())
                .isTrue();
    }

    private static boolean isSwapOf(long migration, Step step) {
        return step instanceof Step.Swap swap && swap.migration() == migration;
    }

    @Override
    public boolean overwhelms(StoreId applying) {
        return overwhelmed.test(applying);
    }

    @Override
    public void committed(Commit commit) {
        if (commit.verdict().applied()) {
            steps.add(commit.entry().step());
            if (commit.entry().step() instanceof Step.SetAsideStores) {
                overwhelmed = _ -> false;
            }
        }
    }

    private void start(Change change) {
        start(change.rehearsal(1));
    }

    private void start(Rehearsal started) {
        rehearsal = started;
        cluster = rehearsal.cluster;
        world = rehearsal.world;
        world.watch(this);
        cluster.audits.migrations().expectSetAside(SetAside.Cause.HEAVY_WRITE);
    }

    private void beginAgain(long migration) {
        cluster.log.replay(
                new Entry(cluster.log.term(), new Step.Requeue(migration, "it changes too many of its rows", 0)));
    }

    /** The writes are too much for live stores that it builds on. A rebuild has none, and begins again only before feature level 5. */
    private MigrationReport beginAndOverwhelm(Change change) {
        var begun = cluster.operator.begin(change.target());
        world.runUntil(
                "its beginning", Calm.PATIENCE, () -> !journal().running().isEmpty());
        if (change == Change.REBUILD) {
            world.runUntil(
                    "a frontier with its freeze",
                    Calm.PATIENCE,
                    () -> cluster.state().published().freeze().isPresent());
            if (cluster.state()
                    .shape()
                    .filter(shape -> shape.featureLevel() >= 5)
                    .isPresent()) {
                beginAgain(rehearsal.migration().id());
            }
        }
        var footprint = rehearsal.migration().footprint();
        overwhelmed = store -> !journal().running().isEmpty() && footprint.owns(store);
        var _ = cluster.operator.writeSome(cluster.rows);
        world.runUntil("it give way", Calm.PATIENCE, () -> journal().running().isEmpty());
        overwhelmed = _ -> false;
        return rehearsal.await(begun).orElseThrow();
    }

    private void overwhelmLive(String view) {
        overwhelmed = journal().live().catalog().relations().get(view).stores().toList()::contains;
        write();
    }

    private void write() {
        rehearsal.await(rehearsal.write(List.of(new Put("orders", 1_000, List.of(1, 90, 2), 1))));
    }

    private long hold(Change change) {
        var options = new PlanOptions(false, false, false, Optional.empty()).holding(true);
        long hold = rehearsal
                .await(cluster.operator.begin(change.target(), options))
                .orElseThrow()
                .id();
        awaitHeld(hold);
        readHeld(hold);
        return hold;
    }

    private void awaitHeld(long hold) {
        world.runUntil(
                "the hold",
                Calm.PATIENCE,
                () -> journal().running(hold).map(RunningMigration::phase).equals(Optional.of(Phase.HELD)));
    }

    /** The audits judge the rows. */
    private void readHeld(long hold) {
        cluster.nodes().forEach(node -> {
            Client.Reading read = rehearsal.await(cluster.member(node).client().read(true, Duration.ZERO, _ -> true));
            assertThat(read.publication().held()).containsExactly(hold);
        });
    }

    private void readAndPromote(long hold) {
        awaitHeld(hold);
        readHeld(hold);
        assertThat(rehearsal.await(cluster.operator.promote(hold)).phase()).isEqualTo(Phase.DONE);
        settle();
    }

    private void settle() {
        world.runFor(ofSeconds(2));
        Calm.settle(cluster, CompletableFuture.completedFuture(null));
    }

    private Journal journal() {
        return cluster.state().journal();
    }

    private List<SetAside> setAside() {
        return cluster.log.witness().setAside().all();
    }
}
