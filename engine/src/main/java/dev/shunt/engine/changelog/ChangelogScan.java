package dev.shunt.engine.changelog;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.database.ChangePosition;
import dev.shunt.operator.output.OutputOperator;
import dev.shunt.topology.ShardId;
import dev.shunt.trace.Trace;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.LongValues;
import dev.shunt.value.RowCursor;
import dev.shunt.value.Supervision;
import dev.shunt.work.WorkContext;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/** Reads one shard's part of a changelog, as the rows that {@link MergedChanges} takes. */
public final class ChangelogScan implements RowCursor {
    /** A sign of 0 says that the rows have their stamp columns. Otherwise only the rows of that sign are read. */
    private record Pass(Trace trace, PositionRange range, ChangePosition position, long sign) {}

    private final Deque<Pass> passes = new ArrayDeque<>();
    private final long shard;
    private final WorkContext work;

    /** The last row, which waits in a merge beside one of each other shard. */
    private final WorkContext.Reservation ofRow;

    private WorkContext ofPass;
    private Pass pass;
    private BatchCursor batches = BatchCursor.NONE;
    private WeightedBatch batch = WeightedBatch.EMPTY;
    private int place;

    /** Without {@code first} it reads the view's rows at the newest position. It closes the context. */
    public ChangelogScan(ShardChangelog log, ShardId shard, Optional<ChangePosition> first, WorkContext work) {
        this.shard = shard.number();
        this.work = work;
        ofRow = work.newReservation();
        ofPass = work.child("a changelog", Long.MAX_VALUE);
        first.ifPresentOrElse(
                from -> addChanges(log, from),
                () -> passes.add(new Pass(
                        log.trace(OutputOperator.STAMPED),
                        PositionRange.ALL,
                        log.head().orElseThrow().bounds().newest(),
                        1)));
    }

    private void addChanges(ShardChangelog log, ChangePosition first) {
        PositionRange range = PositionRange.ALL.from(KeyCodec.encode(List.of(first.point(), first.version())));
        for (ShardChangelog.Segment segment : log.segments()) {
            if (segment.last().compareTo(first) < 0) {
                continue;
            }
            Trace trace = log.trace(segment.trace());
            if (segment.bulk()) {
                passes.add(new Pass(trace, PositionRange.ALL, segment.last(), -1));
                passes.add(new Pass(trace, PositionRange.ALL, segment.last(), 1));
            } else {
                passes.add(new Pass(trace, range, segment.last(), 0));
            }
        }
    }

    @Override
    public Object[] next() {
        while (place == batch.size()) {
            Supervision.check();
            WeightedBatch more = batches.next();
            if (more != null) {
                batch = pass.sign == 0 ? more : more.whereWeight(weight -> Long.signum(weight) == pass.sign);
                place = 0;
            } else if (passes.isEmpty()) {
                return null;
            } else {
                pass = passes.remove();
                ofPass.close();
                ofPass = work.child("a segment of a changelog", Long.MAX_VALUE);
                batches = pass.trace.read(List.of(pass.range), new BitSet(), ofPass);
            }
        }
        Supervision.nextRow();
        Object[] row = rowAt(place++);
        ofRow.resize(LongValues.bytesIn(row));
        return row;
    }

    private Object[] rowAt(int index) {
        int skipped = pass.sign == 0 ? ShardChangelog.STAMP_COLUMNS : 0;
        var row = new Object[MergedChanges.VALUES + batch.columns().length - skipped];
        row[MergedChanges.POINT] = skipped > 0 ? batch.get(MergedChanges.POINT, index) : (Object) pass.position.point();
        row[MergedChanges.VERSION] =
                skipped > 0 ? batch.get(MergedChanges.VERSION, index) : (Object) pass.position.version();
        row[MergedChanges.SIGN] = skipped > 0 ? batch.get(MergedChanges.SIGN, index) : (Object) pass.sign;
        row[MergedChanges.SHARD] = shard;
        row[MergedChanges.COPIES] = Math.abs(batch.weights()[index]);
        for (int column = skipped; column < batch.columns().length; column++) {
            row[MergedChanges.VALUES + column - skipped] = batch.get(column, index);
        }
        return row;
    }

    @Override
    public void close() {
        work.close();
    }
}
