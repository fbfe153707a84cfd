package dev.shunt.engine.scan;

import dev.shunt.batch.WeightedBatch;
import dev.shunt.engine.row.Keys;
import dev.shunt.engine.row.RowScan;
import dev.shunt.engine.store.MultisetLayout;
import dev.shunt.engine.store.StoreReader;
import dev.shunt.engine.store.TableLayout;
import dev.shunt.storage.StateReader;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** One store's rows in batches. Each batch is in the order of its positions, and batches overlap only with near ones. */
abstract class StoreScan implements SourceScan {
    static final Vector ONES = Vector.repeating(1L);

    long mostRows = Long.MAX_VALUE;

    private long rowsRead;
    private byte[] floor;
    private long bytes;

    /** The rows from a position on. */
    static StoreScan open(StoreReader reader, StateReader state, byte[] from) {
        return switch (reader) {
            case TableLayout table -> new TableBatches(table, state, from);
            case MultisetLayout index -> new IndexBatches(index, state, from);
            default -> new RowBatches(reader.scan(state, RowScan.Range.within(Keys.EMPTY, from)));
        };
    }

    static StoreScan ofUnit(boolean hasRow) {
        return new StoreScan() {
            private boolean given = !hasRow;

            @Override
            Batch next() {
                Batch row = given ? null : give(Batch.of(1, _ -> ONES), Keys.EMPTY, 0);
                given = true;
                return row;
            }

            @Override
            public byte[] resumesAt() {
                return null;
            }

            @Override
            public void close() {}
        };
    }

    /** Null at the end. */
    abstract Batch next();

    /** A position that no row of the last batch, or of any later one, lies before. */
    final byte[] floor() {
        return floor;
    }

    /** About how much of the heap the last batch holds on to, leaving out what any batch of as many rows does. */
    final long bytes() {
        return bytes;
    }

    final Batch give(Batch batch, byte[] itsFloor, long itsBytes) {
        bytes = itsBytes;
        floor = itsFloor;
        rowsRead += batch.size();
        return batch;
    }

    static Batch batchOf(List<Object[]> rows, Vector weights) {
        return Batch.of(rows.size(), column -> {
            if (column == WeightedBatch.WEIGHT) {
                return weights;
            }
            var values = new Object[rows.size()];
            Arrays.setAll(values, row -> rows.get(row)[column]);
            return Vectors.of(values, values.length);
        });
    }

    @Override
    public final boolean advance(Consumer<Batch> output) {
        Batch batch = next();
        if (batch != null && batch.size() > 0) {
            output.accept(batch);
        }
        return batch != null;
    }

    @Override
    public final void limit(long rows) {
        mostRows = Math.max(1, rows);
    }

    @Override
    public final long rowsRead() {
        return rowsRead;
    }
}
