package dev.shunt.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.Budget;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.change.PlanOptions;
import dev.shunt.coordinator.term.Limits;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.StoreId;
import dev.shunt.ledger.ClusterState;
import dev.shunt.ledger.Entry;
import dev.shunt.ledger.Step;
import dev.shunt.protocol.Portion;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.client.Client;
import dev.shunt.simulation.disk.SimulatedReplicas;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.model.Feature;
import dev.shunt.simulation.model.Put;
import dev.shunt.simulation.world.Observer;
import dev.shunt.simulation.world.World;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** At feature level 2 the log must have nothing that a node of that level cannot read, or would decide otherwise. */
class SecondLevelTest implements Observer {
    private static final int ALWAYS_LARGE_ROWS = 3_000;
    private static final int FIRST_KEY = 1_000;
    private static final Duration PATIENCE = ofMinutes(10);
    private static final Definition GRAPH = Definition.PLAIN.toggle(Feature.NOTES);
    private static final PlanOptions OPTIONS = new PlanOptions(false, false, true, Optional.empty());

    private final World world = new World(1);
    private final SimulatedCluster cluster = new SimulatedCluster(
            world,
            Setup.steady()
                    .withSlowestTask(ofMillis(2))
                    .with(new SimulatedReplicas.Hardware(ofMillis(5), ofMillis(300), 100_000))
                    .with(new Limits(1_000_000, 1_000, 1_000, Integer.MAX_VALUE, ALWAYS_LARGE_ROWS))
                    .atFirstFeatureLevel());
    private final List<String> tooNew = new ArrayList<>();
    private final Client.Reading basis;

    SecondLevelTest() {
        await(cluster.operator.setUp(GRAPH, cluster.rows));
        cluster.traffic.stop();
        for (NodeId node : cluster.nodes()) {
            cluster.network.at(node).serve(ToWorker.FEATURE_LEVEL, (_, _) -> CompletableFuture.completedFuture(2));
        }
        await(cluster.operator.finishUpgrade());
        world.runFor(ofSeconds(10));
        basis = await(client().read(true, Duration.ZERO, _ -> false));
        world.watch(this);
    }

    @AfterEach
    void nothingWasTooNew() {
        assertThat(cluster.shape().featureLevel()).isEqualTo(2);
        assertThat(tooNew).isEmpty();
    }

    @Test
    void aSecondSwapInALoadWaitsForTheFrontier() {
        copyNotes();

        assertThat(await(cluster.operator.follow(regroup(OPTIONS))).phase()).isEqualTo(Phase.DONE);
        assertThat(cluster.log.witness().allowsSnapshot()).isFalse();
        assertThat(await(cluster.operator.migrate(GRAPH)).orElseThrow().phase()).isEqualTo(Phase.DONE);
        assertThat(cluster.log.witness().allowsSnapshot()).isTrue();
    }

    @Test
    void soDoesThePromotionOfAHoldThatBecameReadyInIt() {
        copyNotes();
        MigrationReport held = await(cluster.operator.follow(regroup(OPTIONS.holding(true))));

        while (!held.phase().hasEnded()) {
            held = await(cluster.operator.promote(held.id()));
        }

        assertThat(held.phase()).isEqualTo(Phase.DONE);
    }

    @Test
    void aWriteOfAKeyOfACopyWaitsForIt() {
        copyNotes();
        world.runFor(ofSeconds(20));

        await(client().write(basis, List.of(note(FIRST_KEY, 77))));

        assertThat(await(client().read(true, Duration.ZERO, _ -> true)).rows().get("notes"))
                .contains(List.of(FIRST_KEY, 77));
    }

    @Test
    void aMigrationBeginsAgainWithoutItsWindow() {
        var window = new Budget(Optional.of(Long.MAX_VALUE / 2), Optional.empty(), Optional.empty(), Optional.empty());
        var options = new PlanOptions(false, false, true, Optional.of(window.withShare(1e-7)));
        long slow = await(cluster.operator.begin(GRAPH.toggle(Feature.WEIGHTS), options))
                .orElseThrow()
                .id();
        List<StoreId> stores = cluster.state()
                .journal()
                .live()
                .catalog()
                .relations()
                .get("by_customer")
                .stores()
                .toList();

        cluster.audits.migrations().expectSetAside(SetAside.Cause.HEAVY_WRITE);
        cluster.log.replay(new Entry(
                cluster.log.term(), new Step.SetAsideStores(stores, SetAside.Cause.HEAVY_WRITE, "of a write", 0)));

        world.runUntil(
                "its place in the queue",
                PATIENCE,
                () -> cluster.state().journal().queue().find(slow).isPresent());
    }

    @Override
    public void committed(Commit commit) {
        List<Object> stored = List.of(
                commit.entry(),
                commit.after().journal().queue(),
                cluster.log.witness().locks());
        dev.shunt.codec.Feature.newerThan(2, stored).ifPresent(feature -> tooNew.add(feature.name()));
        if (commit.entry().step() instanceof Step.Swap swap
                && commit.verdict().applied()
                && !followsTheFrontier(swap, commit.before())) {
            tooNew.add("the swap of " + swap.migration());
        }
    }

    /** The rule of a node that takes no notice of interim epochs. */
    private static boolean followsTheFrontier(Step.Swap swap, ClusterState state) {
        boolean hold = state.journal()
                .running(swap.migration())
                .orElseThrow()
                .migration()
                .hold();
        return state.published().version() == state.journal().live().number()
                && (!hold || state.published().held().contains(swap.migration()));
    }

    private void copyNotes() {
        List<Put> notes = IntStream.range(FIRST_KEY, FIRST_KEY + ALWAYS_LARGE_ROWS + 100)
                .mapToObj(id -> note(id, 1 + id % 3))
                .toList();
        cluster.network.chargeFor(request -> request instanceof ToWorker.RunEpoch epoch
                ? ofMillis(50 * epoch.writes().stream().mapToLong(Portion::rows).sum())
                : Duration.ZERO);
        await(client().copy(basis, notes, Integer.MAX_VALUE));
    }

    private MigrationReport regroup(PlanOptions options) {
        return await(cluster.operator.begin(GRAPH.toggle(Feature.OTHER_KEY), options))
                .orElseThrow();
    }

    private Put note(int id, int value) {
        return new Put("notes", id, List.of(value), basis.publication().version());
    }

    private Client client() {
        return cluster.member(new NodeId(0)).client();
    }

    private <T> T await(CompletableFuture<T> future) {
        return world.await("an answer", PATIENCE, future);
    }
}
