package dev.shunt.simulation;

import static dev.shunt.testing.BrokenPromise.promised;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.MigrationApi.ApplyReply;
import dev.shunt.admin.Problem;
import dev.shunt.change.Budget;
import dev.shunt.change.PlanOptions;
import dev.shunt.estimate.sample.KeyScan;
import dev.shunt.simulation.world.NodeProcess;
import dev.shunt.simulation.world.Observer;
import dev.shunt.topology.NodeId;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Admission counts the keys on both sides of a new join, which takes six seconds for each. */
class InterruptedAdmissionTest {
    private final Rehearsal rehearsal = new Rehearsal(1);
    private final SimulatedCluster cluster = rehearsal.cluster;

    @Test
    void itEndsThoughNoCoordinatorLastsForBothCounts() {
        cluster.traffic.stop();
        rehearsal.enlargeSamples(_ -> true, 100);
        var counts = new AtomicInteger();
        cluster.network.chargeFor(request -> {
            if (request instanceof KeyScan) {
                counts.incrementAndGet();
                return ofSeconds(6);
            }
            return Duration.ZERO;
        });
        var reply = offerWithin(1L << 40);

        for (int failovers = 0; failovers < 10; failovers++) {
            int before = counts.get();
            rehearsal.world.runUntil("a count", Calm.PATIENCE, () -> reply.isDone() || counts.get() > before);
            rehearsal.world.runFor(ofSeconds(9));
            NodeId coordinator = cluster.log.leader().orElseThrow();
            cluster.crash(coordinator);
            rehearsal.world.after(ofSeconds(1), () -> cluster.revive(coordinator));
        }
        boolean answered = reply.isDone();

        assertThat(rehearsal.await(reply).problem()).isEmpty();
        assertThat(counts).hasPositiveValue();
        promised(() -> assertThat(answered)
                .as("admitted among the failovers, in %s counts", counts)
                .isTrue());
    }

    @Test
    void theNextAdmissionCountsAgain() {
        cluster.traffic.stop();
        rehearsal.enlargeSamples(_ -> true, 100);
        var counts = new AtomicInteger();
        cluster.network.chargeFor(request -> {
            counts.addAndGet(request instanceof KeyScan ? 1 : 0);
            return Duration.ZERO;
        });
        assertThat(rehearsal.await(offerWithin(1)).problem()).isPresent();
        int ofTheFirst = counts.getAndSet(0);
        rehearsal.world.runFor(ofSeconds(1));

        assertThat(rehearsal.await(offerWithin(1)).problem()).isPresent();

        assertThat(counts).hasPositiveValue().hasValue(ofTheFirst);
    }

    @Test
    void aLimitOnDiskIsNotLeftToSamplesIfACountIsTooCostly() {
        cluster.traffic.stop();
        rehearsal.enlargeSamples(_ -> true, 100);
        rehearsal.world.watch(new Observer() {
            @Override
            public void handling(NodeProcess receiver, Object request, CompletableFuture<?> reply) {
                if (request instanceof KeyScan) {
                    reply.obtrudeException(new SqlException(SqlState.LIMIT_EXCEEDED, "it takes too long"));
                }
            }
        });

        assertThat(rehearsal.await(offerWithin(1L << 40)).problem()).hasValueSatisfying(problem -> {
            assertThat(problem.kind()).isEqualTo(Problem.Kind.REFUSED);
            assertThat(problem.message()).contains("cannot be bounded");
        });
    }

    private CompletableFuture<ApplyReply> offerWithin(long diskBytes) {
        var budget = new Budget(Optional.empty(), Optional.of(diskBytes), Optional.empty(), Optional.empty());
        return cluster.operator.offerInAView(
                "pairs",
                "SELECT o.id, sum(c.id * o.amount) AS n FROM orders o JOIN customers c ON c.region = o.customer GROUP BY o.id",
                new PlanOptions(false, false, false, Optional.of(budget)),
                "operator");
    }
}
