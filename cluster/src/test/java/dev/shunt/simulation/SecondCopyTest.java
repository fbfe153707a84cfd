package dev.shunt.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.PlanOptions;
import dev.shunt.estimate.sample.Depth;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.world.Observer;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Endpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A large change without a budget, whose patch would take about 8 GB of the 12 that are free. So a glance at it leaves a doubt. */
class SecondCopyTest {
    private static final PlanOptions OPTIONS = new PlanOptions(false, false, true, Optional.empty());
    private static final long FREE_BYTES = 12L << 30;

    private final Rehearsal rehearsal = new Rehearsal(1);
    private final List<Depth> surveys = new ArrayList<>();

    @Test
    void aPatchThatWillBeCarriedOutGetsACloserLook() {
        edit("id <> 1", 5.5e7);

        assertThat(rehearsal.migration().plan().transition().forks()).isPositive();
        assertThat(surveys).hasSize(2);
        assertThat(surveys.getLast().entriesPerShard())
                .isGreaterThan(surveys.getFirst().entriesPerShard());
    }

    @Test
    void oneThatLosesToASecondCopyGetsNone() {
        edit("id = 1", 1e7);

        assertThat(rehearsal.migration().plan().transition().forks()).isZero();
        assertThat(surveys).as("a glance at each plan").hasSize(2);
    }

    private void edit(String condition, double timesTheRows) {
        rehearsal.cluster.traffic.stop();
        apply(List.of(), view("TRUE"));
        rehearsal.enlargeSamples(_ -> true, timesTheRows);
        rehearsal.cluster.nodes().forEach(node -> rehearsal.cluster.disk(node).reportFree(FREE_BYTES));
        rehearsal.world.runFor(ofSeconds(5));
        rehearsal.world.watch(new Observer() {
            @Override
            public <Q> void sending(NodeId from, NodeId to, Endpoint<Q, ?> endpoint, Q request) {
                if (request instanceof ToWorker.TakeSamples survey && to.number() == 0) {
                    surveys.add(survey.depth());
                }
            }
        });
        apply(view("TRUE"), view(condition));
    }

    private static List<SourceFile> view(String condition) {
        return List.of(new SourceFile("w.sql", """
                CREATE MATERIALIZED VIEW c AS SELECT mod(id, 1000) AS k, sum(region) AS region FROM customers WHERE %s GROUP BY 1;
                CREATE MATERIALIZED VIEW w AS
                SELECT mod(o.id, 1000) AS part, c.region, sum(amount) AS total FROM orders o JOIN c ON c.k = o.customer GROUP BY 1, 2;
                """.formatted(condition)));
    }

    private void apply(List<SourceFile> base, List<SourceFile> edited) {
        long version = rehearsal.cluster.state().journal().live().number();
        assertThat(rehearsal
                        .await(rehearsal.cluster.operator.offerEdit(base, edited, OPTIONS))
                        .problem())
                .isEmpty();
        rehearsal.world.runUntil(
                "the swap",
                Calm.PATIENCE,
                () -> rehearsal.cluster.state().journal().live().number() > version);
    }
}
