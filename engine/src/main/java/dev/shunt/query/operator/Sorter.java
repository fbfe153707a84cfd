package dev.shunt.query.operator;

import dev.shunt.algebra.SortKey;
import dev.shunt.engine.ScreenedRows;
import dev.shunt.expression.Expression;
import dev.shunt.expression.logic.Facts;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.LongForm;
import dev.shunt.value.RowCursor;
import dev.shunt.value.Values;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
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
    /** Null until it has dropped a row. */
    private Keyed worstKept;

    public Sorter(RowCursor input, List<SortKey> order, long wanted, MemoryAllowance allowance) {
        this.input = input;
        this.order = order;
        this.keys = new RowFunction(SortKey.values(order));
        this.wanted = wanted;
        this.memory = allowance.open("a sort");
        if (input instanceof ScreenedRows rows
                && !order.isEmpty()
                && !Facts.canFail(order.getFirst().value())) {
            rows.screenWith(new ByFirstKey());
        }
    }

    /** Drops the rows of a batch whose first key alone shows that they come too late. */
    private final class ByFirstKey implements ScreenedRows.Screen {
        @Override
        public List<Expression> values() {
            return List.of(order.getFirst().value());
        }

        @Override
        public int[] pass(Vector[] values, int size) {
            if (worstKept == null) {
                return Vectors.newAscending(size);
            }
            SortKey key = order.getFirst();
            Object worst = worstKept.key()[0];
            var rows = new int[size];
            int count = 0;
            if (values[0] instanceof Vector.Longs longs && longs.form() == LongForm.of(worst)) {
                long bound = longs.form().toLong(worst);
                for (int row = 0; row < size; row++) {
                    long value = longs.values()[row];
                    boolean inTime = key.descending() ? value >= bound : value <= bound;
                    rows[count] = row;
                    count += (longs.isNull(row) ? key.nullsFirst() : inTime) ? 1 : 0;
                }
            } else {
                for (int row = 0; row < size; row++) {
                    rows[count] = row;
                    count += compare(values[0].get(row), worst, key) <= 0 ? 1 : 0;
                }
            }
            return Arrays.copyOf(rows, count);
        }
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
            int comparison = compare(first.key()[i], second.key()[i], order.get(i));
            if (comparison != 0) {
                return comparison;
            }
        }
        return 0;
    }

    private static int compare(Object left, Object right, SortKey key) {
        if (left == null || right == null) {
            return Boolean.compare(left == null, right == null) * (key.nullsFirst() ? -1 : 1);
        }
        return key.descending() ? Values.compare(right, left) : Values.compare(left, right);
    }

    private List<Keyed> sort() {
        var rows = new ArrayList<Keyed>();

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
