package dev.shunt.query.operator;

import dev.shunt.algebra.SortKey;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.RowCursor;
import dev.shunt.value.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/** The first rows of an order. It never holds more than twice as many as are wanted. */
public final class Sorter implements RowCursor {
    record Keyed(Object[] key, Object[] row) {}

    private final RowCursor input;
    private final List<SortKey> order;
    private final RowFunction keys;
    private final long wanted;
    private final MemoryAllowance.Account memory;
    private Iterator<Keyed> sorted;

    public Sorter(RowCursor input, List<SortKey> order, long wanted, MemoryAllowance allowance) {
        this.input = input;
        this.order = order;
        this.keys = new RowFunction(SortKey.values(order));
        this.wanted = wanted;
        this.memory = allowance.open("a sort");
    }

    @Override
    public Object[] next() {
        Keyed next = nextKeyed();
        return next == null ? null : next.row();
    }

    @Override
    public void close() {
        input.close();
        memory.releaseAll();
    }

    /** Of rows that come in this order: so many, and all that tie with the last of those. */
    public static RowCursor withTies(RowCursor input, List<SortKey> order, long wanted) {
        var keys = new RowFunction(SortKey.values(order));
        return new RowCursor() {
            private long given;
            private byte[] last;

            @Override
            public Object[] next() {
                Object[] row = input.next();
                if (row == null || ++given < wanted) {
                    return row;
                }
                byte[] key = KeyCodec.encode(keys.apply(row));
                last = given == wanted ? key : last;
                return Arrays.equals(key, last) ? row : null;
            }

            @Override
            public void close() {
                input.close();
            }
        };
    }

    Keyed nextKeyed() {
        Interrupts.check();
        if (sorted == null) {
            sorted = sort().iterator();
        }
        return sorted.hasNext() ? sorted.next() : null;
    }

    /** Compares by the first {@code width} sort keys. */
    int compare(Keyed first, Keyed second, int width) {
        for (int i = 0; i < width; i++) {
            Object left = first.key()[i];
            Object right = second.key()[i];
            SortKey key = order.get(i);
            int comparison;
            if (left == null || right == null) {
                comparison = Boolean.compare(left == null, right == null) * (key.nullsFirst() ? -1 : 1);
            } else {
                comparison = key.descending() ? Values.compare(right, left) : Values.compare(left, right);
            }
            if (comparison != 0) {
                return comparison;
            }
        }
        return 0;
    }

    private List<Keyed> sort() {
        var rows = new ArrayList<Keyed>();
        Keyed worstKept = null;
        for (Object[] row = input.next(); row != null; row = input.next()) {
            var keyed = new Keyed(keys.apply(row), row);
            if (worstKept != null && compare(keyed, worstKept, order.size()) >= 0) {
                continue;
            }
            memory.hold(keyed.key());
            memory.hold(row);
            rows.add(keyed);
            if (rows.size() / 2 >= wanted) {
                keepBest(rows);
                worstKept = rows.getLast();
            }
        }
        input.close();
        keepBest(rows);
        return rows;
    }

    private void keepBest(List<Keyed> rows) {
        rows.sort((first, second) -> {
            Interrupts.check();
            return compare(first, second, order.size());
        });
        while (rows.size() > wanted) {
            Keyed dropped = rows.removeLast();
            memory.release(dropped.key());
            memory.release(dropped.row());
        }
    }
}
