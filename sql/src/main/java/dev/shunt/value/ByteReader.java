package dev.shunt.value;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;

/** Reads what a {@link ByteWriter} wrote. Positions count from the start of the array. */
public final class ByteReader {
    private final byte[] bytes;
    private final int end;
    private int position;

    public ByteReader(byte[] bytes) {
        this(bytes, 0, bytes.length);
    }

    public ByteReader(byte[] bytes, int offset) {
        this(bytes, offset, bytes.length - offset);
    }

    public ByteReader(byte[] bytes, int offset, int length) {
        this.bytes = bytes;
        this.position = offset;
        this.end = offset + length;
    }

    public int position() {
        return position;
    }

    public int remaining() {
        return end - position;
    }

    public boolean hasRemaining() {
        return position < end;
    }

    public void skip(int count) {
        advance(count);
    }

    /** From 0 to 255. */
    public int readByte() {
        return bytes[Objects.checkIndex(position++, end)] & 0xFF;
    }

    int peekByte() {
        return bytes[Objects.checkIndex(position, end)] & 0xFF;
    }

    public int readInt() {
        return (int) ByteWriter.INT.get(bytes, advance(Integer.BYTES));
    }

    public long readLong() {
        return (long) ByteWriter.LONG.get(bytes, advance(Long.BYTES));
    }

    public long readVarLong() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            int next = readByte();
            value |= (long) (next & 0x7F) << shift;
            if (next < 0x80) {
                return value;
            }
        }
    }

    public int readVarInt() {
        return Math.toIntExact(readVarLong());
    }

    public long readSignedVarLong() {
        long folded = readVarLong();
        return (folded >>> 1) ^ -(folded & 1);
    }

    public byte[] readBytes(int length) {
        int start = advance(length);
        return Arrays.copyOfRange(bytes, start, position);
    }

    /** The buffer itself, in which the {@link #position} counts. */
    public byte[] array() {
        return bytes;
    }

    String readUtf8(int length) {
        return new String(bytes, advance(length), length, StandardCharsets.UTF_8);
    }

    /** How many bytes come before the next one with this value. */
    int distanceTo(int value) {
        int at = position;
        while (bytes[at] != (byte) value) {
            at++;
        }
        return at - position;
    }

    private int advance(int count) {
        int start = Objects.checkFromIndexSize(position, count, end);
        position += count;
        return start;
    }
}
