package dev.shunt.coordinator.traffic;

import dev.shunt.coordinator.term.Term;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.Migration;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.SideBySide;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.transport.Codec;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Encodes a version's catalog and dataflow once, for all the gateways that ask. */
public final class Layouts {
    private final Term term;
    private final Executor background;
    private final Map<Long, CompletableFuture<byte[]>> encoded = new HashMap<>();
    private final Map<Long, CompletableFuture<byte[]>> heldBeside = new HashMap<>();

    public Layouts(Term term, Executor background) {
        this.term = term;
        this.background = background;
    }

    public CompletableFuture<byte[]> encoded(ToCoordinator.FetchLayout request) {
        Journal journal = term.state().journal();
        Optional<Migration> held =
                journal.held().filter(migration -> request.held().equals(Optional.of(migration.id())));
        if (held.isEmpty()) {
            return encoded(request.version());
        }
        heldBeside.keySet().retainAll(Set.of(held.get().id()));
        return heldBeside.computeIfAbsent(
                held.get().id(),
                _ -> encode(() -> {
                    var both = SideBySide.of(journal.live(), held.get().plan());
                    return new ToCoordinator.Layout(request.version(), both.catalog(), both.dataflow());
                }));
    }

    public GraphVersion graph(long version) {
        Journal journal = term.state().journal();
        return Optional.of(journal.live())
                .filter(live -> live.number() == version)
                .or(() -> journal.prior().filter(prior -> prior.number() == version))
                .orElseThrow(() -> new SqlException(
                        SqlState.SERIALIZATION_FAILURE, "version " + version + " of the graph is gone"));
    }

    private CompletableFuture<byte[]> encoded(long version) {
        // The version that a rolled back rebuild replaced is in the journal no more, though a read may yet name it.
        if (encoded.containsKey(version)) {
            return encoded.get(version);
        }
        Journal journal = term.state().journal();
        GraphVersion graph = graph(version);
        encoded.keySet().removeIf(kept -> kept < journal.live().number() - 1);
        return encoded.computeIfAbsent(
                version, _ -> encode(() -> new ToCoordinator.Layout(version, graph.catalog(), graph.dataflow())));
    }

    private CompletableFuture<byte[]> encode(Supplier<ToCoordinator.Layout> layout) {
        return CompletableFuture.supplyAsync(() -> Codec.encodeCompressed(layout.get()), background);
    }
}
