package dev.shunt.trace;

import dev.shunt.value.ByteWriter;
import dev.shunt.value.LongForm;
import dev.shunt.value.vector.SortedColumns;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.VectorBuilder;
import java.util.ArrayList;
import java.util.List;

/** A block of a {@link WidenedRun}. Its further columns are read only if they are asked for. */
final class WidenedColumns implements SortedColumns {
    /** @param shift what a row's number in the widened block is more than its number in this one */
    private record Further(SortedColumns columns, int shift, int until) {}

    private final WidenedRun run;
    private final RunBlock narrow;
    private final int block;
    private final BlockBuffer buffer;
    private final int narrowWidth;

    /** The further run is cut into blocks at other rows. Null until it is read. */
    private List<Further> further;

    WidenedColumns(WidenedRun run, RunBlock narrow, int block, BlockBuffer buffer) {
        this.run = run;
        this.narrow = narrow;
        this.block = block;
        this.buffer = buffer;
        narrowWidth = run.narrowerWidth();
    }

    /** Those that a block had at first, which include all its keys. */
    static SortedColumns firstOf(SortedColumns columns) {
        return columns instanceof WidenedColumns widened ? firstOf(widened.narrow.columns()) : columns;
    }

    private List<Further> further() {
        if (further == null) {
            var found = new ArrayList<Further>(2);
            long first = run.rowsBefore(block);
            int index = run.further().blockOfRow(first);
            int shift = (int) (run.further().rowsBefore(index) - first);
            while (shift < narrow.rows()) {
                RunBlock next = run.further().block(index++, buffer);
                found.add(new Further(next.columns(), shift, shift + next.rows()));
                shift += next.rows();
            }
            further = found;
        }
        return further;
    }

    private Further holding(int row) {
        int index = 0;
        while (further().get(index).until <= row) {
            index++;
        }
        return further().get(index);
    }

    @Override
    public boolean hasLongs(int column, LongForm form) {
        return false;
    }

    @Override
    public int compare(int column, int row, Vector other, int otherRow) {
        if (column < narrowWidth) {
            return narrow.columns().compare(column, row, other, otherRow);
        }
        Further own = holding(row);
        return own.columns.compare(column - narrowWidth, row - own.shift, other, otherRow);
    }

    @Override
    public Object get(int column, int row) {
        if (column < narrowWidth) {
            return narrow.columns().get(column, row);
        }
        Further own = holding(row);
        return own.columns.get(column - narrowWidth, row - own.shift);
    }

    @Override
    public void writeKey(int column, int row, ByteWriter out) {
        if (column < narrowWidth) {
            narrow.columns().writeKey(column, row, out);
        } else {
            Further own = holding(row);
            own.columns.writeKey(column - narrowWidth, row - own.shift, out);
        }
    }

    @Override
    public void write(int column, int row, ByteWriter out) {
        if (column < narrowWidth) {
            narrow.columns().write(column, row, out);
        } else {
            Further own = holding(row);
            own.columns.write(column - narrowWidth, row - own.shift, out);
        }
    }

    /** The weights follow the last column, and are the narrower run's. */
    @Override
    public void copy(int column, int[] rows, int from, int until, VectorBuilder into) {
        if (column < narrowWidth || column == run.width()) {
            narrow.columns().copy(Math.min(column, narrowWidth), rows, from, until, into);
            return;
        }
        for (int place = from; place < until; ) {
            Further own = holding(rows == null ? place : rows[place]);
            place = rows == null
                    ? copyRange(own, column - narrowWidth, place, until, into)
                    : copyListed(own, column - narrowWidth, rows, place, until, into);
        }
    }

    /** Returns the first row that the block does not have. */
    private static int copyRange(Further own, int column, int from, int until, VectorBuilder into) {
        int end = Math.min(until, own.until);
        own.columns.copy(column, null, from - own.shift, end - own.shift, into);
        return end;
    }

    /** Returns the place of that row. */
    private static int copyListed(Further own, int column, int[] rows, int from, int until, VectorBuilder into) {
        var shifted = new int[until - from];
        int end = from;
        for (; end < until && rows[end] >= own.shift && rows[end] < own.until; end++) {
            shifted[end - from] = rows[end] - own.shift;
        }
        own.columns.copy(column, shifted, 0, end - from, into);
        return end;
    }
}
