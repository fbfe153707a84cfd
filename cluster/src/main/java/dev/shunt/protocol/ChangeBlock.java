package dev.shunt.protocol;

import dev.shunt.codec.Abbreviated;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.operator.table.TableWrites;
import dev.shunt.value.KeyHash;
import dev.shunt.value.Since;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Row changes packed into one array, as they travel through the log and on to the shards.
 *
 * @param compressed the same bytes, as the node at which the write arrived has compressed them. Only these are then sent and stored, so
 *     that neither the log nor a snapshot of it has to compress them again
 */
public record ChangeBlock(
        byte[] bytes, int rows, @Since(COMPRESSED_LEVEL) Optional<Lz4Block> compressed) implements Abbreviated {
    public static final int COMPRESSED_LEVEL = 6;
    public static final ChangeBlock EMPTY = new ChangeBlock(new byte[0], 0);

    /** Smaller blocks compress well only together, in their entry of the log. */
    private static final int LEAST_COMPRESSED_BYTES = 1 << 10;

    private record Stored(
            byte[] bytes, int rows, @Since(COMPRESSED_LEVEL) Optional<Lz4Block> compressed) {}

    public ChangeBlock {
        if (compressed.isPresent() && bytes.length == 0) {
            bytes = compressed.get().plain();
        }
    }

    public ChangeBlock(byte[] bytes, int rows) {
        this(bytes, rows, Optional.empty());
    }

    /** For the node at which a write arrives. */
    public ChangeBlock compress(int featureLevel) {
        return isCompressedOnArrival(featureLevel) ? new ChangeBlock(bytes, rows, Lz4Block.of(bytes)) : this;
    }

    /** Whether that has been tried, if it is a write's. */
    public boolean isCompressedOnArrival(int featureLevel) {
        return featureLevel >= COMPRESSED_LEVEL && bytes.length >= LEAST_COMPRESSED_BYTES;
    }

    /** What it takes on the heap. */
    public int heldBytes() {
        return bytes.length + compressed.map(block -> block.bytes().length).orElse(0);
    }

    @Override
    public Record abbreviation() {
        return new Stored(compressed.isPresent() ? EMPTY.bytes : bytes, rows, compressed);
    }

    public Cursor cursor() {
        return new Cursor(bytes);
    }

    /** One that stands on the change with this {@link Cursor#offset}. */
    public Cursor at(int offset) {
        Cursor cursor = cursor();
        cursor.moveTo(offset);
        return cursor;
    }

    public void forEach(Consumer<RowChange> action) {
        for (Cursor change = cursor(); change.next(); ) {
            action.accept(change.toChange());
        }
    }

    /** The changes from the one with the first index up to that with the second. */
    public ChangeBlock between(int from, int to) {
        Cursor cursor = cursor();
        int start = cursor.skip(from);
        return new ChangeBlock(Arrays.copyOfRange(bytes, start, cursor.skip(to - from)), to - from);
    }

    /** Reads changes where they lie. Each is its table's number, its key and its row, the last two after their lengths. */
    public static final class Cursor {
        private final byte[] bytes;
        private int start;
        private int keyEnd;
        private int end;

        private Cursor(byte[] bytes) {
            this.bytes = bytes;
        }

        void moveTo(int offset) {
            end = offset;
            next();
        }

        public boolean next() {
            if (end == bytes.length) {
                return false;
            }
            start = end;
            keyEnd = endOfArrayAt(start + Integer.BYTES);
            end = endOfArrayAt(keyEnd);
            return true;
        }

        public int offset() {
            return start;
        }

        /** The number of its {@link StoreId}. */
        public int table() {
            return intAt(start);
        }

        public byte[] key() {
            return Arrays.copyOfRange(bytes, keyStart(), keyEnd);
        }

        public boolean deletes() {
            return end == keyEnd + Integer.BYTES;
        }

        /** The bytes that it takes in a block. */
        public int size() {
            return end - start;
        }

        /** As {@link WritePart#keyHash}. */
        public long keyHash() {
            return WritePart.keyHash(table(), KeyHash.of(bytes, keyStart(), keyEnd));
        }

        public int shard(int shardCount) {
            return KeyHash.shardOf(KeyHash.of(bytes, keyStart(), keyEnd), shardCount);
        }

        /** Whether the two change the same key of the same table. */
        public boolean hasKeyOf(Cursor other) {
            return Arrays.equals(bytes, start, keyEnd, other.bytes, other.start, other.keyEnd);
        }

        int compareKeyTo(Cursor other) {
            return Arrays.compareUnsigned(bytes, keyStart(), keyEnd, other.bytes, other.keyStart(), other.keyEnd);
        }

        public RowChange toChange() {
            return new RowChange(new StoreId(table()), key(), Arrays.copyOfRange(bytes, keyEnd + Integer.BYTES, end));
        }

        public void addTo(TableWrites writes) {
            writes.add(bytes, deletes() ? keyStart() : keyEnd + Integer.BYTES, deletes());
        }

        private int keyStart() {
            return start + 2 * Integer.BYTES;
        }

        /** Gives where the next one starts. */
        private int skip(int count) {
            for (int i = 0; i < count; i++) {
                if (!next()) {
                    throw new IndexOutOfBoundsException("The block has too few changes");
                }
            }
            return end;
        }

        private int endOfArrayAt(int offset) {
            int first = offset + Integer.BYTES;
            return first + Objects.checkIndex(intAt(offset), bytes.length - first + 1);
        }

        private int intAt(int offset) {
            return bytes[offset] << 24
                    | (bytes[offset + 1] & 0xFF) << 16
                    | (bytes[offset + 2] & 0xFF) << 8
                    | (bytes[offset + 3] & 0xFF);
        }
    }

    public static final class Builder {
        private ByteBuffer output;
        private int rows;

        public Builder() {
            this(256);
        }

        public Builder(int expectedBytes) {
            output = ByteBuffer.allocate(expectedBytes);
        }

        public static int sizeOf(RowChange change) {
            return 3 * Integer.BYTES + change.key().length + change.row().length;
        }

        public void add(RowChange change) {
            makeRoom(sizeOf(change));
            output.putInt(change.table().number());
            output.putInt(change.key().length).put(change.key());
            output.putInt(change.row().length).put(change.row());
            rows++;
        }

        public void add(Cursor change) {
            makeRoom(change.size());
            output.put(change.bytes, change.start, change.size());
            rows++;
        }

        public int size() {
            return output.position();
        }

        /** A full array is given away, as a further change would go into a new one. */
        public ChangeBlock build() {
            return new ChangeBlock(
                    output.hasRemaining() ? Arrays.copyOf(output.array(), size()) : output.array(), rows);
        }

        private void makeRoom(int needed) {
            if (output.remaining() < needed) {
                output = ByteBuffer.allocate(2 * output.capacity() + needed).put(output.flip());
            }
        }
    }
}
