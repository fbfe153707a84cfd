package dev.shunt.engine.store;

import dev.shunt.dataflow.Accumulator.Kind;
import dev.shunt.engine.row.Change;
import dev.shunt.engine.row.KeyMap;
import dev.shunt.engine.row.Projection;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.KeyCodec;
import java.math.BigDecimal;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Aggregates rows on the shard where they arise, so that a hot group costs each shard one partial aggregate an epoch. */
final class CompiledGroupInput implements CompiledInput {
    private final Projection projection;
    private final int keyWidth;
    private final int[] accumulators;
    private final long[] accumulatorMasks;
    private final boolean[] totals;

    private final long groupMask;
    private final Function<byte[], PartialAggregate> newPartial;

    /** {@code accumulators} has, for each column after the key, its accumulator's position in the store. */
    CompiledGroupInput(Projection projection, int keyWidth, int[] accumulators, Kind[] kinds) {
        this.projection = projection;
        this.keyWidth = keyWidth;

        this.accumulators = accumulators;
        this.accumulatorMasks = IntStream.range(keyWidth, keyWidth + accumulators.length)
                .mapToLong(column -> projection.columnMask(column, column + 1))
                .toArray();
        this.groupMask = projection.weightMask() | projection.columnMask(0, keyWidth);
        this.newPartial = key -> new GroupPartial(key, kinds);
        this.totals = new boolean[accumulators.length];
        for (int index = 0; index < totals.length; index++) {
            Kind kind = kinds[accumulators[index]];
            totals[index] = kind == Kind.BIGINT_TOTAL || kind == Kind.NUMERIC_TOTAL;
        }
    }

    @Override
    public void add(Change change, KeyMap<PartialAggregate> partials, ByteWriter scratch) {
        if (change.affects(groupMask)) {
            addRow(change.before(), -change.count(), partials, scratch);
            addRow(change.after(), change.count(), partials, scratch);
        } else {
            updateWithinGroup(change, partials, scratch);
        }
    }

    private void addRow(Object[] row, long count, KeyMap<PartialAggregate> partials, ByteWriter scratch) {
        long copies = Math.multiplyExact(projection.weight(row), count);
        if (copies == 0) {
            return;
        }
        // A row that a FILTER turns away adds nothing, and then needs neither its key nor a partial aggregate.
        GroupPartial partial = null;
        for (int index = 0; index < accumulators.length; index++) {
            Object value = projection.column(keyWidth + index, row);
            if (value != null && !(totals[index] && isZero(value))) {
                partial = partial == null ? partialOf(row, partials, scratch) : partial;
                partial.add(accumulators[index], value, copies);
            }
        }
    }

    private static boolean isZero(Object number) {
        return number instanceof Long integer ? integer == 0 : ((BigDecimal) number).signum() == 0;
    }

    private void updateWithinGroup(Change change, KeyMap<PartialAggregate> partials, ByteWriter scratch) {
        long copies = Math.multiplyExact(projection.weight(change.after()), change.count());
        if (copies == 0) {
            return;
        }
        GroupPartial partial = null;
        for (int index = 0; index < accumulators.length; index++) {
            if (change.affects(accumulatorMasks[index])) {
                Object before = projection.column(keyWidth + index, change.before());
                Object after = projection.column(keyWidth + index, change.after());
                if (!Change.same(before, after)) {
                    partial = partial == null ? partialOf(change.after(), partials, scratch) : partial;
                    partial.add(accumulators[index], before, -copies);
                    partial.add(accumulators[index], after, copies);
                }
            }
        }
    }

    private GroupPartial partialOf(Object[] row, KeyMap<PartialAggregate> partials, ByteWriter scratch) {
        scratch.reset();
        for (int column = 0; column < keyWidth; column++) {
            KeyCodec.write(scratch, projection.column(column, row));
        }
        return (GroupPartial) partials.computeIfAbsent(scratch.array(), 0, scratch.size(), newPartial);
    }
}
