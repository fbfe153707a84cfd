package dev.shunt.trace;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.Positions;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.vector.PackedColumns;
import dev.shunt.work.WorkContext;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** One run's rows within some ranges. A call reads one block, and decodes only the wanted rows and columns of that. */
final class RunCursor implements BatchCursor {
    private final Run run;
    private final RowOrder order;
    private final List<PositionRange> ranges;
    private final BitSet columns;
    private final WorkContext work;
    private final ByteWriter scratch = new ByteWriter();
    private int nextRange;
    private int nextBlock;

    /** The ranges ascend, and do not overlap. */
    RunCursor(Run run, RowOrder order, List<PositionRange> ranges, BitSet columns, WorkContext work) {
        this.run = run;
        this.order = order;
        this.ranges = ranges;
        this.columns = columns;
        this.work = work;
    }

    @Override
    public WeightedBatch next() {
        if (nextRange == ranges.size()) {
            return null;
        }
        List<Run.Block> blocks = run.blocks();
        byte[] start = ranges.get(nextRange).start();
        nextBlock = Positions.first(
                nextBlock,
                blocks.size(),
                block -> Arrays.compareUnsigned(blocks.get(block).lastPosition(), start) >= 0);
        return nextBlock == blocks.size() ? null : read(new PackedColumns(run.read(nextBlock++)));
    }

    /** Leaves {@link #nextRange} at the first that may go on in a later block. */
    private WeightedBatch read(PackedColumns block) {
        int size = block.rows();
        var rows = new int[size];
        int count = 0;
        int until = 0;
        while (until < size && nextRange < ranges.size()) {
            PositionRange range = ranges.get(nextRange);
            int from = Positions.first(until, size, row -> order.compare(block, row, range.start(), scratch) >= 0);
            until = Positions.first(from, size, row -> order.compare(block, row, range.prefix(), scratch) > 0);
            for (int row = from; row < until; row++) {
                rows[count++] = row;
            }
            nextRange += until < size ? 1 : 0;
        }
        work.countRead(count);
        return count == 0 ? WeightedBatch.EMPTY : WeightedBatch.unpack(block, rows, count, columns::get);
    }
}
