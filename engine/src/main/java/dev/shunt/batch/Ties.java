package dev.shunt.batch;

import java.util.Arrays;

/** Ranges of places in a sort, each of two or more rows that have not been told apart. */
final class Ties {
    private int[] bounds = {};
    private int size;
    private int rows;

    /** A range of fewer than two rows is left out. */
    void add(int from, int until) {
        if (until - from > 1) {
            append(from, until);
        }
    }

    private void append(int from, int until) {
        bounds = size < bounds.length ? bounds : Arrays.copyOf(bounds, 4 * size + 2);
        bounds[size++] = from;
        bounds[size++] = until;
        rows += until - from;
    }

    /** Adds each range of equal keys among some sorted ones. */
    void addEqual(long[] keys, int from, int until) {
        int start = from;
        for (int place = from + 1; place < until; place++) {
            if (keys[place] != keys[place - 1]) {
                add(start, place);
                start = place;
            }
        }
        add(start, until);
    }

    int count() {
        return size / 2;
    }

    int rows() {
        return rows;
    }

    int from(int tie) {
        return bounds[2 * tie];
    }

    int until(int tie) {
        return bounds[2 * tie + 1];
    }
}
