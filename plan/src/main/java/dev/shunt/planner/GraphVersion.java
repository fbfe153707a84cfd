package dev.shunt.planner;

import dev.shunt.algebra.ClockTables;
import dev.shunt.algebra.SourceFile;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.explain.ViewDigest;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.reuse.Label;
import dev.shunt.planner.reuse.Pruning;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One version of the graph: its text, its names and its state. Any process can plan from it.
 *
 * @param retainMillis if not 0, the dataflow also has the state of the version before, and should for this long. The
 *     catalog reads none of it, and is as valid without it
 */
public record GraphVersion(
        long number,
        List<SourceFile> sources,
        Catalog catalog,
        Dataflow dataflow,
        List<Label> labels,
        Map<String, ViewDigest> views,
        long retainMillis) {
    public static final GraphVersion EMPTY =
            new GraphVersion(0, List.of(), Catalog.EMPTY, Dataflow.EMPTY, List.of(), Map.of(), 0);

    public boolean retainsPrior() {
        return retainMillis > 0;
    }

    /** The tables that can be written and not read. Release 0.4 left all so when it converted a graph without views. */
    public List<String> unreadableTables() {
        return catalog.tables().keySet().stream()
                .filter(table -> !catalog.relations().containsKey(table))
                .toList();
    }

    public boolean hasClock() {
        return catalog.tables().containsKey(ClockTables.TICKS);
    }

    /** These tables or views, and all that read one, however indirectly. */
    public Set<String> withReaders(Collection<String> names) {
        var found = new HashSet<>(names);
        int known;
        do {
            known = found.size();
            views.forEach((view, digest) -> {
                if (digest.inputs().stream().anyMatch(found::contains)) {
                    found.add(view);
                }
            });
        } while (found.size() > known);
        return found;
    }

    /** All that a view reads, however indirectly. */
    public Set<String> ancestorsOf(String name) {
        var found = new TreeSet<String>();
        var open = new ArrayDeque<>(List.of(name));
        while (!open.isEmpty()) {
            Stream.ofNullable(views.get(open.remove()))
                    .flatMap(view -> view.inputs().stream())
                    .filter(found::add)
                    .forEach(open::add);
        }
        return found;
    }

    /** The same version, with only the state that it needs itself. */
    public GraphVersion released() {
        return pruned(List.of(), Set.of());
    }

    /**
     * The same version, with only the state that it needs, that the earlier versions need, or that is pinned. If more
     * than the first is left, it still counts as retained.
     */
    public GraphVersion pruned(List<GraphVersion> earlier, Set<StoreId> pinned) {
        GraphVersion bare = withoutOutputs();
        var pruning = new Pruning(catalog, bare.dataflow, bare.labels);
        earlier.forEach(version -> pruning.keepStateOf(version.catalog, version.withoutOutputs().dataflow));
        pruning.keep(pinned);
        long retain = pruning.keepsMoreThanIsUsed() ? Math.max(1, retainMillis) : 0;
        return new GraphVersion(number, sources, catalog, pruning.dataflow(), pruning.labels(), views, retain)
                .withOutputs(dataflow.outputs());
    }

    /** Outputs read only what the catalog does, so all else is planned without them. */
    GraphVersion withoutOutputs() {
        Set<StoreId> outputs = dataflow.outputs().stream().map(Store::id).collect(Collectors.toSet());
        return outputs.isEmpty()
                ? this
                : with(
                        new Dataflow(dataflow.stores().stream()
                                .filter(store -> !outputs.contains(store.id()))
                                .toList()),
                        labels.stream().filter(label -> !outputs.contains(label.store())));
    }

    GraphVersion withOutputs(List<Store.Output> outputs) {
        Stream<Label> more = outputs.stream()
                .map(output -> new Label(
                        output.id(),
                        Identity.of("output"),
                        output.view(),
                        Optional.empty(),
                        Optional.empty(),
                        List.of()));
        return outputs.isEmpty() ? this : with(dataflow.with(outputs), Stream.concat(labels.stream(), more));
    }

    private GraphVersion with(Dataflow other, Stream<Label> itsLabels) {
        return new GraphVersion(number, sources, catalog, other, itsLabels.toList(), views, retainMillis);
    }
}
