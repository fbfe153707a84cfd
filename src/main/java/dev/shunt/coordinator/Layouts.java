package dev.shunt.coordinator;

import dev.shunt.ledger.Journal;
import dev.shunt.planner.GraphVersion;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.transport.Codec;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Encodes a version's catalog and dataflow once, for all the gateways that ask. */
final class Layouts {
    private final Term term;
    private final Executor background;
    private final Map<Long, CompletableFuture<byte[]>> encoded = new HashMap<>();

    Layouts(Term term, Executor background) {
        this.term = term;
        this.background = background;
    }

    CompletableFuture<byte[]> encoded(long version) {
        // The version that a rolled back rebuild replaced is in the journal no more, though a read may yet name it.
        if (encoded.containsKey(version)) {
            return encoded.get(version);
        }
        Journal journal = term.state().journal();
        GraphVersion graph = Optional.of(journal.live())
                .filter(live -> live.number() == version)
                .or(() -> journal.prior().filter(prior -> prior.number() == version))
                .orElseThrow(() -> new SqlException(
                        SqlState.SERIALIZATION_FAILURE, "version " + version + " of the graph is gone"));
        encoded.keySet().removeIf(kept -> kept < journal.live().number() - 1);
        return encoded.computeIfAbsent(
                version,
                _ -> CompletableFuture.supplyAsync(
                        () -> Codec.encodeCompressed(
                                new ToCoordinator.Layout(version, graph.catalog(), graph.dataflow())),
                        background));
    }
}
