package dev.shunt.sources.kafka;

import dev.shunt.sources.sink.Halt;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** The lanes of one of Debezium's topics. It has none until the connector has had a record for it, and has created it. */
final class TopicLanes {
    private final Offsets.Topic start;
    private final long mostBehind;
    private final long begunAtMillis;
    private final List<Lane> lanes = new ArrayList<>();
    private String id;
    private Optional<RowIds> rowIds = Optional.empty();
    private Optional<TopicAdmin.Cleanup> cleanup = Optional.empty();

    /** Goes on from there. A partition that is new to it is owed from offset 0. */
    TopicLanes(Offsets.Topic start) {
        this(start, 0);
    }

    /** Begins with what is left of each partition, but at most so many offsets before its end. */
    TopicLanes(Offsets.Topic start, long mostBehind) {
        this.start = start;
        this.mostBehind = mostBehind;
        // A clock that was ahead must not keep the table waiting for that time.
        begunAtMillis = Math.min(start.begunAtMillis(), System.currentTimeMillis());
        id = start.id();
    }

    String name() {
        return start.name();
    }

    Offsets.Topic start() {
        return start;
    }

    List<Lane> all() {
        return lanes;
    }

    /** For a topic whose order counts, and which must therefore have one partition. */
    Optional<Lane> only(String contents) {
        if (lanes.size() > 1) {
            throw Halt.stopped(("topic %s has %d partitions, and so does not tell the order of %s; create it again"
                            + " with one, %s")
                    .formatted(name(), lanes.size(), contents, OriginTable.TAKE_A_SNAPSHOT));
        }
        return lanes.isEmpty() ? Optional.empty() : Optional.of(lanes.getFirst());
    }

    boolean hasLostItsBeginning() {
        return lanes.stream().anyMatch(lane -> lane.start() > 0);
    }

    TopicAdmin.Cleanup cleanup() {
        return cleanup.orElseThrow();
    }

    RowIds rowIds() {
        return rowIds.orElseThrow();
    }

    /** Gives the lanes that are new. */
    List<Lane> update(Optional<TopicDescription> topic, TopicAdmin admin, boolean isFirstLook) {
        requireSame(topic);
        int known = lanes.size();
        if (topic.isPresent() && known == 0) {
            cleanup = Optional.of(admin.cleanupOf(name()));
            id = topic.get().topicId().toString();
            rowIds = Optional.of(new RowIds(name(), id));
        }
        for (int number = known;
                number < topic.map(found -> found.partitions().size()).orElse(0);
                number++) {
            var partition = new TopicPartition(name(), number);
            long offset = mostBehind > 0 && isFirstLook
                    ? Math.max(
                            admin.beginningOf(partition),
                            admin.endsOf(List.of(partition)).get(partition) - mostBehind)
                    : start.next().getOrDefault(number, 0L);
            Optional<Integer> epoch = Optional.ofNullable(start.leaderEpochs().get(number));
            lanes.add(new Lane(partition, new OffsetAndMetadata(offset, epoch, "")));
        }
        return List.copyOf(lanes.subList(known, lanes.size()));
    }

    /** Offsets mean nothing in another topic of the same name, and the consumer would go on into it without a word. */
    void requireSame(Optional<TopicDescription> topic) {
        if (!id.isEmpty() && topic.isEmpty()) {
            throw Halt.retrying("Kafka no longer has the topic " + name());
        } else if (!id.isEmpty() && !id.equals(topic.get().topicId().toString())) {
            throw TopicAdmin.createdAgain(name());
        }
    }

    /** @param places and {@code marks} are by partition, and may lack the newest */
    Offsets.Topic offsets(List<OffsetAndMetadata> places, Optional<Map<Integer, Repeats.Mark>> marks) {
        var next = new TreeMap<Integer, Long>();
        var epochs = new TreeMap<Integer, Integer>();
        for (OffsetAndMetadata place : places) {
            place.leaderEpoch().ifPresent(epoch -> epochs.put(next.size(), epoch));
            next.put(next.size(), place.offset());
        }
        return new Offsets.Topic(
                name(),
                id,
                next,
                epochs,
                begunAtMillis,
                Optional.empty(),
                Optional.empty(),
                marks,
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                Optional.empty());
    }
}
