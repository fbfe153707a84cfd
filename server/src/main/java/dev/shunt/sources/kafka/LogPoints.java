package dev.shunt.sources.kafka;

import dev.shunt.value.Since;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * All of the origin's log up to some point of each stream, but for some gaps. Those are for MySQL's Group Replication, in which each
 * member numbers its commits from a block of its own: 19, then 1000001 on another primary, and then 20.
 */
record LogPoints(Map<String, Long> highest, @Since(5) Optional<List<Gap>> gaps) {
    static final LogPoints NONE = new LogPoints(Map.of(), Optional.empty());

    /** A group has at most nine members. */
    private static final int MOST_GAPS = 16;

    /** The numbers between two, which were leapt over and may yet come. */
    record Gap(String stream, long after, long before) {
        boolean holds(LogPoint point) {
            return stream.equals(point.stream()) && after < point.number() && point.number() < before;
        }

        boolean overlaps(Gap other) {
            return stream.equals(other.stream) && Math.max(after, other.after) + 1 < Math.min(before, other.before);
        }
    }

    LogPoints {
        gaps = Objects.requireNonNullElse(gaps, Optional.<List<Gap>>empty()).filter(some -> !some.isEmpty());
    }

    private List<Gap> allGaps() {
        return gaps.orElse(List.of());
    }

    boolean covers(LogPoint point) {
        return reaches(point) && !hasGapAt(point);
    }

    /** Whether it is at most the highest of its stream. */
    boolean reaches(LogPoint point) {
        return point.number() <= highest.getOrDefault(point.stream(), -1L);
    }

    boolean hasGapAt(LogPoint point) {
        return allGaps().stream().anyMatch(gap -> gap.holds(point));
    }

    boolean hasGapIn(Gap other) {
        return allGaps().stream().anyMatch(other::overlaps);
    }

    /** With this point, and those just before it. A far leap leaves a gap. */
    LogPoints upTo(LogPoint point) {
        var next = new HashMap<>(highest);
        var open = new ArrayList<>(allGaps());
        long previous = highest.getOrDefault(point.stream(), 0L);
        for (Gap gap : allGaps()) {
            if (gap.holds(point)) {
                open.set(open.indexOf(gap), new Gap(gap.stream, point.number(), gap.before));
                previous = gap.after;
            }
        }
        if (!hasGapAt(point)) {
            next.put(point.stream(), point.number());
            open.removeIf(gap -> gap.stream.equals(point.stream()) && gap.after >= point.number());
        }
        if (point.number() - previous > LogPoint.FAR) {
            open.add(new Gap(point.stream(), previous, point.number()));
        }
        open.sort(Comparator.comparingLong(gap -> gap.after - gap.before));
        return new LogPoints(next, Optional.of(open.stream().limit(MOST_GAPS).toList()));
    }

    LogPoints keepingGaps(Predicate<Gap> stays) {
        return new LogPoints(
                highest, Optional.of(allGaps().stream().filter(stays).toList()));
    }
}
