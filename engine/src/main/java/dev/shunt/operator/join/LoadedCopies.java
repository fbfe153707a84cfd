package dev.shunt.operator.join;

import dev.shunt.batch.PositionRange;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.operator.StoreRows;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.work.WorkContext;
import dev.shunt.work.WorkFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Copies that are probed so often that they are worth holding in memory, where a probe costs a tenth or less. It needs no sizes: each
 * batch that has to look its keys up also loads a part of the copy, at about the same cost. Safe from any thread.
 */
final class LoadedCopies {
    private static final int ROWS_LOADED_FOR_A_PROBE = 32;

    /** An ordinary epoch, or a read by key, asks for fewer batches than this, and loads nothing. */
    private static final int FREE_BATCHES = 2;

    /** Some fifty scans of that much would fill what all of a node's queries may hold. */
    private static final long BYTES_OF_A_CURSOR = Runtime.getRuntime().maxMemory() / 256;

    private final Map<LookupSide, Copy> copies = new ConcurrentHashMap<>();
    private final WorkContext memory;
    private final int freeBatches;
    private final int rowsForAProbe;

    /** @param memory holds the copies until it is closed. One that does not fit stays where it is */
    LoadedCopies(WorkContext memory) {
        this(memory, FREE_BATCHES, ROWS_LOADED_FOR_A_PROBE);
    }

    private LoadedCopies(WorkContext memory, int freeBatches, int rowsForAProbe) {
        this.memory = memory;
        this.freeBatches = freeBatches;
        this.rowsForAProbe = rowsForAProbe;
    }

    /** For a scan that will go on to the last fact. It starts to load at once, and takes larger parts. */
    static LoadedCopies ofWholeScan(WorkContext memory) {
        return new LoadedCopies(memory, 0, 4 * ROWS_LOADED_FOR_A_PROBE);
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
        return loaded == null ? null : new FoundRows(loaded.rows, loaded.keys.find(asked.values, asked.size));
    }

    private record Loaded(WeightedBatch rows, KeyDirectory keys) {}

    private final class Copy {
        private final AtomicBoolean busy = new AtomicBoolean();
        private final JoinSide side;
        private final StoreRows stored;
        private final List<WeightedBatch> pieces = new ArrayList<>();
        private volatile Loaded loaded;
        private WorkContext loading;
        private SideCursor cursor;
        private long probes;

        Copy(JoinSide side, StoreRows stored) {
            this.side = side;
            this.stored = stored;
        }

        /** Returns false if the copy does not fit. */
        boolean loadFor(int facts) {
            probes += facts;
            if (probes <= (long) freeBatches * memory.sizes().batchRows()) {
                return true;
            }
            try {
                load((long) rowsForAProbe * facts);
                return true;
            } catch (WorkFailure.OutOfMemory | SqlException refusal) {
                // A query's memory is refused with an error for its client.
                if (refusal instanceof SqlException other && other.state() != SqlState.OUT_OF_MEMORY) {
                    throw other;
                }
                pieces.clear();
                cursor = null;
                loading.close();
                return false;
            }
        }

        private void load(long rows) {
            if (loading == null) {
                loading = memory.child(memory.toString(), Long.MAX_VALUE);
                // One that is certain not to fit is not begun.
                try (WorkContext.Reservation trial = loading.newReservation()) {
                    trial.resize(KeyDirectory.bytesOf(stored.storedRows()));
                }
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
                    // Once as a piece, and once more in the whole.
                    loading.newReservation().resize(2 * piece.rows().heapBytes() + KeyDirectory.bytesOf(piece.size()));
                    pieces.add(piece.rows());
                }
            }
        }

        private void finish() {
            WeightedBatch rows = Coalescing.concatenate(pieces);
            var whole = new Loaded(rows, KeyDirectory.ofCopy(rows.columns(), side.keyWidth, rows.size()));
            pieces.clear();
            cursor = null;
            loading.close();
            memory.newReservation().resize(rows.heapBytes() + KeyDirectory.bytesOf(rows.size()));
            loaded = whole;
        }
    }
}
