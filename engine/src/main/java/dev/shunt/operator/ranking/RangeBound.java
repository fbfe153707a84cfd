package dev.shunt.operator.ranking;

import dev.shunt.algebra.Frame;
import dev.shunt.algebra.SortKey;
import dev.shunt.algebra.window.FrameBounds;
import dev.shunt.value.Gregorian;
import dev.shunt.value.Interval;
import dev.shunt.value.LongForm;
import dev.shunt.value.vector.Vector;
import java.util.ArrayList;
import java.util.List;

/** One end of a frame such as {@code RANGE 10 PRECEDING}. It compares longs where the offset is a fixed number of those. */
final class RangeBound {
    /** Sums of smaller numbers cannot overflow. */
    private static final long LARGEST = 1L << 61;

    private final Frame frame;
    private final boolean isEnd;
    private final SortKey key;
    private final Vector values;

    /** Negative if longs do not serve. */
    private final long offset;

    /** @param values those of the key, for each place */
    RangeBound(Frame frame, boolean isEnd, SortKey key, Vector values) {
        this.frame = frame;
        this.isEnd = isEnd;
        this.key = key;
        this.values = values;
        offset = values instanceof Vector.Longs longs ? offsetIn(longs.form(), bound().offset()) : -1;
    }

    private Frame.Bound bound() {
        return isEnd ? frame.end() : frame.start();
    }

    private static long offsetIn(LongForm form, Object offset) {
        if (offset instanceof Interval span && span.months() == 0 && Math.abs((long) span.days()) < 1_000_000) {
            return form == LongForm.TIMESTAMP && span.micros() >= 0
                    ? span.days() * Gregorian.MICROS_PER_DAY + span.micros()
                    : form == LongForm.DATE && span.micros() == 0 ? span.days() : -1;
        }
        return form == LongForm.INTEGER && offset instanceof Long integer ? integer : -1;
    }

    /** Sets {@code found} for the places of one partition. */
    void find(int first, int end, int[] found) {
        if (offset < 0 || offset > LARGEST || !areOrdinary(first, end)) {
            findExactly(first, end, found);
            return;
        }
        long[] longs = ((Vector.Longs) values).values();
        long sign = key.descending() ? -1 : 1;
        long distance = (bound().side() == Frame.Side.PRECEDING ? -offset : offset) + (isEnd ? 1 : 0);
        for (int place = first, next = first; place < end; place++) {
            while (next < end && sign * longs[next] < sign * longs[place] + distance) {
                next++;
            }
            found[place] = next;
        }
    }

    /** NULLs and extremes lie at the ends. */
    private boolean areOrdinary(int first, int end) {
        return first == end || (isOrdinary(first) && isOrdinary(end - 1));
    }

    private boolean isOrdinary(int place) {
        long value = ((Vector.Longs) values).values()[place];
        return !values.isNull(place) && value > -LARGEST && value < LARGEST;
    }

    private void findExactly(int first, int end, int[] found) {
        var keys = new ArrayList<Object[]>(end - first);
        for (int place = first; place < end; place++) {
            keys.add(new Object[] {values.get(place)});
        }
        var bounds = new FrameBounds(frame, List.of(key), keys);
        int[] within = isEnd ? bounds.ends() : bounds.starts();
        for (int place = first; place < end; place++) {
            found[place] = first + within[place - first];
        }
    }
}
