package dev.shunt.engine.store;

import dev.shunt.storage.ShardState;
import dev.shunt.storage.StateReader;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.RowCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The values of one group's MINIMUM or MAXIMUM that its record has no room for. They are the sum of two parts.
 *
 * <p>The <em>pack</em> is one entry under the group's own key, with the values that overflowed first. One epoch may
 * give a group many values, and nearly all of them then cost a few bytes there and not an entry. A group whose values
 * came from a build has its segment in the place of a pack. Later changes never
 * touch it: each value has an entry of its own, whose count is negative if it retracts from the pack.
 */
final class Overflow {
    /** Bounds the work of a refill, which reads and writes the whole pack. */
    static final int MOST_PACKED_VALUES = 4096;

    private final ShardState state;
    private final int space;
    private final byte[] group;

    Overflow(ShardState state, int space, byte[] group) {
        this.state = state;
        this.space = space;
        this.group = group;
    }

    /** Makes an empty overflow hold the values from {@code first} on. */
    void start(ValueCounts values, int first) {
        int end = Math.min(values.size(), first + MOST_PACKED_VALUES);
        writePack(values, first, end);
        addUnseen(values, end);
    }

    /** Adds the values from {@code first} on, which it is known not to hold. */
    void addUnseen(ValueCounts values, int first) {
        List<byte[]> keys = keys(group, values, first);
        for (int index = 0; index < keys.size(); index++) {
            Counts.store(state, space, keys.get(index), values.count(first + index));
        }
    }

    /** Adds the values from {@code first} on. */
    void add(ValueCounts values, int first) {
        List<byte[]> keys = keys(group, values, first);
        byte[][] stored = state.getAll(space, keys);
        for (int index = 0; index < stored.length; index++) {
            long count = Math.addExact(Counts.of(stored[index]), values.count(first + index));
            Counts.store(state, space, keys.get(index), count);
        }
    }

    /** {@code sortedValues} is how many of the pack's or the segment's were taken. */
    record Moved(int sortedValues, boolean anyLeft) {}

    /** Moves the most extreme values to an empty multiset until it has so many, and returns whether any is left. */
    boolean moveTo(ValueCounts target, int wanted) {
        byte[] stored = state.get(space, group);
        ValueCounts pack = stored == null
                ? new ValueCounts(target.greatestFirst())
                : ValueCounts.read(new ByteReader(stored), target.greatestFirst());
        Moved moved = moveTo(target, wanted, pack.inOrder());
        if (moved.sortedValues > 0) {
            writePack(pack, moved.sortedValues, pack.size());
        }
        return moved.anyLeft;
    }

    /** The same, given the values of the pack or of the segment. */
    Moved moveTo(ValueCounts target, int wanted, SortedValues sorted) {
        List<byte[]> moved = new ArrayList<>();
        int taken = 0;
        boolean hasEntry;
        try (StateReader.Entries entries = state.scan(space, group, Arrays.copyOf(group, group.length + 1))) {
            hasEntry = entries.next();
            while (target.size() < wanted && (hasEntry || sorted.hasValue())) {
                Object single = hasEntry ? valueAt(entries.key()) : null;
                int order = !hasEntry ? -1 : !sorted.hasValue() ? 1 : target.compare(sorted.value(), single);
                Object value = order <= 0 ? sorted.value() : single;
                long count = order <= 0 ? sorted.take() : 0;
                taken += order <= 0 ? 1 : 0;
                if (order >= 0) {
                    count = Math.addExact(count, Counts.of(entries.value()));
                    moved.add(entries.key());
                    hasEntry = entries.next();
                }
                if (count != 0) {
                    target.add(value, count);
                }
            }
        }
        moved.forEach(key -> state.delete(space, key));
        return new Moved(taken, hasEntry || sorted.hasValue());
    }

    private void writePack(ValueCounts values, int first, int end) {
        if (first == end) {
            state.delete(space, group);
        } else {
            ByteWriter writer = new ByteWriter();
            values.writeTo(writer, first, end);
            state.put(space, group, writer.toByteArray());
        }
    }

    private Object valueAt(byte[] key) {
        ByteReader reader = new ByteReader(key, group.length);
        KeyCodec.skip(reader);
        return RowCodec.read(reader);
    }

    /** The keys of the entries that the values from {@code first} on would have. The most extreme comes first. */
    private static List<byte[]> keys(byte[] group, ValueCounts values, int first) {
        List<byte[]> keys = new ArrayList<>(values.size() - first);
        ByteWriter writer = new ByteWriter();
        for (int index = first; index < values.size(); index++) {
            writer.reset();
            writer.writeBytes(group);
            KeyCodec.write(writer, values.value(index), values.greatestFirst(), false);
            RowCodec.write(writer, values.value(index));
            keys.add(writer.toByteArray());
        }
        return keys;
    }
}
