package dev.shunt.replica;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * How often a shard's leader looks blocks up in each of its files. All replicas have the same files.
 *
 * @param counts the leader's, at that time
 */
record FileUse(Duration at, Map<String, Long> counts, Map<String, Double> perSecond) {
    /** A pause in the traffic does not make a file unused. */
    private static final Duration HALF_LIFE = Duration.ofSeconds(20);

    static FileUse first(Duration at, Map<String, Long> counts) {
        return new FileUse(at, counts, Map.of());
    }

    /** A count that has fallen is that of another leader. */
    FileUse then(Duration now, Map<String, Long> later) {
        double seconds = Math.max(1, now.minus(at).toMillis()) / 1e3;
        double kept = Math.pow(0.5, seconds / HALF_LIFE.toSeconds());
        var rates = new HashMap<String, Double>();
        perSecond.forEach((file, rate) -> rates.put(file, kept * rate));
        later.forEach((file, count) -> {
            long before = counts.getOrDefault(file, 0L);
            rates.merge(file, (count < before ? count : count - before) / seconds, Math::max);
        });
        rates.values().removeIf(rate -> rate < 0.01);
        return new FileUse(now, later, rates);
    }

    double of(String file) {
        return perSecond.getOrDefault(file, 0.0);
    }
}
