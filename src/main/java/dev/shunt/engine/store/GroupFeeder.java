package dev.shunt.engine.store;

import dev.shunt.dataflow.Accumulator.Kind;
import dev.shunt.engine.row.BatchProjection;
import dev.shunt.engine.row.Change;
import dev.shunt.engine.row.KeyMap;
import dev.shunt.engine.row.Projection;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Vector;
import java.math.BigDecimal;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Aggregates rows on the shard where they arise, so that a hot group costs each shard one tally an epoch. */
final class GroupFeeder implements Feeder {
    private final Projection projection;
    private final int keyWidth;
    private final int[] accumulators;
    private final long[] accumulatorMasks;
    private final boolean[] totals;
    private final Kind[] kinds;
    private final long groupMask;
    private final Function<byte[], Tally> newTally;

    /** {@code accumulators} has, for each column after the key, its accumulator's position in the store. */
    GroupFeeder(Projection projection, int keyWidth, int[] accumulators, Kind[] kinds) {
        this.projection = projection;
        this.keyWidth = keyWidth;
        this.kinds = kinds;
        this.accumulators = accumulators;
        this.accumulatorMasks = IntStream.range(keyWidth, keyWidth + accumulators.length)
                .mapToLong(column -> projection.columnMask(column, column + 1))
                .toArray();
        this.groupMask = projection.weightMask() | projection.columnMask(0, keyWidth);
        this.newTally = key -> new GroupTally(key, kinds);
        this.totals = new boolean[accumulators.length];
        for (int index = 0; index < totals.length; index++) {
            Kind kind = kinds[accumulators[index]];
            totals[index] = kind == Kind.BIGINT_TOTAL || kind == Kind.NUMERIC_TOTAL;
        }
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
        // A row that a FILTER turns away adds nothing, and then needs neither its key nor a tally.
        GroupTally tally = null;
        for (int index = 0; index < accumulators.length; index++) {
            Object value = projection.column(keyWidth + index, row);
            if (value != null && !(totals[index] && isZero(value))) {
                tally = tally == null ? tallyOf(row, tallies, scratch) : tally;
                tally.add(accumulators[index], value, copies);
            }
        }
    }

    private static boolean isZero(Object number) {
        return number instanceof Long integer ? integer == 0 : ((BigDecimal) number).signum() == 0;
    }

    private void updateWithinGroup(Change change, KeyMap<Tally> tallies, ByteWriter scratch) {
        long copies = projection.weight(change.after()) * change.count();
        if (copies == 0) {
            return;
        }
        GroupTally tally = null;
        for (int index = 0; index < accumulators.length; index++) {
            if (change.affects(accumulatorMasks[index])) {
                Object before = projection.column(keyWidth + index, change.before());
                Object after = projection.column(keyWidth + index, change.after());
                if (!Change.same(before, after)) {
                    tally = tally == null ? tallyOf(change.after(), tallies, scratch) : tally;
                    tally.add(accumulators[index], before, -copies);
                    tally.add(accumulators[index], after, copies);
                }
            }
        }
    }

    @Override
    public void add(Batch rows, BatchProjection batches, TallySink sink) {
        Batch passed = batches.filter(rows);
        long[] weights = batches.weights(passed);
        Vector[] amounts = batches.columns(passed, keyWidth, keyWidth + accumulators.length);
        int[] adding = new int[passed.size()];
        int count = findAdding(amounts, weights, adding);
        Vector[] keys = batches.columns(passed.select(adding, count), 0, keyWidth);
        var tally = new ByteWriter();
        for (int index = 0; index < count; index++) {
            int row = adding[index];
            tally.reset();
            for (Vector key : keys) {
                key.writeKey(index, tally);
            }
            int keyLength = tally.size();
            for (int amount = 0; amount < amounts.length; amount++) {
                int accumulator = accumulators[amount];
                GroupTally.writeAmount(tally, accumulator, kinds[accumulator], amounts[amount], row, weights[row]);
            }
            GroupTally.writeEnd(tally);
            sink.add(tally, keyLength);
        }
    }

    /** Lists the rows that add something, so that no key is read for the others, and returns how many there are. */
    private int findAdding(Vector[] amounts, long[] weights, int[] adding) {
        for (int amount = 0; amount < amounts.length; amount++) {
            Vector vector = amounts[amount];
            long[] numbers = totals[amount] && vector instanceof Vector.Longs longs ? longs.values() : null;
            for (int row = 0; row < adding.length; row++) {
                adding[row] |= (vector.isNull(row) ? 0 : 1) & (numbers == null || numbers[row] != 0 ? 1 : 0);
            }
        }
        int count = 0;
        for (int row = 0; row < adding.length; row++) {
            int adds = weights[row] == 0 ? 0 : adding[row];
            adding[count] = row;
            count += adds;
        }
        return count;
    }

    private GroupTally tallyOf(Object[] row, KeyMap<Tally> tallies, ByteWriter scratch) {
        scratch.reset();
        for (int column = 0; column < keyWidth; column++) {
            KeyCodec.write(scratch, projection.column(column, row));
        }
        return (GroupTally) tallies.computeIfAbsent(scratch.array(), 0, scratch.size(), newTally);
    }
}
