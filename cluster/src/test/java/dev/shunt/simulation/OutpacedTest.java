package dev.shunt.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.Phase;
import dev.shunt.change.PlanOptions;
import dev.shunt.coordinator.term.Limits;
import dev.shunt.ledger.Entry;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.ledger.Step;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.client.Client;
import dev.shunt.simulation.disk.SimulatedReplicas;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.model.Put;
import dev.shunt.simulation.world.Observer;
import dev.shunt.simulation.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every two seconds comes a load that is too much for what a migration builds, and that takes it far longer. */
class OutpacedTest implements Observer {
    private static final Duration A_MOMENT = ofSeconds(4);

    private final Rehearsal rehearsal = new Rehearsal(
            1,
            Setup.steady()
                    .withOrders(750)
                    .with(new SimulatedReplicas.Hardware(ofMillis(5), ofMillis(300), 1_000_000))
                    .with(new Limits(100_000, 2_000, 1)),
            Definition.PLAIN);
    private final SimulatedCluster cluster = rehearsal.cluster;
    private final World world = rehearsal.world;
    private final List<Duration> ordinaryWaits = new ArrayList<>();
    private final List<Duration> heavyWaits = new ArrayList<>();
    private final IdentityHashMap<List<Duration>, Duration> unanswered = new IdentityHashMap<>();
    private Client.Reading basis;
    private long migration;
    private int restarts;
    private int overruns;
    private boolean over;
    private boolean needsPartners;
    private boolean hasAttached;

    @BeforeEach
    void stopOtherTraffic() {
        cluster.traffic.stop();
        world.runFor(ofSeconds(5));
        world.watch(this);
        Outpacing.begin(cluster, epoch -> {
            hasAttached |= !epoch.builds().agreed().computed().isEmpty();
            return (hasAttached || !needsPartners)
                    && epoch.writes().stream().anyMatch(writes -> writes.filedRows() > 0);
        });
        basis = rehearsal.await(client().read(false, Duration.ZERO, _ -> false));
    }

    @AfterEach
    void itNeverBeganAgain() {
        assertThat(restarts).isZero();
    }

    @Test
    void itEndsWhileTheLoadsAndSmallWritesOfTheSameTableGoOn() {
        keepWriting("orders", 20);
        begin(false);

        runUntilItEnds();

        assertThat(journal().history().find(migration)).isPresent();
        assertThat(overruns).isEqualTo(2);
        assertThat(Collections.max(ordinaryWaits)).isLessThan(A_MOMENT);
        settle();
        assertThat(Collections.max(heavyWaits)).isLessThan(A_MOMENT);
    }

    @Test
    void soDoTheWritesOfAnotherTableIfTheHeavyOnesAreSmallToo() {
        keepWriting("customers", 1);
        begin(false);

        runUntilItEnds();

        assertThat(journal().history().find(migration)).isPresent();
        assertThat(Collections.max(ordinaryWaits)).isLessThan(A_MOMENT);
        settle();
    }

    /** A write of a join finds no partners until an index has been built, and so passes until then. */
    @Test
    void itEndsIfTheHeavyWritesPassAtFirst() {
        needsPartners = true;
        cluster.network.chargeFor(request -> request instanceof ToWorker.GrantScans ? ofMillis(100) : Duration.ZERO);
        repeat(() -> ordinary("customers"), ofMillis(100), ordinaryWaits);
        repeat(() -> heavy(1), ofMillis(500), heavyWaits);
        begin(false);

        runUntilItEnds();

        assertThat(journal().history().find(migration)).isPresent();
        assertThat(overruns).isEqualTo(2);
        settle();
    }

    @Test
    void itEndsTooIfThereAreNoOtherWrites() {
        cluster.network.chargeFor(request -> request instanceof ToWorker.GrantScans ? ofMillis(100) : Duration.ZERO);
        repeat(() -> heavy(1), ofMillis(500), heavyWaits);
        begin(false);

        world.runFor(ofMinutes(1));

        assertThat(journal().history().find(migration)).isPresent();
    }

    @Test
    void theNextCoordinatorEndsIt() {
        keepWriting("orders", 20);
        begin(false);
        world.runUntil("two overruns", Calm.PATIENCE, () -> overruns == 2);
        world.runFor(ofSeconds(5));

        cluster.pause(cluster.log.leader().orElseThrow());
        world.after(ofSeconds(8), () -> cluster.nodes().forEach(cluster::revive));
        runUntilItEnds();

        assertThat(journal().history().find(migration)).isPresent();
        settle();
    }

    @Test
    void nobodyWaitsForOneThatIsCancelled() {
        keepWriting("orders", 20);
        begin(false);
        world.runUntil("two overruns", Calm.PATIENCE, () -> overruns == 2);
        world.runFor(ofSeconds(5));
        int before = heavyWaits.size();

        assertThat(rehearsal.await(cluster.operator.cancel(migration)).phase()).isEqualTo(Phase.ROLLED_BACK);
        world.runFor(ofSeconds(2));

        assertThat(heavyWaits).hasSizeGreaterThan(before);
    }

    @Test
    void norForAHold() {
        keepWriting("orders", 20);
        begin(true);

        world.runFor(ofSeconds(30));

        assertThat(overruns).isGreaterThan(2);
        assertThat(Collections.max(heavyWaits)).isLessThan(A_MOMENT);
    }

    @Test
    void ingestThatLooksLikeTheHeavyWritesNeverStopsForTenSeconds() {
        keepWriting("orders", 1);
        begin(false);

        world.runFor(ofSeconds(40));
        over = true;
        world.runFor(Rehearsal.FRESHNESS);

        assertThat(Collections.max(ordinaryWaits)).isLessThan(A_MOMENT);
    }

    /** The writes of an unrelated table are a good half of all, or nearly all. */
    @ParameterizedTest
    @ValueSource(ints = {100, 20})
    void norWhileAnotherTableIsBusy(int pauseMillis) {
        cluster.network.chargeFor(request -> request instanceof ToWorker.GrantScans ? ofMillis(100) : Duration.ZERO);
        repeat(() -> ordinary("orders"), ofMillis(200), ordinaryWaits);
        repeat(() -> heavy(1), ofSeconds(4), heavyWaits);
        List<Put> unrelated = List.of(new Put("counters", 1_000, List.of(1), 1));
        repeat(() -> client().write(basis, unrelated), ofMillis(pauseMillis), new ArrayList<>());
        begin(false);

        world.runFor(ofSeconds(25));

        assertThat(overruns).isGreaterThanOrEqualTo(2);
        assertThat(longestWait(ordinaryWaits)).isLessThan(Rehearsal.FRESHNESS);
    }

    @Test
    void norWhileTheHeavyWritesAreTheMore() {
        repeat(() -> ordinary("orders"), ofSeconds(1), ordinaryWaits);
        repeat(() -> heavy(1), ofMillis(100), heavyWaits);
        begin(false);

        world.runFor(ofMinutes(1));

        assertThat(longestWait(ordinaryWaits)).isLessThan(Rehearsal.FRESHNESS);
    }

    @Test
    void norDoTheHeavyWritesIfTheyAreAllOfIt() {
        repeat(() -> heavy(1), ofMillis(500), heavyWaits);
        begin(false);

        world.runFor(ofMinutes(1));

        assertThat(longestWait(heavyWaits)).isLessThan(Rehearsal.FRESHNESS);
    }

    @Test
    void aHeavyWriterBesideOthersWaitsUnderTenSecondsToo() {
        keepWriting("orders", 20);
        begin(false);

        world.runFor(ofSeconds(20));

        assertThat(longestWait(heavyWaits)).isLessThan(Rehearsal.FRESHNESS);
    }

    /** As a source does, it sends nothing more while one transaction waits. */
    @Test
    void norDoesOneWriterOfBothKinds() {
        // The build must outlast the wait, or its end would let the writer go before any limit did.
        cluster.network.chargeFor(request -> request instanceof ToWorker.GrantScans ? ofMillis(100) : Duration.ZERO);

        assertThat(longestWaitOfAWriterOfBothKinds()).isLessThan(A_MOMENT);
    }

    @Test
    void norIfTheBuildIsQuick() {
        assertThat(longestWaitOfAWriterOfBothKinds()).isLessThanOrEqualTo(Rehearsal.FRESHNESS);
    }

    private Duration longestWaitOfAWriterOfBothKinds() {
        repeat(() -> world.chance(0.05) ? heavy(20) : ordinary("orders"), ofMillis(200), ordinaryWaits);
        begin(false);
        world.runFor(ofSeconds(40));
        over = true;
        world.runFor(Rehearsal.FRESHNESS);
        return Collections.max(ordinaryWaits);
    }

    @Test
    void itEndsBesideSuchIngestToo() {
        keepWriting("orders", 1);
        begin(false);

        world.runFor(ofMinutes(1));

        assertThat(journal().history().find(migration)).as("its end").isPresent();
    }

    @Test
    void aHoldBecomesReadyToo() {
        keepWriting("orders", 20);
        begin(true);

        world.runFor(ofSeconds(40));

        assertThat(journal().running(migration).map(RunningMigration::phase)).contains(Phase.HELD);
    }

    @Test
    void aHoldThatIsBehindIsPromotedOnceItHasCaughtUp() {
        repeat(() -> heavy(1), ofMillis(200), heavyWaits);
        holdUntilItFallsBehind();

        assertThat(rehearsal.await(cluster.operator.promote(migration)).phase()).isEqualTo(Phase.DONE);

        settle();
    }

    @Test
    void itsSwapIsVoidUntilThen() {
        keepWriting("orders", 20);
        holdUntilItFallsBehind();
        long version = journal().live().number();

        cluster.log.replay(new Entry(cluster.log.term(), new Step.Swap(migration, 0)));
        world.runFor(ofSeconds(2));

        assertThat(journal().live().number()).isEqualTo(version);
    }

    /** The heavy writes are all of the ingest, look like the rest of it, or differ from it. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 20})
    void itEndsThoughEachCatchUpOutlastsAGap(int heavyRowsBesideOthers) {
        eachOfItsTwoStagesTakes(ofSeconds(3));
        if (heavyRowsBesideOthers == 0) {
            repeat(() -> heavy(1), ofMillis(500), heavyWaits);
        } else {
            keepWriting("orders", heavyRowsBesideOthers);
        }
        begin(false);

        runUntilItEnds();

        assertThat(journal().history().find(migration)).as("its end").isPresent();
        assertThat(longestWait(heavyWaits)).isLessThan(Rehearsal.FRESHNESS);
        settle();
    }

    @Test
    void onlyARareHeavyWriterWaitsForOneOfHalfAMinute() {
        eachOfItsTwoStagesTakes(ofSeconds(15));
        keepWriting("orders", 20);
        begin(false);

        runUntilItEnds();

        assertThat(journal().history().find(migration)).as("its end").isPresent();
        assertThat(longestWait(ordinaryWaits)).isLessThan(A_MOMENT);
        assertThat(longestWait(heavyWaits)).isLessThan(ofSeconds(30).plus(A_MOMENT));
        settle();
    }

    @Test
    void ingestThatLooksLikeItDoesNot() {
        eachOfItsTwoStagesTakes(ofSeconds(15));
        keepWriting("orders", 1);
        begin(false);

        world.runFor(ofMinutes(2));

        assertThat(longestWait(ordinaryWaits)).isBetween(A_MOMENT, Rehearsal.FRESHNESS);
    }

    @Test
    void itEndsThenToo() {
        eachOfItsTwoStagesTakes(ofSeconds(7));
        repeat(() -> heavy(1), ofSeconds(1), heavyWaits);
        begin(false);

        runUntilItEnds();

        assertThat(journal().history().find(migration)).as("its end").isPresent();
    }

    private void eachOfItsTwoStagesTakes(Duration time) {
        SlowStages.begin(cluster, time);
    }

    private void holdUntilItFallsBehind() {
        begin(true);
        world.runUntil(
                "a hold that is behind",
                ofMinutes(2),
                () -> journal()
                        .running(migration)
                        .filter(RunningMigration::isHeldButBehind)
                        .isPresent());
    }

    @Override
    public void committed(Commit commit) {
        if (commit.verdict().applied() && commit.entry().step() instanceof Step.Requeue) {
            restarts++;
        } else if (commit.verdict().applied() && commit.entry().step() instanceof Step.FallBehind) {
            overruns++;
        }
    }

    private void begin(boolean hold) {
        var options = new PlanOptions(false, false, false, Optional.empty()).holding(hold);
        migration = journal().lastMigration() + 1;
        rehearsal.await(cluster.operator.begin(Change.GREEN.target(), options));
    }

    private void runUntilItEnds() {
        Duration deadline = world.now().plusMinutes(5);
        while (journal().history().find(migration).isEmpty() && world.now().compareTo(deadline) < 0) {
            world.runFor(ofSeconds(1));
        }
    }

    /** With that of a write that is still waiting. */
    private Duration longestWait(List<Duration> waits) {
        over = true;
        world.runFor(Rehearsal.FRESHNESS);
        return unanswered.containsKey(waits) ? world.now().minus(unanswered.get(waits)) : Collections.max(waits);
    }

    private void settle() {
        over = true;
        assertThat(journal().history().find(migration).orElseThrow().report().phase())
                .isEqualTo(Phase.DONE);
        Calm.settle(cluster, CompletableFuture.completedFuture(null));
    }

    private void keepWriting(String ordinaryTable, int heavyRows) {
        repeat(() -> ordinary(ordinaryTable), ofMillis(200), ordinaryWaits);
        repeat(() -> heavy(heavyRows), ofSeconds(2), heavyWaits);
    }

    private void repeat(Supplier<CompletableFuture<?>> write, Duration pause, List<Duration> waits) {
        client().gateway().loop().schedule(pause, () -> {
            Duration sent = world.now();
            if (!over) {
                unanswered.put(waits, sent);
                var _ = write.get().thenRun(() -> {
                    unanswered.remove(waits);
                    waits.add(world.now().minus(sent));
                    repeat(write, pause, waits);
                });
            }
        });
    }

    private CompletableFuture<?> ordinary(String table) {
        Put put = table.equals("orders") ? order(1) : new Put(table, 1, List.of(world.between(1, 3)), 1);
        return client().write(basis, List.of(put));
    }

    private CompletableFuture<?> heavy(int rows) {
        return client().load(
                        basis,
                        IntStream.range(2, 2 + rows).mapToObj(this::order).toList());
    }

    private Put order(int id) {
        return new Put("orders", id, List.of(1, world.between(10, 99), 2), 1);
    }

    private Client client() {
        return cluster.member(cluster.nodes().getLast()).client();
    }

    private Journal journal() {
        return cluster.state().journal();
    }
}
