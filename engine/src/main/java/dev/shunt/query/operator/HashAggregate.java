package dev.shunt.query.operator;

import dev.shunt.algebra.Relation;
import dev.shunt.batch.Keys;
import dev.shunt.engine.ScreenedRows;
import dev.shunt.expression.Expression;
import dev.shunt.expression.logic.Facts;
import dev.shunt.value.RowCursor;
import dev.shunt.value.Values;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** GROUP BY, DISTINCT and global aggregates. */
public final class HashAggregate implements RowCursor {
    private static final long STATE_BYTES = 96;
    private static final int MOST_PARTIAL_GROUPS = 8192;

    /** A group shows its key in a form that one of its rows had. Which, does not depend on their order. */
    private record Group(Object[] key, AggregateFunction.State[] states) {}

    private final RowCursor input;
    private final boolean global;
    private final RowFunction keys;
    /** Those whose equal values can look different. */
    private final int[] inexactKeys;

    private final AggregateFunction[] functions;
    private final MemoryAllowance.Account memory;
    private final int mostGroups;
    private Iterator<Group> finished = Collections.emptyIterator();
    private boolean inputEnded;
    private Map<List<Object>, Group> groups;

    public HashAggregate(Relation.Aggregate aggregate, RowCursor input, MemoryAllowance allowance) {
        this(aggregate, input, allowance, Integer.MAX_VALUE);
    }

    private HashAggregate(Relation.Aggregate aggregate, RowCursor input, MemoryAllowance allowance, int mostGroups) {
        this.mostGroups = mostGroups;
        this.input = input;
        this.global = aggregate.keys().isEmpty();
        this.keys = new RowFunction(aggregate.keys());
        this.inexactKeys = IntStream.range(0, aggregate.keys().size())
                .filter(key -> !Facts.equalMeansSame(aggregate.keys().get(key)))
                .toArray();
        this.functions = aggregate.calls().stream().map(AggregateFunction::new).toArray(AggregateFunction[]::new);
        this.memory = allowance.open("the groups of an aggregate");
        if (input instanceof ScreenedRows rows
                && aggregate.expressions().stream().noneMatch(Facts::canFail)) {
            rows.screenWith(new Batches(aggregate));
        }
    }

    /** One that holds few groups, and gives them up whenever it has too many. So a key may come several times. */
    public static HashAggregate partial(Relation.Aggregate aggregate, RowCursor input, MemoryAllowance allowance) {
        return new HashAggregate(aggregate, input, allowance, MOST_PARTIAL_GROUPS);
    }

    @Override
    public Object[] next() {
        Interrupts.check();
        if (!finished.hasNext() && !inputEnded) {
            memory.releaseAll();
            finished = gather();
        }
        if (!finished.hasNext()) {
            return null;
        }
        Group group = finished.next();
        Object[] row = Arrays.copyOf(group.key(), group.key().length + functions.length);
        for (int i = 0; i < functions.length; i++) {
            row[group.key().length + i] = functions[i].result(group.states()[i]);
        }
        return row;
    }

    @Override
    public void close() {
        input.close();
        memory.releaseAll();
    }

    private Iterator<Group> gather() {
        groups = new HashMap<>();
        if (global) {
            groups.put(List.of(), newGroup(new Object[0]));
        }
        for (Object[] row = input.next(); row != null; row = input.next()) {
            Group group = groupOf(keys.apply(row));
            for (int i = 0; i < functions.length; i++) {
                functions[i].accept(group.states()[i], row, memory);
            }
            if (groups.size() >= mostGroups) {
                return groups.values().iterator();
            }
        }
        inputEnded = true;
        input.close();
        return groups.values().iterator();
    }

    private Group groupOf(Object[] key) {
        Group group = groups.computeIfAbsent(RowFunction.keyOf(key), _ -> newGroup(key));
        for (int column : inexactKeys) {
            group.key()[column] = Values.shownOf(group.key()[column], key[column]);
        }
        return group;
    }

    /** Adds whole batches to the groups, with one search for each of their distinct keys. */
    private final class Batches implements ScreenedRows.Screen {
        private final List<Expression> values;
        private final int keyWidth;

        Batches(Relation.Aggregate aggregate) {
            keyWidth = aggregate.keys().size();
            values = new ArrayList<>(aggregate.keys());
            for (AggregateFunction function : functions) {
                values.addAll(function.filterAndArgument());
            }
        }

        @Override
        public List<Expression> values() {
            return values;
        }

        @Override
        public int[] pass(Vector[] columns, int size) {
            if (groups.size() >= mostGroups) {
                return Vectors.newAscending(size);
            }
            Keys distinct = global ? null : Keys.of(Arrays.copyOf(columns, keyWidth), size);
            var found = new Group[global ? 1 : distinct.size()];
            for (int number = 0; number < found.length; number++) {
                var key = new Object[keyWidth];
                for (int column = 0; column < keyWidth; column++) {
                    key[column] = columns[column].get(distinct.firstRows()[number]);
                }
                found[number] = groupOf(key);
            }
            int[] groupOfRow = global ? new int[size] : distinct.keyOfRow();
            for (int column : inexactKeys) {
                for (int row = 0; row < size; row++) {
                    Object[] key = found[groupOfRow[row]].key();
                    key[column] = Values.shownOf(key[column], columns[column].get(row));
                }
            }
            var states = new AggregateFunction.State[found.length];
            for (int i = 0; i < functions.length; i++) {
                for (int number = 0; number < found.length; number++) {
                    states[number] = found[number].states()[i];
                }
                functions[i].acceptAll(
                        states, groupOfRow, columns[keyWidth + 2 * i], columns[keyWidth + 2 * i + 1], size, memory);
            }
            return new int[0];
        }
    }

    private Group newGroup(Object[] key) {
        memory.hold(key);
        memory.holdBytes(STATE_BYTES * (functions.length + 1));
        var states = new AggregateFunction.State[functions.length];
        Arrays.setAll(states, _ -> new AggregateFunction.State());
        return new Group(key, states);
    }
}
