package dev.shunt.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.change.TableWork;
import dev.shunt.coordinator.term.Limits;
import dev.shunt.engine.build.LoanMessage;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.client.Client;
import dev.shunt.simulation.disk.SimulatedReplicas;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.world.Observer;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Endpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Followers scan pieces for a slow leader. The audits compare every read with the model, and the journal's counts with the workers'. */
class BorrowedPiecesTest {
    private static final long FIRST = Long.getLong("simulation.first", 1);
    private static final long SEEDS = Long.getLong("simulation.seeds", 1);
    private static final int ORDERS = 1_200;
    private static final NodeId SLOW = new NodeId(1);
    private static final List<Change> CHANGES = List.of(Change.IN_PLACE, Change.FORK, Change.GREEN);

    /** An even cluster of four scans for 3 s. */
    private static final SimulatedCores.Model CORES = new SimulatedCores.Model(2, ofMillis(20));

    enum Mishap {
        FOLLOWER_IS_KILLED,
        FOLLOWER_IS_PAUSED,
        FOLLOWER_IS_PAUSED_BRIEFLY,
        FOLLOWER_IS_CUT_OFF,
        THEIR_LINK_IS_CUT,
        THEIR_CONNECTION_BREAKS,
        FOLLOWER_IS_STOPPED,
        LEADER_IS_KILLED,
        MIGRATION_IS_CANCELLED
    }

    private record Sent(NodeId from, NodeId to, LoanMessage message) {}

    private final List<Sent> sent = new ArrayList<>();
    private BiConsumer<Sent, Long> onLoan = (_, _) -> {};

    @Test
    void aMachineAtAFifthOfTheSpeedHoldsNoStageUpAndNoRowIsReadTwice() {
        Rehearsal alone = quiet(setup(CORES).atFeatureLevel(ToWorker.Lending.LEVEL - 1));
        Duration without = timeOf(alone);
        assertThat(sent).as("messages below their feature level").isEmpty();

        Rehearsal helped = quiet(setup(CORES));
        long generation = helped.cluster.state().generation().number();
        Duration with = timeOf(helped);

        assertThat(with).isLessThan(without.multipliedBy(2).dividedBy(5));
        List<Integer> ofOrders =
                helped.migration().plan().work().get("by_customer").fills().subList(0, 1);
        Client.Reading reading =
                helped.await(helped.cluster.member(SLOW).client().read(true, Duration.ZERO, _ -> true));
        assertThat(helped.cluster.audits.scans().rowsScanned(ofOrders))
                .isEqualTo(reading.rows().get("orders").size());
        assertThat(helped.cluster.state().generation().number()).isEqualTo(generation);
        assertThat(loans().map(Sent::to)).isNotEmpty().doesNotContain(SLOW);
        var behind = new HashSet<>(Set.of(SLOW));
        loans().forEach(loan -> {
            assertThat(behind).as("the slow one, and those that have helped").contains(loan.from);
            behind.add(loan.to);
        });
        helped.finish();
    }

    @Test
    void followersHelpBeforeTheirOwnPiecesHaveRunOut() {
        Duration late = timeOfFirstLoan(quiet(setup(CORES).atFeatureLevel(LoanMessage.Wanted.LEVEL_OF_TIMES - 1)));
        assertThat(sent)
                .as("times below their feature level")
                .noneMatch(each -> each.message instanceof LoanMessage.Wanted wanted
                        && wanted.nanosLeft().isPresent());

        Duration early = timeOfFirstLoan(quiet(setup(CORES)));

        assertThat(early).isLessThan(late.minusSeconds(1));
    }

    private Duration timeOfFirstLoan(Rehearsal rehearsal) {
        Duration start = rehearsal.world.now();
        var times = new ArrayList<Duration>();
        onLoan = (_, _) -> times.add(rehearsal.world.now().minus(start));
        timeOf(rehearsal);
        return times.getFirst();
    }

    @Test
    void aShortBackfillSendsNoMessageForIt() {
        timeOf(quiet(setup(new SimulatedCores.Model(2, ofMillis(2)))));

        assertThat(sent).isEmpty();
    }

    @Test
    void machinesThatAreAlikeLendNothing() {
        Rehearsal even = quiet(setup(CORES));
        even.cluster.speeds.clear();
        timeOf(even);

        assertThat(loans()).isEmpty();
    }

    @Test
    void aMachineThatWasSlowWithItsOwnPiecesTakesFewOfAnothers() {
        Rehearsal rehearsal = quiet(setup(CORES));
        rehearsal.cluster.nodes().forEach(node -> rehearsal.cluster.speeds.put(node, node.number() == 0 ? 1 : 0.2));
        timeOf(rehearsal);

        assertThat(rowsAskedBy(node -> node.number() != 0).max().orElse(0))
                .isLessThan(rowsAskedBy(node -> node.number() == 0).min().orElseThrow() / 2);
    }

    private LongStream rowsAskedBy(Predicate<NodeId> followers) {
        return sent.stream()
                .filter(each -> followers.test(each.from) && each.message instanceof LoanMessage.Ask)
                .mapToLong(each -> ((LoanMessage.Ask) each.message).rows());
    }

    @Test
    void aHandoverWaitsForTheLoansAndCostsNoRow() {
        Rehearsal rehearsal = quiet(setup(CORES));
        onLoan = (loan, count) -> {
            if (count == 2) {
                var _ = rehearsal.cluster.stop(loan.to);
            }
        };

        MigrationReport report = rehearsal.migrate(Change.GREEN.target());

        assertThat(loans().count()).isGreaterThanOrEqualTo(2);
        assertThat(report.work()).isNotEmpty().extracting(TableWork::rowsRedone).containsOnly(0L);
    }

    static Stream<Arguments> mishaps() {
        return LongStream.range(FIRST, FIRST + SEEDS)
                .boxed()
                .flatMap(seed -> Stream.of(Mishap.values()).map(mishap -> Arguments.of(seed, mishap)));
    }

    @ParameterizedTest(name = "seed {0}: {1}")
    @MethodSource("mishaps")
    void eachRowCountsOnceWhateverHappensDuringALoan(long seed, Mishap mishap) {
        Rehearsal rehearsal = rehearsal(31 * seed + mishap.ordinal(), setup(CORES));
        int struckAt = rehearsal.world.between(1, 4);
        onLoan = (loan, count) -> {
            if (count == struckAt) {
                rehearsal.world.after(rehearsal.world.upTo(ofMillis(150)), () -> strike(rehearsal, mishap, loan));
            }
        };

        MigrationReport report = rehearsal.migrate(rehearsal.world.pick(CHANGES).target());

        assertThat(loans().count()).isGreaterThanOrEqualTo(struckAt);
        assertThat(report.phase()).isEqualTo(mishap == Mishap.MIGRATION_IS_CANCELLED ? Phase.ROLLED_BACK : Phase.DONE);
        rehearsal.finish();
    }

    private static void strike(Rehearsal rehearsal, Mishap mishap, Sent loan) {
        SimulatedCluster cluster = rehearsal.cluster;
        NodeId follower = loan.to;
        switch (mishap) {
            case FOLLOWER_IS_KILLED -> cluster.crash(follower);
            case FOLLOWER_IS_PAUSED, FOLLOWER_IS_PAUSED_BRIEFLY -> cluster.pause(follower);
            case FOLLOWER_IS_CUT_OFF -> cluster.nodes().forEach(other -> cut(cluster, follower, other));
            case THEIR_LINK_IS_CUT -> cut(cluster, follower, loan.from);
            case THEIR_CONNECTION_BREAKS -> cluster.network.resetLink(follower, loan.from);
            case FOLLOWER_IS_STOPPED -> {
                var _ = cluster.stop(follower);
            }
            case LEADER_IS_KILLED -> cluster.crash(loan.from);
            case MIGRATION_IS_CANCELLED -> rehearsal.cancelNow();
        }
        rehearsal.world.after(mishap == Mishap.FOLLOWER_IS_PAUSED_BRIEFLY ? ofMillis(700) : ofSeconds(8), () -> {
            cluster.network.heal();
            cluster.nodes().forEach(cluster::revive);
        });
    }

    private static void cut(SimulatedCluster cluster, NodeId one, NodeId other) {
        cluster.network.cut(one, other);
        cluster.network.cut(other, one);
    }

    private static Setup setup(SimulatedCores.Model cores) {
        return Setup.steady()
                .withNodes(4)
                .withShards(8)
                .withOrders(ORDERS)
                .with(new SimulatedReplicas.Hardware(ofMillis(5), ofMillis(300), 1_000_000))
                .with(new Limits(1_000_000, 2_000, Integer.MAX_VALUE))
                .with(cores);
    }

    private Rehearsal quiet(Setup setup) {
        Rehearsal rehearsal = rehearsal(1, setup);
        rehearsal.cluster.traffic.stop();
        rehearsal.world.runFor(ofSeconds(1));
        return rehearsal;
    }

    private Rehearsal rehearsal(long seed, Setup setup) {
        var rehearsal = new Rehearsal(seed, setup, Definition.PLAIN);
        rehearsal.cluster.speeds.put(SLOW, 0.2);
        rehearsal.world.watch(new Observer() {
            @Override
            public <Q> void sending(NodeId from, NodeId to, Endpoint<Q, ?> endpoint, Q request) {
                if (request instanceof ToWorker.Lending lending) {
                    LoanMessage message = lending.message();
                    sent.add(new Sent(from, to, message));
                    if (message instanceof LoanMessage.Loan) {
                        onLoan.accept(sent.getLast(), loans().count());
                    }
                }
            }
        });
        return rehearsal;
    }

    private Stream<Sent> loans() {
        return sent.stream().filter(each -> each.message instanceof LoanMessage.Loan);
    }

    private static Duration timeOf(Rehearsal rehearsal) {
        Duration start = rehearsal.world.now();
        assertThat(rehearsal.migrate(Change.GREEN.target()).phase()).isEqualTo(Phase.DONE);
        return rehearsal.world.now().minus(start);
    }
}
