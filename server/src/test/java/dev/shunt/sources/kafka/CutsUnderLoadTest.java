package dev.shunt.sources.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A connector that never pauses. Each transaction has a change in each of two topics, so every cut must have as many of both. */
class CutsUnderLoadTest {
    private static final int ROUND_MILLIS = 500;
    private static final int ROUNDS_TO_SETTLE = 2;
    private static final TopicPartition STALLING = new TopicPartition("a", 0);

    private final DatabaseTransactions debezium = new DatabaseTransactions(false);
    private final Map<TopicPartition, Long> ends = new HashMap<>();
    private final Deque<Map<TopicPartition, Long>> earlierEnds = new ArrayDeque<>();
    private final Map<TopicPartition, Long> landed = new HashMap<>();
    private final List<Runnable> stalled = new ArrayList<>();

    private int partitionsOfA = 4;
    private int partitionsOfB = 4;
    private boolean isStalled;
    private long now = 1_000_000_000;
    private int sent;

    @Test
    void oneBusyPartitionAmongManyLandsWithTheOthers() {
        partitionsOfA = 1;
        partitionsOfB = 127;

        run(10, 750);

        assertThat(landedIn("a")).isEqualTo(sent - ROUNDS_TO_SETTLE * 750L);
    }

    @ParameterizedTest
    @ValueSource(ints = {80_000, 250_000})
    void whatPiledUpBehindAStallLandsWithWhatTheStalledPartitionCatchesUpWith(int piledUp) {
        run(4, 1_000);
        isStalled = true;
        run(10, piledUp / 10);
        isStalled = false;
        stalled.forEach(Runnable::run);

        run(6, 1_000);

        assertThat(landedIn("a")).isEqualTo(sent - ROUNDS_TO_SETTLE * 1_000L);
    }

    @Test
    void aBurstOfMoreThanMemoryHoldsLandsWholeWhileTheLoadGoesOn() {
        partitionsOfA = 1;
        partitionsOfB = 127;
        run(4, 1_000);
        run(1, 100_000);

        run(6, 1_000);

        assertThat(landedIn("a")).isEqualTo(sent - ROUNDS_TO_SETTLE * 1_000L);
    }

    private void run(int rounds, int transactionsInEach) {
        debezium.announcers().add("shop");
        debezium.ends().follow(Set.of("shop"));
        for (int round = 0; round < rounds; round++) {
            for (int number = 0; number < transactionsInEach; number++) {
                // The last end of a round comes in the next, so that something is always awaited.
                long millis = now + (long) number * ROUND_MILLIS / transactionsInEach;
                if (sent > 0) {
                    debezium.ends().add("shop", sent + ":1", Map.of("a", 1L, "b", 1L), millis);
                }
                sent++;
                send(new TopicPartition("a", sent % partitionsOfA), "shop " + sent, millis);
                send(new TopicPartition("b", sent % partitionsOfB), "shop " + sent, millis);
            }
            now += ROUND_MILLIS;
            cut();
        }
    }

    private void send(TopicPartition partition, String transaction, long millis) {
        if (isStalled && partition.equals(STALLING)) {
            stalled.add(() -> send(partition, transaction, millis));
        } else {
            debezium.add(partition, ends.merge(partition, 1L, Long::sum) - 1, transaction);
            debezium.ends().count(transaction, partition.topic(), OptionalLong.empty(), millis);
        }
    }

    private void cut() {
        earlierEnds.add(Map.copyOf(ends));
        Map<TopicPartition, Long> settled =
                earlierEnds.size() > ROUNDS_TO_SETTLE ? earlierEnds.removeFirst() : Map.of();
        debezium.countChanges(ends.keySet(), now);
        Map<TopicPartition, Long> limits = debezium.firstUnfinished(settled, Map.of());
        ends.forEach((partition, end) -> landed.merge(partition, limits.getOrDefault(partition, end), Math::max));
        assertThat(landedIn("a")).as("after %d transactions", sent).isEqualTo(landedIn("b"));
    }

    private long landedIn(String topic) {
        return landed.entrySet().stream()
                .filter(own -> own.getKey().topic().equals(topic))
                .mapToLong(Map.Entry::getValue)
                .sum();
    }
}
