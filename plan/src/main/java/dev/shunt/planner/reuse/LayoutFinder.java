package dev.shunt.planner.reuse;

import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.TypeFacts;
import dev.shunt.planner.layout.Likeness;
import dev.shunt.planner.layout.LiveSide;
import dev.shunt.planner.layout.Sources;
import dev.shunt.planner.layout.Sources.Source;
import dev.shunt.planner.wiring.Circuit;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.Input;
import dev.shunt.planner.wiring.Part;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;

/** Reads one view's {@link LiveSide.Layout} from the live edges. Nothing else records it. */
final class LayoutFinder {
    private final Circuit circuit;
    private final Map<StoreId, Label> labels;
    private final ColumnTracer tracer;
    private final String view;
    private final Map<StoreId, Sources> sources = new HashMap<>();

    LayoutFinder(Circuit circuit, Map<StoreId, Label> labels, ColumnTracer tracer, String view) {
        this.circuit = circuit;
        this.labels = labels;
        this.tracer = tracer;
        this.view = view;
    }

    /** @param own the stores that are kept for the view. Some may feed only the groups that it shares with another */
    LiveSide.Layout behind(List<Edge> readers, List<StoreId> own) {
        var joins = new LinkedHashSet<LiveSide.Join>();
        var indexes = new ArrayList<LiveSide>();
        var groups = new ArrayList<LiveSide.Groups>();
        var seenInputs = new HashSet<Input>();
        var seen = new HashSet<StoreId>();
        var open = new ArrayDeque<Input>();
        readers.forEach(edge -> open.add(edge.input()));
        own.forEach(store -> open.add(new Input.Scan(store)));
        while (!open.isEmpty()) {
            Input input = open.remove();
            if (input instanceof Input.Join join && seenInputs.add(join)) {
                joins.add(
                        new LiveSide.Join(sideOf(join.left(), join.keyWidth()), sideOf(join.right(), join.keyWidth())));
            }
            for (StoreId id : input.stores()) {
                Store store = circuit.store(id);
                if (isPassedThrough(store) && seen.add(id)) {
                    Part.of(store).forEach(part -> circuit.edgesInto(part).forEach(edge -> open.add(edge.input())));
                    if (store instanceof Store.Groups) {
                        groups.add(new LiveSide.Groups(ownKey(store), store.partitionWidth()));
                    } else if (store instanceof Store.Index) {
                        indexes.add(ownKey(store));
                    }
                }
            }
        }
        return new LiveSide.Layout(List.copyOf(joins), indexes, groups);
    }

    private boolean isPassedThrough(Store store) {
        return store instanceof Store.Index
                || (store instanceof Store.Derived
                        && labels.get(store.id()).view().equals(view));
    }

    private LiveSide ownKey(Store store) {
        return keyed(store, beneath(store), store.keyColumns().size());
    }

    private LiveSide sideOf(StoreId store, int keyWidth) {
        return keyed(circuit.store(store), sourcesOf(store), keyWidth);
    }

    private LiveSide keyed(Store store, Sources rows, int keyWidth) {
        Label label = labels.get(store.id());
        Likeness likeness = label == null
                ? Likeness.ofRowsOf(new Atom.Table(store.id(), List.of()).id())
                : label.indexed()
                        .map(indexed -> Likeness.ofRows(indexed.joined()))
                        .orElseGet(() -> Likeness.ofRowsOf(label.id()));
        return new LiveSide(
                likeness,
                rows,
                store.keyColumns().subList(0, keyWidth).stream()
                        .map(column -> new LiveSide.Key(
                                label == null ? 0 : label.outlineOf(column),
                                TypeFacts.family(
                                        store instanceof Store.Table table
                                                ? table.missingValues()
                                                        .get(column)
                                                        .type()
                                                : circuit.edgesInto(Part.first(store))
                                                        .getFirst()
                                                        .columns()
                                                        .get(column)
                                                        .type()),
                                tracer.of(store.id(), column)))
                        .toList());
    }

    private Sources sourcesOf(StoreId id) {
        Sources found = sources.get(id);
        if (found == null) {
            Store store = circuit.store(id);
            found = isPassedThrough(store) ? beneath(store) : Sources.NONE;
            if (store instanceof Store.Table) {
                found = Sources.of(new Source.Known(id));
            } else if (!(store instanceof Store.Index)) {
                found = found.joinedWith(Sources.of(new Source.State(
                        labels.get(id).view(),
                        store instanceof Store.Ranking,
                        store.keyColumns().size())));
            }
            sources.put(id, found);
        }
        return found;
    }

    private Sources beneath(Store store) {
        return Part.of(store).stream()
                .flatMap(part -> circuit.edgesInto(part).stream())
                .map(edge -> edge.input().stores())
                .distinct()
                .map(joined -> joined.stream().map(this::sourcesOf).reduce(Sources.NONE, Sources::joinedWith))
                .reduce(Sources.NONE, Sources::unitedWith);
    }
}
