package dev.shunt.sources.kafka;

import java.util.HashMap;
import java.util.Map;

/** All of the origin's log up to some point of each stream. */
record LogPoints(Map<String, Long> highest) {
    static final LogPoints NONE = new LogPoints(Map.of());

    boolean covers(LogPoint point) {
        return point.number() <= highest.getOrDefault(point.stream(), -1L);
    }

    LogPoints upTo(LogPoint point) {
        var next = new HashMap<>(highest);
        next.put(point.stream(), point.number());
        return new LogPoints(next);
    }
}
