package dev.shunt.trace;

import dev.shunt.batch.WeightedBatch;
import dev.shunt.value.LongForm;
import dev.shunt.value.vector.Utf8Vector;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import java.util.Arrays;

/**
 * Rearranges rows within their own arrays, which nobody else may have yet. Long stretches keep their order and move as a whole, and single rows are
 * put between them. Gathering into new arrays would cost as much as decoding did.
 */
final class RowMoves {
    /** Shorter ones, on average, are sooner gathered. */
    private static final int LEAST_ROWS_OF_A_STRETCH = 8;

    private final int[] from;
    private final int[] to;
    private final int[] lengths;
    private int stretches;

    /** Those that move: forwards in their order, and then backwards from the last. So none overwrites one that has yet to move. */
    private int[] order;

    private final int[] sources;
    private final int[] places;
    private int singles;
    private int size;

    /** For each row of the result, where it was. Null until it is needed. */
    private int[] all;

    RowMoves(int mostStretches, int mostSingles) {
        from = new int[mostStretches];
        to = new int[mostStretches];
        lengths = new int[mostStretches];
        sources = new int[mostSingles];
        places = new int[mostSingles];
    }

    /** They come next, and lie after those of all earlier stretches. */
    void addStretch(int first, int until) {
        if (first < until) {
            from[stretches] = first;
            to[stretches] = size;
            lengths[stretches++] = until - first;
        }
        size += until - first;
    }

    /** Returns where it goes. */
    int addRow(int row) {
        sources[singles] = row;
        places[singles++] = size;
        return size++;
    }

    /** The result may have the arrays of these rows, which are then spoilt. */
    WeightedBatch apply(WeightedBatch rows) {
        if (stretches > size / LEAST_ROWS_OF_A_STRETCH) {
            return rows.select(allSources(), size);
        }
        order = orderOfMoves();
        var columns = new Vector[rows.columns().length];
        Arrays.setAll(columns, column -> rows.columns()[column] == null ? null : apply(rows.columns()[column]));
        apply(rows.weights());
        return new WeightedBatch(columns, rows.weights(), size);
    }

    private int[] orderOfMoves() {
        var moving = new int[stretches];
        int count = 0;
        for (int stretch = 0; stretch < stretches; stretch++) {
            if (to[stretch] < from[stretch]) {
                moving[count++] = stretch;
            }
        }
        for (int stretch = stretches - 1; stretch >= 0; stretch--) {
            if (to[stretch] > from[stretch]) {
                moving[count++] = stretch;
            }
        }
        return Arrays.copyOf(moving, count);
    }

    private int[] allSources() {
        if (all != null) {
            return all;
        }
        all = new int[size];
        for (int stretch = 0; stretch < stretches; stretch++) {
            for (int row = 0; row < lengths[stretch]; row++) {
                all[to[stretch] + row] = from[stretch] + row;
            }
        }
        for (int single = 0; single < singles; single++) {
            all[places[single]] = sources[single];
        }
        return all;
    }

    /** Arrays of longs move in place. The narrower ones are cheap to gather, and may be shared. */
    private Vector apply(Vector vector) {
        return switch (vector) {
            case Vector.Longs(LongForm form, long[] values, boolean[] nulls) -> {
                apply(values);
                yield nulls == null
                        ? vector
                        : new Vector.Longs(form, values, Vectors.selectNulls(nulls, allSources(), size));
            }
            case Utf8Vector texts -> {
                apply(texts.spans());
                yield texts;
            }
            case Vector.Decimals _, Vector.Coded _ -> vector.select(allSources(), size);
        };
    }

    private void apply(long[] values) {
        var saved = new long[singles];
        for (int single = 0; single < singles; single++) {
            saved[single] = values[sources[single]];
        }
        for (int stretch : order) {
            System.arraycopy(values, from[stretch], values, to[stretch], lengths[stretch]);
        }
        for (int single = 0; single < singles; single++) {
            values[places[single]] = saved[single];
        }
    }
}
