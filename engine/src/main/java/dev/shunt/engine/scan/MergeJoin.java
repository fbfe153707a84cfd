package dev.shunt.engine.scan;

import dev.shunt.algebra.JoinKind;
import dev.shunt.engine.row.Keys;
import dev.shunt.storage.StateReader;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Vector;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Joins two stores, which lie in the order of the join key, a pair of batches at a step. Only the keys are read for that.
 * Any other column is fetched when an input asks for it.
 *
 * <p>A row that an index has lost since it was built comes twice, with opposite weights. So an outer row has a partner
 * if the weights of its matches add up to more than zero, and not if it merely has a match.
 */
final class MergeJoin implements SourceScan {
    private final List<JoinPass> passes;
    private final StateReader state;
    private int nextPass;
    /** Where the next pass starts in its outer side. */
    private byte[] from = Keys.EMPTY;

    private JoinPass pass;
    private StoreScan outerScan;
    private InnerWindow window;
    private long readByEarlierPasses;

    private KeyedBatch outer;

    /** For each row of the outer batch, the sum of its matches' weights. */
    private long[] partners;

    private final int[] outerRows = new int[Vector.MOST_ROWS];
    private final int[] innerRows = new int[Vector.MOST_ROWS];
    private int pairs;

    MergeJoin(List<JoinPass> passes, StateReader state, byte[] resumesAt) {
        this.passes = passes;
        this.state = state;
        if (resumesAt.length > 0) {
            nextPass = resumesAt[0];
            from = Arrays.copyOfRange(resumesAt, 1, resumesAt.length);
        }
    }

    /** The pass, and a position in its outer side. What an outer row gives depends on no other outer row. */
    @Override
    public byte[] resumesAt() {
        byte[] position = outerScan == null || outer != null ? null : outerScan.resumesAt();
        return position == null
                ? null
                : ByteBuffer.allocate(1 + position.length)
                        .put((byte) (nextPass - 1))
                        .put(position)
                        .array();
    }

    @Override
    public boolean advance(Consumer<Batch> output) {
        if (outerScan == null) {
            return nextPass();
        }
        if (outer == null) {
            nextOuterBatch();
            return true;
        }
        KeyedBatch inner = window.next(outer.greatest);
        if (inner == null) {
            giveAlone(output);
            outer = null;
        } else if (inner.overlaps(outer)) {
            merge(inner, output);
        }
        return true;
    }

    private boolean nextPass() {
        if (nextPass == passes.size()) {
            return false;
        }
        pass = passes.get(nextPass++);
        window = new InnerWindow(pass.inner(), state);
        outerScan = StoreScan.open(pass.outer().reader(), state, from);
        from = Keys.EMPTY;
        return true;
    }

    private void nextOuterBatch() {
        boolean needsPartner = pass.kind() == JoinKind.INNER || pass.kind() == JoinKind.SEMI;
        KeyedBatch batch =
                needsPartner && window.isExhausted() ? null : pass.outer().next(outerScan);
        if (batch == null) {
            close();
        } else if (batch.size > 0) {
            outer = batch;
            partners = new long[batch.size];
            window.rewind(batch.floor);
        }
    }

    private void merge(KeyedBatch inner, Consumer<Batch> output) {
        for (int row = 0, innerRow = 0; row < outer.size && innerRow < inner.size; ) {
            int order = outer.compare(row, inner, innerRow);
            if (order == 0) {
                int end = outer.endOfKey(row);
                int innerEnd = inner.endOfKey(innerRow);
                match(row, end, inner, innerRow, innerEnd, output);
                row = end;
                innerRow = innerEnd;
            } else if (order < 0) {
                row++;
            } else {
                innerRow++;
            }
        }
        givePairs(inner, output);
    }

    private void match(int from, int until, KeyedBatch inner, int innerFrom, int innerUntil, Consumer<Batch> output) {
        if (pass.condition() == null && !pass.kind().keepsRightColumns()) {
            long weight = Arrays.stream(inner.weights, innerFrom, innerUntil).reduce(0, Math::addExact);
            for (int row = from; row < until; row++) {
                partners[row] = Math.addExact(partners[row], weight);
            }
            return;
        }
        for (int row = from; row < until; row++) {
            for (int innerRow = innerFrom; innerRow < innerUntil; innerRow++) {
                outerRows[pairs] = row;
                innerRows[pairs] = innerRow;
                if (++pairs == Vector.MOST_ROWS) {
                    givePairs(inner, output);
                }
            }
        }
    }

    private void givePairs(KeyedBatch inner, Consumer<Batch> output) {
        if (pairs == 0) {
            return;
        }
        var weights = new long[pairs];
        for (int pair = 0; pair < pairs; pair++) {
            weights[pair] = Math.multiplyExact(outer.weights[outerRows[pair]], inner.weights[innerRows[pair]]);
        }
        // The batch reads the two arrays only until the output returns.
        Batch joined = pass.join(outer, outerRows, inner, innerRows, weights);
        Vector holds = pass.condition() == null ? null : pass.condition().evaluate(joined);
        for (int pair = 0; pair < pairs; pair++) {
            long weight = holds == null || holds.isTrue(pair) ? inner.weights[innerRows[pair]] : 0;
            partners[outerRows[pair]] = Math.addExact(partners[outerRows[pair]], weight);
        }
        Batch matches = holds == null ? joined : joined.where(holds);
        if (pass.kind().keepsRightColumns() && matches.size() > 0) {
            output.accept(matches);
        }
        pairs = 0;
    }

    private void giveAlone(Consumer<Batch> output) {
        int count = 0;
        for (int row = 0; row < outer.size && pass.kind() != JoinKind.INNER; row++) {
            outerRows[count] = row;
            count += (partners[row] > 0) == (pass.kind() == JoinKind.SEMI) ? 1 : 0;
        }
        if (count > 0) {
            var weights = new long[count];
            Arrays.setAll(weights, index -> outer.weights[outerRows[index]]);
            output.accept(pass.join(outer, outerRows, null, null, weights));
        }
    }

    @Override
    public long rowsRead() {
        return readByEarlierPasses + (outerScan == null ? 0 : outerScan.rowsRead() + window.rowsRead());
    }

    @Override
    public void close() {
        readByEarlierPasses = rowsRead();
        try (StoreScan _ = outerScan;
                InnerWindow _ = window) {
            outerScan = null;
        }
    }
}
