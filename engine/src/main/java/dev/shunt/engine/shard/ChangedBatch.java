package dev.shunt.engine.shard;

import dev.shunt.batch.WeightedBatch;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A batch of changes, as each reader needs it. An update is two neighbours with opposite weights. For a reader in whose columns they
 * are equal they cancel, so it does not get them.
 */
final class ChangedBatch {
    private final WeightedBatch rows;

    /** The first row of each pair. */
    private final int[] pairs;

    private int pairCount;

    /** For each column that was asked for, the pairs that differ in it. */
    private final BitSet[] differing;

    /** By the pairs that they have. Readers that get the same batch share what is computed of it. */
    private final Map<BitSet, Batch> selections = new HashMap<>();

    private Batch whole;

    /** @param key the columns by which the rows are ordered, if any. Only neighbours that agree in those are taken for an update */
    ChangedBatch(WeightedBatch rows, List<Integer> key) {
        this.rows = rows;
        whole = rows.asBatch();
        differing = new BitSet[rows.columns().length];
        pairs = new int[rows.size() / 2];
        long[] weights = rows.weights();
        for (int row = 0; row + 1 < rows.size(); row++) {
            if (weights[row] == -weights[row + 1] && (key.isEmpty() ? weights[row] < 0 : sharesKeyWithNext(row, key))) {
                pairs[pairCount++] = row++;
            }
        }
    }

    private boolean sharesKeyWithNext(int row, List<Integer> key) {
        for (int part = 0; part < key.size(); part++) {
            if (!equalsNext(rows.columns()[key.get(part)], row)) {
                return false;
            }
        }
        return true;
    }

    /** Exactly, so 1.0 is not 1.00. */
    private static boolean equalsNext(Vector column, int row) {
        return Vectors.areAlike(column, row, column, row + 1);
    }

    /** The rows that matter to a reader of these columns. */
    Batch affecting(BitSet columns) {
        if (pairCount == 0) {
            return whole;
        }
        var wanted = new BitSet(pairCount);
        for (int column = columns.nextSetBit(0); column >= 0; column = columns.nextSetBit(column + 1)) {
            wanted.or(differingIn(column));
            if (wanted.nextClearBit(0) == pairCount) {
                return whole;
            }
        }
        return selections.computeIfAbsent(wanted, this::select);
    }

    private BitSet differingIn(int column) {
        if (differing[column] == null) {
            int[] alike = Arrays.copyOf(pairs, pairCount + 1);
            alike[Vectors.keepAlikeToNext(rows.columns()[column], alike, pairCount)] = -1;
            var words = new long[Math.ceilDiv(pairCount, Long.SIZE)];
            for (int pair = 0, next = 0; pair < pairCount; pair++) {
                int same = Integer.numberOfLeadingZeros(alike[next] ^ pairs[pair]) / Integer.SIZE;
                words[pair / Long.SIZE] |= (1L - same) << pair;
                next += same;
            }
            differing[column] = BitSet.valueOf(words);
        }
        return differing[column];
    }

    private Batch select(BitSet wantedPairs) {
        var kept = new int[rows.size()];
        int count = 0;
        int row = 0;
        for (int pair = wantedPairs.nextClearBit(0); row < rows.size(); pair = wantedPairs.nextClearBit(pair + 1)) {
            for (int end = pair < pairCount ? pairs[pair] : rows.size(); row < end; row++) {
                kept[count++] = row;
            }
            row += 2;
        }
        return whole.select(kept, count);
    }

    /** Lets go of all that readers have computed. */
    void forgetResults() {
        whole = rows.asBatch();
        selections.clear();
    }
}
