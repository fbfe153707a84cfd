package dev.shunt.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.database.CommitPoint;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.guard.StoreFailure;
import dev.shunt.ledger.Step;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.client.Client;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.model.Put;
import dev.shunt.simulation.world.Observer;
import dev.shunt.simulation.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Live views that a heavy write overwhelms keep their rows, and catch up. The audit judges each read at the point that it names. */
class BehindTest implements Observer {
    private final List<Step> steps = new ArrayList<>();
    private Rehearsal rehearsal;
    private SimulatedCluster cluster;
    private World world;
    private Aborts aborts;
    private Set<StoreId> overwhelmed = Set.of();
    private int lastOrder = 1_000;

    @Test
    void oneWriteCostsOneAbortAndNoReplayOrMigration() {
        start(Setup.steady());

        fallBehind("by_customer");
        awaitFreshViews();

        assertThat(aborts.count()).isOne();
        assertThat(steps)
                .noneMatch(step -> step instanceof Step.StartGeneration || step instanceof Step.BeginMigration);
    }

    @Test
    void besideAnOlderReleaseTheViewIsBuiltAgainAfterAReplay() {
        start(Setup.steady().atFeatureLevel(5));

        fallBehind("by_customer");
        awaitFreshViews();

        assertThat(aborts.count()).isZero();
        assertThat(steps)
                .anyMatch(Step.StartGeneration.class::isInstance)
                .anyMatch(Step.BeginMigration.class::isInstance);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itsPointMovesOnThoughEveryWriteIsTooMuch(boolean failover) {
        start(Setup.steady());
        cluster.network.chargeFor(request -> request instanceof ToWorker.RunEpoch ? ofMillis(100) : Duration.ZERO);
        overwhelmed = Set.of(storeOf("by_customer"));
        var points = new TreeSet<CommitPoint>();

        for (int write = 0; write < 100; write++) {
            write();
            world.runFor(ofMillis(100));
            read().publication()
                    .setAside()
                    .forEach(group -> points.add(group.freeze().orElseThrow().point()));
            if (failover && write == 50) {
                rehearsal.crashAWhile(cluster.log.leader().orElseThrow());
            }
        }

        assertThat(points).hasSizeGreaterThan(5);
        assertThat(points.getLast().position())
                .isGreaterThan(cluster.log.witness().committed().position() - 40);
        assertThat(steps).noneMatch(Step.BeginMigration.class::isInstance);
        overwhelmed = Set.of();
        awaitFreshViews();
    }

    /** {@code by_region} reads {@code by_customer}. */
    @Test
    void aSourceOfAStoreThatIsBehindCanFallBehindToo() {
        start(Setup.steady());
        cluster.network.stall(ToWorker.SHUFFLE, ofMillis(1_500));

        fallBehind("by_region");
        write();
        fallBehind("by_customer");
        write();
        assertThat(setAside()).hasSize(2).allMatch(SetAside::isBehind);
        assertThat(read().rows()).containsKeys("by_region", "by_customer");
        awaitFreshViews();

        assertThat(steps).noneMatch(Step.BeginMigration.class::isInstance);
    }

    @Test
    void ifItsCatchUpFailsItIsBuiltAgainAndAnswersMeanwhile() {
        start(Setup.steady());
        StoreId store = storeOf("by_customer");
        world.watch(new Observer() {
            @Override
            public void writing(int space) {
                if (space == store.number() && cluster.log.witness().setAside().isBehind(store) && isComputedAgain()) {
                    throw StoreFailure.indivisible(List.of(store), "it changes too many of its rows");
                }
            }
        });

        fallBehind("by_customer");
        world.runUntil(
                "the rebuild", Calm.PATIENCE, () -> steps.stream().anyMatch(Step.BeginMigration.class::isInstance));

        assertThat(read().rows()).containsKey("by_customer");
        awaitFreshViews();
    }

    @Test
    void aRoundThatOutlastsARebuildGivesWayToOne() {
        start(Setup.steady());
        cluster.network.stall(ToWorker.SHUFFLE, ofSeconds(30));

        fallBehind("by_customer");
        assertThat(rehearsal.await(cluster.operator.status()).setAside())
                .singleElement()
                .matches(group -> group.behind().isPresent());
        world.runFor(ofSeconds(10));

        assertThat(steps)
                .anyMatch(Step.BeginMigration.class::isInstance)
                .noneMatch(Step.StartGeneration.class::isInstance);
        assertThat(read().rows()).containsKey("by_customer");
        awaitFreshViews();
    }

    @Test
    void aNewCoordinatorLetsTheHeavyWritePassFirst() {
        start(Setup.steady());
        overwhelmed = Set.of(storeOf("by_customer"));

        write();
        world.runUntil("the view set aside", Calm.PATIENCE, () -> !setAside().isEmpty());
        rehearsal.crashAWhile(cluster.log.leader().orElseThrow());
        world.runUntil("the view's return", Calm.PATIENCE, () -> setAside().isEmpty());

        assertThat(aborts.count()).isOne();
    }

    @Test
    void oneThatNoDiskCouldHoldFails() {
        start(Setup.steady());
        cluster.audits.migrations().expectSetAside(SetAside.Cause.TOO_LARGE);
        rehearsal.await(
                cluster.operator.addView("extra", "SELECT id * 2 AS k, count(*) AS n FROM orders GROUP BY id * 2"));
        cluster.network.stall(ToWorker.SHUFFLE, ofSeconds(60));
        rehearsal.enlargeSamples(this::isNoImage, 1e18);

        fallBehind("extra");
        world.runFor(ofSeconds(15));

        assertThat(setAside()).singleElement().returns(SetAside.Cause.TOO_LARGE, SetAside::cause);
    }

    /** Its second copy would not fit, but the write has not made it larger. */
    @Test
    void oneThatCouldNotBeBuiltAgainCatchesUp() {
        start(Setup.steady());
        rehearsal.await(
                cluster.operator.addView("extra", "SELECT id * 2 AS k, count(*) AS n FROM orders GROUP BY id * 2"));
        cluster.network.stall(ToWorker.SHUFFLE, ofSeconds(20));
        rehearsal.enlargeSamples(_ -> true, 1e18);

        fallBehind("extra");
        world.runUntil("the view's return", Calm.PATIENCE, () -> setAside().isEmpty());

        assertThat(steps).noneMatch(Step.GiveUpRound.class::isInstance);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itIsBuiltAgainAtOnceIfMostOfItsRowsHaveGone(boolean haveGone) {
        start(Setup.steady());
        cluster.network.stall(ToWorker.SHUFFLE, ofSeconds(20));
        rehearsal.enlargeSamples(_ -> true, 1e7);
        rehearsal.enlargeSamples(store -> haveGone && !isNoImage(store), 10);

        fallBehind("spread");
        world.runFor(ofSeconds(3));

        assertThat(steps).filteredOn(Step.GiveUpRound.class::isInstance).hasSize(haveGone ? 1 : 0);
        assertThat(read().rows()).containsKey("spread");
    }

    @Test
    void anEditOfTheViewBuildsItAsBefore() {
        start(Setup.steady());
        cluster.network.stall(ToWorker.SHUFFLE, ofMillis(1_500));

        fallBehind("by_customer");
        rehearsal.migrate(Change.GREEN.target());

        awaitFreshViews();
    }

    @Test
    void anApplyOfTheUnchangedGraphLeavesItToCatchUp() {
        start(Setup.steady());
        cluster.network.stall(ToWorker.SHUFFLE, ofMillis(1_500));

        fallBehind("by_customer");
        assertThat(rehearsal.await(cluster.operator.applyUnchanged()).migration())
                .isEmpty();

        assertThat(setAside()).singleElement().matches(SetAside::isBehind);
        awaitFreshViews();
    }

    @Override
    public boolean overwhelms(StoreId store) {
        return overwhelmed.contains(store);
    }

    @Override
    public void committed(Commit commit) {
        if (commit.verdict().applied()) {
            steps.add(commit.entry().step());
        }
    }

    private void start(Setup setup) {
        rehearsal = new Rehearsal(1, setup, Definition.PLAIN);
        cluster = rehearsal.cluster;
        world = rehearsal.world;
        cluster.traffic.stop();
        world.runFor(ofSeconds(10));
        world.watch(this);
        aborts = new Aborts(world);
        cluster.audits.migrations().expectSetAside(SetAside.Cause.HEAVY_WRITE);
    }

    private void fallBehind(String view) {
        int groups = setAside().size();
        overwhelmed = Set.of(storeOf(view));
        write();
        world.runUntil("the view set aside", Calm.PATIENCE, () -> setAside().size() > groups);
        overwhelmed = Set.of();
    }

    private void write() {
        rehearsal.await(rehearsal.write(List.of(new Put("orders", ++lastOrder, List.of(1, 90, 2), 1))));
    }

    private boolean isNoImage(StoreId store) {
        return cluster.state().journal().live().dataflow().storesById().containsKey(store);
    }

    private boolean isComputedAgain() {
        return !cluster.state().published().setAside().isEmpty();
    }

    private Client.Reading read() {
        return rehearsal.await(
                cluster.member(cluster.nodes().getLast()).client().read(false, Duration.ZERO, _ -> true));
    }

    private void awaitFreshViews() {
        world.runUntil("the views' return", Calm.PATIENCE, () -> setAside().isEmpty());
        Calm.settle(cluster, CompletableFuture.completedFuture(null));
    }

    private StoreId storeOf(String view) {
        return cluster.state()
                .journal()
                .live()
                .catalog()
                .relations()
                .get(view)
                .stores()
                .findFirst()
                .orElseThrow();
    }

    private List<SetAside> setAside() {
        return cluster.log.witness().setAside().all();
    }
}
