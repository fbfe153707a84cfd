package dev.shunt.operator.join;

import dev.shunt.batch.Positions;
import dev.shunt.expression.Spans;
import java.util.Arrays;

/** The points that some rows' {@link Spans} cover, as stretches that ascend and do not overlap. */
final class SpanStretches {
    private final long[] starts;
    private final long[] ends;
    private int size;

    /** None of the spans may be NULL. */
    SpanStretches(long[] spans) {
        starts = new long[spans.length];
        ends = new long[spans.length];
        Arrays.setAll(starts, index -> Spans.start(spans[index]));
        Arrays.setAll(ends, index -> Spans.end(spans[index]));
        // Sorted apart, they still show every gap: where so many have ended as have started.
        Arrays.sort(starts);
        Arrays.sort(ends);
        for (int index = 0; index < spans.length; index++) {
            if (size == 0 || starts[index] > ends[size - 1]) {
                starts[size++] = starts[index];
            }
            ends[size - 1] = ends[index];
        }
    }

    /** The least span from this one on that meets a stretch, or else {@link SpanColumns#NONE}. */
    long firstMeetingFrom(long span) {
        if (size == 0 || span == SpanColumns.NONE) {
            return SpanColumns.NONE;
        }
        int spanClass = Spans.classOf(span);
        int stretch = Positions.first(0, size, each -> ends[each] >= Spans.start(span));
        return stretch < size
                ? Math.max(span, Spans.firstReaching(spanClass, starts[stretch]))
                : Spans.firstReaching(spanClass + 1, starts[0]);
    }
}
