package dev.shunt.sources.kafka;

import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The ends that Debezium has announced, each with the number of changes that it sent to each topic, and how many of those have
 * come. They show when one partition has stalled, while the others and the end have got through.
 *
 * <p>A stall has no bound, so time alone ends no wait. The topics must show that the changes will not come: by a later transaction
 * in each partition, or by records that Kafka has removed.
 */
final class AnnouncedEnds {
    /** Twice as long as a producer waits for a broker before it tries another. */
    static final Duration PATIENCE = Duration.ofMinutes(1);

    /** How far the times of records in different partitions may be from the order in which they were sent. */
    static final Duration SKEW = Duration.ofSeconds(1);

    static final int MOST_KEPT = 1 << 15;
    static final int MOST_COUNTED = 2 * MOST_KEPT;

    private record Begin(String transaction, long millis) {}

    /** Ends are numbered in the order in which they were sent. No change was sent before {@code sinceMillis}. */
    record End(long number, Map<String, Long> changes, long sinceMillis, long millis) {}

    /** No later transaction has lost its end or its counts. */
    record Forgotten(long upToMillis, long upToNumber) {}

    private final SequencedMap<String, End> ends = new LinkedHashMap<>();
    /** Also of those that have landed, as a connector that restarts may send a part of one again. */
    private final Map<String, ArrivedChanges> arrived = new HashMap<>();
    /** By connector, when it last announced anything. */
    private final Map<String, Long> lastBoundaryMillis = new HashMap<>();

    /** By connector, the transaction that it began last, and when it first did. */
    private final Map<String, Begin> lastBegun = new HashMap<>();

    private final Map<String, Long> lastEndMillis = new HashMap<>();
    /** By topic, a time after which nothing was sent that Kafka has removed. */
    private final Map<String, Long> removedUpToMillis = new HashMap<>();

    /** Counted transactions that have not landed, and of which it has been forgotten where they lie. */
    private final Set<String> displaced = new HashSet<>();

    private final Stall stall = new Stall();

    private Set<String> connectors = Set.of();
    /** A transaction that was sent by then may have an end that is not among these. */
    private long forgottenUpToMillis;
    /** One that had begun by then may have changes that are no longer counted. */
    private long uncountedUpToMillis = Long.MIN_VALUE;

    private long forgottenUpToNumber;
    private long added;
    private Set<String> awaited = Set.of();
    private Optional<String> overdue = Optional.empty();

    /** Those whose ends are being read. */
    void follow(Set<String> readable) {
        connectors = readable;
    }

    Set<String> connectors() {
        return connectors;
    }

    /** A connector that restarts within a transaction begins it again, and may send only the rest. */
    void begin(String connector, String id, long millis) {
        Begin first = lastBegun.merge(
                connector,
                new Begin(nameOf(connector, id), millis),
                (earlier, later) -> earlier.transaction.equals(later.transaction) ? earlier : later);
        lastBoundaryMillis.put(connector, first.millis);
    }

    /** The connector of PostgreSQL adds a place in the log to the id. */
    static String nameOf(String connector, String id) {
        return connector + " " + (id.matches("\\d+:\\d+") ? id.substring(0, id.indexOf(':')) : id);
    }

    /** {@code changes} has only the source's own topics. */
    void add(String connector, String id, Map<String, Long> changes, long millis) {
        String name = nameOf(connector, id);
        long since = lastBoundaryMillis.getOrDefault(connector, forgottenUpToMillis);
        // One that is sent again after a restart is no later for that.
        End earliest = ends.containsKey(name) ? ends.get(name) : new End(++added, changes, since, millis);
        ends.putLast(name, new End(earliest.number, changes, earliest.sinceMillis, earliest.millis));
        lastBoundaryMillis.put(connector, millis);
        lastEndMillis.merge(connector, earliest.millis, Math::max);
        if (ends.size() > MOST_KEPT) {
            evictEnd();
        }
    }

    /** {@code order} is as for {@link ArrivedChanges#add}. */
    void count(String transaction, String topic, OptionalLong order, long sentMillis) {
        arrived.computeIfAbsent(transaction, _ -> new ArrivedChanges()).add(topic, order, sentMillis);
        if (arrived.size() > MOST_COUNTED) {
            evictCounts();
        }
    }

    /** The transaction at which a partition has stalled is never forgotten. */
    private void evictEnd() {
        Map.Entry<String, End> eldest = ends.pollFirstEntry();
        if (stall.isOf(eldest.getKey())) {
            stall.overflow();
            ends.putLast(eldest.getKey(), eldest.getValue());
            eldest = ends.pollFirstEntry();
        }
        forgottenUpToMillis = Math.max(forgottenUpToMillis, eldest.getValue().millis);
        forgottenUpToNumber = Math.max(forgottenUpToNumber, eldest.getValue().number);
    }

    /** By age, as in a backlog a quiet partition's newest changes are read before a busy one's oldest. */
    private void evictCounts() {
        List<String> oldest = arrived.entrySet().stream()
                .sorted(Comparator.comparingLong(counted -> counted.getValue().lastMillis()))
                .limit(MOST_COUNTED / 4)
                .map(Map.Entry::getKey)
                .toList();
        for (String transaction : oldest) {
            if (stall.isOf(transaction)) {
                stall.overflow();
            } else {
                uncountedUpToMillis = Math.max(
                        uncountedUpToMillis, arrived.remove(transaction).lastMillis());
                displaced.remove(transaction);
            }
        }
    }

    /** Says that ends which were sent by then have been left out, before those that are added next. */
    void forgetUpTo(long millis) {
        forgottenUpToMillis = Math.max(forgottenUpToMillis, millis);
        forgottenUpToNumber = added;
    }

    /** Says that an end has been read again. A change that was stamped long after it would otherwise wait for one. */
    void recall(String transaction) {
        Optional.ofNullable(arrived.get(transaction)).ifPresent(ArrivedChanges::noteEnd);
    }

    Forgotten forgotten() {
        long millis = Math.max(forgottenUpToMillis, uncountedUpToMillis);
        long number = forgottenUpToNumber;
        for (End end : ends.values()) {
            if (end.sinceMillis <= uncountedUpToMillis) {
                millis = Math.max(millis, end.millis);
                number = Math.max(number, end.number);
            }
        }
        return new Forgotten(millis, number);
    }

    /** Retention or compaction has removed records of the topic that were sent by then. */
    void noteRemoval(String topic, long upToMillis) {
        removedUpToMillis.merge(topic, upToMillis, Math::max);
    }

    /** Whether Kafka may have removed changes of this transaction from the topic. */
    boolean mayHaveLost(String topic, End end) {
        return end.sinceMillis <= removedUpToMillis.getOrDefault(topic, Long.MIN_VALUE);
    }

    /** Says that it has been forgotten where some changes of the transaction lie, so that they cannot be left out of a cut. */
    void displace(String transaction) {
        stall.overflow();
        if (arrived.containsKey(transaction)) {
            displaced.add(transaction);
        }
    }

    Stall stall() {
        return stall;
    }

    /** Says that a cut has been made. */
    void drain() {
        stall.drain();
        displaced.clear();
    }

    /** It is for a transaction whose end has just been added. */
    End endOf(String transaction) {
        return ends.get(transaction);
    }

    /** When the last change was sent of the oldest of these that have been counted. */
    long oldestMillisAmong(Collection<String> transactions) {
        return transactions.stream()
                .filter(arrived::containsKey)
                .mapToLong(name -> arrived.get(name).lastMillis())
                .min()
                .orElse(Long.MAX_VALUE);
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
    Set<String> incomplete(Collection<String> transactions, Map<String, Long> reached, long nowMillis) {
        Set<String> counted = Stream.concat(transactions.stream(), displaced.stream())
                .filter(arrived::containsKey)
                .collect(Collectors.toSet());
        if (counted.stream().anyMatch(this::isForgotten)) {
            stall.overflow();
        }
        awaited = counted.stream()
                .filter(name -> !isForgotten(name) && lacksAnything(name, reached, nowMillis))
                .collect(Collectors.toSet());
        stall.update(
                awaited.stream()
                        .collect(Collectors.toMap(
                                name -> name, name -> arrived.get(name).lastMillis())),
                awaited.stream().anyMatch(displaced::contains),
                nowMillis);
        overdue = stall.oldest()
                .filter(name -> stall.hasLasted(nowMillis) && isOverdue(name, nowMillis))
                .map(name -> describeLack(name, topicsOwing(name)));
        return awaited;
    }

    /** One that no topic owes anything lacks its end. */
    static String describeLack(String transaction, List<String> topics) {
        return "Debezium's transaction %s lacks %s"
                .formatted(transaction, topics.isEmpty() ? "its end" : "changes in " + String.join(", ", topics));
    }

    /** For each topic that owes changes, a time before which none of them was sent. */
    Map<String, Long> owedSince(long nowMillis) {
        var since = new HashMap<String, Long>();
        for (String name : awaited) {
            // A long wait is worth a look further back, in case the times are those of brokers that disagree.
            Duration margin = isOverdue(name, nowMillis) ? PATIENCE : SKEW;
            topicsOwing(name)
                    .forEach(topic ->
                            since.merge(topic, Math.max(0, ends.get(name).sinceMillis - margin.toMillis()), Math::min));
        }
        return since;
    }

    /** Names a transaction that has been awaited for longer than a producer usually stalls, and what it lacks. */
    Optional<String> overdue() {
        return overdue;
    }

    private boolean isForgotten(String transaction) {
        End end = ends.get(transaction);
        return !stall.isOf(transaction)
                && (end == null
                        ? arrived.get(transaction).lastMillis() <= forgottenUpToMillis
                        : end.sinceMillis <= uncountedUpToMillis);
    }

    private boolean lacksAnything(String transaction, Map<String, Long> reached, long nowMillis) {
        End end = ends.get(transaction);
        long lastMillis = arrived.get(transaction).lastMillis();
        if (end == null) {
            // Ends come in order, so one that was sent well after its last change has overtaken its own.
            return !arrived.get(transaction).hasEnded()
                    && connectors.stream()
                            .filter(connector -> transaction.startsWith(connector + " "))
                            .anyMatch(connector ->
                                    lastEndMillis.getOrDefault(connector, 0L) <= lastMillis + SKEW.toMillis());
        }
        return topicsOwing(transaction).stream()
                .filter(topic -> reached.getOrDefault(topic, 0L) <= end.number)
                .anyMatch(topic -> !isOverdue(transaction, nowMillis) || !mayHaveLost(topic, end));
    }

    private List<String> topicsOwing(String transaction) {
        if (!ends.containsKey(transaction)) {
            return List.of();
        }
        ArrivedChanges come = arrived.get(transaction);
        return ends.get(transaction).changes.entrySet().stream()
                .filter(sent -> come.countIn(sent.getKey()) < sent.getValue())
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
    }

    private boolean isOverdue(String transaction, long nowMillis) {
        return nowMillis - arrived.get(transaction).lastMillis() > PATIENCE.toMillis();
    }
}
