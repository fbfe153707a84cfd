package dev.shunt.storage.run;

import dev.shunt.batch.Positions;
import java.util.Arrays;

/**
 * Ascends through entries, deletions included. The current entry is a piece of an array that belongs to the cursor's
 * source, and is valid until the next step.
 */
public abstract class Cursor implements AutoCloseable {
    private byte[] bytes;
    private int keyFrom;
    private int keyTo;
    private int valueFrom;
    private int valueTo;
    private boolean deleted;

    /** The key's first eight bytes, padded with zeros. They decide most comparisons. */
    private long keyStart;

    /** Steps to the next entry. Once this has returned false, it is not called again. */
    public abstract boolean next();

    @Override
    public void close() {}

    /** Shows an entry whose value follows its key directly. */
    protected final void show(byte[] bytes, int keyFrom, int keyTo, int valueTo, boolean deleted) {
        // Storing a reference costs a collector's barrier, and the array seldom changes.
        if (this.bytes != bytes) {
            this.bytes = bytes;
        }
        this.keyFrom = keyFrom;
        this.keyTo = keyTo;
        this.valueFrom = keyTo;
        this.valueTo = valueTo;
        this.deleted = deleted;
        this.keyStart = Positions.leadingBytes(bytes, keyFrom, keyTo);
    }

    /** Shows another cursor's entry, without the first {@code skipped} bytes of its value. */
    protected final void show(Cursor source, int skipped, boolean deleted) {
        show(source.bytes, source.keyFrom, source.keyTo, source.valueTo, deleted);
        valueFrom = source.valueFrom + skipped;
    }

    public final boolean deleted() {
        return deleted;
    }

    public final int keyLength() {
        return keyTo - keyFrom;
    }

    public final int valueLength() {
        return valueTo - valueFrom;
    }

    public final byte[] key() {
        return Arrays.copyOfRange(bytes, keyFrom, keyTo);
    }

    public final byte[] value() {
        return Arrays.copyOfRange(bytes, valueFrom, valueTo);
    }

    public final void copyKey(byte[] target, int at) {
        System.arraycopy(bytes, keyFrom, target, at, keyTo - keyFrom);
    }

    public final void copyValue(byte[] target, int at) {
        System.arraycopy(bytes, valueFrom, target, at, valueTo - valueFrom);
    }

    public final int compareKey(Cursor other) {
        if (keyStart != other.keyStart) {
            return Long.compareUnsigned(keyStart, other.keyStart);
        }
        if (keyLength() <= Long.BYTES && other.keyLength() <= Long.BYTES) {
            return keyLength() - other.keyLength();
        }
        return Arrays.compareUnsigned(bytes, keyFrom, keyTo, other.bytes, other.keyFrom, other.keyTo);
    }

    public final int compareKey(byte[] key) {
        return Arrays.compareUnsigned(bytes, keyFrom, keyTo, key, 0, key.length);
    }
}
