package dev.shunt.sources.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import dev.shunt.sources.sink.Unreadable;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;

/**
 * Follows the transactions of Debezium's database through the log. Their records name them, but none says that it is the
 * last. So one counts as ended once no partition has had a record of it for a while, unless {@link Boundaries} or
 * {@link AnnouncedEnds} say otherwise.
 */
final class DatabaseTransactions {
    /** What names a transaction in PostgreSQL and Oracle, in MySQL, and in SQL Server. */
    private static final List<String> NAMING_FIELDS = List.of("txId", "gtid", "commit_lsn");

    /** In a backlog, one that so many have followed in its partition has long ended. */
    private static final int MOST_RUNS = 1 << 17;

    private record Run(String transaction, long from, long to, long changes, long lastMillis) {}

    private final Map<String, Documents> documents = new HashMap<>();
    private final Map<TopicPartition, Deque<Run>> runs = new HashMap<>();
    private final Set<String> announcers = new HashSet<>();
    private final AnnouncedEnds ends = new AnnouncedEnds();
    /** By partition, the {@linkplain AnnouncedEnds#numberOf number} of the latest transaction in it that has ended. */
    private final Map<TopicPartition, Long> reached = new HashMap<>();

    private boolean beginsUnevenly;
    private Set<String> incomplete = Set.of();
    private Set<String> begun = Set.of();

    /** The connectors whose records show that they announce where transactions begin and end. */
    Set<String> announcers() {
        return announcers;
    }

    /** As {@link Boundaries#unfinished} gives them. */
    void awaitEndOf(Set<String> transactions) {
        begun = transactions;
    }

    AnnouncedEnds ends() {
        return ends;
    }

    /** Some topics are read from their beginning and others are not, so of earlier transactions only a part will come. */
    void beginUnevenly() {
        beginsUnevenly = true;
    }

    /** Compares what has been added with the ends. It is for a moment at which all partitions have been read equally far. */
    void countChanges(Set<TopicPartition> partitions, long nowMillis) {
        if (beginsUnevenly && ends.forgetCounts()) {
            beginsUnevenly = false;
        }
        var arrived = new HashMap<String, AnnouncedEnds.Arrived>();
        if (!announcers.isEmpty()) {
            runs.forEach((partition, own) -> own.forEach(run -> arrived.merge(
                    run.transaction,
                    new AnnouncedEnds.Arrived(Map.of(partition.topic(), run.changes), run.lastMillis),
                    AnnouncedEnds.Arrived::and)));
            runs.forEach((partition, own) -> noteOrder(partition, own, arrived.keySet()));
        }
        // One that is known to go on may take as long as it likes.
        arrived.keySet().removeIf(this::isBegun);
        incomplete = ends.incomplete(
                arrived,
                partitions.stream()
                        .collect(Collectors.toMap(
                                TopicPartition::topic, partition -> reached.getOrDefault(partition, 0L), Math::min)),
                nowMillis);
    }

    /** Ends come in order, so one that is missing before a later transaction's will not come, and is not {@code awaited}. */
    private void noteOrder(TopicPartition partition, Deque<Run> own, Set<String> awaited) {
        boolean isFollowed = false;
        for (Run run : own.reversed()) {
            long number = ends.numberOf(run.transaction);
            if (number > 0) {
                reached.merge(partition, number, Math::max);
                isFollowed = true;
            } else if (isFollowed) {
                awaited.remove(run.transaction);
            }
        }
    }

    /** Empty for the rows of a snapshot, and for whatever is not a change that names its transaction. */
    Optional<String> transactionOf(String topic, byte[] value) {
        if (value == null || !new String(value, StandardCharsets.ISO_8859_1).contains("\"source\"")) {
            return Optional.empty();
        }
        try {
            JsonNode change = documents
                    .computeIfAbsent(topic, _ -> new Documents())
                    .parse(value)
                    .payload();
            JsonNode source = change.path("source");
            // That of SQL Server announces an end only when the next transaction begins.
            if (change.hasNonNull("transaction") && !source.has("commit_lsn")) {
                announcers.add(source.path("name").asText());
            }
            return NAMING_FIELDS.stream()
                    .filter(field -> source.hasNonNull(field)
                            && !change.path("op").asText().equals("r"))
                    .findFirst()
                    .map(field -> source.path("name").asText() + " "
                            + source.get(field).asText());
        } catch (Unreadable _) {
            return Optional.empty();
        }
    }

    void add(TopicPartition partition, long offset, String transaction) {
        add(partition, offset, transaction, 0);
    }

    void add(TopicPartition partition, long offset, String transaction, long sentMillis) {
        Deque<Run> own = runs.computeIfAbsent(partition, _ -> new ArrayDeque<>());
        boolean goesOn = !own.isEmpty() && own.getLast().transaction.equals(transaction);
        Run before = goesOn ? own.removeLast() : new Run(transaction, offset, offset, 0, 0);
        own.add(new Run(transaction, before.from, offset + 1, before.changes + 1, sentMillis));
        if (own.size() > Math.max(MOST_RUNS / runs.size(), MOST_RUNS >> 7)) {
            ends.forgetCountsOf(own.removeFirst().transaction);
        }
    }

    /**
     * For the partitions that have one, the first offset of a transaction that may not have ended, or that lies behind such a
     * one anywhere. All before these is then forgotten.
     *
     * @param settled where the partitions ended a while ago
     * @param unfinished records that cannot land yet, whatever they say
     */
    Map<TopicPartition, Long> firstUnfinished(
            Map<TopicPartition, Long> settled, Map<TopicPartition, OffsetSet> unfinished) {
        var waiting = new HashSet<>(incomplete);
        runs.forEach((partition, own) -> own.stream()
                .filter(run -> run.to > settled.getOrDefault(partition, 0L)
                        || unfinished.getOrDefault(partition, OffsetSet.EMPTY).meets(run.from, run.to))
                .forEach(run -> waiting.add(run.transaction)));
        // One that another has followed has ended, even if that was never announced.
        runs.values().stream()
                .filter(own -> !own.isEmpty())
                .map(own -> own.getLast().transaction)
                .filter(this::isBegun)
                .forEach(waiting::add);
        boolean grown = true;
        while (grown) {
            grown = false;
            for (Deque<Run> own : runs.values()) {
                grown |= addThoseBehind(own, waiting);
            }
        }
        var first = new HashMap<TopicPartition, Long>();
        runs.forEach((partition, own) -> {
            own.removeIf(run -> !waiting.contains(run.transaction));
            if (!own.isEmpty()) {
                first.put(partition, own.getFirst().from);
            }
        });
        return first;
    }

    /** The connector of PostgreSQL adds a place in the log to the id. */
    private boolean isBegun(String transaction) {
        return begun.stream().anyMatch(id -> id.equals(transaction) || id.startsWith(transaction + ":"));
    }

    private static boolean addThoseBehind(Deque<Run> runs, Set<String> waiting) {
        return waiting.addAll(runs.stream()
                .map(Run::transaction)
                .dropWhile(transaction -> !waiting.contains(transaction))
                .toList());
    }
}
