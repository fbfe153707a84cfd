package dev.shunt.planner.wiring;

import dev.shunt.dataflow.StoreId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Puts an {@link Input.Lookups} together. A scan counts as one with no lookups.
 *
 * <p>Safety: a lookup neither drops nor repeats a row, so one that nothing reads may come or go. That is how any two edges
 * with one root can be written over the same input.
 */
public final class LookupTree {
    private static final Comparator<Lookup> SIBLING_ORDER = Comparator.<Lookup>comparingInt(
                    lookup -> lookup.store().number())
            .thenComparing(lookup -> lookup.hostedOn(Port.LEFT).key().toString());

    private final StoreId root;
    private final List<Lookup> lookups = new ArrayList<>();

    public LookupTree(StoreId root) {
        this.root = root;
    }

    /** Each of these keeps its side. */
    public LookupTree(StoreId root, List<Lookup> first) {
        this(root);
        lookups.addAll(first);
    }

    /** Gives the lookup's side, which it may have had already. */
    public int add(Lookup lookup) {
        int position = lookups.indexOf(lookup);
        if (position >= 0) {
            return position + 1;
        }
        lookups.add(lookup);
        return lookups.size();
    }

    public Input input() {
        return lookups.isEmpty() ? new Input.Scan(root) : new Input.Lookups(root, List.copyOf(lookups));
    }

    /** Whether the second side has no row unless the first has. */
    public boolean leadsTo(int ancestor, int side) {
        return side == ancestor
                || (side > ancestor && leadsTo(ancestor, lookups.get(side - 1).host()));
    }

    /** The edge in its one spelling: without the lookups that it does not read, and with the others in a fixed order. */
    public static Edge trimmed(Edge edge) {
        if (!(edge.input() instanceof Input.Lookups input)) {
            return edge;
        }
        var read = new BitSet();
        edge.withInput(new Input.Unit())
                .reads()
                .forEach(column -> read.set(Port.at(column.index()).side()));
        for (int side = input.lookups().size(); side > 0; side--) {
            if (read.get(side)) {
                read.set(input.lookups().get(side - 1).host());
            }
        }
        var tree = new LookupTree(input.rows());
        return tree.over(edge, tree.include(input.lookups(), read::get));
    }

    /** Edges that have one root, over one input that has the lookups of all. */
    public static List<Edge> united(List<Edge> edges) {
        Input first = edges.getFirst().input();
        if (edges.stream().allMatch(edge -> edge.input().equals(first))) {
            return edges;
        }
        var all = new LookupTree(first.root().orElseThrow());
        edges.forEach(edge -> all.include(edge.input().lookups(), _ -> true));
        var ordered = new LookupTree(all.root);
        ordered.include(all.lookups, _ -> true);
        return edges.stream()
                .map(edge -> ordered.over(edge, ordered.include(edge.input().lookups(), _ -> true)))
                .toList();
    }

    /** Adds the wanted sides, breadth first, and gives the new side of each. */
    private int[] include(List<Lookup> others, java.util.function.IntPredicate wanted) {
        var sides = new int[others.size() + 1];
        var hosts = new int[sides.length];
        for (int side = 1; side < hosts.length; side++) {
            hosts[side] = wanted.test(side) ? others.get(side - 1).host() : -1;
        }
        var open = new ArrayDeque<>(List.of(Port.LEFT));
        while (!open.isEmpty()) {
            int host = open.remove();
            var children = new ArrayList<Integer>();
            for (int side = 1; side < hosts.length; side++) {
                if (hosts[side] == host) {
                    children.add(side);
                }
            }
            children.sort(Comparator.comparing(side -> others.get(side - 1), SIBLING_ORDER));
            for (int side : children) {
                sides[side] = add(others.get(side - 1).hostedOn(sides[host]));
                open.add(side);
            }
        }
        return sides;
    }

    private Edge over(Edge edge, int[] sides) {
        boolean stays = IntStream.range(0, sides.length).allMatch(side -> sides[side] == side || sides[side] == 0);
        return stays
                ? edge.withInput(input())
                : edge.over(input(), each -> Port.move(each, port -> new Port(sides[port.side()], port.column())));
    }
}
