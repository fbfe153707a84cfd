package dev.shunt.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.algebra.WindowCall;
import dev.shunt.change.PlanOptions;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.estimate.sample.SampledRows;
import dev.shunt.planner.GraphVersion;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.world.NodeProcess;
import dev.shunt.simulation.world.Observer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A window gains a running total in place, unless the samples say that its partitions are large. */
class AddedFoldsAdmissionTest {
    private static final PlanOptions OPTIONS = new PlanOptions(false, false, true, Optional.empty());

    private final Rehearsal rehearsal = new Rehearsal(1);

    @ParameterizedTest
    @ValueSource(longs = {100, 1_000_000})
    void largePartitionsAreStoredAnew(long partitionRows) {
        rehearsal.cluster.traffic.stop();
        apply(List.of(), view("lag(amount)"));
        Store.Ranking before = liveStack();
        rehearsal.world.watch(new Observer() {
            @Override
            @SuppressWarnings("unchecked") // That is the reply to such a request.
            public void handling(NodeProcess receiver, Object request, CompletableFuture<?> reply) {
                if (request instanceof ToWorker.TakeSamples) {
                    var samples = (CompletableFuture<ToWorker.Samples>) reply;
                    var _ = samples.thenAccept(taken -> samples.obtrudeValue(ofPartitionsOf(partitionRows, taken)));
                }
            }
        });

        apply(view("lag(amount)"), view("max(amount)"));

        assertThat(liveStack().calls()).extracting(WindowCall::kind).containsExactly(WindowCall.Kind.MAX);
        assertThat(liveStack().id().equals(before.id())).isEqualTo(partitionRows < 1000);
    }

    private static List<SourceFile> view(String call) {
        return List.of(new SourceFile(
                "w.sql",
                "CREATE MATERIALIZED VIEW w AS SELECT id, amount, %s OVER (PARTITION BY customer ORDER BY id) AS x FROM orders;"
                        .formatted(call)));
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

    private Store.Ranking liveStack() {
        GraphVersion live = rehearsal.cluster.state().journal().live();
        return (Store.Ranking) live.dataflow()
                .storesById()
                .get(live.catalog().relations().get("w").stores().findFirst().orElseThrow());
    }

    private static ToWorker.Samples ofPartitionsOf(long rows, ToWorker.Samples taken) {
        var shards = new LinkedHashMap<>(taken.shards());
        shards.replaceAll((_, byStore) -> {
            var changed = new LinkedHashMap<StoreId, List<SampledRows>>(byStore);
            changed.replaceAll((_, runs) -> runs.stream()
                    .map(run -> new SampledRows(
                            run.encoded(), run.weight(), run.storedRows(), run.storedRowBytes(), Optional.of(rows)))
                    .toList());
            return changed;
        });
        return new ToWorker.Samples(shards);
    }
}
