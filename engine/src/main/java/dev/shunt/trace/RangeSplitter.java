package dev.shunt.trace;

import dev.shunt.batch.EncodedKeys;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.RowOrder;
import dev.shunt.value.ByteWriter;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;

/** Cuts a range of a trace into even parts. It samples the keys of every so many rows of each run, and walks them in order. */
final class RangeSplitter {
    private static final int SAMPLES_PER_PART = 8;

    /** A key, which stands for a run's rows from one on. */
    private record Sample(byte[] key, Run run, long row, long until) {}

    private final Trace trace;
    private final RowOrder order;
    private final int keyWidth;
    private final WorkContext work;
    private final BlockBuffer buffer;
    private final ByteWriter scratch = new ByteWriter();

    RangeSplitter(Trace trace, int keyWidth, WorkContext work) {
        this.trace = trace;
        this.work = work;
        order = trace.shape().order();
        this.keyWidth = Math.min(keyWidth, order.parts().size());
        buffer = new BlockBuffer(work);
    }

    List<PositionRange> split(PositionRange range, long rows) {
        long step = Math.max(1, rows / SAMPLES_PER_PART);
        var samples = new PriorityQueue<Sample>((one, other) -> Arrays.compareUnsigned(one.key, other.key));
        for (Run run : trace.runs()) {
            if (run.rows() > 0) {
                sample(run, rowsBefore(run, range.start()), rowsThrough(run, range), samples);
            }
        }
        var parts = new ArrayList<PositionRange>();
        PositionRange rest = range;
        long passed = 0;
        byte[] previous = null;
        for (Sample next = samples.poll(); next != null; next = samples.poll()) {
            work.check();
            if (passed >= rows && !Arrays.equals(next.key, previous)) {
                parts.add(rest.before(next.key));
                rest = rest.from(next.key);
                passed = 0;
            }
            previous = next.key;
            long taken = Math.min(step, next.until - next.row);
            passed += taken;
            sample(next.run, next.row + taken, next.until, samples);
        }
        parts.add(rest);
        buffer.clear();
        return parts;
    }

    PositionRange rangeAround(long storedRow, int count) {
        long row = storedRow;
        int place = 0;
        while (row >= trace.runs().get(place).rows()) {
            row -= trace.runs().get(place++).rows();
        }
        Run run = trace.runs().get(place);
        long first = row - row % count;
        PositionRange rest = PositionRange.ALL.from(keyAt(run, first));
        byte[] last = keyAt(run, Math.min(run.rows(), first + count) - 1);
        buffer.clear();
        return rest.before(rest.after(last).start());
    }

    /** No run has more than that many rows after it, and one has at least so many. */
    Optional<byte[]> keyOfLast(int rows, PositionRange range) {
        Optional<byte[]> cut = Optional.empty();
        for (Run run : trace.runs()) {
            long row = run.rows() <= rows ? 0 : rowsThrough(run, range) - rows;
            if (row > 0) {
                byte[] key = keyAt(run, row);
                cut = Arrays.compareUnsigned(key, cut.orElse(range.start())) > 0 ? Optional.of(key) : cut;
            }
        }
        buffer.clear();
        return cut;
    }

    long rowsIn(PositionRange range) {
        long rows = 0;
        for (Run run : trace.runs()) {
            rows += run.rows() == 0 ? 0 : rowsThrough(run, range) - rowsBefore(run, range.start());
        }
        buffer.clear();
        return rows;
    }

    private long rowsThrough(Run run, PositionRange range) {
        return range.upperBound().map(end -> rowsBefore(run, end)).orElse(run.rows());
    }

    private long rowsBefore(Run run, byte[] position) {
        buffer.clear();
        EncodedKeys bound = EncodedKeys.of(position);
        int index = run.blockOf(order, bound);
        RunBlock block = run.block(index, buffer);
        return run.rowsBefore(index) + block.ceiling(order, 0, block.rows(), bound, scratch);
    }

    private void sample(Run run, long row, long until, PriorityQueue<Sample> samples) {
        if (row < until) {
            samples.add(new Sample(keyAt(run, row), run, row, until));
        }
    }

    private byte[] keyAt(Run run, long row) {
        buffer.clear();
        int index = run.blockOfRow(row);
        order.writeLeading(keyWidth, run.block(index, buffer).columns(), (int) (row - run.rowsBefore(index)), scratch);
        return scratch.toByteArray();
    }
}
