package dev.shunt.engine.store;

import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.RowCodec;
import java.util.function.LongFunction;

/**
 * All the values of one group's MINIMUM or MAXIMUM. The most extreme few lie in the group's own record, so a small
 * group costs no further entry. The rest lie in an {@link Overflow}, and perhaps in the segment that a build left, and are all less
 * extreme than those few.
 */
final class Extremes {
    static final int INLINE_VALUES = 12;

    private final ValueCounts inline;
    private boolean overflows;

    /** How many of the group's values have left its segment, or 0 if none is left there. */
    private long takenFromSegment;

    Extremes(boolean greatestFirst) {
        this.inline = new ValueCounts(greatestFirst);
    }

    Extremes(ByteReader reader, boolean greatestFirst) {
        long overflow = reader.readVarLong();
        this.overflows = overflow != 0;
        this.takenFromSegment = Math.max(0, overflow - 1);
        this.inline = ValueCounts.read(reader, greatestFirst);
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarLong(overflows ? 1 + takenFromSegment : 0);
        inline.writeTo(writer);
    }

    /** The extreme value of what {@link #writeTo} wrote, without decoding the others. */
    static Object readValue(ByteReader reader) {
        reader.readVarLong();
        reader.readVarLong();
        return RowCodec.read(reader);
    }

    ValueCounts inline() {
        return inline;
    }

    boolean overflows() {
        return overflows;
    }

    long takenFromSegment() {
        return takenFromSegment;
    }

    /** Makes an empty multiset stand for a group's values in a segment, and moves so many of them inline. */
    void startWith(SortedValues built, int most) {
        while (inline.size() < most && built.hasValue()) {
            inline.add(built.value(), built.take());
        }
        overflows = built.hasValue();
        takenFromSegment = overflows ? most : 0;
    }

    /** The extreme value, or null if there is none. */
    Object value() {
        return inline.size() == 0 ? null : inline.value(0);
    }

    /** {@code segment} gives the group's values there, without the first so many. */
    void apply(ValueCounts delta, Overflow overflow, LongFunction<SortedValues> segment) {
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
        } else if (inline.size() == 0 && takenFromSegment > 0) {
            SortedValues built = segment.apply(takenFromSegment);
            Overflow.Moved moved = overflow.moveTo(inline, INLINE_VALUES, built);
            overflows = moved.anyLeft();
            takenFromSegment = built.hasValue() ? takenFromSegment + moved.sortedValues() : 0;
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
