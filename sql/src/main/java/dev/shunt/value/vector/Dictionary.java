package dev.shunt.value.vector;

import java.util.Arrays;
import java.util.Objects;

/** The growing dictionary of a {@link Vector.Coded}. A value that is appended without being looked up may be in it twice. */
final class Dictionary {
    static final int SAMPLED_ROWS = 48;
    static final int GOLDEN_RATIO = 0x9E3779B9;

    /** Beyond the value itself. */
    static final int BYTES_OF_AN_ENTRY = 24;

    private static final Object[] NONE = {};

    /** It may be another vector's array. That is full, and so is copied before it is added to. */
    private Object[] values = NONE;

    private int size;

    /** A hash table of the values that were looked up: each one's code plus one, or 0. */
    private int[] table;

    private int hashed;

    /** The dictionary that was last added from, and what its codes have become here, plus one. Null if they are the same. */
    private Object[] source;

    private int[] renumbered;

    /** Whether looking values up is likely to pay, judged by a few rows from one on. */
    static boolean repeats(Vector.Coded vector, int from, int until) {
        if (until - from <= SAMPLED_ROWS || 2 * vector.dictionary().length <= until - from) {
            return true;
        }
        var seen = new Dictionary();
        for (int row = from; row < from + SAMPLED_ROWS; row++) {
            seen.codeOf(vector.get(row));
        }
        return seen.size < SAMPLED_ROWS - 2;
    }

    int size() {
        return size;
    }

    Object get(int code) {
        return values[code];
    }

    int append(Object value) {
        if (size == values.length) {
            values = Arrays.copyOf(values, Math.max(16, 2 * size));
        }
        values[size] = value;
        return size++;
    }

    int codeOf(Object value) {
        if (table == null || 2 * hashed >= table.length) {
            growTable();
        }
        int slot = slotOf(value);
        if (table[slot] == 0) {
            table[slot] = append(value) + 1;
            hashed++;
        }
        return table[slot] - 1;
    }

    /** The code of a value that has been looked up, or -1. */
    int find(Object value) {
        return table == null ? -1 : table[slotOf(value)] - 1;
    }

    /** The codes of the first so many rows, or null unless all their values have been looked up before. */
    int[] findAll(Vector.Coded vector, int rows) {
        return codesOf(vector, 0, rows, false);
    }

    private int slotOf(Object value) {
        int mask = table.length - 1;
        int slot = (Objects.hashCode(value) * GOLDEN_RATIO) >>> Integer.numberOfLeadingZeros(mask);
        while (table[slot] != 0 && !Objects.equals(values[table[slot] - 1], value)) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }

    private void growTable() {
        int[] old = table;
        table = new int[old == null ? 32 : 4 * old.length];
        for (int slot = 0; old != null && slot < old.length; slot++) {
            if (old[slot] != 0) {
                table[slotOf(values[old[slot] - 1])] = old[slot];
            }
        }
    }

    /** Whether the codes of another dictionary hold here as they are. An empty one takes the other over to that end. */
    boolean shares(Object[] other) {
        if (size == 0) {
            values = other;
            size = other.length;
            source = other;
        }
        return source == other && renumbered == null;
    }

    /** The code of an entry of another dictionary, which is short, and which this one does not {@linkplain #shares share}. */
    int codeOf(Object[] other, int code) {
        return source == other && renumbered[code] != 0 ? renumbered[code] - 1 : renumber(other, code);
    }

    private int renumber(Object[] other, int code) {
        if (source != other) {
            source = other;
            renumbered = new int[other.length];
        }
        renumbered[code] = codeOf(other[code]) + 1;
        return renumbered[code] - 1;
    }

    /** Puts the codes of some rows, given as to {@link VectorBuilder}, into {@code codes} from {@code offset} on. */
    void add(Vector.Coded vector, int[] rows, int from, int until, int[] codes, int offset) {
        Object[] entries = vector.dictionary();
        int[] old = vector.codes();
        int end = offset + until - from;
        if (rows == null) {
            System.arraycopy(old, from, codes, offset, until - from);
        }
        for (int index = from; rows != null && index < until; index++) {
            codes[offset + index - from] = old[rows[index]];
        }
        if (5L * entries.length > 4L * (until - from) && entries != source) {
            for (int row = offset; row < end; row++) {
                codes[row] = append(entries[codes[row]]);
            }
        } else if (!shares(entries)) {
            for (int row = offset; row < end; row++) {
                codes[row] = codeOf(entries, codes[row]);
            }
        }
    }

    /** Looks up the values of the rows from one up to another, and gives their codes. */
    int[] codesOf(Vector.Coded vector, int from, int until) {
        return codesOf(vector, from, until, true);
    }

    private int[] codesOf(Vector.Coded vector, int from, int until, boolean adding) {
        Object[] entries = vector.dictionary();
        var codes = new int[until - from];
        int[] known = entries.length <= 4 * codes.length ? new int[entries.length] : null;
        for (int row = from; row < until; row++) {
            int old = vector.codes()[row];
            int code = known == null ? -1 : known[old] - 1;
            if (code < 0) {
                code = adding ? codeOf(entries[old]) : find(entries[old]);
                if (code < 0) {
                    return null;
                }
                if (known != null) {
                    known[old] = code + 1;
                }
            }
            codes[row - from] = code;
        }
        return codes;
    }

    /** Spares {@link #values} its copy. */
    void trim() {
        values = values();
    }

    Object[] values() {
        return size == values.length ? values : Arrays.copyOf(values, size);
    }
}
