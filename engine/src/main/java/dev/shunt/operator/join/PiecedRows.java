package dev.shunt.operator.join;

import dev.shunt.batch.WeightedBatch;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.VectorBuilder;
import java.util.List;

/** Batches that count as one. Rows that are asked for batch after batch, as a merge finds them, are copied straight from those. */
final class PiecedRows implements Batch.Source {
    private final List<WeightedBatch> pieces;
    private WeightedBatch whole;

    // The rows that were last asked for, each one's place in its piece, and where each piece's end. Null unless they
    // are in order.
    private int[] asked;
    private int[] places;
    private int[] ends;

    PiecedRows(List<WeightedBatch> pieces) {
        this.pieces = pieces;
    }

    @Override
    public Vector read(int column, int[] rows, int count) {
        if (rows != asked) {
            divide(rows, count);
        }
        if (ends == null) {
            whole = whole == null ? Coalescing.concatenate(pieces) : whole;
            return whole.columns()[column].select(rows, count);
        }
        var values = new VectorBuilder(count);
        for (int piece = 0; piece < ends.length; piece++) {
            values.add(pieces.get(piece).columns()[column], places, piece == 0 ? 0 : ends[piece - 1], ends[piece]);
        }
        return values.build();
    }

    private void divide(int[] rows, int count) {
        asked = rows;
        places = new int[count];
        ends = new int[pieces.size()];
        int index = 0;
        for (int piece = 0, first = 0; piece < ends.length; piece++) {
            int size = pieces.get(piece).size();
            for (; index < count && Integer.compareUnsigned(rows[index] - first, size) < 0; index++) {
                places[index] = rows[index] - first;
            }
            ends[piece] = index;
            first += size;
        }
        ends = index == count ? ends : null;
    }
}
