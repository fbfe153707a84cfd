package dev.shunt.engine.store;

import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import java.util.Arrays;

/**
 * Goes through the entry that an index has under a key alone. While the key's rows are few they all lie here, in the
 * order of their bytes. An update is then one write in place, and a join finds the rows by one get. Once they outgrow
 * it they are <em>spread</em>: each has an entry under its position, and the head only counts those, until none is left.
 */
final class KeyHead {
    /** Any change rewrites the whole head. A single row stays in it whatever its size. */
    static final int MOST_BYTES = 512;

    private static final byte[] NO_ROWS = {0};

    private final byte[] key;
    private final byte[] value;
    private final ByteReader reader;
    private final long spreadRows;
    private int rowStart;
    private int rowEnd;
    private long count;

    /** {@code value} is null if the key has no head. */
    KeyHead(byte[] key, byte[] value) {
        this.key = key;
        this.value = value == null ? NO_ROWS : value;
        this.reader = new ByteReader(this.value);
        this.spreadRows = reader.readVarLong();
    }

    /** Starts a head, which may hold rows only if none is spread. */
    static void writeStart(ByteWriter writer, long spreadRows) {
        writer.reset();
        writer.writeVarLong(spreadRows);
    }

    static void writeRow(ByteWriter writer, byte[] bytes, int start, int end, long count) {
        writer.writeVarLong(end - start);
        writer.writeBytes(bytes, start, end - start);
        writer.writeSignedVarLong(count);
    }

    boolean isSpread() {
        return spreadRows > 0;
    }

    long spreadRows() {
        return spreadRows;
    }

    boolean next() {
        if (!reader.hasRemaining()) {
            return false;
        }
        int length = reader.readVarInt();
        rowStart = reader.position();
        rowEnd = rowStart + length;
        reader.skip(length);
        count = reader.readSignedVarLong();
        return true;
    }

    /** Never zero, and negative where it retracts from the store's segment. */
    long count() {
        return count;
    }

    byte[] position() {
        byte[] position = Arrays.copyOf(key, key.length + rowEnd - rowStart);
        System.arraycopy(value, rowStart, position, key.length, rowEnd - rowStart);
        return position;
    }

    /** Compares the current row's position with another of the same key. */
    int compareTo(byte[] position) {
        return Arrays.compareUnsigned(value, rowStart, rowEnd, position, key.length, position.length);
    }

    void copyRow(ByteWriter writer) {
        writeRow(writer, value, rowStart, rowEnd, count);
    }
}
