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
import java.nio.ByteBuffer;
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
     * @param from a position, or empty for the start
     */
    public RowScan scan(StateReader state, IntUnaryOperator overflowSpaces, byte[] from) {
        return new Scan(state, overflowSpaces.applyAsInt(accumulatorId), from);
    }

    private Object[] row(byte[] key, Object value) {
        var reader = new ByteReader(key);
        var row = new Object[layout.keyWidth() + 1];
        Arrays.setAll(row, column -> column < layout.keyWidth() ? KeyCodec.read(reader) : value);
        return row;
    }

    /** Gives each group's inline values and those left in its segment, and at the end all of the overflow. A position is one byte for which of the two it is in, and the key there. */
    private final class Scan implements RowScan {
        private static final byte IN_GROUPS = 0;
        private static final byte IN_OVERFLOW = 1;

        private final GroupRecord record = layout.newRecord();
        private final GroupSegments segments;
        private final StateReader.Entries groups;
        private final StateReader.Entries overflow;
        private boolean groupsEnded;
        private byte[] key;
        private byte[] position;
        private SortedValues values = new ValueCounts(false).inOrder();
        private long takenFromSegment;
        private Object[] row;
        private long count;

        Scan(StateReader state, int overflowSpace, byte[] from) {
            groupsEnded = from.length > 0 && from[0] == IN_OVERFLOW;
            byte[] firstKey = Arrays.copyOfRange(from, Math.min(1, from.length), from.length);
            segments = new GroupSegments(layout, state, true, true);
            groups = layout.entries(state, groupsEnded ? Range.ALL : Range.within(Keys.EMPTY, firstKey), true);
            overflow = state.scan(overflowSpace, Keys.EMPTY, groupsEnded ? firstKey : Keys.EMPTY);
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
                turnTo(IN_GROUPS, groups.key());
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
            turnTo(IN_OVERFLOW, overflow.key());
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

        private void turnTo(byte part, byte[] next) {
            key = next;
            position = ByteBuffer.allocate(1 + next.length).put(part).put(next).array();
        }

        @Override
        public byte[] position() {
            return position;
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
