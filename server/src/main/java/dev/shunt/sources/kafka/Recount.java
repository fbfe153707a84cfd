package dev.shunt.sources.kafka;

import dev.shunt.sources.kafka.AnnouncedEnds.End;
import dev.shunt.sources.kafka.AnnouncedEnds.Forgotten;
import dev.shunt.sources.sink.Halt;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;

/**
 * Looks for a stall among those of Debezium's transactions that have not landed, and whose ends or counts did not fit in memory, as
 * in a long backlog. It reads the ends again, a piece at a time, and counts the changes that were sent at the time of each piece.
 * What seems to lack some is then sought in all that has not landed, since a change can be sent late.
 *
 * <p>Partitions keep their order. So this reads nothing if every partition has a transaction that is later than those forgotten.
 */
final class Recount {
    private static final int PIECE = AnnouncedEnds.MOST_KEPT;

    /** {@code topics} are those in which it may lack changes. Its end was last sent at {@code sentMillis}. */
    private record Suspect(String transaction, End end, long sentMillis, List<String> topics) {}

    /** How far a partition has been read, and the number of the latest transaction in it that is known to have ended. */
    private record Place(long next, long reached) {}

    /** It stands until one of the partitions that are {@code behind} the transaction has moved. */
    private record Lack(Suspect suspect, Map<TopicPartition, Place> behind) {}

    private final TopicAdmin admin;
    private final BatchFetcher fetcher;
    private final Boundaries boundaries;
    private final LookBack lookBack;
    private final DatabaseTransactions transactions;
    private final AnnouncedEnds ends;

    private Map<TopicPartition, Long> unlanded = Map.of();
    private Map<TopicPartition, Long> next = Map.of();
    private Optional<Lack> lack = Optional.empty();
    private long foundAtMillis;

    Recount(
            TopicAdmin admin,
            BatchFetcher fetcher,
            Boundaries boundaries,
            LookBack lookBack,
            DatabaseTransactions transactions) {
        this.admin = admin;
        this.fetcher = fetcher;
        this.boundaries = boundaries;
        this.lookBack = lookBack;
        this.transactions = transactions;
        ends = transactions.ends();
    }

    /**
     * Tells the transactions whether they must all wait.
     *
     * @param firstUnlanded by partition, the first offset that has not landed
     * @param firstUnread by partition, the first offset that the transactions have not been given
     */
    void check(Map<TopicPartition, Long> firstUnlanded, Map<TopicPartition, Long> firstUnread) {
        unlanded = firstUnlanded;
        next = firstUnread;
        if (lack.filter(this::stands).isEmpty()) {
            Forgotten forgotten = ends.forgotten();
            lack = transactions.uncheckedSinceMillis() <= forgotten.upToMillis() ? find(forgotten) : Optional.empty();
            transactions.checkedBefore(
                    lack.map(found -> found.suspect.end.millis()).orElse(forgotten.upToMillis() + 1));
            foundAtMillis = System.currentTimeMillis();
        }
        transactions.holdEverything(lack.isPresent());
    }

    /** As {@link AnnouncedEnds#overdue}. */
    Optional<String> overdue(long nowMillis) {
        return lack.map(Lack::suspect)
                .filter(suspect -> nowMillis - foundAtMillis >= Stall.NOTICED_AFTER.toMillis()
                        && nowMillis - suspect.sentMillis > AnnouncedEnds.PATIENCE.toMillis())
                .map(suspect -> AnnouncedEnds.describeLack(suspect.transaction, suspect.topics));
    }

    private boolean stands(Lack found) {
        return found.behind.equals(placesOf(found.behind.keySet()))
                && found.suspect.topics.stream().noneMatch(topic -> ends.mayHaveLost(topic, found.suspect.end));
    }

    private Map<TopicPartition, Place> placesOf(Collection<TopicPartition> partitions) {
        return partitions.stream()
                .collect(Collectors.toMap(
                        partition -> partition,
                        partition -> new Place(next.get(partition), transactions.reachedIn(partition))));
    }

    private Optional<Lack> find(Forgotten forgotten) {
        List<TopicPartition> quiet = next.keySet().stream()
                .filter(partition -> transactions.reachedIn(partition) <= forgotten.upToNumber())
                .toList();
        if (quiet.isEmpty()) {
            return Optional.empty();
        }
        try {
            return ends.connectors().stream()
                    .flatMap(connector -> new Search(connector, forgotten.upToMillis()).among(quiet).stream())
                    .min(Comparator.comparingLong(found -> found.suspect.end.millis()));
        } catch (OffsetOutOfRangeException _) {
            throw Halt.restarting("records expired as the changes of a backlog were counted");
        }
    }

    /** Goes through the ends of one connector. */
    private final class Search {
        private final String connector;
        private final long sinceMillis = transactions.uncheckedSinceMillis() - AnnouncedEnds.SKEW.toMillis();
        private final long upToMillis;
        /** For the quiet partitions, the number of the end of the last transaction in each, or 0 if that is too old. */
        private final Map<TopicPartition, Long> reached = new HashMap<>();

        private final Map<String, Suspect> piece = new LinkedHashMap<>();
        private final Map<String, Suspect> suspects = new LinkedHashMap<>();
        private Optional<Suspect> first = Optional.empty();

        Search(String connector, long upToMillis) {
            this.connector = connector;
            this.upToMillis = upToMillis;
        }

        Optional<Lack> among(List<TopicPartition> quiet) {
            Set<String> topics =
                    next.keySet().stream().map(TopicPartition::topic).collect(Collectors.toSet());
            Boundaries.Stretch stretch = boundaries.since(connector, sinceMillis, topics);
            Map<String, List<TopicPartition>> byLast = quiet.stream()
                    .collect(Collectors.groupingBy(
                            partition -> transactions.lastIn(partition).orElse("")));
            if (!byLast.keySet().equals(Set.of(""))) {
                stretch.forEachEnd((transaction, end, _) -> byLast.getOrDefault(transaction, List.of())
                        .forEach(partition -> reached.putIfAbsent(partition, end.number())));
            }
            quiet.forEach(partition -> reached.putIfAbsent(partition, 0L));
            Map<String, Long> reachedByAll =
                    quiet.stream().collect(Collectors.toMap(TopicPartition::topic, reached::get, Math::min));
            stretch.forEachEnd((transaction, end, sentMillis) -> consider(new Suspect(
                    transaction,
                    end,
                    sentMillis,
                    end.changes().keySet().stream()
                            .filter(topic -> reachedByAll.getOrDefault(topic, Long.MAX_VALUE) <= end.number()
                                    && !ends.mayHaveLost(topic, end))
                            .sorted()
                            .toList())));
            countPiece();
            confirmSuspects();
            return first.map(suspect -> new Lack(
                    suspect,
                    placesOf(quiet.stream()
                            .filter(partition -> suspect.topics.contains(partition.topic())
                                    && reached.get(partition) <= suspect.end.number())
                            .toList())));
        }

        private void consider(Suspect suspect) {
            ends.recall(suspect.transaction);
            boolean hasParts = suspect.end.changes().values().stream().reduce(0L, Long::sum) > 1;
            if (first.isEmpty()
                    && hasParts
                    && !suspect.topics.isEmpty()
                    && suspect.sentMillis >= sinceMillis
                    && suspect.end.millis() <= upToMillis) {
                piece.put(suspect.transaction, suspect);
            }
            if (piece.size() >= PIECE) {
                countPiece();
            }
            if (suspects.size() >= PIECE) {
                confirmSuspects();
            }
        }

        private void countPiece() {
            if (piece.isEmpty()) {
                return;
            }
            Map<TopicPartition, Long> to = endsOf(piece.values().stream()
                    .flatMap(suspect -> suspect.topics.stream())
                    .collect(Collectors.toSet()));
            Map<TopicPartition, Long> from = lookBack.offsetsSince(to, begunAt(piece) - AnnouncedEnds.SKEW.toMillis());
            long endedAt =
                    piece.values().stream().mapToLong(Suspect::sentMillis).max().orElseThrow();
            admin.firstSince(to.keySet(), endedAt + AnnouncedEnds.SKEW.toMillis())
                    .forEach((partition, later) -> to.merge(partition, later.offset(), Math::min));
            lacking(piece, from, to, new HashSet<>()).forEach(suspect -> suspects.put(suspect.transaction, suspect));
            piece.clear();
        }

        /** One of which nothing is about to land cannot land in parts. */
        private void confirmSuspects() {
            if (suspects.isEmpty()) {
                return;
            }
            Map<TopicPartition, Long> to = endsOf(suspects.values().stream()
                    .flatMap(suspect -> suspect.end.changes().keySet().stream())
                    .collect(Collectors.toSet()));
            Map<TopicPartition, Long> from =
                    lookBack.offsetsSince(to, begunAt(suspects) - AnnouncedEnds.PATIENCE.toMillis());
            to.keySet().forEach(partition -> from.merge(partition, unlanded.get(partition), Math::min));
            var landing = new HashSet<String>();
            Optional<Suspect> found = lacking(suspects, from, to, landing).stream()
                    .filter(suspect -> landing.contains(suspect.transaction))
                    .findFirst();
            first = first.or(() -> found);
            suspects.clear();
        }
    }

    private Map<TopicPartition, Long> endsOf(Set<String> topics) {
        var own = new HashMap<>(next);
        own.keySet().removeIf(partition -> !topics.contains(partition.topic()));
        return own;
    }

    private static long begunAt(Map<String, Suspect> suspects) {
        return suspects.values().stream()
                .mapToLong(suspect -> suspect.end.sinceMillis())
                .min()
                .orElseThrow();
    }

    /** Those that lack changes between these offsets. Adds those to {@code landing} that have one there which has not landed. */
    private List<Suspect> lacking(
            Map<String, Suspect> suspects,
            Map<TopicPartition, Long> from,
            Map<TopicPartition, Long> to,
            Set<String> landing) {
        var arrived = new HashMap<String, ArrivedChanges>();
        suspects.keySet().forEach(transaction -> arrived.put(transaction, new ArrivedChanges()));
        var expected = new HashMap<>(from);
        fetcher.fetchAll(from, to, (partition, batch) -> {
            long start = expected.get(partition);
            expected.merge(partition, batch.nextOffset(), Math::max);
            transactions.noteCompaction(partition.topic(), batch, start);
            transactions.forEachChange(partition.topic(), batch, start, to.get(partition), (record, change) -> {
                if (change.isCounted() && arrived.containsKey(change.transaction())) {
                    arrived.get(change.transaction()).add(partition.topic(), change.order(), record.timestamp());
                    if (record.offset() >= unlanded.get(partition)) {
                        landing.add(change.transaction());
                    }
                }
            });
        });
        return suspects.values().stream()
                .map(suspect -> withOwingTopics(suspect, arrived.get(suspect.transaction)))
                .filter(suspect -> !suspect.topics.isEmpty())
                .toList();
    }

    private Suspect withOwingTopics(Suspect suspect, ArrivedChanges arrived) {
        return new Suspect(
                suspect.transaction,
                suspect.end,
                suspect.sentMillis,
                suspect.topics.stream()
                        .filter(topic ->
                                arrived.countIn(topic) < suspect.end.changes().get(topic)
                                        && !ends.mayHaveLost(topic, suspect.end))
                        .toList());
    }
}
