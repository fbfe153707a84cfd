package dev.shunt.operator.join;

import dev.shunt.batch.PositionRange;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.operator.StoreRows;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.NarrowColumn;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import dev.shunt.work.WorkContext;
import dev.shunt.work.WorkFailure;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Copies that are probed so often that they are worth holding in memory, where a probe costs a tenth or less. It needs no sizes: each
 * batch that has to look its keys up also loads a part of the copy, at about the same cost. Safe from any thread.
 */
final class LoadedCopies {
    private static final int ROWS_LOADED_FOR_A_PROBE = 12;

    /** An ordinary epoch, or a read by key, asks for fewer batches than this, and loads nothing. */
    private static final int FREE_BATCHES = 2;

    /** Some fifty scans of that much would fill what all of a node's queries may hold. */
    private static final long BYTES_OF_A_CURSOR = Runtime.getRuntime().maxMemory() / 256;

    /** Some tens of milliseconds' work, between which a scan can be stopped. */
    private static final int MOST_ROWS_AT_ONCE = 1 << 20;

    private static final int LEAST_BYTES_OF_A_ROW = 4;

    /** Longer columns would not fit into arrays. */
    private static final int MOST_ROWS = 1 << 27;

    private final Map<LookupSide, Copy> copies = new ConcurrentHashMap<>();
    private final WorkContext memory;

    /** How many facts will ask, or 0 if that is not known. */
    private final long allFacts;

    private final AtomicLong factsSoFar = new AtomicLong();

    private long foreseenFacts;

    /** @param memory holds the copies until it is closed. One that does not fit stays where it is */
    LoadedCopies(WorkContext memory) {
        this(memory, 0);
    }

    /** For a scan that will go on to the last of so many facts. A copy is loaded at once if the first of them show that it will pay. */
    LoadedCopies(WorkContext memory, long allFacts) {
        this.memory = memory;
        this.allFacts = allFacts;
    }

    /** Where it is not known how many facts will ask: at least so many, each for its old row and its new one. */
    void foresee(long facts) {
        foreseenFacts = facts;
    }

    /** So many more facts have been read, whether or not they get as far as any lookup. */
    void countFacts(long facts) {
        factsSoFar.addAndGet(facts);
    }

    /** A context for the copies of one cursor, which leaves the rest of the work's memory to what cannot do without. */
    static WorkContext shareOf(WorkContext work) {
        return work.child(work.toString(), BYTES_OF_A_CURSOR);
    }

    /** Null unless the copy has been loaded. */
    FoundRows find(LookupSide lookup, StoreRows stored, AskedKeys asked) {
        Copy copy = copies.computeIfAbsent(lookup, _ -> new Copy(lookup.side, stored));
        if (copy.loaded == null && copy.busy.compareAndSet(false, true)) {
            // It stays busy for good if it has failed.
            copy.busy.set(!copy.loadFor(asked.size));
        }
        Loaded loaded = copy.loaded;
        return loaded == null
                ? null
                : new FoundRows(loaded.columns, loaded.size, loaded.keys.find(asked.values, asked.size));
    }

    private record Loaded(Batch.Source columns, int size, KeyDirectory keys) {}

    private final class Copy {
        private final AtomicBoolean busy = new AtomicBoolean();
        private final JoinSide side;
        private final StoreRows stored;

        private volatile Loaded loaded;
        private WorkContext loading;
        private WorkContext.Reservation held;
        private SideCursor cursor;

        /** Null for the home, and for columns that are not wanted. */
        private NarrowColumn[] columns;

        private int size;
        private long probes;

        Copy(JoinSide side, StoreRows stored) {
            this.side = side;
            this.stored = stored;
        }

        /** Returns false if the copy does not fit. */
        boolean loadFor(int facts) {
            probes += facts;
            if (allFacts == 0 && probes <= (long) FREE_BATCHES * memory.sizes().batchRows()) {
                return true;
            }
            if (probes <= 2 * foreseenFacts && foreseenFacts * ROWS_LOADED_FOR_A_PROBE <= stored.storedRows()) {
                return true;
            }
            if (stored.storedRows() > MOST_ROWS) {
                return false;
            }
            double expectedProbes = (double) probes * allFacts / Math.max(1, factsSoFar.get());
            boolean pays = expectedProbes * ROWS_LOADED_FOR_A_PROBE > stored.storedRows();
            if (allFacts > 0 && !pays) {
                return true;
            }
            try {
                load(pays ? MOST_ROWS_AT_ONCE : (long) ROWS_LOADED_FOR_A_PROBE * facts);
                return true;
            } catch (WorkFailure.OutOfMemory | SqlException refusal) {
                // A query's memory is refused with an error for its client.
                if (refusal instanceof SqlException other && other.state() != SqlState.OUT_OF_MEMORY) {
                    throw other;
                }
                columns = null;
                cursor = null;
                loading.close();
                return false;
            }
        }

        private void load(long rows) {
            if (loading == null) {
                loading = memory.child(memory.toString(), Long.MAX_VALUE);
                held = loading.newReservation();
                // One that is certain not to fit is not begun.
                held.resize(LEAST_BYTES_OF_A_ROW * stored.storedRows());
                cursor = SideCursor.of(side, stored, List.of(PositionRange.ALL), loading);
            }
            for (long read = 0;
                    read < rows;
                    read += Math.max(1, cursor.lastStored().size())) {
                KeyedRows piece = cursor.next();
                if (piece == null) {
                    finish();
                    return;
                }
                if (piece.size() > 0) {
                    add(piece.rows());
                }
            }
        }

        private void add(WeightedBatch rows) {
            if (columns == null) {
                columns = new NarrowColumn[rows.columns().length];
                for (int column = 1; column < columns.length; column++) {
                    columns[column] =
                            rows.columns()[column] == null ? null : new NarrowColumn((int) stored.storedRows());
                }
            }
            long bytes = bytesOfColumns();
            for (int column = 1; column < columns.length; column++) {
                if (columns[column] != null) {
                    bytes -= columns[column].heapBytes();
                    columns[column].add(rows.columns()[column], rows.size());
                    bytes += columns[column].heapBytes();
                    held.resize(bytes);
                }
            }
            size += rows.size();
        }

        private long bytesOfColumns() {
            long bytes = 0;
            for (NarrowColumn column : columns) {
                bytes += column == null ? 0 : column.heapBytes();
            }
            return bytes;
        }

        private void finish() {
            cursor = null;
            columns = columns == null ? new NarrowColumn[0] : columns;
            Arrays.stream(columns).filter(Objects::nonNull).forEach(NarrowColumn::finish);
            interleave();
            var keys = new KeyDirectory(this::keys, size);
            held.resize(bytesOfColumns() + keys.heapBytes());
            loaded = new Loaded((column, rows, count) -> columns[column].select(rows, count), size, keys);
        }

        /** A copy of no more rows than a buffer stays in the processor's cache as it is. */
        private void interleave() {
            if (size > memory.sizes().bufferRows() && held.tryResize(2 * bytesOfColumns())) {
                NarrowColumn.interleave(Arrays.stream(columns)
                        .skip(side.keyWidth)
                        .filter(Objects::nonNull)
                        .toList());
            }
        }

        private Vector[] keys() {
            int[] all = Vectors.ascending(size);
            return Arrays.stream(columns, 1, side.keyWidth)
                    .map(column -> column.select(all, size))
                    .toArray(Vector[]::new);
        }
    }
}
