package dev.shunt.engine.store;

import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.row.Change;
import dev.shunt.engine.row.Keys;
import dev.shunt.storage.StateReader;
import dev.shunt.value.ByteReader;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.RowCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntBiFunction;

/**
 * Reads a {@link Source.FedValues}. A value's position is the key that it has, or would have, in the overflow, so a
 * scan can stop within a large group.
 */
public final class FedValues {
    private final Store.Groups groups;
    private final int accumulatorId;
    private final int accumulator;

    public FedValues(Store.Groups groups, int accumulatorId) {
        this.groups = groups;
        this.accumulatorId = accumulatorId;
        this.accumulator = Arrays.stream(GroupRecord.ids(groups.accumulators()))
                .boxed()
                .toList()
                .indexOf(accumulatorId);
    }

    /** What the groups' partial aggregates of one epoch add and take away. */
    public List<Change> changes(List<PartialAggregate> partials) {
        var changes = new ArrayList<Change>();
        for (PartialAggregate partial : partials) {
            if (partial instanceof GroupPartial group && group.touches(accumulator)) {
                ValueCounts values = group.values(accumulator);
                List<byte[]> positions = Overflow.keys(group.key(), values, 0);
                for (int i = 0; i < values.size(); i++) {
                    Object[] row = row(positions.get(i));
                    long count = values.count(i);
                    changes.add(Change.at(
                            positions.get(i), count < 0 ? row : null, count < 0 ? null : row, Math.abs(count)));
                }
            }
        }
        return changes;
    }

    /** {@code overflowSpaces} takes a store and the id of one of its accumulators. */
    public StoreReader layout(ToIntBiFunction<StoreId, Integer> overflowSpaces) {
        int overflowSpace = overflowSpaces.applyAsInt(groups.id(), accumulatorId);
        return (state, range) -> new Scan(state, overflowSpace, range);
    }

    private Object[] row(byte[] position) {
        var reader = new ByteReader(position);
        var row = new Object[groups.keyWidth() + 1];
        for (int column = 0; column < groups.keyWidth(); column++) {
            row[column] = KeyCodec.read(reader);
        }
        KeyCodec.skip(reader);
        row[groups.keyWidth()] = RowCodec.read(reader);
        return row;
    }

    private byte[] groupAt(byte[] position) {
        var reader = new ByteReader(position);
        for (int column = 0; column < groups.keyWidth() && reader.hasRemaining(); column++) {
            KeyCodec.skip(reader);
        }
        return Arrays.copyOf(position, reader.position());
    }

    /** Merges the values in the groups' records and packs with those that have entries of their own. */
    private final class Scan extends LimitedScan {
        private final StateReader state;
        private final int overflowSpace;
        private final Range range;
        private final StateReader.Entries records;
        private final StateReader.Entries overflow;
        private final GroupRecord record =
                new GroupRecord(GroupRecord.ids(groups.accumulators()), GroupRecord.kinds(groups.accumulators()));
        private List<byte[]> inlinePositions = List.of();
        private byte[] group;
        private ValueCounts inline;
        private int nextInline;
        private boolean overflowHasEntry;
        private byte[] position;
        private long count;

        Scan(StateReader state, int overflowSpace, Range range) {
            super(range.limit());
            this.state = state;
            this.overflowSpace = overflowSpace;
            this.range = range;
            this.records = state.scan(groups.id().number(), Keys.EMPTY, groupAt(range.from()));
            this.overflow = state.scan(overflowSpace, Keys.EMPTY, range.from());
            overflowHasEntry = overflow.next();
        }

        @Override
        public boolean next() {
            while (advance()) {
                if (Arrays.compareUnsigned(position, range.from()) < 0) {
                    continue;
                }
                if (stopsHere()) {
                    return false;
                }
                countEntry();
                if (count > 0) {
                    return true;
                }
            }
            return false;
        }

        private boolean advance() {
            if (isGroupDone() && records.next()) {
                openGroup();
            }
            boolean hasInline = nextInline < inlinePositions.size();
            if (!hasInline && !overflowHasEntry) {
                return false;
            }
            int order = !overflowHasEntry
                    ? -1
                    : !hasInline ? 1 : Arrays.compareUnsigned(inlinePositions.get(nextInline), overflow.key());
            count = 0;
            if (order <= 0) {
                count = inline.size() == 0 ? 0 : inline.count(nextInline);
                position = inlinePositions.get(nextInline++);
            }
            if (order >= 0) {
                position = overflow.key();
                count += Counts.of(overflow.value());
                overflowHasEntry = overflow.next();
            }
            return true;
        }

        private void openGroup() {
            group = records.key();
            record.open(records.value());
            Extremes extremes = record.extremes(accumulator);
            inline = extremes.inline();
            byte[] pack = extremes.overflows() ? takePack() : null;
            if (pack != null) {
                inline.addFrom(new ByteReader(pack));
            }
            // A group with no values still has a position, so that passing over it counts towards the limit.
            inlinePositions = inline.isEmpty() ? List.of(group) : Overflow.keys(group, inline, 0);
            nextInline = 0;
        }

        /** The overflow stands at the group's first entry, unless the scan began within the group. */
        private byte[] takePack() {
            if (!overflowHasEntry || !Arrays.equals(overflow.key(), group)) {
                return Arrays.compareUnsigned(group, range.from()) < 0 ? state.get(overflowSpace, group) : null;
            }
            byte[] pack = overflow.value();
            overflowHasEntry = overflow.next();
            return pack;
        }

        private boolean isGroupDone() {
            return nextInline == inlinePositions.size()
                    && (group == null || !overflowHasEntry || !Keys.startsWith(overflow.key(), group));
        }

        @Override
        public byte[] position() {
            return position;
        }

        @Override
        public Object[] row() {
            return FedValues.this.row(position);
        }

        @Override
        public long count() {
            return count;
        }

        @Override
        public void close() {
            records.close();
            overflow.close();
        }
    }
}
