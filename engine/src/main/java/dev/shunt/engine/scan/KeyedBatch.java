package dev.shunt.engine.scan;

import dev.shunt.batch.Positions;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Vector;
import java.util.Arrays;

/** A batch of one side of a join, with its rows' join keys, which ascend. */
final class KeyedBatch {
    /** No row of this batch, or of a later one of its side, has a lesser key. */
    final byte[] floor;

    final int size;
    final long[] weights;

    /** The keys of the first and the last row. Both are the floor if there is no row. */
    final byte[] least;

    final byte[] greatest;

    private final JoinSide side;
    private final Batch rows;
    private final long storedBytes;

    /** The first eight bytes of each key. No key is a prefix of another, so they decide between keys that short. */
    private final long[] starts;

    /** The keys that are longer; null if none is. */
    private byte[][] longKeys;

    KeyedBatch(JoinSide side, Batch rows, byte[] floor, long storedBytes) {
        this.storedBytes = storedBytes;
        this.side = side;
        this.rows = rows;
        this.floor = floor;
        size = rows.size();
        starts = new long[size];
        weights = size == 0 ? starts : WeightedBatch.weightsOf(rows);
        Vector[] columns =
                size == 0 ? null : side.keyColumns().stream().map(rows::column).toArray(Vector[]::new);
        var key = new ByteWriter();
        for (int row = 0; row < size; row++) {
            write(columns, row, key);
            starts[row] = Positions.leadingBytes(key.array(), 0, key.size());
            if (key.size() > Long.BYTES) {
                longKeys = longKeys == null ? new byte[size][] : longKeys;
                longKeys[row] = key.toByteArray();
            }
        }
        greatest = size == 0 ? floor : key.toByteArray();
        least = size == 0 ? floor : write(columns, 0, key).toByteArray();
    }

    private static ByteWriter write(Vector[] columns, int row, ByteWriter key) {
        key.reset();
        for (Vector column : columns) {
            column.writeKey(row, key);
        }
        return key;
    }

    /** About how much of the heap it holds on to. That grows as its columns are computed. */
    long bytes() {
        return storedBytes + rows.longResultBytes();
    }

    /** One of the side's columns. */
    Vector column(int column) {
        return side.columns().get(column).evaluate(rows);
    }

    int compare(int row, KeyedBatch other, int otherRow) {
        int order = Long.compareUnsigned(starts[row], other.starts[otherRow]);
        return order != 0 || longKeys == null || longKeys[row] == null
                ? order
                : Arrays.compareUnsigned(longKeys[row], other.longKeys[otherRow]);
    }

    /** The first row after those that have this one's key. */
    int endOfKey(int row) {
        int end = row + 1;
        while (end < size && compare(row, this, end) == 0) {
            end++;
        }
        return end;
    }

    boolean overlaps(KeyedBatch other) {
        return size > 0
                && other.size > 0
                && Arrays.compareUnsigned(least, other.greatest) <= 0
                && Arrays.compareUnsigned(other.least, greatest) <= 0;
    }
}
