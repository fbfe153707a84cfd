package dev.shunt.operator.group;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.BatchShape;
import dev.shunt.batch.Combine;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.operator.Sequence;
import dev.shunt.trace.RunStore;
import dev.shunt.trace.Trace;
import dev.shunt.value.vector.Vector;
import dev.shunt.work.WorkContext;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** The keys that any of some traces has, each once and in order. There may be more of them than fit into memory. */
final class KeyUnion {
    private final int keyWidth;
    private final BatchShape shape;
    private final BitSet key = new BitSet();
    private Trace union;

    /** The batch before the present one, of the trace that is being read. */
    private WeightedBatch previous;

    private KeyUnion(int keyWidth) {
        this.keyWidth = keyWidth;
        shape = new BatchShape(RowOrder.byKey(keyWidth), keyWidth, keyWidth, new Combine.AddWeights());
        union = Trace.empty(shape);
        key.set(0, keyWidth);
    }

    static BatchCursor of(List<Trace> traces, int keyWidth, RunStore runs, WorkContext work) {
        if (keyWidth == 0) {
            return BatchCursor.of(new WeightedBatch(new Vector[0], GroupInput.ONES, traces.isEmpty() ? 0 : 1), 1);
        }
        var keys = new KeyUnion(keyWidth);
        return Sequence.inTurn(
                () -> Sequence.of(traces, trace -> keys.add(trace, runs, work)),
                () -> keys.union.scan(PositionRange.ALL, keys.key, work));
    }

    private BatchCursor add(Trace trace, RunStore runs, WorkContext work) {
        previous = null;
        return new RunCopy(
                trace.scan(PositionRange.ALL, key, work),
                this::newKeys,
                runs.create(shape, work),
                run -> union = union.attach(run));
    }

    private WeightedBatch newKeys(WeightedBatch rows) {
        int[] starts = shape.order().keyStarts(keyWidth, rows);
        if (previous != null && shape.order().compare(keyWidth, previous, previous.size() - 1, rows, 0) == 0) {
            starts = Arrays.copyOfRange(starts, 1, starts.length);
        }
        previous = rows;
        return new WeightedBatch(Arrays.copyOf(rows.columns(), keyWidth), GroupInput.ONES, rows.size())
                .select(starts, starts.length - 1);
    }
}
