package dev.shunt.engine.store;

import dev.shunt.storage.ShardState;
import dev.shunt.storage.StateReader;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.RowCodec;
import java.util.ArrayList;
import java.util.List;

/**
 * All the values of one group's MINIMUM or MAXIMUM. The most extreme few lie in the group's own record, so a small
 * group costs no further entry. The rest overflow into a space of their own, and are all less extreme than those few.
 */
final class Extremes {
    static final int INLINE_VALUES = 12;

    private final ValueCounts inline;
    private boolean overflows;

    Extremes(boolean greatestFirst) {
        this.inline = new ValueCounts(greatestFirst);
    }

    Extremes(ByteReader reader, boolean greatestFirst) {
        this.overflows = reader.readByte() != 0;
        this.inline = ValueCounts.read(reader, greatestFirst);
    }

    void writeTo(ByteWriter writer) {
        writer.writeByte(overflows ? 1 : 0);
        inline.writeTo(writer);
    }

    /** The extreme value of what {@link #writeTo} wrote, without decoding the others. */
    static Object readValue(ByteReader reader) {
        reader.readByte();
        reader.readVarLong();
        return RowCodec.read(reader);
    }

    ValueCounts inline() {
        return inline;
    }

    /** The extreme value, or null if there is none. */
    Object value() {
        return inline.size() == 0 ? null : inline.value(0);
    }

    void apply(ValueCounts delta, ShardState state, int space, byte[] group) {
        delta.tidy();
        Object lastInline = overflows ? inline.value(inline.size() - 1) : null;
        int near = 0;
        while (near < delta.size() && (lastInline == null || delta.compare(delta.value(near), lastInline) <= 0)) {
            inline.add(delta.value(near), delta.count(near));
            near++;
        }
        inline.tidy();
        if (near < delta.size()) {
            List<byte[]> keys = overflowKeys(group, delta, near);
            byte[][] stored = state.getAll(space, keys);
            for (int index = 0; index < stored.length; index++) {
                Counts.store(state, space, keys.get(index), Counts.of(stored[index]) + delta.count(near + index));
            }
        }
        if (inline.size() > INLINE_VALUES) {
            spill(state, space, group);
        } else if (inline.size() == 0 && overflows) {
            refill(state, space, group);
        }
    }

    private void spill(ShardState state, int space, byte[] group) {
        List<byte[]> keys = overflowKeys(group, inline, INLINE_VALUES);
        for (int index = 0; index < keys.size(); index++) {
            Counts.store(state, space, keys.get(index), inline.count(INLINE_VALUES + index));
        }
        inline.truncate(INLINE_VALUES);
        overflows = true;
    }

    private void refill(ShardState state, int space, byte[] group) {
        List<byte[]> moved = new ArrayList<>();
        try (StateReader.Entries entries = state.scan(space, group, group)) {
            while (moved.size() < INLINE_VALUES && entries.next()) {
                byte[] key = entries.key();
                ByteReader reader = new ByteReader(key, group.length);
                KeyCodec.skip(reader);
                inline.add(RowCodec.read(reader), Counts.of(entries.value()));
                moved.add(key);
            }
        }
        moved.forEach(key -> state.delete(space, key));
        overflows = moved.size() == INLINE_VALUES;
    }

    static List<byte[]> overflowKeys(byte[] group, ValueCounts values, int first) {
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
