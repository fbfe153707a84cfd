package dev.shunt.planner.wiring;

import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.expression.Home;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The copies, demand and referrers of a lifted circuit. They are known by their edges, and need no labels. Reuse rules see the
 * circuit without them, as if every store could be looked up from anywhere.
 */
public final class StoredCopies {
    private final Circuit stored;
    private final Map<StoreId, Copy> copies = new HashMap<>();
    private final Map<Copy.Family, List<Copy>> families = new HashMap<>();
    private final Map<StoreId, Exclusions> exclusions = new HashMap<>();
    private final Map<ForeignKey, List<Exclusions>> exclusionsByKey = new HashMap<>();
    private final Map<ForeignKey, List<Store>> demands = new HashMap<>();
    private final Map<ForeignKey, List<Store>> referrers = new HashMap<>();
    private final Map<StoreId, ForeignKey> foreignKeys = new HashMap<>();

    public StoredCopies(Circuit stored) {
        this.stored = stored;
        for (Store store : stored.stores()) {
            List<Edge> edges = stored.edgesInto(Part.first(store));
            if (edges.size() == 1) {
                edges.getFirst().input().root().ifPresent(root -> add(store, root, edges.getFirst()));
            }
        }
    }

    /** The circuit with all its stores. */
    public Circuit stored() {
        return stored;
    }

    public boolean has(StoreId store) {
        return copies.containsKey(store) || exclusions.containsKey(store) || foreignKeys.containsKey(store);
    }

    public Optional<Copy> copy(StoreId store) {
        return Optional.ofNullable(copies.get(store));
    }

    /** Present for a copy, and for exclusions. */
    public Optional<Copy.Family> familyOf(StoreId store) {
        return copy(store)
                .map(Copy::family)
                .or(() -> Optional.ofNullable(exclusions.get(store))
                        .map(own -> own.condition().family()));
    }

    public List<Exclusions> exclusionsOf(ForeignKey key) {
        return exclusionsByKey.getOrDefault(key, List.of());
    }

    public List<Copy> copiesOf(Copy.Family family) {
        return families.getOrDefault(family, List.of());
    }

    public List<Store> demandsOf(ForeignKey key) {
        return demands.getOrDefault(key, List.of());
    }

    public List<Store> referrersOf(ForeignKey key) {
        return referrers.getOrDefault(key, List.of());
    }

    public Circuit withoutCopies() {
        var plain = new Circuit();
        for (Store store : stored.stores()) {
            if (!has(store.id())) {
                plain.put(store);
                Part.of(store)
                        .forEach(part -> plain.connect(
                                part,
                                stored.edgesInto(part).stream()
                                        .map(this::withoutCopies)
                                        .toList()));
            }
        }
        return plain;
    }

    /** For flows over the circuit's dataflow. */
    public List<Edge> withoutCopies(List<Flow> flows) {
        return Lifting.lift(flows, stored).stream().map(this::withoutCopies).toList();
    }

    private Edge withoutCopies(Edge edge) {
        List<Lookup> lookups = edge.input().lookups();
        if (lookups.stream().anyMatch(lookup -> exclusions.containsKey(lookup.store()))) {
            return withoutCopies(withoutExclusions(edge));
        }
        if (lookups.stream().allMatch(lookup -> lookup.referrers().isEmpty())) {
            return edge;
        }
        var tree = new LookupTree(edge.input().root().orElseThrow());
        var origins = new HashMap<Port, Port>();
        Edge moved = edge.over(
                edge.input(),
                each -> Port.move(each, read -> origins.computeIfAbsent(read, port -> origin(port, lookups, tree))));
        return LookupTree.trimmed(moved.withInput(tree.input()));
    }

    /** Its conditions then look up their tables. */
    private Edge withoutExclusions(Edge edge) {
        List<Lookup> lookups = edge.input().lookups();
        var tree = new LookupTree(edge.input().root().orElseThrow(), lookups);
        var conditions = new HashMap<Expression, Expression>();
        for (int side = 1; side <= lookups.size(); side++) {
            Exclusions own = exclusions.get(lookups.get(side - 1).store());
            if (own != null) {
                Expression passes =
                        own.condition().addTo(tree, lookups.get(side - 1).key());
                conditions.put(Exclusions.hasNoRow(side), passes);
                conditions.put(Port.presence(side), Truth.fails(passes));
            }
        }
        return LookupTree.trimmed(edge.over(tree.input(), each -> replaced(each, conditions)));
    }

    private static Expression replaced(Expression value, Map<Expression, Expression> conditions) {
        if (!(value instanceof Expression.Call call)
                || (call.function() == Function.IS_NULL && conditions.containsKey(call))) {
            return conditions.getOrDefault(value, value);
        }
        List<Expression> arguments = Expressions.each(call.arguments(), argument -> replaced(argument, conditions));
        return call.function() == Function.AND
                ? Expressions.and(arguments)
                : new Expression.Call(call.function(), arguments, call.type());
    }

    private Port origin(Port port, List<Lookup> lookups, LookupTree tree) {
        if (port.side() == Port.LEFT) {
            return port;
        }
        Lookup lookup = lookups.get(port.side() - 1)
                .map(id -> id, part -> Port.move(part, each -> origin(each, lookups, tree)));
        if (lookup.referrers().isEmpty()) {
            return new Port(tree.add(lookup), port.column());
        }
        Copy copy = copies.get(lookup.store());
        if (port.column() >= copy.keyWidth()) {
            return copy.columns().get(port.column() - copy.keyWidth()).addTo(tree, lookup.key());
        }
        Store target = stored.store(copy.family().target());
        return new Port(
                tree.add(new Lookup(target.id(), lookup.key())),
                port.column() == Port.EXTRA ? Port.EXTRA : target.keyColumns().get(port.column() - 1));
    }

    private void add(Store store, StoreId root, Edge edge) {
        int keyWidth = store.keyColumns().size();
        if (store instanceof Store.Index index && index.mostListed().isPresent()) {
            add(store, new ForeignKey(root, edge.columns().subList(1, keyWidth)), referrers);
        } else if (store instanceof Store.Groups
                && keyWidth > 0
                && Home.keyOf(edge.columns().get(keyWidth - 1)).isPresent()) {
            add(store, new ForeignKey(root, edge.columns().subList(0, keyWidth - 1)), demands);
        } else if (foreignKeys.containsKey(root)) {
            addCopy(store, foreignKeys.get(root), withoutCopies(edge));
        }
    }

    private void add(Store store, ForeignKey key, Map<ForeignKey, List<Store>> alike) {
        foreignKeys.put(store.id(), key);
        alike.computeIfAbsent(key, _ -> new ArrayList<>()).add(store);
    }

    private void addCopy(Store store, ForeignKey key, Edge edge) {
        List<Lookup> lookups = edge.input().lookups();
        Optional<Exclusions.Condition> failed = Expressions.conjuncts(edge.filter()).stream()
                .flatMap(conjunct -> Truth.failedIn(conjunct).stream())
                .findFirst()
                .flatMap(test -> Exclusions.Condition.of(test, key, lookups, 1, stored));
        if (failed.isPresent()) {
            exclusions.put(store.id(), new Exclusions(store.id(), failed.get()));
            exclusionsByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(exclusions.get(store.id()));
            return;
        }
        List<Copy.Column> columns = edge.columns().stream()
                .skip(store.keyColumns().size())
                .map(column -> Copy.Column.at(lookups, 1, (Expression.Column) column))
                .toList();
        Copy.Column any =
                columns.isEmpty() ? Copy.Column.presenceOf(lookups.getFirst().store()) : columns.getFirst();
        var copy = new Copy(store.id(), RemoteReads.familyOf(key, any, stored), columns);
        copies.put(store.id(), copy);
        families.computeIfAbsent(copy.family(), _ -> new ArrayList<>()).add(copy);
    }
}
