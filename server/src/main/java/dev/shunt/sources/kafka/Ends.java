package dev.shunt.sources.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.Unreadable;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.record.TimestampType;

/** Reads the connector's topic of transactions, and gives each transaction's end once, in the origin's order of commits. */
final class Ends {
    /** Debezium puts an underscore for each of these in a topic's name. */
    private static final Pattern NOT_IN_A_TOPIC = Pattern.compile("[^\\w.-]");
    /** By so much a broker may stamp a beginning later than its changes. */
    private static final long BROKERS_SKEW_MILLIS = 1_000;

    /**
     * @param isOfAGroup whether MySQL's Group Replication has numbered it
     * @param commits those that have been passed, and this one
     * @param counts by topic, how many changes it has
     * @param begunAgainMillis if it was begun more than once, when last. Only the changes that were sent since are counted
     * @param committedMillis by the origin's clock
     */
    record End(
            String transaction,
            LogPoint commit,
            boolean isOfAGroup,
            LogPoints commits,
            Map<String, Long> counts,
            Optional<Long> begunAgainMillis,
            Optional<Overlap> overlap,
            long offset,
            long committedMillis,
            long sentMillis) {
        /**
         * Whether the change is of a later transaction. The numbers of two blocks do not tell, but a change of primary takes time.
         * Only a truncation, which has no end of its own to wait for, is let through ahead of a lower number.
         */
        boolean isBefore(Change change, Change.Logged logged) {
            LogPoint point = logged.point();
            if (!isOfAGroup
                    || !point.stream().equals(commit.stream())
                    || Math.abs(point.number() - commit.number()) <= LogPoint.FAR) {
                return point.isAfter(commit);
            }
            boolean isLater = change.writtenMillis() == committedMillis
                    ? change.sentMillis() > sentMillis
                    : change.writtenMillis() > committedMillis;
            return isLater || (logged.order() > 0 && point.isAfter(commit));
        }
    }

    /** Of a transaction that was begun once, and that PostgreSQL's log has on both sides of the commit before it. */
    record Overlap(long begunMillis, long earlierCommit) {}

    private record Begun(OffsetAndMetadata first, Optional<Long> againMillis, Optional<Overlap> overlap) {}

    private final TopicLanes topic;
    private final String prefix;
    private final Predicate<String> isAGroup;
    private final Documents documents;
    private final SequencedMap<String, Begun> begun = new LinkedHashMap<>();
    private LogPoints commits;
    private LogPoints uncounted;
    private Optional<End> next = Optional.empty();
    /** Whether a gap before the next end has turned out to be one of expired ends. */
    private boolean lacksEnds;

    /** {@code isAGroup} tells whether a stream is that of MySQL's Group Replication. */
    Ends(
            TopicLanes topic,
            Documents documents,
            String prefix,
            Predicate<String> isAGroup,
            LogPoints commits,
            LogPoints uncounted) {
        this.isAGroup = isAGroup;
        this.topic = topic;
        this.documents = documents;
        this.prefix = prefix;
        this.commits = commits;
        this.uncounted = uncounted;
    }

    static String topicOf(String prefix, String table) {
        return NOT_IN_A_TOPIC.matcher(prefix + "." + table).replaceAll("_");
    }

    TopicLanes topic() {
        return topic;
    }

    /** Those that have been passed. */
    LogPoints commits() {
        return commits;
    }

    /** See {@link Offsets.Origin#uncounted}. */
    LogPoints uncounted() {
        return uncounted;
    }

    /** The first offset that has not been passed. */
    long offset() {
        return lane().map(lane -> lane.next().offset()).orElse(0L);
    }

    /** Where a later run must go on, to see the beginnings of a transaction that has not ended. */
    List<OffsetAndMetadata> places() {
        return begun.isEmpty()
                ? topic.all().stream().map(Lane::next).toList()
                : List.of(begun.firstEntry().getValue().first);
    }

    /** Passes over what a complete snapshot replaces. */
    void dropBefore(long millis) {
        while (head().filter(record -> record.timestamp() < millis).isPresent()) {
            lane().orElseThrow().advance();
        }
    }

    /** The next that this round has, if it was sent before that time. It stays the next until {@link #pass}. */
    Optional<End> nextBefore(long millis) {
        while (next.isEmpty()
                && head().filter(first -> first.timestamp() < millis).isPresent()) {
            Lane lane = lane().orElseThrow();
            next = read(lane.head().orElseThrow(), lane.next());
            if (next.isEmpty()) {
                lane.advance();
            }
        }
        return next.filter(end -> end.sentMillis < millis);
    }

    /** For a change that is taken with the next end, though it is of another transaction. */
    void noteEarlier(Change.Logged change) {
        lacksEnds |= change.order() > 0
                && next.filter(end -> end.commits.hasGapAt(change.point())).isPresent();
    }

    void pass(boolean wasCounted) {
        commits = next.orElseThrow().commits.keepingGaps(_ -> !lacksEnds);
        lacksEnds = false;
        uncounted = wasCounted ? uncounted : commits;
        next = Optional.empty();
        begun.clear();
        lane().orElseThrow().advance();
    }

    /** The ends of some of those may have expired. */
    void goOnFrom(LogPoints passed) {
        commits = passed;
        uncounted = passed;
        next = Optional.empty();
    }

    /** For a complete snapshot, which may be of another log. */
    void startOver() {
        goOnFrom(LogPoints.NONE);
        begun.clear();
    }

    private Optional<Lane> lane() {
        return topic.only("the transactions");
    }

    private Optional<ConsumerRecord<byte[], byte[]>> head() {
        return lane().flatMap(lane -> lane.head().filter(record -> record.offset() < lane.end()));
    }

    private Optional<End> read(ConsumerRecord<byte[], byte[]> record, OffsetAndMetadata place) {
        try {
            JsonNode boundary = documents
                    .parse(record.value() == null ? new byte[0] : record.value())
                    .payload();
            String id = boundary.path("id").asText();
            String transaction = LogPoint.transactionOf(id);
            if (boundary.path("status").asText().equals("BEGIN")) {
                long skew = record.timestampType() == TimestampType.LOG_APPEND_TIME ? BROKERS_SKEW_MILLIS : 0;
                begun.merge(
                        transaction,
                        new Begun(place, Optional.empty(), overlapOf(id, record.timestamp())),
                        (old, _) -> new Begun(old.first, Optional.of(record.timestamp() - skew), Optional.empty()));
                return Optional.empty();
            }
            LogPoint commit = LogPoint.ofCommit(id);
            if (commits.covers(commit)) {
                begun.remove(transaction);
                return Optional.empty();
            }
            Optional<Begun> beginning = Optional.ofNullable(begun.get(transaction));
            return Optional.of(new End(
                    transaction,
                    commit,
                    isAGroup.test(commit.stream()),
                    commits.upTo(commit).keepingGaps(gap -> isAGroup.test(gap.stream())),
                    countsIn(boundary),
                    beginning.flatMap(Begun::againMillis),
                    beginning.flatMap(Begun::overlap),
                    record.offset(),
                    boundary.path("ts_ms").asLong(),
                    record.timestamp()));
        } catch (Unreadable why) {
            throw Halt.stopped(
                    "cannot read the record at %s: %s; delete the topic's records up to there, and run shunt reset-source"
                            .formatted(RowWriter.placeOf(record), why.getMessage()));
        }
    }

    private Optional<Overlap> overlapOf(String beginning, long sentMillis) {
        if (LogPoint.transactionOf(beginning).equals(beginning)) {
            return Optional.empty();
        }
        LogPoint first = LogPoint.ofCommit(beginning);
        return Optional.ofNullable(commits.highest().get(first.stream()))
                .filter(commit -> first.number() < commit)
                .map(commit -> new Overlap(sentMillis, commit));
    }

    private Map<String, Long> countsIn(JsonNode end) {
        var counts = new HashMap<String, Long>();
        for (JsonNode table : end.path("data_collections")) {
            counts.merge(
                    topicOf(prefix, table.path("data_collection").asText()),
                    table.path("event_count").asLong(),
                    Long::sum);
        }
        return counts;
    }
}
