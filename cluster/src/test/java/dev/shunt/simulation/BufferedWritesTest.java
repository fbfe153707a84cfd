package dev.shunt.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.program.BackfillId;
import dev.shunt.ledger.Entry;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.Step;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.model.Feature;
import dev.shunt.simulation.model.Put;
import dev.shunt.simulation.world.NodeProcess;
import dev.shunt.simulation.world.Observer;
import dev.shunt.simulation.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A write that comes during a backfill waits in its buffer, but the epoch must first compute and send its rows, and that may be too much. */
class BufferedWritesTest implements Observer {
    private static final Duration LONG_ENOUGH = Duration.ofMinutes(3);
    private static final Definition COARSE = Definition.PLAIN.toggle(Feature.COARSE_SPREAD);

    private final List<Step> steps = new ArrayList<>();

    private Rehearsal rehearsal;
    private SimulatedCluster cluster;
    private World world;

    private boolean isScanningOrders;
    private boolean hasSavedARange;
    private Predicate<StoreId> overwhelmed = _ -> false;
    private Predicate<StoreId> overwhelmedInEveryTry = _ -> false;
    private int lastCustomer = 1_000;

    @Test
    void aMigrationOutlastsAnyNumberOfThem() {
        start(Definition.PLAIN);
        rehearsal.enlargeSamples(_ -> true, 1e6);
        MigrationReport begun = begin(Change.GREEN.target());

        awaitAScanOfOrders();
        assertOutlastsWrites(begun, this::isBuilt);
    }

    @Test
    void aShortBuildEndsThoughTheyGoOn() {
        start(Definition.PLAIN);
        MigrationReport begun = begin(Change.GREEN.target());

        writeDuringTheBackfill(this::isBuilt);
        awaitTheEndOfTheTry();
        assertThat(count(Step.FallBehind.class)).isOne();
        // The scan goes on and takes no writes, so the second failure comes only during its catch-up.
        assertOutlastsWrites(begun, this::isBuilt);

        assertThat(steps).filteredOn(Step.FallBehind.class::isInstance).hasSize(2);
    }

    /** The successor resumes a backfill whose start it has not seen. */
    @Test
    void soItDoesUnderANewCoordinator() {
        start(Definition.PLAIN);
        MigrationReport begun = begin(Change.GREEN.target());
        awaitAScanOfOrders();
        world.runUntil("a saved range", Calm.PATIENCE, () -> hasSavedARange);
        long checkpoints = count(Step.RecordCheckpoint.class);
        world.runUntil("its checkpoint", Calm.PATIENCE, () -> count(Step.RecordCheckpoint.class) > checkpoints);
        write();

        rehearsal.crashAWhile(cluster.log.leader().orElseThrow());
        awaitTheEndOfTheTry();
        while (count(Step.FallBehind.class) == 0) {
            writeDuringTheBackfill(this::isBuilt);
            awaitTheEndOfTheTry();
        }

        assertIsDone(begun);
    }

    @Test
    void theClustersOwnRebuildIsTriedAgainAndItsViewsGoOnCatchingUp() {
        start(Definition.PLAIN);
        List<StoreId> live = journal()
                .live()
                .catalog()
                .relations()
                .get("by_customer")
                .stores()
                .toList();
        cluster.log.replay(new Entry(
                cluster.log.term(), new Step.SetAsideStores(live, SetAside.Cause.HEAVY_WRITE, "of a write", 0)));
        world.runUntil("the view set aside", Calm.PATIENCE, () -> !setAside().isEmpty());

        writeDuringTheBackfill(this::isBuilt);
        awaitTheEndOfTheTry();

        world.runUntil("the view's return", Calm.PATIENCE, () -> setAside().isEmpty());
        Calm.settle(cluster, CompletableFuture.completedFuture(null));
    }

    @Test
    void aPatchThatCannotBePlannedInBulkOutlastsThem() {
        MigrationReport begun = beginAPatchBesideARebuild();

        awaitAScanOfOrders();
        assertOutlastsWrites(begun, store -> isBuilt(store) && isPatched(store));
    }

    @Test
    void andAnyNumberThatAreTooMuchOnlyBelowThePatchedStore() {
        start(Definition.PLAIN);
        rehearsal.enlargeSamples(_ -> true, 1e6);
        MigrationReport begun = begin(Change.FORK.target());

        assertOutlastsWrites(begun, store -> isBuilt(store) && !isPatched(store));
    }

    @Test
    void noEpochIsSplitForABuild() {
        start(Definition.PLAIN);
        MigrationReport begun = begin(Change.GREEN.target());
        long generations = count(Step.StartGeneration.class);
        var aborts = new Aborts(world);
        cluster.network.chargeFor(request -> request instanceof ToWorker.RunEpoch && count(Step.FallBehind.class) == 0
                ? Duration.ofMillis(300)
                : Duration.ZERO);

        assertOutlastsWrites(begun, this::isBuilt);

        assertThat(aborts.count()).isEqualTo(count(Step.FallBehind.class));
        assertThat(count(Step.StartGeneration.class) - generations)
                .as("replays")
                .isZero();
    }

    @Test
    void aRebuildOutlastsThem() {
        assertOutlastsWrites(beginAPatchBesideARebuild(), this::isBuilt);
    }

    /** Every write is too much for those stores, until the migration has ended. */
    private void assertOutlastsWrites(MigrationReport begun, Predicate<StoreId> isTooMuch) {
        Duration deadline = world.now().plus(LONG_ENOUGH);
        overwhelmedInEveryTry = isTooMuch;
        int writes = 0;
        for (; journal().history().find(begun.id()).isEmpty(); writes++) {
            assertThat(world.now()).isLessThan(deadline);
            write();
            world.runFor(Duration.ofMillis(100));
        }
        assertThat(writes).as("writes that it outlasted").isGreaterThanOrEqualTo(5);
        assertThat(count(Step.FallBehind.class))
                .as("those that failed an epoch, before it stayed behind")
                .isGreaterThanOrEqualTo(2);
        assertIsDone(begun);
    }

    private MigrationReport beginAPatchBesideARebuild() {
        start(COARSE);
        cluster.operator.allowRebuilds();
        MigrationReport begun = begin(Change.FORK.target());
        assertThat(rehearsal.migration().plan().rebuild()).isPresent();
        assertThat(rehearsal.migration().plan().transition().forks()).isPositive();
        return begun;
    }

    @Override
    public void handling(NodeProcess receiver, Object request, CompletableFuture<?> reply) {
        hasSavedARange |= MigrationStep.SAVE_RANGE.matches(request, journal(), false);
        if (request instanceof ToWorker.RunEpoch) {
            var _ = reply.thenAccept(report -> isScanningOrders = ((ToWorker.EpochReport) report)
                    .builds().scans().keySet().stream()
                            .map(scan -> new BackfillId(scan.store(), scan.fill()))
                            .anyMatch(this::scansOrders));
        }
    }

    @Override
    public boolean overwhelms(StoreId store) {
        return overwhelmed.test(store) || overwhelmedInEveryTry.test(store);
    }

    @Override
    public void committed(Commit commit) {
        Step step = commit.entry().step();
        if (commit.verdict().applied()) {
            steps.add(step);
            if (endsATry(step) || step instanceof Step.SetAsideStores) {
                overwhelmed = _ -> false;
                isScanningOrders = false;
            }
        }
    }

    /** If the failed epoch is only split, a backfill that has saved nothing starts anew after it, with no other step. */
    private static boolean endsATry(Step step) {
        return step instanceof Step.FallBehind
                || step instanceof Step.RollBack
                || step instanceof Step.Replan
                || step instanceof Step.StartGeneration;
    }

    private void start(Definition first) {
        rehearsal = new Rehearsal(1, Setup.steady(), first);
        cluster = rehearsal.cluster;
        world = rehearsal.world;
        cluster.traffic.stop();
        // So that their scan outlasts several writes.
        rehearsal.await(rehearsal.write(IntStream.range(0, 600)
                .mapToObj(order -> new Put("orders", 2_000 + order, List.of(1, 90, 2), 1))
                .toList()));
        world.runFor(Duration.ofSeconds(5));
        world.watch(this);
        cluster.audits.migrations().expectSetAside(SetAside.Cause.HEAVY_WRITE);
    }

    private MigrationReport begin(Definition target) {
        return rehearsal.await(cluster.operator.begin(target)).orElseThrow();
    }

    /** Beside a rebuild, it is the patch's. */
    private void awaitAScanOfOrders() {
        world.runUntil("a scan of the orders", LONG_ENOUGH, () -> isScanningOrders);
        isScanningOrders = false;
    }

    private boolean scansOrders(BackfillId backfill) {
        Dataflow dataflow = journal().dataflow();
        var orders = new Source.Stored(
                journal().live().catalog().tables().get("orders").store().id());
        return dataflow.storesById().get(new StoreId(backfill.store())) instanceof Store.Derived store
                && (dataflow.forks() == 0 || store.forkOf().isPresent())
                && store.inputs().stream()
                        .anyMatch(input -> input.flow().source().equals(orders));
    }

    private void writeDuringTheBackfill(Predicate<StoreId> isTooMuch) {
        awaitAScanOfOrders();

        overwhelmed = isTooMuch;
        write();
    }

    /** No built row has this customer, or its region. The patch takes back one of the orders, and so changes that customer's rows again. */
    private void write() {
        int customer = ++lastCustomer;
        rehearsal.await(rehearsal.write(List.of(
                new Put("customers", customer, List.of(customer), 1),
                new Put("orders", 10 * customer, List.of(customer, 90, 2), 1),
                new Put("orders", 10 * customer + 1, List.of(customer, 20, 2), 1))));
    }

    private void awaitTheEndOfTheTry() {
        int from = steps.size();
        world.runUntil(
                "the end of the try",
                LONG_ENOUGH,
                () -> steps.subList(from, steps.size()).stream().anyMatch(BufferedWritesTest::endsATry));
    }

    private void assertIsDone(MigrationReport begun) {
        assertThat(world.await("its end", LONG_ENOUGH, cluster.operator.follow(begun))
                        .phase())
                .isEqualTo(Phase.DONE);
        assertThat(steps)
                .anyMatch(Step.FallBehind.class::isInstance)
                .noneMatch(step -> step instanceof Step.Requeue || step instanceof Step.Replan);
        Calm.settle(cluster, CompletableFuture.completedFuture(null));
    }

    private boolean isBuilt(StoreId store) {

        return journal().dataflow().storesById().containsKey(store)
                && !journal().live().dataflow().storesById().containsKey(store);
    }

    private boolean isPatched(StoreId store) {
        return journal().dataflow().storesById().get(store) instanceof Store.Derived derived
                && derived.inputs().stream().anyMatch(input -> input.fill().isPresent());
    }

    private long count(Class<? extends Step> kind) {
        return steps.stream().filter(kind::isInstance).count();
    }

    private Journal journal() {
        return cluster.state().journal();
    }

    private List<SetAside> setAside() {
        return cluster.log.witness().setAside().all();
    }
}
