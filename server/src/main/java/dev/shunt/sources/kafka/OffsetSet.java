package dev.shunt.sources.kafka;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/** Some offsets of one partition. {@code edges} are, in order, the first of each range and the one after its last. */
record OffsetSet(List<Long> edges) {
    static final OffsetSet EMPTY = new OffsetSet(List.of());

    static OffsetSet below(long end) {
        return end > 0 ? new OffsetSet(List.of(0L, end)) : EMPTY;
    }

    boolean contains(long offset) {
        int found = Collections.binarySearch(edges, offset);
        return (found >= 0 ? found + 1 : -found - 1) % 2 == 1;
    }

    long firstMissing() {
        return contains(0) ? edges.get(1) : 0;
    }

    /** The one after its last. */
    long end() {
        return edges.isEmpty() ? 0 : edges.getLast();
    }

    long size() {
        long size = 0;
        for (int edge = 0; edge < edges.size(); edge += 2) {
            size += edges.get(edge + 1) - edges.get(edge);
        }
        return size;
    }

    OffsetSet plus(OffsetSet other) {
        return combined(other, offset -> contains(offset) || other.contains(offset));
    }

    OffsetSet minus(OffsetSet other) {
        return combined(other, offset -> contains(offset) && !other.contains(offset));
    }

    private OffsetSet combined(OffsetSet other, LongPredicate has) {
        var result = new ArrayList<Long>();
        Stream.concat(edges.stream(), other.edges.stream()).sorted().forEachOrdered(edge -> {
            if (has.test(edge) != (result.size() % 2 == 1)) {
                result.add(edge);
            }
        });
        return new OffsetSet(result);
    }
}
