package dev.shunt.value.vector;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;

/** Collects the values that some vectors use into one dictionary. */
final class Dictionary {
    private static final int SAMPLED_ROWS = 48;

    private final List<Object> values = new ArrayList<>();
    private final Object2IntOpenHashMap<Object> codeByValue = new Object2IntOpenHashMap<>();

    /** Whether looking values up is likely to pay, judged by the first few rows. */
    static boolean repeats(Vector.Coded vector, int rows) {
        if (rows <= SAMPLED_ROWS || vector.dictionary().length <= SAMPLED_ROWS) {
            return true;
        }
        var seen = HashSet.newHashSet(SAMPLED_ROWS);
        for (int row = 0; row < SAMPLED_ROWS; row++) {
            seen.add(vector.get(row));
        }
        return seen.size() < SAMPLED_ROWS - 2;
    }

    /**
     * Puts the codes of a vector's first {@code rows} values into {@code codes}, from {@code offset} on.
     *
     * @param distinct whether to look each value up first. That is wasted on a column whose values seldom repeat
     */
    void add(Vector vector, int rows, int[] codes, int offset, boolean distinct) {
        if (!(vector instanceof Vector.Coded(Object[] entries, int[] old))) {
            for (int row = 0; row < rows; row++) {
                codes[offset + row] = codeOf(vector.get(row), distinct);
            }
        } else if (entries.length <= 16 * rows) {
            var known = new int[entries.length];
            for (int row = 0; row < rows; row++) {
                if (known[old[row]] == 0) {
                    known[old[row]] = 1 + codeOf(entries[old[row]], distinct);
                }
                codes[offset + row] = known[old[row]] - 1;
            }
        } else if (!distinct) {
            for (int row = 0; row < rows; row++) {
                codes[offset + row] = codeOf(entries[old[row]], false);
            }
        } else {
            var known = new Int2IntOpenHashMap(rows);
            for (int row = 0; row < rows; row++) {
                codes[offset + row] = known.computeIfAbsent(old[row], (int code) -> codeOf(entries[code], distinct));
            }
        }
    }

    private int codeOf(Object value, boolean distinct) {
        int code = distinct ? codeByValue.computeIfAbsent(value, _ -> values.size()) : values.size();
        if (code == values.size()) {
            values.add(value);
        }
        return code;
    }

    Object[] values() {
        return values.toArray();
    }
}
