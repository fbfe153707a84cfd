package dev.shunt.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.guard.EpochGuard;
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
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A write that comes during a backfill waits in its buffer, and may be too much only when a piece takes it from there. */
class BufferedWritesTest implements Observer {
    private static final Duration LONG_ENOUGH = Duration.ofMinutes(3);
    private static final Definition COARSE = Definition.PLAIN.toggle(Feature.COARSE_SPREAD);

    private record Written(int space, String key) {}

    private final List<Step> steps = new ArrayList<>();
    private final Set<Written> writtenByHeavyWrite = new HashSet<>();
    private Rehearsal rehearsal;
    private SimulatedCluster cluster;
    private World world;
    private ToWorker.RunEpoch running;
    private boolean hasWrites;
    private boolean isScanningOrders;
    private Predicate<Written> overwhelmed = _ -> false;
    private int lastCustomer = 1_000;

    @Test
    void aMigrationOutlastsAnyNumberOfThem() {
        start(Definition.PLAIN);
        // For a short build, the third would be kept waiting.
        rehearsal.enlargeSamples(_ -> true, 1e6);
        MigrationReport begun = begin(Change.GREEN.target());

        for (int write = 0; write < 5; write++) {
            writeDuringTheBackfill(this::isBuilt);
            awaitTheEndOfTheTry();
            assertThat(steps).noneMatch(Step.RollBack.class::isInstance);
        }

        assertIsDone(begun);
    }

    @Test
    void aShortBuildEndsThoughTheyGoOn() {
        start(Definition.PLAIN);
        MigrationReport begun = begin(Change.GREEN.target());

        for (int write = 0; write < 3; write++) {
            writeDuringTheBackfill(written -> !journal().running().isEmpty() && isBuilt(written));
            world.runUntil(
                    "the end of the try", LONG_ENOUGH, () -> journal().running().isEmpty());
        }

        assertThat(steps).filteredOn(Step.Requeue.class::isInstance).hasSize(2);
        assertIsDone(begun);
    }

    /** The checkpoint has the backfill attached and the write in its buffer, so the successor sees nothing attached. */
    @Test
    void soItDoesUnderANewCoordinator() {
        start(Definition.PLAIN);
        MigrationReport begun = begin(Change.GREEN.target());
        awaitAScanOfOrders();
        for (int write = 0; write < 8; write++) {
            write();
        }
        int store = BackfillId.allIn(journal().dataflow()).stream()
                .filter(this::scansOrders)
                .findFirst()
                .orElseThrow()
                .store();
        world.runUntil(
                "a checkpoint with the built rows",
                Calm.PATIENCE,
                () -> journal()
                                .running()
                                .getFirst()
                                .progress()
                                .rowsWrittenByStore()
                                .getOrDefault(store, 0L)
                        > 0);
        long term = cluster.log.term();
        overwhelmed = written -> cluster.log.term() > term && isBuilt(written);

        rehearsal.crashAWhile(cluster.log.leader().orElseThrow());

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
        overwhelmed = written -> live.contains(new StoreId(written.space));
        write();
        world.runUntil("the view set aside", Calm.PATIENCE, () -> !setAside().isEmpty());

        writeDuringTheBackfill(this::isBuilt);
        awaitTheEndOfTheTry();

        world.runUntil("the view's return", Calm.PATIENCE, () -> setAside().isEmpty());
        Calm.settle(cluster, CompletableFuture.completedFuture(null));
    }

    @Test
    void aPatchThatCannotBePlannedInBulkOutlastsThem() {
        MigrationReport begun = beginAPatchBesideARebuild();

        for (int write = 0; write < 5; write++) {
            writeDuringTheBackfill(written -> writtenByHeavyWrite.contains(written) && isPatched(written));
            awaitTheEndOfTheTry();
        }

        assertIsDone(begun);
    }

    @Test
    void andOneThatIsTooMuchOnlyBelowThePatchedStore() {
        MigrationReport begun = beginAPatchBesideARebuild();

        writeDuringTheBackfill(written -> writtenByHeavyWrite.contains(written) && !isPatched(written));
        awaitTheEndOfTheTry();

        assertIsDone(begun);
    }

    @Test
    void soDoesAPatchWhosePlanInBulkFails() {
        outlastBelowAPatchThatHasNoOtherPlan(3);
    }

    @Test
    @ExpectedToFail(
            value =
                    "No node can tell a write from a built row below a patched store, so the fourth such write is taken for one",
            withExceptions = AssertionError.class)
    void andAnyNumberOfThose() {
        outlastBelowAPatchThatHasNoOtherPlan(4);
    }

    private void outlastBelowAPatchThatHasNoOtherPlan(int writes) {
        start(Definition.PLAIN);
        MigrationReport begun = begin(Change.FORK.target());
        world.watch(new Observer() {
            @Override
            public void appending(NodeId author, Entry entry) {
                if (entry.step() instanceof Step.Replan) {
                    throw new IllegalStateException("the plan in bulk cannot be used");
                }
            }
        });

        for (int write = 0; write < writes; write++) {
            writeDuringTheBackfill(written -> writtenByHeavyWrite.contains(written) && !isPatched(written));
            awaitTheEndOfTheTry();
        }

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
        if (request instanceof ToWorker.RunEpoch order) {
            hasWrites = (hasWrites && running.epoch().equals(order.epoch()))
                    || order.writes().stream().anyMatch(writes -> writes.rows() > 0);
            running = order;
            var _ = reply.thenAccept(report -> isScanningOrders = ((ToWorker.EpochReport) report)
                    .builds().scans().keySet().stream()
                            .map(scan -> new BackfillId(scan.store(), scan.fill()))
                            .anyMatch(this::scansOrders));
        }
    }

    @Override
    public void writing(int space, byte[] key) {
        var written = new Written(space, HexFormat.of().formatHex(key));
        if (hasWrites && isBuilt(written)) {
            writtenByHeavyWrite.add(written);
        } else if (overwhelmed.test(written)) {
            EpochGuard.countEntries(1L << 40, 0);
        }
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

    private static boolean endsATry(Step step) {
        return step instanceof Step.Requeue || step instanceof Step.RollBack || step instanceof Step.Replan;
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

    private void writeDuringTheBackfill(Predicate<Written> isTooMuch) {
        awaitAScanOfOrders();
        writtenByHeavyWrite.clear();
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
        assertThat(steps).anyMatch(Step.Requeue.class::isInstance);
        Calm.settle(cluster, CompletableFuture.completedFuture(null));
    }

    private boolean isBuilt(Written written) {
        var store = new StoreId(written.space);
        return journal().dataflow().storesById().containsKey(store)
                && !journal().live().dataflow().storesById().containsKey(store);
    }

    private boolean isPatched(Written written) {
        return journal().dataflow().storesById().get(new StoreId(written.space)) instanceof Store.Derived derived
                && derived.inputs().stream().anyMatch(input -> input.fill().isPresent());
    }

    private Journal journal() {
        return cluster.state().journal();
    }

    private List<SetAside> setAside() {
        return cluster.log.witness().setAside().all();
    }
}
