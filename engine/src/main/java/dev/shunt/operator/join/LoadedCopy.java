package dev.shunt.operator.join;

import dev.shunt.batch.PositionRange;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.operator.StoreRows;
import dev.shunt.value.vector.NarrowColumn;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import dev.shunt.work.WorkContext;
import dev.shunt.work.WorkFailure;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;

/**
 * Takes one copy into memory, a range of its keys at a time. Any threads may each decode a range, and the rows are put together in the
 * order of their keys. So all pieces of a scan that need the copy load it together, where otherwise one would load and the rest probe.
 */
final class LoadedCopy {
    private static final int BATCHES_OF_A_RANGE = 12;

    private static final int LEAST_BYTES_OF_A_ROW = 4;

    /** A range that has been begun, with the rows that wait for those before it. */
    private static final class Begun {
        private final PositionRange range;
        private final List<WeightedBatch> waiting = new ArrayList<>();
        private boolean hasEnded;

        Begun(PositionRange range) {
            this.range = range;
        }
    }

    private final JoinSide side;
    private final StoreRows stored;
    private final WorkContext work;
    private final WorkContext.Reservation held;
    private final Deque<Begun> begun = new ArrayDeque<>();
    private Iterator<PositionRange> ranges;

    /** Null for the home, and for columns that are not wanted. */
    private NarrowColumn[] columns = {};

    private int size;
    private long waitingBytes;
    private volatile boolean hasFailed;
    private volatile KeyDirectory keys;

    /** @param memory holds the copy until it is closed */
    LoadedCopy(JoinSide side, StoreRows stored, WorkContext memory) {
        this.side = side;
        this.stored = stored;
        work = memory.child(memory.toString(), Long.MAX_VALUE);
        held = work.newReservation();
    }

    /** Null unless the copy has been loaded. */
    FoundRows find(AskedKeys asked) {
        KeyDirectory loaded = keys;
        return loaded == null
                ? null
                : new FoundRows(
                        (column, rows, count) -> columns[column].select(rows, count),
                        size,
                        loaded.find(asked.values, asked.size));
    }

    boolean hasEnded() {
        return keys != null || hasFailed;
    }

    /** Reads one more range, and returns its stored rows. If other threads have the last, it waits for them. Once it has thrown, it has ended. */
    long loadRange() {
        boolean returned = false;
        try {
            Begun next = beginOrWait();
            long rows = next == null ? 0 : read(next);
            returned = true;
            return Math.max(1, rows);
        } finally {
            if (!returned) {
                giveUp();
            }
        }
    }

    private synchronized Begun beginOrWait() {
        if (ranges == null && !hasFailed) {
            // One that is certain not to fit is not begun.
            held.resize(LEAST_BYTES_OF_A_ROW * stored.storedRows());
            long rows = (long) BATCHES_OF_A_RANGE * work.sizes().batchRows();
            ranges = stored.split(PositionRange.ALL, side.keyWidth, rows, work).iterator();
        }
        if (!hasFailed && ranges.hasNext()) {
            begun.addLast(new Begun(ranges.next()));
            return begun.getLast();
        }
        try {
            while (!hasEnded()) {
                wait();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            giveUp();
        }
        return null;
    }

    private long read(Begun own) {
        SideCursor cursor = SideCursor.of(side, stored, List.of(own.range), work);
        long rows = 0;
        try {
            for (KeyedRows batch = cursor.next(); batch != null && !hasFailed; batch = cursor.next()) {
                rows += cursor.lastStored().size();
                deliver(own, batch.rows());
            }
            end(own);
        } catch (WorkFailure.Cancelled cancelled) {
            // Another thread has given up, which is no failure of this one's work.
            if (!hasFailed) {
                throw cancelled;
            }
        }
        return rows;
    }

    private synchronized void deliver(Begun range, WeightedBatch rows) {
        if (hasFailed || rows.size() == 0) {
            return;
        }
        if (range.equals(begun.getFirst())) {
            add(rows);
        } else {
            range.waiting.add(rows);
            waitingBytes += rows.heapBytes();
            charge();
        }
    }

    private synchronized void end(Begun range) {
        range.hasEnded = true;
        while (!begun.isEmpty() && begun.getFirst().hasEnded) {
            begun.removeFirst();
            for (List<WeightedBatch> waiting = begun.isEmpty() ? List.of() : begun.getFirst().waiting;
                    !waiting.isEmpty(); ) {
                waitingBytes -= waiting.getFirst().heapBytes();
                add(waiting.removeFirst());
            }
        }
        if (begun.isEmpty() && !ranges.hasNext() && !hasFailed) {
            finish();
        }
    }

    private void add(WeightedBatch rows) {
        if (size == 0) {
            columns = new NarrowColumn[rows.columns().length];
            for (int column = 1; column < columns.length; column++) {
                columns[column] = rows.columns()[column] == null ? null : new NarrowColumn((int) stored.storedRows());
            }
        }
        for (int column = 1; column < columns.length; column++) {
            if (columns[column] != null) {
                columns[column].add(rows.columns()[column], rows.size());
                charge();
            }
        }
        size += rows.size();
    }

    private void charge() {
        held.resize(waitingBytes + bytesOfColumns());
    }

    private long bytesOfColumns() {
        long bytes = 0;
        for (NarrowColumn column : columns) {
            bytes += column == null ? 0 : column.heapBytes();
        }
        return bytes;
    }

    private void finish() {
        columnsFrom(1).forEach(NarrowColumn::finish);
        // A copy of no more rows than a buffer stays in the processor's cache as it is.
        if (size > work.sizes().bufferRows() && held.tryResize(2 * bytesOfColumns())) {
            NarrowColumn.interleave(columnsFrom(side.keyWidth));
        }
        var directory = new KeyDirectory(this::keyColumns, size);
        held.resize(bytesOfColumns() + directory.heapBytes());
        keys = directory;
        notifyAll();
    }

    private List<NarrowColumn> columnsFrom(int first) {
        return Arrays.stream(columns).skip(first).filter(Objects::nonNull).toList();
    }

    private Vector[] keyColumns() {
        int[] all = Vectors.ascending(size);
        return Arrays.stream(columns, 1, side.keyWidth)
                .map(column -> column.select(all, size))
                .toArray(Vector[]::new);
    }

    private synchronized void giveUp() {
        if (keys == null) {
            hasFailed = true;
            begun.clear();
            columns = new NarrowColumn[0];
            work.close();
        }
        notifyAll();
    }
}
