package dev.shunt.sources.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ends that Debezium has announced, each with the number of changes that it sent to each topic. They show when one partition
 * has stalled, while the others and the end have got through.
 *
 * <p>The changes may also never come, if something filters them out on the way. Only a later transaction in each partition tells
 * that from a stall. So the wait is bounded, and after one in vain there is no other for a while.
 */
final class AnnouncedEnds {
    /** Twice as long as a producer waits for a broker before it tries another. */
    static final Duration PATIENCE = Duration.ofMinutes(1);

    static final Duration DISTRUST = Duration.ofHours(1);
    static final int MOST_KEPT = 1 << 15;

    private static final Logger LOG = LoggerFactory.getLogger(AnnouncedEnds.class);

    /** What has come of a transaction: its changes by topic, and when the last was sent. */
    record Arrived(Map<String, Long> changes, long lastMillis) {
        Arrived and(Arrived other) {
            var both = new HashMap<>(changes);
            other.changes.forEach((topic, count) -> both.merge(topic, count, Long::sum));
            return new Arrived(both, Math.max(lastMillis, other.lastMillis));
        }
    }

    /** Ends are numbered in the order in which they were sent. */
    private record End(long number, Map<String, Long> changes, long millis) {
        End uncounted() {
            return new End(number, Map.of(), millis);
        }
    }

    private final SequencedMap<String, End> ends = new LinkedHashMap<>();
    private Set<String> connectors = Set.of();
    private Set<String> awaited = Set.of();
    /** A transaction that was sent by then may have an end that is not among these. */
    private long forgottenUpToMillis;

    private long distrustedUntilMillis;
    private long added;

    /** Those whose ends are being read. */
    void follow(Set<String> readable) {
        connectors = readable;
    }

    /** {@code changes} has only the source's own topics. The connector of PostgreSQL adds a place in the log to the id. */
    void add(String connector, String id, Map<String, Long> changes, long millis) {
        String name = connector + " " + (id.matches("\\d+:\\d+") ? id.substring(0, id.indexOf(':')) : id);
        // One that is sent again after a restart is no later for that.
        ends.putLast(name, new End(ends.containsKey(name) ? numberOf(name) : ++added, changes, millis));
        if (ends.size() > MOST_KEPT) {
            forgetUpTo(ends.pollFirstEntry().getValue().millis);
        }
    }

    void forgetUpTo(long millis) {
        forgottenUpToMillis = Math.max(forgottenUpToMillis, millis);
    }

    /** For one of which some changes have come that will not be counted. */
    void forgetCountsOf(String transaction) {
        ends.computeIfPresent(transaction, (_, end) -> end.uncounted());
    }

    /** False if there are none yet. */
    boolean forgetCounts() {
        ends.replaceAll((_, end) -> end.uncounted());
        return !ends.isEmpty();
    }

    /** Its place among those that have ended, from 1 on, or 0 if its end is not known. */
    long numberOf(String transaction) {
        return ends.containsKey(transaction) ? ends.get(transaction).number : 0;
    }

    /**
     * Those of the transactions that must wait for their end, or for changes that it has counted.
     *
     * @param reached by topic, the {@linkplain #numberOf number} of a transaction that all its partitions have come to
     */
    Set<String> incomplete(Map<String, Arrived> transactions, Map<String, Long> reached, long nowMillis) {
        Set<String> lacking = transactions.keySet().stream()
                .filter(name ->
                        nowMillis >= distrustedUntilMillis && lacksAnything(name, transactions.get(name), reached))
                .collect(Collectors.toCollection(HashSet::new));
        Set<String> overdue = lacking.stream()
                .filter(name -> nowMillis - transactions.get(name).lastMillis > PATIENCE.toMillis())
                .collect(Collectors.toSet());
        lacking.removeAll(overdue);
        overdue.stream().filter(awaited::contains).findAny().ifPresent(name -> {
            LOG.warn(
                    "Debezium's transaction {} still lacks its end or some changes; taking them to be filtered out",
                    name);
            distrustedUntilMillis = nowMillis + DISTRUST.toMillis();
            lacking.clear();
        });
        awaited = Set.copyOf(lacking);
        return awaited;
    }

    private boolean lacksAnything(String transaction, Arrived arrived, Map<String, Long> reached) {
        End end = ends.get(transaction);
        if (end == null) {
            return arrived.lastMillis > forgottenUpToMillis
                    && connectors.stream().anyMatch(connector -> transaction.startsWith(connector + " "));
        }
        return end.changes.entrySet().stream()
                .filter(sent -> reached.getOrDefault(sent.getKey(), 0L) <= end.number)
                .anyMatch(sent -> arrived.changes.getOrDefault(sent.getKey(), 0L) < sent.getValue());
    }
}
