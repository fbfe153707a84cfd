package dev.shunt.engine.row;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * A hash map from encoded keys that keeps the order of insertion. Unlike a library's, it finds a key that still lies in
 * a reused buffer, so that a row which joins an existing group allocates nothing.
 */
public final class KeyMap<V> {
    private static final int LEAST_CAPACITY = 8;

    private final List<V> values;
    private byte[][] keys;

    /** Open addressing. A slot holds a hash in its upper half and an index plus one in its lower, or is zero. */
    private long[] slots;

    public KeyMap() {
        this(0);
    }

    public KeyMap(int expectedSize) {
        keys = new byte[Math.max(LEAST_CAPACITY, 2 * Integer.highestOneBit(expectedSize))][];
        values = new ArrayList<>(expectedSize);
        slots = new long[2 * keys.length];
    }

    public V get(byte[] key) {
        int index = (int) slots[find(key, 0, key.length, Keys.hash(key, 0, key.length))] - 1;
        return index < 0 ? null : values.get(index);
    }

    /** Looks up a part of a buffer. If that is new, {@code create} is given a copy that it may keep. */
    public V computeIfAbsent(byte[] buffer, int offset, int length, Function<byte[], V> create) {
        int hash = Keys.hash(buffer, offset, length);
        int slot = find(buffer, offset, length, hash);
        if (slots[slot] != 0) {
            return values.get((int) slots[slot] - 1);
        }
        byte[] key = Arrays.copyOfRange(buffer, offset, offset + length);
        V value = create.apply(key);
        add(slot, hash, key, value);
        return value;
    }

    /** Takes over the key. Returns the value that it already had, which stays, or null. */
    public V putIfAbsent(byte[] key, V value) {
        int hash = Keys.hash(key, 0, key.length);
        int slot = find(key, 0, key.length, hash);
        if (slots[slot] != 0) {
            return values.get((int) slots[slot] - 1);
        }
        add(slot, hash, key, value);
        return null;
    }

    /** In the order of the values, until the next is added. */
    public List<byte[]> keys() {
        return Arrays.asList(keys).subList(0, values.size());
    }

    /** A live view, which must not be changed. */
    public List<V> values() {
        return values;
    }

    private int find(byte[] key, int offset, int length, int hash) {
        int mask = slots.length - 1;
        for (int slot = hash & mask; ; slot = (slot + 1) & mask) {
            long held = slots[slot];
            if (held == 0) {
                return slot;
            }
            if ((int) (held >>> 32) == hash) {
                byte[] candidate = keys[(int) held - 1];
                if (Arrays.equals(candidate, 0, candidate.length, key, offset, offset + length)) {
                    return slot;
                }
            }
        }
    }

    private void add(int slot, int hash, byte[] key, V value) {
        keys[values.size()] = key;
        values.add(value);
        slots[slot] = ((long) hash << 32) | values.size();
        if (values.size() == keys.length) {
            grow();
        }
    }

    private void grow() {
        long[] old = slots;
        keys = Arrays.copyOf(keys, 2 * keys.length);
        slots = new long[2 * keys.length];
        int mask = slots.length - 1;
        for (long held : old) {
            if (held != 0) {
                int slot = (int) (held >>> 32) & mask;
                while (slots[slot] != 0) {
                    slot = (slot + 1) & mask;
                }
                slots[slot] = held;
            }
        }
    }
}
