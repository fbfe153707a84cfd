package dev.shunt.planner.wiring;

import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;

/** What an edge looks up on other shards than that of its root's row, and so must read from copies. */
public final class RemoteReads {
    /** Gives the stores to read from. */
    public interface Provider {
        /** One or more copies that have the columns between them. */
        List<Copy> copies(Copy.Family family, Set<Copy.Column> columns);

        StoreId referrers(ForeignKey key);
    }

    /** {@code top} is the side at which the lookups leave the shard. No column is one that every copy has. */
    public record Request(int top, Copy.Family family, Set<Copy.Column> columns) {}

    private final Edge edge;
    private final Circuit circuit;
    private final List<Lookup> lookups;
    /** For each side, the first on the way to it that lies elsewhere, or 0 if none does. */
    private final int[] tops;

    private final Map<Port, Copy.Column> columns = new LinkedHashMap<>();

    public RemoteReads(Edge edge, Circuit circuit) {
        this.edge = edge;
        this.circuit = circuit;
        lookups = edge.input().lookups();
        tops = new int[lookups.size() + 1];
        for (int side = 1; side < tops.length; side++) {
            Lookup lookup = lookups.get(side - 1);
            int host = lookup.host();
            tops[side] =
                    tops[host] > 0 || lookup.referrers().isPresent() || lookup.liesBeside(storeAt(host), storeAt(side))
                            ? tops[host]
                            : side;
        }
        if (Arrays.stream(tops).anyMatch(top -> top > 0)) {
            for (Expression.Column read : edge.withInput(new Input.Unit()).reads()) {
                Port port = Port.at(read.index());
                if (tops[port.side()] > 0) {
                    columns.computeIfAbsent(port, _ -> Copy.Column.at(lookups, tops[port.side()], read));
                }
            }
        }
    }

    static Copy.Family familyOf(ForeignKey key, Copy.Column column, Circuit circuit) {
        return new Copy.Family(
                key,
                column.path().getFirst().store(),
                column.path().stream()
                        .skip(1)
                        .map(Lookup::store)
                        .filter(store -> circuit.store(store) instanceof Store.Derived)
                        .toList());
    }

    /** The side at which the lookups that lead to this one leave the shard, or 0 if they do not. */
    int topOf(int side) {
        return tops[side];
    }

    ForeignKey foreignKeyOf(int top) {
        Lookup lookup = lookups.get(top - 1);
        return new ForeignKey(
                storeAt(lookup.host()).id(), lookup.hostedOn(Port.LEFT).key());
    }

    public List<Request> requests() {
        var byTop = new TreeMap<Integer, List<Copy.Column>>();
        columns.forEach((port, column) ->
                byTop.computeIfAbsent(tops[port.side()], _ -> new ArrayList<>()).add(column));
        var requests = new ArrayList<Request>();
        byTop.forEach((top, read) -> {
            Lookup lookup = lookups.get(top - 1);
            ForeignKey key = foreignKeyOf(top);
            var families = new LinkedHashMap<Copy.Family, Set<Copy.Column>>();
            for (Copy.Column column : read) {
                if (column.inEveryCopy(storeAt(top)).isEmpty()) {
                    families.computeIfAbsent(familyOf(key, column, circuit), _ -> new LinkedHashSet<>())
                            .add(column);
                }
            }
            if (families.isEmpty()) {
                families.put(new Copy.Family(key, lookup.store(), List.of()), Set.of());
            }
            families.forEach((family, wanted) -> requests.add(new Request(top, family, wanted)));
        });
        return requests;
    }

    /** The edge that gives the same rows from its own shard. */
    public Edge through(Provider provider) {
        if (columns.isEmpty()) {
            return LookupTree.trimmed(edge);
        }
        var tree = new LookupTree(edge.input().root().orElseThrow());
        var sides = new int[tops.length];
        for (int side = 1; side < tops.length; side++) {
            if (tops[side] == 0) {
                sides[side] = tree.add(moved(side, sides));
            }
        }
        var copied = new HashMap<Port, Port>();
        var required = new ArrayList<Integer>();
        for (Request request : requests()) {
            Optional<StoreId> referrers = Optional.of(provider.referrers(request.family.foreignKey()));
            for (Copy copy : provider.copies(request.family, request.columns)) {
                int side =
                        tree.add(new Lookup(copy.id(), moved(request.top, sides).key(), referrers));
                if (requires(request.top)) {
                    required.add(side);
                }
                columns.forEach((port, column) -> {
                    if (tops[port.side()] == request.top) {
                        positionIn(copy, column)
                                .ifPresent(position -> copied.putIfAbsent(port, new Port(side, position)));
                    }
                });
            }
        }
        Edge routed = edge.over(
                tree.input(),
                each -> Port.move(
                        each,
                        port -> tops[port.side()] > 0
                                ? copied.get(port)
                                : new Port(sides[port.side()], port.column())));
        return LookupTree.trimmed(edge.fill() ? requiring(required, routed) : routed);
    }

    /** Whether the edge drops the rows for which that side has none. */
    private boolean requires(int top) {
        return Expressions.conjuncts(edge.filter()).stream()
                .anyMatch(conjunct -> conjunct instanceof Expression.Column read
                        && tops[Port.at(read.index()).side()] == top);
    }

    /**
     * A row is in all copies of its store or in none, so the test that it is there reads only the first. Asking it of another copy too lets
     * the conditions on that one be tested as it is read, and a scan start from there.
     */
    private static Edge requiring(List<Integer> copies, Edge routed) {
        var conjuncts = new LinkedHashSet<>(Expressions.conjuncts(routed.filter()));
        copies.stream()
                .filter(side ->
                        !SplitJoin.take(new ArrayList<>(conjuncts), side).equals(Expression.TRUE))
                .forEach(side -> conjuncts.add(Port.presence(side)));
        return routed.withFilter(Expressions.and(List.copyOf(conjuncts)));
    }

    private OptionalInt positionIn(Copy copy, Copy.Column column) {
        return copy.columns().contains(column)
                ? OptionalInt.of(copy.positionOf(column))
                : column.inEveryCopy(circuit.store(copy.family().target()));
    }

    private Lookup moved(int side, int[] sides) {
        Lookup lookup = lookups.get(side - 1);
        return lookup.hostedOn(sides[lookup.host()]);
    }

    private Store storeAt(int side) {
        return circuit.store(edge.input().storeAt(side));
    }
}
