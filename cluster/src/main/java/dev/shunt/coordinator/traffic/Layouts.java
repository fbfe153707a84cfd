package dev.shunt.coordinator.traffic;

import dev.shunt.codec.Codec;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.Migration;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.SideBySide;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.protocol.ToCoordinator.FetchLayout;
import dev.shunt.protocol.VersionLayout;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Brings gateways from the layout that they have to the one they want. Each such step is encoded once, for all. */
public final class Layouts {
    private final LeaderTerm term;
    private final Executor background;
    private final Map<FetchLayout, Issued> issued = new HashMap<>();
    private long lastStamp;

    private record Issued(
            VersionLayout.Stamp stamp,
            CompletableFuture<VersionLayout> layout,
            Map<VersionLayout.Stamp, CompletableFuture<byte[]>> editsSince) {}

    public Layouts(LeaderTerm term, Executor background) {
        this.term = term;
        this.background = background;
    }

    public CompletableFuture<byte[]> encoded(ToCoordinator.UpdateLayout request) {
        Optional<Issued> known = issued.values().stream()
                .filter(earlier -> earlier.stamp.equals(request.known()))
                .findAny();
        CompletableFuture<VersionLayout> base =
                known.map(Issued::layout).orElse(CompletableFuture.completedFuture(VersionLayout.NONE));
        Issued wanted = find(request.wanted());
        return wanted.editsSince.computeIfAbsent(
                known.map(Issued::stamp).orElse(VersionLayout.NONE.stamp()),
                _ -> wanted.layout.thenCombineAsync(
                        base, (layout, earlier) -> Codec.encodeCompressed(layout.editsSince(earlier)), background));
    }

    public GraphVersion graph(long version) {
        Journal journal = term.state().journal();
        return Optional.of(journal.live())
                .filter(live -> live.number() == version)
                .or(() -> journal.prior().filter(prior -> prior.number() == version))
                .orElseThrow(() -> new SqlException(
                        SqlState.SERIALIZATION_FAILURE, "version " + version + " of the graph is gone"));
    }

    private Issued find(FetchLayout request) {
        Journal journal = term.state().journal();
        Optional<Migration> held =
                journal.held().filter(migration -> request.held().equals(Optional.of(migration.id())));
        var name = new FetchLayout(request.version(), held.map(Migration::id));
        // The version that a rolled back rebuild replaced is in the journal no more, though a read may yet name it.
        if (issued.containsKey(name)) {
            return issued.get(name);
        }
        var stamp = new VersionLayout.Stamp(term.number(), ++lastStamp);
        CompletableFuture<VersionLayout> layout;
        if (held.isPresent()) {
            layout = CompletableFuture.supplyAsync(
                            () -> SideBySide.of(journal.live(), held.get().plan()), background)
                    .thenApply(both -> new VersionLayout(stamp, both.catalog(), both.dataflow()));
        } else {
            GraphVersion graph = graph(name.version());
            layout = CompletableFuture.completedFuture(new VersionLayout(stamp, graph.catalog(), graph.dataflow()));
        }
        issued.keySet()
                .removeIf(kept -> kept.version() < journal.live().number() - 1
                        || (held.isPresent() && kept.held().isPresent()));
        issued.put(name, new Issued(stamp, layout, new HashMap<>()));
        return issued.get(name);
    }
}
