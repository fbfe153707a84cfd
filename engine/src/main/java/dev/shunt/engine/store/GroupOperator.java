package dev.shunt.engine.store;

import dev.shunt.dataflow.Accumulator.Kind;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.engine.guard.EpochGuard;
import dev.shunt.engine.row.Change;
import dev.shunt.engine.row.KeyMap;
import dev.shunt.engine.row.Projection;
import dev.shunt.engine.segment.SegmentCursor;
import dev.shunt.operator.BatchInput;
import dev.shunt.operator.PartShape;
import dev.shunt.storage.ShardState;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.Supervision;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;

/** Maintains groups. A record lasts while any accumulator holds something, even if the group has no row. */
final class GroupOperator implements Operator {
    private static final int MOST_BYTES_OF_AN_ORDINARY_RECORD = 4 << 10;

    private final Store.Groups groups;
    private final GroupLayout layout;
    private final int keyWidth;
    private final int[] ids;
    private final Kind[] kinds;

    GroupOperator(Store.Groups groups, BitSet needed) {
        this.groups = groups;
        this.layout = new GroupLayout(groups, needed);
        this.keyWidth = groups.keyWidth();
        this.ids = GroupRecord.ids(groups.accumulators());
        this.kinds = GroupRecord.kinds(groups.accumulators());
    }

    @Override
    public CompiledInput compiledInput(StoreInput input, Projection projection) {
        List<Integer> named = Arrays.stream(ids).boxed().toList();
        if (!named.containsAll(input.accumulators())
                || projection.width() != keyWidth + input.accumulators().size()) {
            throw new IllegalArgumentException("An input does not fit the groups " + layout.space() + ": " + input);
        }
        int[] positions = input.accumulators().stream().mapToInt(named::indexOf).toArray();
        return new CompiledGroupInput(projection, keyWidth, positions, kinds);
    }

    @Override
    public List<BatchInput> batchInputs(List<StoreInput> inputs) {
        return GroupBatchInput.of(groups, layout, inputs);
    }

    @Override
    public void addRow(PartShape shape, SegmentCursor row, KeyMap<PartialAggregate> partials) {
        byte[] key = row.key(keyWidth);
        var partial = (GroupPartial) partials.computeIfAbsent(key, 0, key.length, this::newPartial);
        for (int column = 0; column < shape.accumulators().size(); column++) {
            int accumulator = layout.positionOf(shape.accumulators().get(column));
            Object value = row.get(keyWidth + column);
            boolean integral = kinds[accumulator] == Kind.BIGINT_TOTAL && value instanceof BigDecimal;
            partial.add(
                    accumulator,
                    integral ? new BigDecimal(((BigDecimal) value).toBigIntegerExact()) : value,
                    row.weight());
        }
    }

    @Override
    public PartialAggregate newPartial(byte[] key) {
        return new GroupPartial(key, kinds);
    }

    @Override
    public List<Change> apply(ShardState state, List<PartialAggregate> partials, IntUnaryOperator overflowSpaces) {
        Batch batch = new Batch(state, overflowSpaces);
        for (int start = 0; start < partials.size(); start += EpochGuard.ROWS_BETWEEN_COUNTS) {
            List<PartialAggregate> some =
                    partials.subList(start, Math.min(partials.size(), start + EpochGuard.ROWS_BETWEEN_COUNTS));
            Supervision.nextRow();
            byte[][] stored = state.getAll(layout.space(), PartialAggregate.keys(some));
            for (int index = 0; index < stored.length; index++) {
                batch.apply((GroupPartial) some.get(index), stored[index]);
            }
        }
        return batch.changes;
    }

    private final class Batch {
        private final ShardState state;
        private final GroupSegments segments;
        private final IntUnaryOperator overflowSpaces;
        private final GroupRecord record = layout.newRecord();
        private final ByteWriter writer = new ByteWriter();
        private final ByteWriter scratch = new ByteWriter();
        private final List<Change> changes = new ArrayList<>();

        /** The new value of each needed accumulator that the current partial aggregate touches. */
        private final Object[] updated = new Object[kinds.length];

        private final boolean[] isUpdated = new boolean[kinds.length];

        Batch(ShardState state, IntUnaryOperator overflowSpaces) {
            this.state = state;
            this.segments = new GroupSegments(layout, state, false, true);
            this.overflowSpaces = overflowSpaces;
        }

        void apply(GroupPartial partial, byte[] stored) {
            record.open(segments.complete(partial.key(), stored));
            writer.reset();
            GroupRecord.writeMark(segments.newest(), writer);
            int markBytes = writer.size();
            boolean noticed = false;
            for (int accumulator = 0; accumulator < kinds.length; accumulator++) {
                boolean touched = partial.touches(accumulator);
                isUpdated[accumulator] = touched && layout.needs(accumulator);
                noticed |= isUpdated[accumulator];
                if (touched) {
                    update(accumulator, partial);
                } else {
                    record.copyField(accumulator, writer);
                }
            }
            // A record with no field still hides what the segments have.
            if (writer.size() == markBytes && !segments.has(partial.key())) {
                state.delete(layout.space(), partial.key());
            } else {
                EpochGuard.keep(writer.size() - MOST_BYTES_OF_AN_ORDINARY_RECORD);
                state.put(layout.space(), partial.key(), writer.toByteArray());
            }
            boolean hasRow = partial.touches(0) ? !updated[0].equals(0L) : record.hasRow();
            if (hasRow != record.hasRow() || (hasRow && noticed)) {
                report(partial.key(), hasRow);
            }
        }

        private void update(int accumulator, GroupPartial partial) {
            switch (kinds[accumulator]) {
                case BIGINT_TOTAL -> {
                    Number total = partial.addedTo(record.integerTotal(accumulator), accumulator);
                    if (total instanceof BigDecimal large) {
                        record.writeField(accumulator, large, writer);
                    } else {
                        record.writeField(accumulator, total.longValue(), writer);
                    }
                    updated[accumulator] = total;
                }
                case NUMERIC_TOTAL -> {
                    // The canonical form keeps a group's row independent of the rows that came and went.
                    BigDecimal total = (BigDecimal)
                            KeyCodec.canonical(record.numeric(accumulator).add(partial.numericTotal(accumulator)));
                    record.writeField(accumulator, total, writer);
                    updated[accumulator] = total;
                }
                case MINIMUM, MAXIMUM -> {
                    Extremes extremes = record.extremes(accumulator);
                    int space = overflowSpaces.applyAsInt(ids[accumulator]);
                    extremes.apply(
                            partial.values(accumulator),
                            new Overflow(state, space, partial.key()),
                            taken -> segments.values(accumulator, partial.key(), taken));
                    record.writeField(accumulator, extremes, writer, scratch);
                    updated[accumulator] = extremes.value();
                }
            }
        }

        private void report(byte[] key, boolean hasRow) {
            Object[] before = layout.row(key, record);
            Object[] after = null;
            if (hasRow) {
                after = record.hasRow() ? before.clone() : before;
                for (int accumulator = 0; accumulator < kinds.length; accumulator++) {
                    if (isUpdated[accumulator]) {
                        after[keyWidth + accumulator] = updated[accumulator];
                    }
                }
            }
            Change change = new Change(key, record.hasRow() ? before : null, after, 1);
            if (!change.isEmpty()) {
                changes.add(change);
            }
        }
    }
}
