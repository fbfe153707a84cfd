package dev.shunt.simulation;

import static dev.shunt.testing.BrokenPromise.promised;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.PlanOptions;
import dev.shunt.coordinator.term.Limits;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.guard.WorkLimit;
import dev.shunt.ledger.Ledger;
import dev.shunt.protocol.Portion;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.client.Client;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.model.Put;
import dev.shunt.simulation.world.NodeProcess;
import dev.shunt.simulation.world.Observer;
import dev.shunt.testing.BrokenPromise;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A view that a write overwhelms beside a large load or a rebuild still answers. The audit judges each read at the point that it names. */
class BehindBesideOthersTest implements Observer {
    private static final int LARGE_ROWS = 600;

    private Rehearsal rehearsal;
    private SimulatedCluster cluster;
    private Client.Reading basis;
    private Set<StoreId> overwhelmed = Set.of();
    private int lastOrder = 1_000;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void besideALoadThatDoesNotReachItItAnswersAndCatchesUp(boolean restart) {
        start();
        beginALoadOfCustomers();
        cluster.network.stall(ToWorker.SHUFFLE, ofSeconds(1));

        overwhelm("spread");

        assertThat(ledger().setAside().all()).singleElement().matches(SetAside::isBehind);
        if (restart) {
            restartAll();
        }
        assertThat(readOnceSetAside().rows()).containsKey("spread");
        until(() -> ledger().setAside().all().isEmpty());
        assertThat(ledger().loads().hasUnpublishedLargeLoad()).isTrue();
        settle();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soItDoesBesideARebuildOfOtherViews(boolean restart) {
        start();
        cluster.operator.allowRebuilds();
        cluster.network.stall(ToWorker.SHUFFLE, ofSeconds(3));
        rehearsal.await(
                cluster.operator.begin(Change.REBUILD.target(), new PlanOptions(false, true, false, Optional.empty())));
        until(() -> cluster.state().published().freeze().isPresent());

        overwhelm("spread");

        assertThat(cluster.state().journal().freeze()).isPresent();
        assertThat(ledger().setAside().all()).singleElement().matches(SetAside::isBehind);
        if (restart) {
            restartAll();
        }
        assertThat(readOnceSetAside().rows()).containsKeys("spread", "by_customer");
        settle();
    }

    /** The audit expects none of the load's rows in it, also once the load has ended. */
    @Test
    void oneThatTheLoadReachesAnswersWithoutIt() {
        start();
        beginALoadOfCustomers();
        cluster.network.stall(ToWorker.SHUFFLE, ofSeconds(3));

        overwhelm("by_region");

        assertThat(readOnceSetAside().rows()).containsKey("by_region");
        until(() -> !ledger().loads().hasUnpublishedLargeLoad());
        restartAll();
        assertThat(readOnceSetAside().rows()).containsKey("by_region");
        settle();
    }

    @Test
    void ifNoCheckpointHasItsImagesItIsStillBuiltAgain() {
        start();
        beginALoadOfCustomers();

        overwhelm("by_region");
        restartAll();

        settle();
    }

    @Test
    @ExpectedToFail(
            value = "No replay has the twins of which the images were taken, so the view gives 55000",
            withExceptions = BrokenPromise.class)
    void andItAnswersMeanwhile() {
        start();
        beginALoadOfCustomers();

        overwhelm("by_region");
        restartAll();

        long ended = cluster.state().generation().number();
        until(() -> ledger().latest().epoch().generation() > ended);
        Client.Reading reading = readOnceSetAside();
        promised(() -> assertThat(reading.rows()).containsKey("by_region"));
    }

    @Test
    void aWriteInTheEpochOfALoadsPartHasAnAllowanceToo() {
        start();
        beginALoadOfCustomers();
        var limits = new ArrayList<WorkLimit>();
        rehearsal.world.watch(new Observer() {
            @Override
            public void handling(NodeProcess receiver, Object request, CompletableFuture<?> reply) {
                if (request instanceof ToWorker.RunEpoch epoch) {
                    limits.add(epoch.limit());
                }
            }
        });

        rehearsal.world.runFor(ofSeconds(3));

        assertThat(limits)
                .isNotEmpty()
                .allMatch(limit -> limit.allowanceMillis().isPresent());
    }

    @Test
    @ExpectedToFail(
            value =
                    "A migration begins again if a write overwhelms live state that it builds on, and all shards replay",
            withExceptions = BrokenPromise.class)
    void noShardGoesBackThoughAMigrationBuildsOnTheView() {
        start();
        cluster.network.stall(ToWorker.SHUFFLE, ofSeconds(3));
        rehearsal.await(cluster.operator.begin(
                Change.ROLL_UP.target(), new PlanOptions(false, false, false, Optional.empty())));
        rehearsal.world.runFor(ofSeconds(1));
        long generation = cluster.state().generation().number();

        overwhelm("spread");

        promised(() -> assertThat(cluster.state().generation().number()).isEqualTo(generation));
    }

    @Override
    public boolean overwhelms(StoreId store) {
        return overwhelmed.contains(store);
    }

    private void start() {
        rehearsal = new Rehearsal(
                1,
                Setup.steady()
                        .withSlowestTask(ofMillis(2))
                        .with(new Limits(1_000_000, 1_000, 1_000, Integer.MAX_VALUE, LARGE_ROWS)),
                Definition.PLAIN);
        cluster = rehearsal.cluster;
        cluster.traffic.stop();
        rehearsal.world.runFor(ofSeconds(10));
        basis = rehearsal.await(client().read(true, Duration.ZERO, _ -> false));
        rehearsal.world.watch(this);
        cluster.audits.migrations().expectSetAside(SetAside.Cause.HEAVY_WRITE);
    }

    /** It takes about half a minute. */
    private void beginALoadOfCustomers() {
        cluster.network.chargeWork(epoch -> ofMillis(50)
                .multipliedBy(
                        epoch.writes().stream().mapToLong(Portion::filedRows).sum()));
        rehearsal.await(client().load(
                        basis,
                        IntStream.range(0, LARGE_ROWS)
                                .mapToObj(id -> new Put("customers", id, List.of(id % 3), 1))
                                .toList()));
        until(() -> ledger().interim().isPresent());
    }

    private void overwhelm(String view) {
        overwhelmed = Set.of(
                basis.catalog().relations().get(view).stores().findFirst().orElseThrow());
        rehearsal.await(client().write(basis, List.of(new Put("orders", ++lastOrder, List.of(1, 90, 2), 1))));
        until(() -> !ledger().setAside().all().isEmpty());
        overwhelmed = Set.of();
    }

    private void restartAll() {
        cluster.nodes().forEach(cluster::crash);
        cluster.nodes().forEach(cluster::revive);
    }

    private Client.Reading readOnceSetAside() {
        until(() -> !ledger().latest().setAside().isEmpty());
        Client.Reading reading = rehearsal.await(client().readLatest(false, Duration.ZERO, _ -> true));
        assertThat(reading.publication().setAside()).isNotEmpty();
        return reading;
    }

    private void settle() {
        cluster.network.stall(ToWorker.SHUFFLE, Duration.ZERO);
        until(() -> ledger().setAside().all().isEmpty() && !ledger().loads().hasUnpublishedLargeLoad());
        Calm.settle(cluster, CompletableFuture.completedFuture(null));
    }

    private void until(BooleanSupplier condition) {
        rehearsal.world.runUntil("the next moment", Duration.ofMinutes(5), condition);
    }

    private Client client() {
        return cluster.member(new NodeId(0)).client();
    }

    private Ledger ledger() {
        return cluster.log.witness();
    }
}
