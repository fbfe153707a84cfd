package dev.shunt.engine.store;

import dev.shunt.dataflow.Accumulator;
import dev.shunt.dataflow.Store;
import dev.shunt.engine.row.Change;
import dev.shunt.engine.row.Keys;
import dev.shunt.engine.row.RowScan;
import dev.shunt.storage.StateReader;
import dev.shunt.value.ByteReader;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.RowCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;

/** Reads a {@link Source.FedValues}: a group's key, and then one value of its MINIMUM or MAXIMUM. */
public final class FedValues {
    private final GroupLayout layout;
    private final int accumulatorId;
    private final int accumulator;

    public FedValues(Store.Groups groups, int accumulatorId) {
        this.layout = new GroupLayout(groups, new BitSet());
        this.accumulatorId = accumulatorId;
        this.accumulator = layout.positionOf(accumulatorId);
    }

    /** What the groups' partial aggregates of one epoch add and retract. */
    public List<Change> changes(List<PartialAggregate> partials) {
        var changes = new ArrayList<Change>();
        for (PartialAggregate partial : partials) {
            if (partial instanceof GroupPartial group && group.touches(accumulator)) {
                ValueCounts values = group.values(accumulator);
                for (int index = 0; index < values.size(); index++) {
                    Object[] row = row(group.key(), values.value(index));
                    long count = values.count(index);
                    changes.add(new Change(null, count < 0 ? row : null, count < 0 ? null : row, Math.abs(count)));
                }
            }
        }
        return changes;
    }

    /**
     * Lists the values in no order. A row may come more than once, with counts of either sign, whose sum is its own.
     *
     * @param overflowSpaces gives the space of each MINIMUM and MAXIMUM accumulator, by its id
     */
    public RowScan scan(StateReader state, IntUnaryOperator overflowSpaces) {
        return new Scan(state, overflowSpaces.applyAsInt(accumulatorId));
    }

    private Object[] row(byte[] key, Object value) {
        var reader = new ByteReader(key);
        var row = new Object[layout.keyWidth() + 1];
        Arrays.setAll(row, column -> column < layout.keyWidth() ? KeyCodec.read(reader) : value);
        return row;
    }

    /** Gives each group's inline values and those left in its segment, and at the end all of the overflow. */
    private final class Scan implements RowScan {
        private final GroupRecord record = layout.newRecord();
        private final GroupSegments segments;
        private final StateReader.Entries groups;
        private final StateReader.Entries overflow;
        private boolean groupsEnded;
        private byte[] key;
        private SortedValues values = new ValueCounts(false).inOrder();
        private long takenFromSegment;
        private Object[] row;
        private long count;

        Scan(StateReader state, int overflowSpace) {
            segments = new GroupSegments(layout, state, true, true);
            groups = layout.entries(state, Range.ALL, true);
            overflow = state.scan(overflowSpace, Keys.EMPTY, Keys.EMPTY);
        }

        @Override
        public boolean next() {
            while (!values.hasValue()) {
                if (takenFromSegment > 0) {
                    values = segments.values(accumulator, key, takenFromSegment);
                    takenFromSegment = 0;
                } else if (!nextGroup() && !nextOverflowEntry()) {
                    return false;
                }
            }
            row = FedValues.this.row(key, values.value());
            count = values.take();
            return true;
        }

        private boolean nextGroup() {
            groupsEnded = groupsEnded || !groups.next();
            if (!groupsEnded) {
                key = groups.key();
                record.open(groups.value());
                Extremes extremes = record.extremes(accumulator);
                values = extremes.inline().inOrder();
                takenFromSegment = extremes.takenFromSegment();
            }
            return !groupsEnded;
        }

        private boolean nextOverflowEntry() {
            if (!overflow.next()) {
                return false;
            }
            key = overflow.key();
            var found = new ValueCounts(layout.kind(accumulator) == Accumulator.Kind.MAXIMUM);
            var reader = new ByteReader(key, Keys.lengthOf(key, layout.keyWidth()));
            if (reader.hasRemaining()) {
                KeyCodec.skip(reader);
                found.add(RowCodec.read(reader), Counts.of(overflow.value()));
            } else {
                found.addFrom(new ByteReader(overflow.value()));
            }
            values = found.inOrder();
            return true;
        }

        @Override
        public byte[] position() {
            return Keys.EMPTY;
        }

        @Override
        public Object[] row() {
            return row;
        }

        @Override
        public long count() {
            return count;
        }

        @Override
        public void close() {
            groups.close();
            overflow.close();
        }
    }
}
