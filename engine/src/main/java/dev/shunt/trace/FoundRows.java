package dev.shunt.trace;

import dev.shunt.batch.BatchShape;
import dev.shunt.batch.Combine;
import dev.shunt.batch.Ranks;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.VectorBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The stored rows that one step of a cursor has found, run by run, and their sum. A column is decoded only when it is needed. If
 * it is needed only to order rows, then just for the rows whose keys are in several runs.
 */
final class FoundRows {
    /**
     * Some rows of a block: those from one up to another, or if there is a list of rows, those at these places of that.
     *
     * @param run tells the runs of a trace apart
     */
    record Piece(int run, RunBlock block, int from, int until) {
        int size() {
            return until - from;
        }
    }

    private final BatchShape shape;
    private final List<Piece> pieces;
    private final int[] rows;
    /** The columns so far, and then the weights. */
    private final Vector[] decoded;

    private final int size;

    /** @param pieces a run's are neighbours, and in order. If two runs have the same position, the older comes first */
    FoundRows(BatchShape shape, List<Piece> pieces, int[] rows) {
        this.shape = shape;
        this.pieces = pieces;
        this.rows = rows;
        decoded = new Vector[shape.width() + 1];
        int total = 0;
        for (Piece piece : pieces) {
            total += piece.size();
        }
        size = total;
    }

    int size() {
        return size;
    }

    /** About what decoding and adding them up takes of the heap. */
    long bytes(BitSet columns) {
        long bytes = size * bytesOfRow(shape, columns);
        for (Piece piece : pieces) {
            bytes += piece.block.bytesOf(piece.size());
        }
        return bytes;
    }

    /** The same for one row, without its stored bytes. */
    static long bytesOfRow(BatchShape shape, BitSet columns) {
        return 2L * Long.BYTES * (2 + Math.min(shape.width(), columns.cardinality()));
    }

    /** They are then consolidated as they are. */
    boolean areOfOneRun() {
        return pieces.getFirst().run == pieces.getLast().run;
    }

    /** As they were found. If they have to be added up, it has all totals too. */
    WeightedBatch decode(BitSet wanted) {
        return decode(wanted, areOfOneRun() ? shape.width() : shape.width() - shape.totals());
    }

    /** The same without the other totals. */
    WeightedBatch decodeOnly(BitSet wanted) {
        return decode(wanted, shape.width());
    }

    private WeightedBatch decode(BitSet wanted, int firstNeeded) {
        int width = shape.width();
        decodeMissing(column -> column >= firstNeeded || wanted.get(column));
        var columns = new Vector[width];
        for (int column = 0; column < width; column++) {
            columns[column] = column >= firstNeeded || wanted.get(column) ? decoded[column] : null;
        }
        return new WeightedBatch(columns, ((Vector.Longs) decoded[width]).values(), size);
    }

    /** It goes block by block, so that each comes into the nearest cache once. */
    private void decodeMissing(IntPredicate needed) {
        var missing = new int[decoded.length];
        int count = 0;
        for (int column = 0; column < decoded.length; column++) {
            missing[count] = column;
            count += decoded[column] == null && needed.test(column) ? 1 : 0;
        }
        if (count == 0) {
            return;
        }
        int[] columns = Arrays.copyOf(missing, count);
        var builders = new VectorBuilder[count];
        for (int index = 0; index < count; index++) {
            builders[index] = shape.newColumn(columns[index], size);
        }
        for (Piece piece : pieces) {
            copy(piece, columns, builders);
        }
        for (int index = 0; index < count; index++) {
            decoded[columns[index]] = builders[index].build();
        }
    }

    private void copy(Piece piece, int[] columns, VectorBuilder[] into) {
        RunBlock block = piece.block;
        int first = rows == null ? piece.from : rows[piece.from];

        boolean unbroken = rows == null || rows[piece.until - 1] - first == piece.size() - 1;
        int from = unbroken ? first : piece.from;
        if (block.width() == shape.width()) {
            block.columns().copy(columns, unbroken ? null : rows, from, from + piece.size(), into);
            return;
        }
        for (int index = 0; index < columns.length; index++) {
            boolean weights = columns[index] == shape.width();
            if (weights || columns[index] < block.width()) {
                block.columns()
                        .copy(
                                weights ? block.width() : columns[index],
                                unbroken ? null : rows,
                                from,
                                from + piece.size(),
                                into[index]);
            } else {
                into[index].addNulls(piece.size());
            }
        }
    }

    /** Decodes these columns and the leading keys in one pass over the blocks. */
    void decodeWithKeys(BitSet wanted) {
        BitSet columns = shape.order().columns(shape.order().leadingKeys());
        columns.or(wanted);
        var _ = decodeOnly(columns);
    }

    Vector column(int column) {
        decodeMissing(each -> each == column);
        return decoded[column];
    }

    /** The first row of the run that has this one, and the row after its last. */
    int[] rowsOfRunAt(int row) {
        int from = 0;
        int until = 0;
        int run = -1;
        for (Piece piece : pieces) {
            if (piece.run != run && until > row) {
                break;
            }
            from = piece.run == run ? from : until;
            run = piece.run;
            until += piece.size();
        }
        return new int[] {from, until};
    }

    /** Sorts them, and adds them up. */
    BatchShape.Combined sum(BitSet wanted) {
        int width = shape.order().leadingKeys();
        var columns = (BitSet) wanted.clone();
        columns.set(shape.width() - shape.totals(), shape.width());
        decodeWithKeys(columns);
        return sum(decode(columns), refine(shape.order().rank(width, new WeightedBatch(decoded, null, size)), width));
    }

    /** Adds up what {@link #decode} gave, by the ranks of the whole positions. */
    BatchShape.Combined sum(WeightedBatch all, Ranks ranks) {
        BatchShape.Combined sum = shape.combine(all, ranks);
        if (sum.rows().size() < size && shape.combine() instanceof Combine.AddWeights) {
            countRetracted(all.weights(), sum);
        }
        return sum;
    }

    /** From ranks by the first {@code width} parts to ranks by all. The rows of a key that only one run has are in order already. */
    Ranks refine(Ranks keys, int width) {
        if (width == shape.order().parts().size()) {
            return keys;
        }
        int[] keyOfRow = keys.ofRow();
        var starts = new int[keys.count() + 1];
        boolean[] contested = countKeys(keyOfRow, starts);
        var ranks = new int[size];
        var tied = new int[size];
        int ties = 0;
        for (int row = 0; row < size; row++) {
            if (contested[keyOfRow[row]]) {
                tied[ties++] = row;
            } else {
                ranks[row] = starts[keyOfRow[row]]++;
            }
        }
        if (ties > 0) {
            rankTies(tied, ties, keyOfRow, width, starts, ranks);
        }
        return new Ranks(ranks, size);
    }

    /** Gives the rows of each contested key the ranks from that key's start on. */
    private void rankTies(int[] tied, int ties, int[] keyOfRow, int width, int[] starts, int[] ranks) {
        var startOfTie = new int[ties];
        for (int tie = 0; tie < ties; tie++) {
            startOfTie[tie] = starts[keyOfRow[tied[tie]]];
        }
        FoundRows contested = select(tied, ties);
        contested.decodeMissing(shape.order().columns()::get);
        Ranks amongTies = shape.order()
                .refine(new Ranks(startOfTie, size), width, new WeightedBatch(contested.decoded, null, ties));
        var amongAll = new int[amongTies.count()];
        for (int tie = 0; tie < ties; tie++) {
            amongAll[amongTies.ofRow()[tie]] = startOfTie[tie];
        }
        for (int rank = 1; rank < amongAll.length; rank++) {
            amongAll[rank] = Math.max(amongAll[rank], amongAll[rank - 1] + 1);
        }
        for (int tie = 0; tie < ties; tie++) {
            ranks[tied[tie]] = amongAll[amongTies.ofRow()[tie]];
        }
    }

    /** Finds how many rows come before each key, and returns for each whether several runs have it. */
    private boolean[] countKeys(int[] keyOfRow, int[] starts) {
        var contested = new boolean[starts.length];
        int run = -1;
        int row = 0;
        int previous = -1;
        for (Piece piece : pieces) {
            previous = piece.run == run ? previous : -1;
            run = piece.run;
            for (int end = row + piece.size(); row < end; row++) {
                int key = keyOfRow[row];
                contested[key] |= key != previous && starts[key + 1] > 0;
                starts[key + 1]++;
                previous = key;
            }
        }
        for (int key = 1; key < starts.length; key++) {
            starts[key] += starts[key - 1];
        }
        return contested;
    }

    /** The first {@code count} of these, which ascend. */
    FoundRows select(int[] wanted, int count) {
        if (count == size) {
            return this;
        }
        var kept = new ArrayList<Piece>();
        var keptRows = new int[count];
        int place = 0;
        int first = 0;
        for (Piece piece : pieces) {
            int from = place;
            for (; place < count && wanted[place] < first + piece.size(); place++) {
                int own = piece.from + wanted[place] - first;
                keptRows[place] = rows == null ? own : rows[own];
            }
            if (place > from) {
                kept.add(new Piece(piece.run, piece.block, from, place));
            }
            first += piece.size();
        }
        var selected = new FoundRows(shape, kept, keptRows);
        for (int column = 0; column < decoded.length; column++) {
            selected.decoded[column] = decoded[column] == null ? null : decoded[column].select(wanted, count);
        }
        return selected;
    }

    /** Tells each run of its rows that came to nothing. Each cost two reads, its own and its retraction's. */
    private void countRetracted(long[] weights, BatchShape.Combined sum) {
        var shown = new boolean[size];
        for (int row = 0; row < sum.rows().size(); row++) {
            shown[sum.newest()[row]] = true;
        }
        int row = 0;
        for (Piece piece : pieces) {
            int retracted = 0;
            for (int end = row + piece.size(); row < end; row++) {
                retracted += weights[row] > 0 && !shown[row] ? 1 : 0;
            }
            if (retracted > 0) {
                piece.block.run().countWastedReads(2L * retracted);
            }
        }
    }
}
