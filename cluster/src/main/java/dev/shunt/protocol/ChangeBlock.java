package dev.shunt.protocol;

import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Row changes packed into one array, as they travel through the log and on to the shards. */
public record ChangeBlock(byte[] bytes, int rows) {
    public static final ChangeBlock EMPTY = new ChangeBlock(new byte[0], 0);

    public void forEach(Consumer<RowChange> action) {
        var input = ByteBuffer.wrap(bytes);
        while (input.hasRemaining()) {
            action.accept(new RowChange(new StoreId(input.getInt()), readArray(input), readArray(input)));
        }
    }

    /** Gives the keys of one table's changes, each with whether it gets a row. */
    public void forEachKey(StoreId table, BiConsumer<byte[], Boolean> action) {
        var input = ByteBuffer.wrap(bytes);
        while (input.hasRemaining()) {
            if (input.getInt() == table.number()) {
                action.accept(readArray(input), skipArray(input) > 0);
            } else {
                skipArray(input);
                skipArray(input);
            }
        }
    }

    /** The changes from the one with the first index up to that with the second. */
    public ChangeBlock between(int from, int to) {
        var input = ByteBuffer.wrap(bytes);
        int start = skipChanges(input, from);
        return new ChangeBlock(Arrays.copyOfRange(bytes, start, skipChanges(input, to - from)), to - from);
    }

    private static int skipChanges(ByteBuffer input, int count) {
        for (int i = 0; i < count; i++) {
            input.getInt();
            skipArray(input);
            skipArray(input);
        }
        return input.position();
    }

    private static int skipArray(ByteBuffer input) {
        int length = Objects.checkIndex(input.getInt(), input.remaining() + 1);
        input.position(input.position() + length);
        return length;
    }

    private static byte[] readArray(ByteBuffer input) {
        var array = new byte[Objects.checkIndex(input.getInt(), input.remaining() + 1)];
        input.get(array);
        return array;
    }

    public static final class Builder {
        private ByteBuffer output = ByteBuffer.allocate(256);
        private int rows;

        public void add(RowChange change) {
            int needed = 3 * Integer.BYTES + change.key().length + change.row().length;
            if (output.remaining() < needed) {
                output = ByteBuffer.allocate(2 * output.capacity() + needed).put(output.flip());
            }
            output.putInt(change.table().number());
            output.putInt(change.key().length).put(change.key());
            output.putInt(change.row().length).put(change.row());
            rows++;
        }

        public int size() {
            return output.position();
        }

        public ChangeBlock build() {
            return new ChangeBlock(Arrays.copyOf(output.array(), output.position()), rows);
        }
    }
}
