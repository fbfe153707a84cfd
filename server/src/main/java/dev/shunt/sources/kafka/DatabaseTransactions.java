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
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;

/**
 * Follows the transactions of Debezium's database through the log. Their records name them, but none says that it is the
 * last. So one counts as ended once no partition has had a record of it for a while, unless {@link Boundaries} or
 * {@link AnnouncedEnds} say otherwise.
 */
final class DatabaseTransactions {
    /** What names a transaction in PostgreSQL and Oracle, in MySQL, and in SQL Server. */
    private static final List<String> NAMING_FIELDS = List.of("txId", "gtid", "commit_lsn");

    /** Of all partitions together. Far more than come in the second for which a transaction waits. */
    private static final int MOST_RUNS = 1 << 17;

    /** Runs are numbered in the order in which they were read. */
    private record Run(long number, String transaction, long from, long to) {}

    /** {@code isCounted} if its transaction is to wait for an end, and for what that counts. */
    record Change(String transaction, boolean isCounted, OptionalLong order) {}

    private final boolean isFiltered;
    private final int mostRuns;
    private final DisplacedRuns displaced;
    private final Map<String, Documents> documents = new HashMap<>();
    private final Map<TopicPartition, Deque<Run>> runs = new HashMap<>();
    private final Set<String> announcers = new HashSet<>();
    private final AnnouncedEnds ends = new AnnouncedEnds();
    /** By partition, the {@linkplain AnnouncedEnds#numberOf number} of the latest transaction in it that has ended. */
    private final Map<TopicPartition, Long> reached = new HashMap<>();

    private final Map<TopicPartition, String> lastTransactions = new HashMap<>();

    /** Changes that were sent earlier have landed, or have been through a {@link Recount}. */
    private long uncheckedSinceMillis = Long.MAX_VALUE;

    private boolean lacksForgottenChanges;
    private long runsRead;
    private int runsKept;
    private boolean wasStalled;
    private Set<String> incomplete = Set.of();
    private Set<String> begun = Set.of();

    /** @param isFiltered whether changes may be dropped on their way to the topics, so that counts say nothing */
    DatabaseTransactions(boolean isFiltered) {
        this(isFiltered, MOST_RUNS);
    }

    DatabaseTransactions(boolean isFiltered, int mostRuns) {
        this.isFiltered = isFiltered;
        this.mostRuns = mostRuns;
        displaced = new DisplacedRuns(mostRuns);
    }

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

    long reachedIn(TopicPartition partition) {
        return reached.getOrDefault(partition, 0L);
    }

    Optional<String> lastIn(TopicPartition partition) {
        return Optional.ofNullable(lastTransactions.get(partition));
    }

    long uncheckedSinceMillis() {
        return uncheckedSinceMillis;
    }

    void checkedBefore(long millis) {
        uncheckedSinceMillis = Math.max(uncheckedSinceMillis, millis);
    }

    /** Says whether a transaction lacks changes of which it has been forgotten where the rest lies. */
    void holdEverything(boolean isAnyLacking) {
        lacksForgottenChanges = isAnyLacking;
    }

    /** Compares what has been added with the ends. It is for a moment at which all partitions have been read equally far. */
    void countChanges(Set<TopicPartition> partitions, long nowMillis) {
        var unlanded = new HashSet<String>();
        if (!announcers.isEmpty()) {
            runs.values().forEach(own -> own.forEach(run -> unlanded.add(run.transaction)));
            runs.forEach((partition, own) -> noteOrder(partition, own, unlanded));
        }
        // One that is known to go on may take as long as it likes.
        unlanded.removeIf(this::isBegun);
        incomplete = ends.incomplete(
                unlanded,
                partitions.stream().collect(Collectors.toMap(TopicPartition::topic, this::reachedIn, Math::min)),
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
        return changeOf(topic, value).map(Change::transaction);
    }

    private Optional<Change> changeOf(String topic, byte[] value) {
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
            boolean isAnnounced = change.hasNonNull("transaction") && !source.has("commit_lsn");
            if (isAnnounced) {
                announcers.add(source.path("name").asText());
            }
            JsonNode place = change.path("transaction").path("total_order");
            OptionalLong order = place.isIntegralNumber() ? OptionalLong.of(place.asLong()) : OptionalLong.empty();
            return NAMING_FIELDS.stream()
                    .filter(field -> source.hasNonNull(field)
                            && !change.path("op").asText().equals("r"))
                    .findFirst()
                    .map(field -> source.path("name").asText() + " "
                            + source.get(field).asText())
                    .map(transaction -> new Change(transaction, isAnnounced && !isFiltered, order));
        } catch (Unreadable _) {
            return Optional.empty();
        }
    }

    /** Takes in the records of a batch from this offset on. */
    void add(TopicPartition partition, RecordBatch batch, long from) {
        forEachChange(partition.topic(), batch, from, Long.MAX_VALUE, (record, change) -> {
            add(partition, record.offset(), change.transaction);
            count(partition.topic(), record, change);
            if (change.isCounted) {
                uncheckedSinceMillis = Math.min(uncheckedSinceMillis, record.timestamp());
            }
        });
    }

    /** Counts the records between these offsets, which have landed already. */
    void countLanded(String topic, RecordBatch batch, long from, long to) {
        forEachChange(topic, batch, from, to, (record, change) -> count(topic, record, change));
    }

    /** Compaction leaves offsets without a record, in a batch or between it and the offset that was {@code expected}. */
    void noteCompaction(String topic, RecordBatch batch, long expected) {
        Integer records = batch.countOrNull();
        if (batch.baseOffset() > expected || (records != null && records < batch.nextOffset() - batch.baseOffset())) {
            ends.noteRemoval(topic, batch.maxTimestamp());
        }
    }

    void forEachChange(String topic, RecordBatch batch, long from, long to, BiConsumer<Record, Change> action) {
        for (Record record : batch) {
            if (!batch.isControlBatch() && record.offset() >= from && record.offset() < to && record.hasValue()) {
                changeOf(topic, Utils.toArray(record.value())).ifPresent(change -> action.accept(record, change));
            }
        }
    }

    private void count(String topic, Record record, Change change) {
        if (change.isCounted) {
            ends.count(change.transaction, topic, change.order, record.timestamp());
        }
    }

    void add(TopicPartition partition, long offset, String transaction) {
        lastTransactions.put(partition, transaction);
        Deque<Run> own = runs.computeIfAbsent(partition, _ -> new ArrayDeque<>());
        boolean goesOn = !own.isEmpty() && own.getLast().transaction.equals(transaction);
        own.add(new Run(++runsRead, transaction, goesOn ? own.removeLast().from : offset, offset + 1));
        if (!goesOn && ++runsKept > mostRuns) {
            displaceUpTo(runsRead - mostRuns + mostRuns / 8);
        }
    }

    /** A partition keeps its last run, which may go on, and which shows how far it has come. */
    private void displaceUpTo(long number) {
        runs.forEach((partition, own) -> {
            while (own.size() > 1 && own.getFirst().number <= number) {
                Run run = own.removeFirst();
                runsKept--;
                displaced.add(partition, run.transaction, run.to);
                ends.displace(run.transaction);
            }
        });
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
        boolean isStalled = ends.stall().holdsEverything() || lacksForgottenChanges;
        if (wasStalled && !isStalled) {
            // What the partition has caught up with belongs to transactions whose other changes land with any cut.
            runs.forEach((partition, own) ->
                    Optional.ofNullable(own.peekLast()).ifPresent(last -> displaced.awaitSettling(partition, last.to)));
        }
        wasStalled = isStalled;
        var first = new HashMap<TopicPartition, Long>();
        runs.forEach((partition, own) -> {
            own.removeIf(run -> !waiting.contains(run.transaction));
            if (!own.isEmpty()) {
                first.put(partition, own.getFirst().from);
            }
        });
        runsKept = runs.values().stream().mapToInt(Deque::size).sum();
        if (isStalled || !displaced.canLandWithout(waiting, settled, unfinished)) {
            runs.keySet().forEach(partition -> first.put(partition, 0L));
        } else {
            displaced.drain();
            ends.drain();
            if (uncheckedSinceMillis != Long.MAX_VALUE
                    && uncheckedSinceMillis > ends.forgotten().upToMillis()) {
                checkedBefore(ends.oldestMillisAmong(waiting));
            }
        }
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
