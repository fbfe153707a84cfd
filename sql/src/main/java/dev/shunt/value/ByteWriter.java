package dev.shunt.value;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A growable, reusable buffer for one thread. Fixed-width numbers are big-endian, so they sort as bytes. */
public final class ByteWriter {
    static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final int LONGEST_VAR_LONG = 10;

    /** Beyond this, the JDK's vectorized encoder is worth its extra copy. */
    private static final int SHORT_TEXT = 24;

    private byte[] bytes;
    private int size;

    public ByteWriter() {
        this(64);
    }

    public ByteWriter(int capacity) {
        bytes = new byte[capacity];
    }

    public void reset() {
        size = 0;
    }

    /** Forgets everything after the first {@code length} bytes. */
    public void truncate(int length) {
        size = Math.min(size, length);
    }

    /** Leaves room for bytes that the caller puts into the {@link #array()}. */
    public void skip(int count) {
        reserve(count);
        size += count;
    }

    public int size() {
        return size;
    }

    /** The buffer itself, valid up to {@link #size()} and until the next write. */
    public byte[] array() {
        return bytes;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(bytes, size);
    }

    public void writeByte(int value) {
        reserve(1);
        bytes[size++] = (byte) value;
    }

    public void writeInt(int value) {
        reserve(Integer.BYTES);
        INT.set(bytes, size, value);
        size += Integer.BYTES;
    }

    public void writeLong(long value) {
        writeLowBytes(value, Long.BYTES);
    }

    /** Seven bits to a byte, so a negative number takes ten: see {@link #writeSignedVarLong}. */
    public void writeVarLong(long value) {
        reserve(LONGEST_VAR_LONG);
        while ((value & ~0x7FL) != 0) {
            bytes[size++] = (byte) (value | 0x80);
            value >>>= 7;
        }
        bytes[size++] = (byte) value;
    }

    /** Short for numbers near zero, of either sign. */
    public void writeSignedVarLong(long value) {
        writeVarLong((value << 1) ^ (value >> 63));
    }

    /** The bytes that {@link #writeSignedVarLong} would write for a long of up to 56 bits, from the most significant one on. */
    static long wordOfSignedVarLong(long value) {
        long word = (value << 1) ^ (value >> 63);
        word = (word & 0xFFFFFFFL) | (word >>> 28) << 32;
        word = (word & 0x00003FFF00003FFFL) | (word & 0x0FFFC0000FFFC000L) << 2;
        word = (word & 0x007F007F007F007FL) | (word & 0x3F803F803F803F80L) << 1;
        return Long.reverseBytes(word | (0x8080808080808080L & (-1L >>> Long.numberOfLeadingZeros(word | 1))));
    }

    /** Writes the bytes alone, without their length. */
    public void writeBytes(byte[] source) {
        writeBytes(source, 0, source.length);
    }

    public void writeBytes(byte[] source, int offset, int length) {
        reserve(length);
        System.arraycopy(source, offset, bytes, size, length);
        size += length;
    }

    /** Writes the least significant 0 to 8 bytes. */
    void writeLowBytes(long value, int count) {
        reserve(Long.BYTES);
        LONG.set(bytes, size, value << (Long.SIZE - Byte.SIZE * count));
        size += count;
    }

    /** Writes a byte for each character if all are ASCII, and otherwise nothing. */
    boolean tryWriteAscii(String text) {
        int length = text.length();
        if (length > SHORT_TEXT) {
            byte[] encoded = text.getBytes(StandardCharsets.UTF_8);
            writeBytes(encoded, 0, encoded.length == length ? length : 0);
            return encoded.length == length;
        }
        reserve(length);
        for (int i = 0; i < length; i++) {
            char character = text.charAt(i);
            if (character > Byte.MAX_VALUE) {
                return false;
            }
            bytes[size + i] = (byte) character;
        }
        size += length;
        return true;
    }

    void invertFrom(int start) {
        for (int i = start; i < size; i++) {
            bytes[i] = (byte) ~bytes[i];
        }
    }

    private void reserve(int count) {
        if (count > bytes.length - size) {
            grow(count);
        }
    }

    private void grow(int count) {
        bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(size, count), 2 * bytes.length));
    }
}
