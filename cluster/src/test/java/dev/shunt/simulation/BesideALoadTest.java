package dev.shunt.simulation;

import static dev.shunt.testing.BrokenPromise.promised;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.PlanOptions;
import dev.shunt.coordinator.term.Limits;
import dev.shunt.database.ChangePosition;
import dev.shunt.database.Database;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.protocol.Portion;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.simulation.client.Client;
import dev.shunt.simulation.client.Subscriber;
import dev.shunt.simulation.disk.SimulatedReplicas;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.model.Feature;
import dev.shunt.simulation.model.Put;
import dev.shunt.testing.EngineRig;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Other clients, while a large load of orders takes a minute of virtual time. */
class BesideALoadTest {
    private static final int LARGE_ROWS = 3_000;

    private final Rehearsal rehearsal = new Rehearsal(
            1,
            Setup.steady()
                    .withSlowestTask(ofMillis(2))
                    .with(new SimulatedReplicas.Hardware(ofMillis(5), ofMillis(300), 100_000))
                    .with(new Limits(1_000_000, 1_000, 1_000, Integer.MAX_VALUE, LARGE_ROWS)),
            Definition.WITH_CHANGELOGS);
    private final SimulatedCluster cluster = rehearsal.cluster;
    private final NodeId coordinator = cluster.log.leader().orElseThrow();
    private final Client client = cluster.member(coordinator).client();

    @Test
    void aSubscriberGetsAWriteThatReadsShow() {
        Client.Reading basis = beginTheLoad();
        var written = (Database.Outcome.Committed) rehearsal.await(
                client.write(basis, List.of(new Put("orders", 10_000, List.of(1, 50, 1), 1))));
        var subscriber = new Subscriber(rehearsal.world, "spread");

        rehearsal.world.runFor(Rehearsal.FRESHNESS);
        var _ = subscriber.catchUp(client);
        rehearsal.world.runFor(Rehearsal.FRESHNESS);
        var position = new ChangePosition(1, written.point().position());
        boolean inTime = subscriber.hasReached(position);

        assertThat(cluster.log.witness().latest().point().covers(written.point()))
                .isTrue();
        rehearsal.world.runUntil(
                "the load's end",
                Calm.PATIENCE,
                () -> !cluster.log.witness().loads().hasUnpublishedLargeLoad());
        rehearsal.world.runFor(Rehearsal.FRESHNESS);
        rehearsal.await(subscriber.catchUp(client));
        assertThat(subscriber.hasReached(position)).isTrue();
        promised(() -> assertThat(inTime)
                .as("the subscriber had the write during the load")
                .isTrue());
    }

    @Test
    void soItDoesIfItsViewWasPromotedMeanwhile() {
        PlanOptions hold = new PlanOptions(false, false, true, Optional.empty()).holding(true);
        var held = rehearsal.await(cluster.operator
                .begin(Definition.WITH_CHANGELOGS.toggle(Feature.COARSE_SPREAD), hold)
                .thenCompose(begun -> cluster.operator.follow(begun.orElseThrow())));
        Client.Reading basis = beginTheLoad();
        rehearsal.await(cluster.operator.promote(held.id()));
        var written = (Database.Outcome.Committed) rehearsal.await(
                client.write(basis, List.of(new Put("orders", 10_000, List.of(1, 99, 1), 1))));
        var subscriber = new Subscriber(rehearsal.world, "spread");

        rehearsal.world.runFor(Rehearsal.FRESHNESS);
        var _ = subscriber.catchUp(client);
        rehearsal.world.runFor(Rehearsal.FRESHNESS);

        assertThat(cluster.log.witness().loads().hasUnpublishedLargeLoad()).isTrue();
        var position = new ChangePosition(
                cluster.state().journal().live().number(), written.point().position());
        promised(() -> assertThat(subscriber.hasReached(position)).isTrue());
    }

    /** Each copy is compared with the model at every position, from before the hold until after the load. */
    @ParameterizedTest
    @CsvSource({"COARSE_SPREAD, NEVER", "HIGHER_FLOOR, BEFORE", "OTHER_KEY, AFTER", "LARGEST_AMOUNT, AFTER"})
    void copiesStayRightThroughSuchAPromotion(Feature feature, Crash crash) {
        List<Subscriber> subscribers = Stream.of("spread", "by_customer", "by_region")
                .map(view -> new Subscriber(rehearsal.world, view))
                .toList();
        keepFollowing(subscribers);
        PlanOptions hold = new PlanOptions(false, false, true, Optional.empty()).holding(true);
        var held = rehearsal.await(cluster.operator
                .begin(Definition.WITH_CHANGELOGS.toggle(feature), hold)
                .thenCompose(begun -> cluster.operator.follow(begun.orElseThrow())));
        Client.Reading basis = beginTheLoad();
        keepWriting(basis, 10_000);
        rehearsal.world.runFor(ofSeconds(5));

        crashIf(crash == Crash.BEFORE);
        rehearsal.await(cluster.operator.promote(held.id()));
        crashIf(crash == Crash.AFTER);
        rehearsal.world.runFor(ofSeconds(15));

        assertAllFollow(subscribers);
        assertThat(cluster.log.witness().loads().hasUnpublishedLargeLoad()).isTrue();
        rehearsal.world.runUntil(
                "the load's end",
                Calm.PATIENCE,
                () -> !cluster.log.witness().loads().hasUnpublishedLargeLoad());
        assertAllFollow(subscribers);
    }

    enum Crash {
        NEVER,
        BEFORE,
        AFTER
    }

    private void crashIf(boolean wanted) {
        if (wanted) {
            rehearsal.crashAWhile(rehearsal.shardLeaderOtherThan(coordinator));
        }
    }

    private void assertAllFollow(List<Subscriber> subscribers) {
        var now = new ChangePosition(
                cluster.state().journal().live().number(),
                cluster.log.witness().committed().position());
        rehearsal.world.runFor(Rehearsal.FRESHNESS);
        assertThat(subscribers).allMatch(subscriber -> subscriber.hasReached(now));
    }

    private void keepFollowing(List<Subscriber> subscribers) {
        subscribers.forEach(subscriber -> {
            var _ = subscriber.catchUp(client);
        });
        rehearsal.world.after(ofSeconds(1), () -> keepFollowing(subscribers));
    }

    private void keepWriting(Client.Reading basis, int id) {
        var _ = client.write(basis, List.of(new Put("orders", id, List.of(id % 8, 1 + id * 7 % 99, 1), 1)));
        rehearsal.world.after(ofMillis(300), () -> keepWriting(basis, id + 1));
    }

    /** Without them a node cannot commit the updates of a hot row together. Each runs alone, and all but one in an epoch conflict. */
    @Test
    void theLatestChangesOfAHotRowAreKnown() {
        Client.Reading basis = beginTheLoad();
        StoreId counters = basis.catalog().tables().get("counters").store().id();
        var question = new ToCoordinator.FindRows(
                ToCoordinator.HashedKeys.of(counters, List.of(new byte[] {1})), Optional.empty());

        var answer = rehearsal.await(
                cluster.network.at(coordinator).call(coordinator, ToCoordinator.PENDING_ROWS, question));

        assertThat(answer.changes()).isPresent();
    }

    @Test
    void thoseOfARowOfTheLoadAreNotUntilItCanBeRead() {
        Store.Table orders = beginTheLoad().catalog().tables().get("orders").store();
        LongFunction<ToCoordinator.PendingChanges> ask = id -> rehearsal.await(cluster.network
                .at(coordinator)
                .call(
                        coordinator,
                        ToCoordinator.PENDING_ROWS,
                        new ToCoordinator.FindRows(
                                ToCoordinator.HashedKeys.of(
                                        orders.id(),
                                        List.of(EngineRig.delete(orders, id).key())),
                                Optional.empty())));
        while (ask.apply(1_000).changes().isEmpty()) {
            assertThat(ask.apply(999).changes()).isPresent();
            rehearsal.world.runFor(ofMillis(100));
        }
        assertThat(cluster.log.witness().loads().hasUnpublishedLargeLoad()).isFalse();
    }

    private Client.Reading beginTheLoad() {
        cluster.traffic.stop();
        rehearsal.world.runFor(ofSeconds(10));
        Client.Reading basis = rehearsal.await(client.read(true, Duration.ZERO, _ -> false));
        cluster.network.chargeWork(epoch -> ofMillis(50)
                .multipliedBy(epoch.writes().stream().mapToLong(Portion::rows).sum()));
        List<Put> orders = IntStream.range(1_000, 1_100 + LARGE_ROWS)
                .mapToObj(id -> new Put("orders", id, List.of(id % 8, 1 + id % 99, 1), 1))
                .toList();
        rehearsal.await(client.load(basis, orders));
        assertThat(cluster.log.witness().loads().hasUnpublishedLargeLoad()).isTrue();
        return basis;
    }
}
