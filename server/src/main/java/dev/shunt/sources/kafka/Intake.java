package dev.shunt.sources.kafka;

import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.SourceBuffers;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.common.TopicPartition;

/**
 * Fills the lanes, in rounds. Each begins by noting where all partitions end, so once every lane {@link Lane#isSettled}, an empty one
 * is known to have had nothing then, and not merely to be unfetched.
 */
final class Intake {
    private static final Duration POLL = Duration.ofMillis(100);
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    /** Nothing but a round finds new topics and partitions. */
    private static final Duration LONGEST_ROUND = Duration.ofSeconds(1);

    private static final long BYTES_OF_ALL_LANES = 16 << 20;
    private static final long LEAST_BYTES_OF_A_LANE = 128 << 10;

    private final Consumer<byte[], byte[]> consumer;
    private final TopicAdmin admin;
    private final Holes holes;
    private final List<TopicLanes> topics;
    private final Map<TopicPartition, Lane> lanes = new HashMap<>();
    private final Map<String, TopicLanes> byName = new HashMap<>();
    private final LongSupplier currentAtMillis;
    private long round;
    private long nextRoundAt;

    /** @param topics that of the transactions comes first */
    Intake(
            Consumer<byte[], byte[]> consumer,
            TopicAdmin admin,
            Holes holes,
            List<TopicLanes> topics,
            LongSupplier currentAtMillis) {
        this.consumer = consumer;
        this.admin = admin;
        this.holes = holes;
        this.topics = topics;
        this.currentAtMillis = currentAtMillis;
        topics.forEach(topic -> byName.put(topic.name(), topic));
    }

    long round() {
        return round;
    }

    void beginRound() {
        Map<String, TopicDescription> described = admin.describeExisting(byName.keySet());
        List<Lane> found = topics.stream()
                .flatMap(topic ->
                        topic.update(Optional.ofNullable(described.get(topic.name())), admin, round == 0).stream())
                .toList();
        if (!found.isEmpty()) {
            found.forEach(lane -> lanes.put(lane.partition(), lane));
            consumer.assign(lanes.keySet());
            found.forEach(lane -> consumer.seek(lane.partition(), lane.fetched()));
        }
        // The brokers answer at different moments. What was in any topic before a transaction's end must be in that
        // end's round.
        Map<Boolean, List<TopicPartition>> isFirst = lanes.keySet().stream()
                .collect(Collectors.partitioningBy(
                        partition -> partition.topic().equals(topics.getFirst().name())));
        Stream.of(isFirst.get(true), isFirst.get(false))
                .filter(partitions -> !partitions.isEmpty())
                .forEachOrdered(partitions -> admin.endsOf(partitions)
                        .forEach((partition, end) -> lanes.get(partition).endAt(end)));
        round++;
        nextRoundAt = System.nanoTime() + LONGEST_ROUND.toNanos();
    }

    /** The next round is wanted though no record may come. */
    void hurry() {
        nextRoundAt = System.nanoTime();
    }

    /** Fetches more. If the round has been used up, it begins the next, once there is a reason to. */
    void fill(boolean isRoundUsedUp) throws InterruptedException {
        poll(isRoundUsedUp && isNextRoundDue() ? Duration.ZERO : POLL);
        if (isRoundUsedUp && isNextRoundDue()) {
            beginRound();
        }
    }

    private boolean isNextRoundDue() {
        return System.nanoTime() - nextRoundAt >= 0
                || lanes.values().stream().anyMatch(lane -> lane.fetched().offset() > lane.end());
    }

    Map<TopicPartition, Long> ends() {
        return lanes.isEmpty() ? Map.of() : admin.endsOf(lanes.keySet());
    }

    void requireSameTopics() {
        Map<String, TopicDescription> described = admin.describeExisting(byName.keySet());
        topics.forEach(topic -> topic.requireSame(Optional.ofNullable(described.get(topic.name()))));
    }

    boolean isSettled() {
        for (Lane lane : lanes.values()) {
            if (!lane.isSettled()) {
                return false;
            }
        }
        return true;
    }

    /** Fetches only for the lanes that are empty, which bounds the memory. */
    private void poll(Duration timeout) throws InterruptedException {
        if (lanes.isEmpty()) {
            Thread.sleep(timeout);
            return;
        }
        consumer.pause(lanes.keySet());
        consumer.resume(lanes.values().stream()
                .filter(Lane::isEmpty)
                .map(Lane::partition)
                .toList());
        // Each lane may come to hold all of one poll.
        long share = Math.clamp(
                SourceBuffers.OF_PROCESS.sizeOf(BYTES_OF_ALL_LANES) / lanes.size(),
                LEAST_BYTES_OF_A_LANE,
                Polls.MOST_BYTES);
        ConsumerRecords<byte[], byte[]> records = Polls.take(consumer, timeout, share);
        records.nextOffsets().forEach((partition, next) -> {
            Lane lane = lanes.get(partition);
            TopicLanes topic = byName.get(partition.topic());
            holes.look(
                    partition,
                    lane.fetched().offset(),
                    next.offset(),
                    records.records(partition),
                    topic.cleanup(),
                    Math.max(topic.start().begunAtMillis(), currentAtMillis.getAsLong()));
            lane.add(records.records(partition), next);
        });
    }

    /**
     * Shows a lane's records of this round from that time on, without taking them, until {@code isLast} holds for one.
     *
     * @return false if it held for none
     */
    boolean lookAhead(Lane lane, long fromMillis, Predicate<ConsumerRecord<byte[], byte[]>> isLast) {
        TopicPartition partition = lane.partition();
        OffsetAndTimestamp first = consumer.offsetsForTimes(Map.of(partition, fromMillis), PATIENCE)
                .get(partition);
        if (first == null) {
            return false;
        }
        consumer.pause(lanes.keySet());
        consumer.resume(List.of(partition));
        consumer.seek(partition, first.offset());
        boolean hasEnded = false;
        while (!hasEnded
                && consumer.position(partition, PATIENCE)
                        < Math.max(lane.end(), lane.fetched().offset())) {
            ConsumerRecords<byte[], byte[]> records = Polls.takeFew(consumer, PATIENCE);
            if (records.nextOffsets().isEmpty()) {
                throw Halt.retrying("Kafka sends nothing of " + partition);
            }
            hasEnded = records.records(partition).stream().anyMatch(isLast);
        }
        consumer.seek(partition, lane.fetched());
        return hasEnded;
    }

    boolean hasOpenHoles() {
        holes.settle(partition -> lanes.get(partition).next().offset());
        return holes.areOpen();
    }
}
