package dev.shunt.planner.wiring;

import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Stores, whose own inputs are not looked at, and the edges into each of their parts. */
public final class Circuit {
    // By numbers, as a plan copies these often, and looks little else up as often.
    private final Int2ObjectLinkedOpenHashMap<Store> stores;
    private final Long2ObjectOpenHashMap<List<Edge>> edges;

    /** What each part's edges read. Every view below it walks through it. */
    private final Long2ObjectOpenHashMap<List<Part>> feeders;

    public Circuit() {
        stores = new Int2ObjectLinkedOpenHashMap<>();
        edges = new Long2ObjectOpenHashMap<>();
        feeders = new Long2ObjectOpenHashMap<>();
    }

    private Circuit(Circuit other) {
        stores = other.stores.clone();
        edges = other.edges.clone();
        feeders = other.feeders.clone();
    }

    public Circuit copy() {
        return new Circuit(this);
    }

    private static long numberOf(Part part) {
        return ((long) part.store().number() << Integer.SIZE) | Integer.toUnsignedLong(part.accumulator());
    }

    public void put(Store store) {
        Store before = stores.put(store.id().number(), store);
        if (before != null && !isReadAlike(before, store)) {
            feeders.clear();
        }
    }

    private static boolean isReadAlike(Store one, Store other) {
        return one instanceof Store.Groups groups
                ? other instanceof Store.Groups others
                        && groups.keyWidth() == others.keyWidth()
                        && !groups.accumulators().isEmpty()
                        && !others.accumulators().isEmpty()
                        && Part.first(groups).equals(Part.first(others))
                : !(other instanceof Store.Groups);
    }

    @SuppressWarnings("ReferenceEquality") // Comparing edges would cost what is saved.
    public void connect(Part part, List<Edge> inputs) {
        if (edges.put(numberOf(part), inputs) != inputs) {
            feeders.remove(numberOf(part));
        }
    }

    public Collection<Store> stores() {
        return stores.values();
    }

    public boolean has(StoreId id) {
        return stores.containsKey(id.number());
    }

    public boolean has(Part part) {
        return edges.containsKey(numberOf(part));
    }

    public Store store(StoreId id) {
        return stores.get(id.number());
    }

    public List<Edge> edgesInto(Part part) {
        return edges.get(numberOf(part));
    }

    public Set<Part> readBy(List<Edge> readers) {
        var parts = new LinkedHashSet<Part>();
        for (Edge edge : readers) {
            edge.input().stores().forEach(id -> parts.add(Part.first(store(id))));
            for (Expression.Column read : edge.reads()) {
                Port port = Port.at(read.index());
                if (store(edge.storeAt(port)) instanceof Store.Groups groups) {
                    parts.add(Part.holding(groups, port.column()));
                }
            }
        }
        return parts;
    }

    /**
     * Whether the store feeds the readers by any of its parts, however indirectly, so that they cannot also feed it.
     */
    public boolean dependsOn(List<Edge> readers, StoreId store) {
        var seen = new HashSet<StoreId>();
        var open = new ArrayDeque<>(readers);
        while (!open.isEmpty()) {
            for (StoreId input : open.remove().input().stores()) {
                if (seen.add(input)) {
                    Part.of(store(input)).forEach(part -> open.addAll(edgesInto(part)));
                }
            }
        }
        return seen.contains(store);
    }

    /** What the part's own edges read. */
    public List<Part> feedersOf(Part part) {
        List<Part> found = feeders.get(numberOf(part));
        if (found == null) {
            found = List.copyOf(readBy(edgesInto(part)));
            feeders.put(numberOf(part), found);
        }
        return found;
    }

    /** The given parts, and all that is needed to keep them fresh. */
    public Set<Part> upstreamOf(Collection<Part> roots) {
        var found = new LinkedHashSet<>(roots);
        var open = new ArrayDeque<>(found);
        while (!open.isEmpty()) {
            for (Part part : feedersOf(open.remove())) {
                if (found.add(part)) {
                    open.add(part);
                }
            }
        }
        return found;
    }
}
