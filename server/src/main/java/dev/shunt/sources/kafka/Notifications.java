package dev.shunt.sources.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import dev.shunt.sources.kafka.SnapshotReport.Outcome;
import dev.shunt.sources.sink.Unreadable;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Reads the connector's topic of notifications, from its beginning in each run. They tell when the connector started, and each
 * snapshot's time, tables and counts of rows. Several connectors may share the topic.
 */
final class Notifications {
    private final TopicLanes topic;
    private final String prefix;
    private final Documents documents;
    /** By the time at which each began. */
    private final NavigableMap<Long, SnapshotReport> snapshots = new TreeMap<>();

    private final NavigableSet<Long> restarts = new TreeSet<>();
    private long heardMillis;

    Notifications(Map<String, String> connector, Documents documents, long heardMillis) {
        this.documents = documents;
        topic = new TopicLanes(Offsets.Topic.unread(connector.get("notification.sink.topic.name"), ""), Long.MAX_VALUE);
        prefix = connector.get("topic.prefix");
        this.heardMillis = heardMillis;
    }

    TopicLanes topic() {
        return topic;
    }

    /** The time of the last, by the connector's clock, or 0. None from before then is still to come. */
    long heardMillis() {
        return heardMillis;
    }

    /** When the connector said that it goes on from its saved offsets. */
    NavigableSet<Long> restarts() {
        return restarts;
    }

    Optional<SnapshotReport> firstAfter(long millis) {
        return Optional.ofNullable(snapshots.higherEntry(millis)).map(Map.Entry::getValue);
    }

    /** Empty if it has expired. */
    Optional<SnapshotReport> reportOf(SnapshotReport.Span snapshot) {
        return Optional.ofNullable(snapshots.get(snapshot.fromMillis()));
    }

    /** Takes all that has been fetched. */
    void read() {
        topic.only("the notifications").ifPresent(lane -> {
            for (; !lane.isEmpty(); lane.advance()) {
                lane.head().filter(record -> record.value() != null).ifPresent(this::read);
            }
        });
    }

    private void read(ConsumerRecord<byte[], byte[]> record) {
        try {
            JsonNode notification = documents.parse(record.value()).payload();
            if (notification.path("aggregate_type").asText().equals("Initial Snapshot")
                    && notification
                            .at("/additional_data/connector_name")
                            .asText()
                            .equals(prefix)) {
                take(notification, record.timestamp());
            }
        } catch (Unreadable _) {
            // It is another connector's, as it is not in the format of this one.
        }
    }

    private void take(JsonNode notification, long sentMillis) {
        long millis = notification.path("timestamp").asLong();
        JsonNode data = notification.path("additional_data");
        heardMillis = Math.max(heardMillis, millis);
        switch (notification.path("type").asText()) {
            case "STARTED" -> begin(new SnapshotReport.Span(millis, Long.MAX_VALUE, sentMillis));
            case "TABLE_SCAN_COMPLETED" ->
                running()
                        .filter(_ -> data.has("total_rows_scanned"))
                        .ifPresent(report -> report.rows()
                                .put(
                                        Ends.topicOf(
                                                prefix,
                                                data.path("scanned_collection").asText()),
                                        data.path("total_rows_scanned").asLong()));
            case "COMPLETED" -> end(millis, Outcome.COMPLETED);
            case "ABORTED" -> end(millis, Outcome.ABANDONED);
            case "SKIPPED" -> {
                end(millis - 1, Outcome.ABANDONED);
                restarts.add(sentMillis);
            }
            default -> {}
        }
    }

    private void begin(SnapshotReport.Span span) {
        // Kafka's producer may send a record twice.
        if (!snapshots.containsKey(span.fromMillis())) {
            end(span.fromMillis() - 1, Outcome.ABANDONED);
            snapshots.put(span.fromMillis(), new SnapshotReport(span, Outcome.RUNNING, new HashMap<>()));
        }
    }

    private void end(long millis, Outcome how) {
        running().ifPresent(report -> snapshots.put(report.span().fromMillis(), report.endedAt(millis, how)));
    }

    private Optional<SnapshotReport> running() {
        return Optional.ofNullable(snapshots.lastEntry())
                .map(Map.Entry::getValue)
                .filter(report -> report.outcome() == Outcome.RUNNING);
    }
}
