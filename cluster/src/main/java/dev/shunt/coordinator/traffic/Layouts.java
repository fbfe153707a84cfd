package dev.shunt.coordinator.traffic;

import dev.shunt.codec.Codec;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Rebase;
import dev.shunt.planner.SideBySide;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.protocol.ToCoordinator.FetchLayout;
import dev.shunt.protocol.VersionLayout;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Brings gateways from the layout that they have to the one they want. Each such step is encoded once, for all. */
public final class Layouts {
    private static final int VERSIONS_KEPT = 8;

    private final LeaderTerm term;
    private final Executor background;
    private final Map<FetchLayout, Issued> issued = new HashMap<>();
    /** A gateway may ask for a frontier's version only after several more swaps. */
    private final NavigableMap<Long, GraphVersion> recent = new TreeMap<>();

    private long lastStamp;

    private record Issued(
            VersionLayout.Stamp stamp,
            List<Integer> plans,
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

    public void review() {
        Journal journal = term.state().journal();
        journal.prior().ifPresent(prior -> recent.putIfAbsent(prior.number(), prior));
        recent.put(journal.live().number(), journal.live());
        recent.headMap(journal.live().number() - VERSIONS_KEPT, true).clear();
    }

    public GraphVersion graph(long version) {
        return graphIfKept(version)
                .orElseThrow(() -> new SqlException(
                        SqlState.SERIALIZATION_FAILURE, "version " + version + " of the graph is gone"));
    }

    Optional<GraphVersion> graphIfKept(long version) {
        review();
        return Optional.ofNullable(recent.get(version));
    }

    private Issued find(FetchLayout request) {
        Journal journal = term.state().journal();
        List<RunningMigration> held = journal.running().stream()
                .filter(running -> request.held().contains(running.migration().id())
                        && running.progress().finished())
                .toList();
        if (held.size() < request.held().size()) {
            // Without it, its views would be read in the schema held as they were before it.
            throw new SqlException(SqlState.SERIALIZATION_FAILURE, "a version that was held is no longer");
        }
        var name = new FetchLayout(
                request.version(),
                held.stream().map(running -> running.migration().id()).toList());
        // A hold that has begun again has other stores under the same name.
        List<Integer> plans =
                held.stream().map(running -> running.plan().nextFreeNumber()).toList();
        if (issued.containsKey(name) && issued.get(name).plans.equals(plans)) {
            return issued.get(name);
        }
        GraphVersion graph = graph(name.version());
        var stamp = new VersionLayout.Stamp(term.number(), ++lastStamp);
        CompletableFuture<VersionLayout> layout;
        if (!held.isEmpty()) {
            List<Rebase> holds = held.stream().map(RunningMigration::rebase).toList();
            layout = CompletableFuture.supplyAsync(
                            () -> SideBySide.of(graph, Rebase.together(holds, graph)), background)
                    .thenApply(both -> new VersionLayout(stamp, both.catalog(), both.dataflow()));
        } else {
            layout = CompletableFuture.completedFuture(new VersionLayout(stamp, graph.catalog(), graph.dataflow()));
        }
        issued.keySet()
                .removeIf(kept -> kept.version() < journal.live().number() - 1
                        || (!held.isEmpty() && !kept.held().isEmpty()));
        issued.put(name, new Issued(stamp, plans, layout, new HashMap<>()));
        return issued.get(name);
    }
}
