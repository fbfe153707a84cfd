package dev.shunt.sources.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.Unreadable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.utils.Utils;

/**
 * The topics in which Debezium's connectors say where transactions begin and end. A connector sends one transaction at a time,
 * so only the last record matters, and no position is needed.
 */
final class Boundaries {
    private static final Duration ASK_AGAIN_AFTER = Duration.ofMinutes(1);

    private final TopicAdmin admin;
    private final BatchFetcher fetcher;
    private final Duration settle;
    private final Documents documents = new Documents();
    private final Map<String, Long> missingSince = new HashMap<>();
    /** By transaction, since when it has been known to have ended. */
    private final Map<String, Optional<Long>> begun = new HashMap<>();

    Boundaries(TopicAdmin admin, BatchFetcher fetcher, Duration settle) {
        this.admin = admin;
        this.fetcher = fetcher;
        this.settle = settle;
    }

    /** Each is its connector's name, a space and its id. One stays a little after its end, which may overtake its rows. */
    Set<String> unfinished(Set<String> connectors) {
        var open = new HashSet<String>();
        connectors.forEach(connector -> lastOf(connector + ".transaction")
                .filter(boundary -> boundary.path("status").asText().equals("BEGIN"))
                .ifPresent(begin -> open.add(connector + " " + begin.path("id").asText())));
        long now = System.nanoTime();
        begun.replaceAll((_, ended) -> ended.or(() -> Optional.of(now)));
        open.forEach(transaction -> begun.put(transaction, Optional.empty()));
        begun.values().removeIf(ended -> now - ended.orElse(now) > settle.toNanos());
        return Set.copyOf(begun.keySet());
    }

    private Optional<JsonNode> lastOf(String topic) {
        if (!isUsable(topic)) {
            return Optional.empty();
        }
        var partition = new TopicPartition(topic, 0);
        long end = admin.endsOf(Set.of(partition)).get(partition);
        var values = new ArrayList<byte[]>();
        try {
            // The very last may be the marker of a transaction of Kafka's.
            fetcher.fetchAll(
                    Map.of(partition, Math.max(0, end - 2)),
                    Map.of(partition, end),
                    (_, batch) -> batch.forEach(record -> {
                        if (!batch.isControlBatch() && record.hasValue()) {
                            values.add(Utils.toArray(record.value()));
                        }
                    }));
            return values.isEmpty()
                    ? Optional.empty()
                    : Optional.of(documents.parse(values.getLast()).payload());
        } catch (AuthorizationException _) {
            missingSince.put(topic, System.nanoTime());
            return Optional.empty();
        } catch (OffsetOutOfRangeException | Unreadable _) {
            return Optional.empty();
        }
    }

    /** The topic is only a help, so a source works without it. Several partitions would have no last record. */
    private boolean isUsable(String topic) {
        missingSince.values().removeIf(since -> System.nanoTime() - since > ASK_AGAIN_AFTER.toNanos());
        try {
            return !missingSince.containsKey(topic) && admin.partitionCountOf(topic) == 1;
        } catch (Halt | AuthorizationException | InvalidTopicException _) {
            missingSince.put(topic, System.nanoTime());
            return false;
        }
    }
}
