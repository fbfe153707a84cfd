package dev.shunt.sources.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.Unreadable;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.ObjLongConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.utils.Utils;

/**
 * The topics in which Debezium's connectors say where transactions begin and end. A connector sends one transaction at a time,
 * so the last record says which is open. Only recent ends matter, so no position is saved.
 */
final class Boundaries {
    private static final Duration ASK_AGAIN_AFTER = Duration.ofMinutes(1);
    /** Each transaction has two records. */
    private static final int MOST_READ = 2 * AnnouncedEnds.MOST_KEPT;

    /** The next offset of a topic, and the record before it. */
    private record Place(long next, Optional<JsonNode> last) {}

    /** Takes an end, with the time at which this copy of it was sent. */
    interface EndAction {
        void accept(String transaction, AnnouncedEnds.End end, long sentMillis);
    }

    /** Ends that can be read again and again, and have the same numbers each time. */
    interface Stretch {
        void forEachEnd(EndAction action);
    }

    private final TopicAdmin admin;
    private final BatchFetcher fetcher;
    private final Duration settle;
    private final Documents documents = new Documents();
    private final Map<String, Long> missingSince = new HashMap<>();
    private final Map<String, Place> places = new HashMap<>();
    /** By transaction, since when it has been known to have ended. */
    private final Map<String, Optional<Long>> begun = new HashMap<>();

    Boundaries(TopicAdmin admin, BatchFetcher fetcher, Duration settle) {
        this.admin = admin;
        this.fetcher = fetcher;
        this.settle = settle;
    }

    /**
     * Each is its connector's name, a space and its id. One stays a little after its end, which may overtake its rows.
     *
     * @param topics the source's, for which the new ends are added to {@code ends}
     */
    Set<String> unfinished(Set<String> connectors, Set<String> topics, AnnouncedEnds ends) {
        var open = new HashSet<String>();
        var readable = new HashSet<String>();
        for (String connector : connectors) {
            Optional<Place> place = readOn(connector, topics, ends);
            place.ifPresent(_ -> readable.add(connector));
            place.flatMap(Place::last)
                    .filter(boundary -> boundary.path("status").asText().equals("BEGIN"))
                    .ifPresent(
                            begin -> open.add(connector + " " + begin.path("id").asText()));
        }
        ends.follow(readable);
        long now = System.nanoTime();
        begun.replaceAll((_, ended) -> ended.or(() -> Optional.of(now)));
        open.forEach(transaction -> begun.put(transaction, Optional.empty()));
        begun.values().removeIf(ended -> now - ended.orElse(now) > settle.toNanos());
        return Set.copyOf(begun.keySet());
    }

    /** Empty if the topic cannot be read. */
    private Optional<Place> readOn(String connector, Set<String> topics, AnnouncedEnds ends) {
        TopicPartition partition = partitionOf(connector);
        String topic = partition.topic();
        if (!isUsable(topic)) {
            return Optional.empty();
        }
        long end = admin.endsOf(Set.of(partition)).get(partition);
        Optional<Place> known = Optional.ofNullable(places.remove(topic))
                .filter(place -> place.next <= end && place.next >= end - MOST_READ);
        long from = known.map(Place::next).orElseGet(() -> Math.max(admin.beginningOf(partition), end - MOST_READ));
        var last = new AtomicReference<>(known.flatMap(Place::last));
        if (known.isEmpty() && from == end && from > 0) {
            // All that it had has expired.
            ends.forgetUpTo(System.currentTimeMillis());
        }
        try {
            read(connector, from, end, (boundary, millis) -> {
                if (last.get().isEmpty() && known.isEmpty() && from > 0) {
                    ends.forgetUpTo(millis);
                }
                last.set(Optional.of(boundary));
                note(connector, boundary, millis, topics, ends);
            });
        } catch (AuthorizationException _) {
            missingSince.put(topic, System.nanoTime());
            return Optional.empty();
        } catch (OffsetOutOfRangeException _) {
            return Optional.empty();
        }
        places.put(topic, new Place(end, last.get()));
        return Optional.of(places.get(topic));
    }

    /**
     * The ends from that time on, as far as a connector's have been read. It begins well before, as a transaction may be one that is
     * begun or sent again.
     */
    Stretch since(String connector, long sinceMillis, Set<String> topics) {
        TopicPartition partition = partitionOf(connector);
        long to = places.get(partition.topic()).next;
        long from = Optional.ofNullable(admin.firstSince(Set.of(partition), Math.max(0, sinceMillis))
                        .get(partition))
                .map(first -> Math.max(admin.beginningOf(partition), first.offset() - MOST_READ))
                .orElse(to);
        return action -> {
            var ends = new AnnouncedEnds();
            read(connector, from, to, (boundary, millis) -> {
                note(connector, boundary, millis, topics, ends);
                if (isEnd(boundary)) {
                    String transaction =
                            AnnouncedEnds.nameOf(connector, boundary.path("id").asText());
                    action.accept(transaction, ends.endOf(transaction), millis);
                }
            });
        };
    }

    private static TopicPartition partitionOf(String connector) {
        return new TopicPartition(connector + ".transaction", 0);
    }

    /** Gives each boundary between these offsets, with its time. */
    private void read(String connector, long from, long to, ObjLongConsumer<JsonNode> action) {
        TopicPartition partition = partitionOf(connector);
        fetcher.fetchAll(
                Map.of(partition, from),
                Map.of(partition, to),
                (_, batch) -> batch.forEach(record -> {
                    if (!batch.isControlBatch()
                            && record.hasValue()
                            && record.offset() >= from
                            && record.offset() < to) {
                        action.accept(parse(Utils.toArray(record.value())), record.timestamp());
                    }
                }));
    }

    private static void note(String connector, JsonNode boundary, long millis, Set<String> topics, AnnouncedEnds ends) {
        if (isEnd(boundary)) {
            ends.add(connector, boundary.path("id").asText(), changesIn(boundary, connector, topics), millis);
        } else if (boundary.path("status").asText().equals("BEGIN")) {
            ends.begin(connector, boundary.path("id").asText(), millis);
        }
    }

    private static boolean isEnd(JsonNode boundary) {
        return boundary.path("status").asText().equals("END");
    }

    /** One that cannot be read says nothing. */
    private JsonNode parse(byte[] value) {
        try {
            return documents.parse(value).payload();
        } catch (Unreadable _) {
            return MissingNode.getInstance();
        }
    }

    /** Only the topics that have their usual names can be told: the connector's, the schema's and the table's. */
    private static Map<String, Long> changesIn(JsonNode end, String connector, Set<String> topics) {
        var changes = new HashMap<String, Long>();
        for (JsonNode table : end.path("data_collections")) {
            String name = table.path("data_collection").asText();
            String topic = connector + "." + name.substring(name.lastIndexOf('.', name.lastIndexOf('.') - 1) + 1);
            if (topics.contains(topic)) {
                changes.merge(topic, table.path("event_count").asLong(), Long::sum);
            }
        }
        return Map.copyOf(changes);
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
