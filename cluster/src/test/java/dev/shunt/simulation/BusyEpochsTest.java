package dev.shunt.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.coordinator.term.Limits;
import dev.shunt.engine.build.BuildStatus;
import dev.shunt.protocol.Portion;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.client.Client;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.model.Feature;
import dev.shunt.simulation.model.Put;
import dev.shunt.simulation.world.NodeProcess;
import dev.shunt.simulation.world.Observer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Epochs of writes take long and follow each other at once, as on many machines. */
class BusyEpochsTest {
    private final Rehearsal rehearsal = new Rehearsal(
            1,
            Setup.steady()
                    .withOrders(100)
                    .withSlowestTask(ofMillis(2))
                    .with(new Limits(1_000_000, 1_000, Integer.MAX_VALUE)),
            Definition.PLAIN);
    private final SimulatedCluster cluster = rehearsal.cluster;

    @Test
    void noEpochThatAttachesTheOnlyStageUnderWayHasWrites() {
        keepBusy(ofMillis(1_200), true);
        cluster.network.stall(ToWorker.SHUFFLE, ofSeconds(4));
        List<ToWorker.RunEpoch> attaching =
                watchEpochs(status -> !status.computed().isEmpty());

        MigrationReport report = rehearsal.migrate(Definition.PLAIN.toggle(Feature.OTHER_KEY));

        assertThat(report.phase()).isEqualTo(Phase.DONE);
        assertThat(attaching).isNotEmpty().noneMatch(BusyEpochsTest::hasWrites);
        assertThat(cluster.audits.writes().longestUnseen()).isLessThan(ofSeconds(4));
    }

    @ParameterizedTest
    @CsvSource({"600, false", "4000, true"})
    void writesGatherThroughAShortBuildButNotThroughALongOne(int millis, boolean computesWrites) {
        keepBusy(ofMillis(60), true);
        cluster.network.stall(ToWorker.SHUFFLE, ofMillis(millis));
        List<ToWorker.RunEpoch> building =
                watchEpochs(status -> !status.running().isEmpty());

        MigrationReport report = rehearsal.migrate(Definition.PLAIN.toggle(Feature.OTHER_KEY));
        rehearsal.world.runFor(ofSeconds(2));

        assertThat(report.phase()).isEqualTo(Phase.DONE);
        assertThat(building).isNotEmpty();
        assertThat(building.stream().anyMatch(BusyEpochsTest::hasWrites)).isEqualTo(computesWrites);
        assertThat(cluster.audits.writes().longestUnseen()).isLessThan(ofSeconds(2));
    }

    @ParameterizedTest
    @ValueSource(ints = {6, 7})
    void aWriterWhoseAnswerIsWithheldCountsAsTraffic(int secondsIntoAStall) {
        keepBusy(ofMillis(600), false);
        chargeEpochsOfWrites(ofSeconds(8));
        rehearsal.world.runFor(ofSeconds(secondsIntoAStall));

        MigrationReport report = rehearsal.migrate(Definition.PLAIN.toggle(Feature.OTHER_KEY));

        assertThat(report.estimate().upkeep().loadBefore()).isPositive();
    }

    private List<ToWorker.RunEpoch> watchEpochs(Predicate<BuildStatus> wanted) {
        var epochs = new ArrayList<ToWorker.RunEpoch>();
        rehearsal.world.watch(new Observer() {
            @Override
            public void handling(NodeProcess receiver, Object request, CompletableFuture<?> reply) {
                if (request instanceof ToWorker.RunEpoch epoch
                        && wanted.test(epoch.builds().agreed())) {
                    epochs.add(epoch);
                }
            }
        });
        return epochs;
    }

    /** Unless it {@code goesOnUnanswered}, the writer sends nothing before it has its answer. */
    private void keepBusy(Duration epoch, boolean goesOnUnanswered) {
        cluster.traffic.stop();
        rehearsal.world.runFor(ofSeconds(5));
        Client client = cluster.member(cluster.nodes().getFirst()).client();
        keepWriting(client, rehearsal.await(client.read(false, Duration.ZERO, _ -> false)), goesOnUnanswered);
        chargeEpochsOfWrites(epoch);
        rehearsal.world.runFor(epoch.multipliedBy(6));
    }

    private void chargeEpochsOfWrites(Duration time) {
        cluster.network.chargeWork(order -> hasWrites(order) ? time : ofMillis(20));
    }

    private void keepWriting(Client client, Client.Reading basis, boolean goesOnUnanswered) {
        var written =
                client.write(basis, List.of(new Put("orders", 1, List.of(1, rehearsal.world.between(10, 99), 2), 1)));
        Runnable next = () -> rehearsal.world.after(ofMillis(100), () -> keepWriting(client, basis, goesOnUnanswered));
        if (goesOnUnanswered) {
            next.run();
        } else {
            var _ = written.whenComplete((_, _) -> next.run());
        }
    }

    private static boolean hasWrites(ToWorker.RunEpoch order) {
        return order.writes().stream().mapToLong(Portion::rows).sum() > 0;
    }
}
