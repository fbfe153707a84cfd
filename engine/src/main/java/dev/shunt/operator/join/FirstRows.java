package dev.shunt.operator.join;

import dev.shunt.batch.Keys;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Collects the first row of each of some keys. Long values are charged to the context until that is closed. */
final class FirstRows {
    /** So many batches are kept whole, which spares copying their rows twice. */
    private static final int WHOLE_PIECES = 4;

    private final JoinSide side;
    private final WorkContext work;
    private final List<WeightedBatch> pieces = new ArrayList<>();
    private int size;
    private long uncharged;

    FirstRows(JoinSide side, WorkContext work) {
        this.side = side;
        this.work = work;
    }

    /** Returns for each of the keys the index of its row, or -1. */
    int[] addAll(PartnerCursor partners, Keys keys) {
        var rowOfKey = new int[keys.size()];
        Arrays.fill(rowOfKey, -1);
        for (KeyedRows batch = partners.next(); batch != null; batch = partners.next()) {
            if (pieces.size() < WHOLE_PIECES) {
                addWhole(batch, rowOfKey);
            } else {
                addFirsts(batch, rowOfKey);
            }
        }
        return rowOfKey;
    }

    private void addWhole(KeyedRows batch, int[] rowOfKey) {
        int[] keys = batch.keys();
        boolean any = false;
        for (int row = 0; row < batch.size(); row++) {
            if (keys[row] >= 0 && rowOfKey[keys[row]] < 0) {
                rowOfKey[keys[row]] = size + row;
                any = true;
            }
        }
        add(batch.rows(), null, any ? batch.size() : 0);
    }

    private void addFirsts(KeyedRows batch, int[] rowOfKey) {
        var firsts = new int[batch.size()];
        int count = 0;
        for (int row = 0; row < firsts.length; row++) {
            int key = batch.keys()[row];
            if (key >= 0 && rowOfKey[key] < 0) {
                rowOfKey[key] = size + count;
                firsts[count++] = row;
            }
        }
        add(batch.rows(), firsts, count);
    }

    /** Adds the first {@code count} of these rows, which ascend. */
    void add(WeightedBatch rows, int[] chosen, int count) {
        if (count == 0) {
            return;
        }
        var columns = new Vector[rows.columns().length];
        for (int column : side.wanted) {
            Vector all = rows.columns()[side.keyWidth + column];
            Vector values = count == rows.size() ? all : all.select(chosen, count);
            columns[side.keyWidth + column] = pieces.size() < WHOLE_PIECES ? values : Vectors.trimmed(values, count);
        }
        var piece = new WeightedBatch(columns, rows.weights(), count);
        // One batch is of bounded size as it is, and most lookups have no more.
        uncharged += pieces.isEmpty() ? 0 : piece.heapBytes();
        if (uncharged > SideChanges.UNCHARGED_BYTES) {
            work.newReservation().resize(uncharged);
            uncharged = 0;
        }
        pieces.add(piece);
        size += count;
    }

    int size() {
        return size;
    }

    /** A fact that is retracted finds its key's old row, and any other the new one. */
    FoundRows of(AskedKeys facts, Keys keys, int[] oldRowOfKey, int[] newRowOfKey) {
        int[] keyOfFact = keys.keyOfRow();
        var rowOfFact = new int[facts.size];
        for (int fact = 0; fact < rowOfFact.length; fact++) {
            int key = keyOfFact[fact];
            rowOfFact[fact] = key < 0 ? -1 : facts.weights[fact] < 0 ? oldRowOfKey[key] : newRowOfKey[key];
        }
        return pieces.size() > 1
                ? new FoundRows(new PiecedRows(pieces), size, rowOfFact)
                : new FoundRows(Coalescing.concatenate(pieces), rowOfFact);
    }
}
