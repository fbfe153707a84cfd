package dev.shunt.engine.store;

import dev.shunt.engine.row.Change;
import dev.shunt.engine.row.KeyMap;
import dev.shunt.engine.row.Projection;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.KeyCodec;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Aggregates rows on the shard where they arise, so that a hot group costs each shard one tally an epoch. */
final class GroupFeeder implements Feeder {
    private final Projection projection;
    private final int keyWidth;
    private final int[] accumulators;
    private final long[] accumulatorMasks;
    private final long groupMask;
    private final Function<byte[], Tally> newTally;

    /** {@code accumulators} has, for each column after the key, its accumulator's position in the store. */
    GroupFeeder(Projection projection, int keyWidth, int[] accumulators, Function<byte[], Tally> newTally) {
        this.projection = projection;
        this.keyWidth = keyWidth;
        this.accumulators = accumulators;
        this.accumulatorMasks = IntStream.range(keyWidth, keyWidth + accumulators.length)
                .mapToLong(column -> projection.columnMask(column, column + 1))
                .toArray();
        this.groupMask = projection.weightMask() | projection.columnMask(0, keyWidth);
        this.newTally = newTally;
    }

    @Override
    public void add(Change change, KeyMap<Tally> tallies, ByteWriter scratch) {
        if (change.affects(groupMask)) {
            addRow(change.before(), -change.count(), tallies, scratch);
            addRow(change.after(), change.count(), tallies, scratch);
        } else {
            updateWithinGroup(change, tallies, scratch);
        }
    }

    private void addRow(Object[] row, long count, KeyMap<Tally> tallies, ByteWriter scratch) {
        long copies = projection.weight(row) * count;
        if (copies == 0) {
            return;
        }
        GroupTally tally = tallyOf(row, tallies, scratch);
        for (int index = 0; index < accumulators.length; index++) {
            tally.add(accumulators[index], projection.column(keyWidth + index, row), copies);
        }
    }

    private void updateWithinGroup(Change change, KeyMap<Tally> tallies, ByteWriter scratch) {
        long copies = projection.weight(change.after()) * change.count();
        if (copies == 0) {
            return;
        }
        GroupTally tally = tallyOf(change.after(), tallies, scratch);
        for (int index = 0; index < accumulators.length; index++) {
            if (change.affects(accumulatorMasks[index])) {
                tally.add(accumulators[index], projection.column(keyWidth + index, change.before()), -copies);
                tally.add(accumulators[index], projection.column(keyWidth + index, change.after()), copies);
            }
        }
    }

    private GroupTally tallyOf(Object[] row, KeyMap<Tally> tallies, ByteWriter scratch) {
        scratch.reset();
        for (int column = 0; column < keyWidth; column++) {
            KeyCodec.write(scratch, projection.column(column, row));
        }
        return (GroupTally) tallies.computeIfAbsent(scratch.array(), 0, scratch.size(), newTally);
    }
}
