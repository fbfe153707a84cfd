package dev.shunt.planner.wiring;

import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.value.Type;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * An index of (home, key | columns) that gives each shard the rows to which its own refer. It holds columns as they are
 * stored, and every row that is asked for, so no edit of a filter or a formula changes it.
 *
 * @param columns those after the key
 */
public record Copy(StoreId id, Family family, List<Column> columns) {
    /**
     * Which columns may share a copy: those that come by one key, and through the same derived stores. A copy then depends on
     * no groups that its reader does not, so it closes no cycle, and a total that changes often rewrites no other columns.
     *
     * @param through the derived stores that the target looks up on the way
     */
    public record Family(ForeignKey foreignKey, StoreId target, List<StoreId> through) {
        public Family of(ForeignKey other) {
            return new Family(other, target, through);
        }

        public Family map(UnaryOperator<StoreId> stores) {
            return new Family(
                    foreignKey.of(stores.apply(foreignKey.host())),
                    stores.apply(target),
                    through.stream().map(stores).toList());
        }
    }

    /**
     * A column of the target, or of a store that the target looks up in turn.
     *
     * @param path the target, with no key, and then each lookup with its key over a scan of the one before
     * @param value a port of a scan of the last
     */
    public record Column(List<Lookup> path, Expression value) {
        /** Says only that the target has a row. */
        public static Column presenceOf(StoreId target) {
            return new Column(List.of(new Lookup(target, List.of())), Port.presence(Port.LEFT));
        }

        /** The port of an input, as seen from {@code top}, which is its side or leads to that. */
        public static Column at(List<Lookup> lookups, int top, Expression.Column read) {
            return new Column(
                    pathTo(Port.at(read.index()).side(), top, lookups),
                    ForeignKey.withWidestType(Port.onSide(read, Port.LEFT)));
        }

        static List<Lookup> pathTo(int last, int top, List<Lookup> lookups) {
            var path = new ArrayDeque<Lookup>();
            for (int side = last; side != top; side = lookups.get(side - 1).host()) {
                path.addFirst(lookups.get(side - 1).hostedOn(Port.LEFT).withWidestKey());
            }
            path.addFirst(new Lookup(lookups.get(top - 1).store(), List.of()));
            return List.copyOf(path);
        }

        /** Adds the lookups that lead to it, of which the first has the given key. */
        Port addTo(LookupTree tree, List<Expression> key) {
            int side = tree.add(new Lookup(path.getFirst().store(), key));
            for (Lookup next : path.subList(1, path.size())) {
                side = tree.add(next.hostedOn(side));
            }
            return new Port(side, number());
        }

        /** The stores are met in the order of the path. */
        public Column map(UnaryOperator<StoreId> stores) {
            return new Column(
                    path.stream().map(step -> step.map(stores, each -> each)).toList(), value);
        }

        /** False if it needs an accumulator that a fork has left behind. */
        public boolean isIn(Circuit circuit) {
            return IntStream.range(0, path.size())
                    .allMatch(i -> (i + 1 < path.size() ? path.get(i + 1).key() : List.of(value))
                            .stream()
                                    .flatMap(read -> Port.within(read).stream())
                                    .allMatch(port -> circuit.has(Part.holding(
                                            circuit.store(path.get(i).store()), port.column()))));
        }

        /** Where every copy of the target has it: it is the row's presence, or a part of the key that equal values spell alike. */
        public OptionalInt inEveryCopy(Store target) {
            if (path.size() > 1) {
                return OptionalInt.empty();
            }
            if (number() == Port.EXTRA) {
                return OptionalInt.of(Port.EXTRA);
            }
            int position = target.keyColumns().indexOf(number());
            return position < 0 || value.type().hasInexactEquality()
                    ? OptionalInt.empty()
                    : OptionalInt.of(1 + position);
        }

        private int number() {
            return Port.within(value).getFirst().column();
        }
    }

    public int keyWidth() {
        return 1 + family.foreignKey.key().size();
    }

    public int positionOf(Column column) {
        return keyWidth() + columns.indexOf(column);
    }

    /** What feeds it: each key and home that is asked for, with what the key finds. */
    public Edge edgeFrom(StoreId demand) {
        List<Expression> foreign = family.foreignKey.key();
        List<Expression> key = IntStream.range(0, foreign.size())
                .mapToObj(i -> new Port(Port.LEFT, i).read(foreign.get(i).type()))
                .toList();
        var tree = new LookupTree(demand);
        Expression found = Port.presence(tree.add(new Lookup(family.target, key)));
        var row = new ArrayList<>(List.of(new Port(Port.LEFT, key.size()).read(Type.INT)));
        row.addAll(key);
        columns.forEach(column -> row.add(column.addTo(tree, key).read(column.value.type())));
        return LookupTree.trimmed(new Edge(tree.input(), found, List.copyOf(row), Expression.ONE));
    }
}
