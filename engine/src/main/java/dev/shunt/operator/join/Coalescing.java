package dev.shunt.operator.join;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.BatchShape;
import dev.shunt.batch.Combine;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.WeightedBatch;
import java.util.ArrayList;
import java.util.List;

/** Puts small batches together, so that what is done once for a batch is done less often. They must have the same columns. */
final class Coalescing implements BatchCursor {
    private static final long MOST_BYTES = 1 << 20;

    private final BatchCursor small;
    private final int mostRows;
    private final List<WeightedBatch> pieces = new ArrayList<>();
    private int rows;
    private long bytes;
    private boolean ended;

    Coalescing(BatchCursor small, int mostRows) {
        this.small = small;
        this.mostRows = mostRows;
    }

    @Override
    public WeightedBatch next() {
        WeightedBatch piece = ended ? null : small.next();
        if (piece == null) {
            ended = true;
            return pieces.isEmpty() ? null : flush();
        }
        if (piece.size() == 0) {
            return piece;
        }
        WeightedBatch full = rows + piece.size() > mostRows || bytes > MOST_BYTES ? flush() : WeightedBatch.EMPTY;
        bytes += pieces.isEmpty() ? 0 : piece.heapBytes();
        rows += piece.size();
        pieces.add(piece);
        return full;
    }

    private WeightedBatch flush() {
        WeightedBatch all = concatenate(pieces);
        pieces.clear();
        rows = 0;
        bytes = 0;
        return all;
    }

    static WeightedBatch concatenate(List<WeightedBatch> pieces) {
        return switch (pieces.size()) {
            case 0 -> WeightedBatch.EMPTY;
            case 1 -> pieces.getFirst();
            default ->
                new BatchShape(new RowOrder(List.of()), pieces.getFirst().columns().length, 0, new Combine.AddWeights())
                        .concatenate(pieces);
        };
    }
}
