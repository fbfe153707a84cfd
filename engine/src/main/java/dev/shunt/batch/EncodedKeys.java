package dev.shunt.batch;

import dev.shunt.value.ByteWriter;
import java.util.Arrays;

/** Prefixes of positions, one after another in one array. Key {@code k} lies from {@code starts[k]} up to {@code starts[k + 1]}. */
public record EncodedKeys(byte[] bytes, int[] starts) {
    public static EncodedKeys of(byte[] key) {
        return new EncodedKeys(key, new int[] {0, key.length});
    }

    static EncodedKeys of(RowOrder order, WeightedBatch rows) {
        var out = new ByteWriter(16 + 6 * order.parts().size() * rows.size());
        var starts = new int[rows.size() + 1];
        RowOrder.Part[] parts = order.parts().toArray(new RowOrder.Part[0]);
        for (int row = 0; row < rows.size(); row++) {
            for (RowOrder.Part part : parts) {
                part.write(rows, row, out);
            }
            starts[row + 1] = out.size();
        }
        return new EncodedKeys(out.array(), starts);
    }

    public byte[] get(int key) {
        return Arrays.copyOfRange(bytes, starts[key], starts[key + 1]);
    }

    public int length(int key) {
        return starts[key + 1] - starts[key];
    }

    /** Compares as far as the shorter of the two goes, and so gives 0 if one starts with the other. */
    public int compareShared(int key, EncodedKeys others, int other) {
        int length = Math.min(length(key), others.length(other));
        int from = starts[key];
        int otherFrom = others.starts[other];
        return Arrays.compareUnsigned(bytes, from, from + length, others.bytes, otherFrom, otherFrom + length);
    }
}
