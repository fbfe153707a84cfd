package dev.shunt.sinks;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Where a topic's partitions must end if they have all that a sink has written. A restored broker's do not, nor an unclean leader's. */
final class PartitionEnds {
    /** A note may take 4 kB, so the ends of more partitions are added up. */
    private static final int MOST_IN_A_NOTE = 200;

    private final Map<Integer, Long> ends;
    private volatile boolean hasGoneBack;

    PartitionEnds(Map<Integer, Long> atTheStart) {
        ends = new ConcurrentHashMap<>(atTheStart);
    }

    /** Safe from the producer's thread. The marker that ends the transaction takes an offset too. */
    void written(int partition, long offset) {
        Long before = ends.put(partition, offset + 2);
        if (before != null && offset < before - 1) {
            hasGoneBack = true;
        }
    }

    /** @param mayLackMarkers whether a transaction is open, or has only just ended */
    boolean areBeyond(Map<Integer, Long> actual, boolean mayLackMarkers) {
        return hasGoneBack
                || ends.entrySet().stream()
                        .anyMatch(end ->
                                actual.getOrDefault(end.getKey(), 0L) < end.getValue() - (mayLackMarkers ? 1 : 0));
    }

    List<Long> forANote() {
        var sums = new long[Math.min(ends.size(), MOST_IN_A_NOTE)];
        ends.forEach((partition, end) -> sums[partition % sums.length] += end);
        return LongStream.of(sums).boxed().toList();
    }

    boolean areShortOf(List<Long> noted) {
        List<Long> own = forANote();
        return own.size() < noted.size()
                || IntStream.range(0, noted.size()).anyMatch(at -> own.get(at) < noted.get(at));
    }
}
