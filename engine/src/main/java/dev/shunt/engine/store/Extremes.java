package dev.shunt.engine.store;

import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.RowCodec;

/**
 * All the values of one group's MINIMUM or MAXIMUM. The most extreme few lie in the group's own record, so a small
 * group costs no further entry. The rest lie in an {@link Overflow}, and are all less extreme than those few.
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

    boolean overflows() {
        return overflows;
    }

    /** The extreme value, or null if there is none. */
    Object value() {
        return inline.size() == 0 ? null : inline.value(0);
    }

    void apply(ValueCounts delta, Overflow overflow) {
        delta.tidy();
        Object lastInline = overflows ? inline.value(inline.size() - 1) : null;
        int near = overflows ? 0 : delta.size();
        while (near < delta.size() && delta.compare(delta.value(near), lastInline) <= 0) {
            near++;
        }
        inline.addFirst(delta, near);
        inline.tidy();
        if (near < delta.size()) {
            overflow.add(delta, near);
        }
        if (inline.size() > INLINE_VALUES) {
            spill(overflow);
        } else if (inline.size() == 0 && overflows) {
            overflows = overflow.moveTo(inline, INLINE_VALUES);
        }
    }

    private void spill(Overflow overflow) {
        if (overflows) {
            overflow.addUnseen(inline, INLINE_VALUES);
        } else {
            overflow.start(inline, INLINE_VALUES);
        }
        inline.truncate(INLINE_VALUES);
        overflows = true;
    }
}
