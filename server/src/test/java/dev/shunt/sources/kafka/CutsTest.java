package dev.shunt.sources.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which records must wait, for the transactions that they belong to. */
class CutsTest {
    private static final TopicPartition LEFT = new TopicPartition("t", 0);
    private static final TopicPartition RIGHT = new TopicPartition("t", 1);
    private static final long NOW = 1_000_000_000;
    private static final long PRODUCER = 7;
    private static final short EPOCH = 3;
    private static final short NEXT_EPOCH = 4;

    private final ProducerTransactions kafka = new ProducerTransactions();
    private final DatabaseTransactions debezium = new DatabaseTransactions();

    @Test
    void oneThatEndedAfterTheMomentWaitsAsItsOtherRecordsMayBeUnread() {
        kafka.moveTo(Map.of(LEFT, 2L));
        kafka.addRecords(LEFT, PRODUCER, EPOCH, 0, 1);
        kafka.addRecords(LEFT, PRODUCER, EPOCH, 2, 4);
        kafka.addMarker(LEFT, PRODUCER, NEXT_EPOCH, 4);
        assertThat(kafka.unfinished(Set.of())).contains(Map.of(LEFT, offsets(0L, 1L, 2L, 4L)));

        kafka.moveTo(Map.of(LEFT, 5L));
        assertThat(kafka.unfinished(Set.of())).contains(Map.of());
    }

    @Test
    void aMarkerWithTheNextEpochEndsItInEveryPartition() {
        writeToBothAndEndInOne(NEXT_EPOCH);

        assertThat(kafka.unfinished(Set.of())).contains(Map.of());
        assertThat(kafka.unfinished(Set.of())).contains(Map.of());
    }

    @Test
    void withOneEpochForAllItTakesTheCoordinatorToTellALateMarkerFromTheNextTransaction() {
        writeToBothAndEndInOne(EPOCH);

        assertThat(kafka.unfinished(Set.of())).isEmpty();
        assertThat(kafka.doubtful()).containsExactly(PRODUCER);
        assertThat(kafka.unfinished(Set.of(PRODUCER))).contains(Map.of(RIGHT, offsets(0L, 1L)));
    }

    @Test
    void aLateMarkerLeavesTheDoubtUntilTheNextMoment() {
        writeToBothAndEndInOne(EPOCH);
        kafka.addMarker(RIGHT, PRODUCER, EPOCH, 1);
        assertThat(kafka.unfinished(Set.of(PRODUCER))).isEmpty();

        kafka.moveTo(Map.of(LEFT, 2L, RIGHT, 2L));
        assertThat(kafka.unfinished(Set.of())).contains(Map.of());
    }

    @Test
    void debeziumsTransactionWaitsInEveryPartitionAndSoDoThoseBehindIt() {
        List.of("a", "b", "c").forEach(name -> debezium.add(LEFT, name.charAt(0) - 'a', name));
        List.of("a", "c", "b").forEach(name -> debezium.add(RIGHT, "acb".indexOf(name), name));

        assertThat(debezium.firstUnfinished(Map.of(LEFT, 3L, RIGHT, 2L), Map.of()))
                .isEqualTo(Map.of(LEFT, 1L, RIGHT, 1L));
        assertThat(debezium.firstUnfinished(Map.of(LEFT, 3L, RIGHT, 3L), Map.of(LEFT, offsets(2L, 3L))))
                .isEqualTo(Map.of(LEFT, 1L, RIGHT, 1L));
        assertThat(debezium.firstUnfinished(Map.of(LEFT, 3L, RIGHT, 3L), Map.of()))
                .isEmpty();
    }

    @Test
    @ExpectedToFail("Debezium's transactions: one in which the connector stalls lands in parts")
    void debeziumsTransactionWaitsForAConnectorThatHasStalled() {
        debezium.add(LEFT, 0, "a");
        Map<TopicPartition, Long> whileStalled = debezium.firstUnfinished(Map.of(LEFT, 1L), Map.of());
        debezium.add(LEFT, 1, "a");

        assertThat(whileStalled).isEqualTo(Map.of(LEFT, 0L));
    }

    @Test
    void oneThatDebeziumHasAnnouncedWaitsUntilItEndsOrAnotherFollows() {
        debezium.add(LEFT, 0, "shop 7");
        debezium.add(RIGHT, 0, "shop 71");
        debezium.awaitEndOf(Set.of("shop 71:500"));
        assertThat(debezium.firstUnfinished(Map.of(LEFT, 1L, RIGHT, 1L), Map.of()))
                .isEqualTo(Map.of(RIGHT, 0L));

        debezium.add(RIGHT, 1, "shop 72");
        assertThat(debezium.firstUnfinished(Map.of(LEFT, 1L, RIGHT, 2L), Map.of()))
                .isEmpty();
    }

    @Test
    void oneThatDebeziumAnnouncesWaitsForItsEndAndForAPartitionThatHasStalled() {
        announce();
        debezium.add(LEFT, 0, "shop 7", NOW);
        debezium.add(LEFT, 1, "shop 8", NOW);
        assertThat(heldAt(NOW + 5_000)).isEqualTo(Map.of(LEFT, 0L));

        debezium.ends().add("shop", "7:600", Map.of("t", 2L), NOW);
        debezium.ends().add("shop", "8:900", Map.of("t", 1L), NOW);
        assertThat(heldAt(NOW + 50_000)).isEqualTo(Map.of(LEFT, 0L));

        debezium.add(RIGHT, 0, "shop 7", NOW);
        assertThat(heldAt(NOW + 51_000)).isEmpty();
    }

    /** The other change is on its way to the right partition. Had no table been added, the transaction would wait for it. */
    @Test
    @ExpectedToFail(
            value = "Debezium's transactions: one lands in parts if a partition stalls just as a table is added",
            withExceptions = AssertionError.class)
    void soDoesOneWhosePartitionStallsAsATableIsAdded() {
        debezium.beginUnevenly();
        announce();
        debezium.add(LEFT, 0, "shop 7", NOW);
        debezium.ends().add("shop", "7:600", Map.of("t", 2L), NOW);

        assertThat(heldAt(NOW + 5_000)).isEqualTo(Map.of(LEFT, 0L));
    }

    @Test
    void changesThatNeverComeHoldUpASourceOnceAnHour() {
        long late = NOW + AnnouncedEnds.PATIENCE.toMillis() + 1;
        long trusted = late + AnnouncedEnds.DISTRUST.toMillis();
        announce();
        assertThat(holdsOneOfTwoChanges(0, NOW - AnnouncedEnds.PATIENCE.toMillis() - 1, NOW))
                .as("in a backlog")
                .isFalse();
        assertThat(holdsOneOfTwoChanges(1, NOW, NOW)).isTrue();
        assertThat(heldAt(late)).isEmpty();
        assertThat(holdsOneOfTwoChanges(2, late, late)).isFalse();
        assertThat(holdsOneOfTwoChanges(3, trusted, trusted)).isTrue();
    }

    @Test
    void anEndThatHasBeenForgottenIsNotAwaited() {
        announce();
        debezium.add(LEFT, 0, "shop 0", NOW);
        for (int id = 0; id <= AnnouncedEnds.MOST_KEPT; id++) {
            debezium.ends().add("shop", id + ":1", Map.of(), NOW);
        }

        assertThat(heldAt(NOW)).isEmpty();
    }

    @Test
    void changesThatALaterTransactionHasOvertakenInEveryPartitionAreNotAwaited() {
        announce();
        debezium.add(LEFT, 0, "shop 7", NOW);
        debezium.ends().add("shop", "7:1", Map.of("t", 2L), NOW);
        debezium.add(LEFT, 1, "shop 8", NOW);
        debezium.ends().add("shop", "8:1", Map.of("t", 1L), NOW);
        assertThat(heldAt(NOW)).isEqualTo(Map.of(LEFT, 0L));

        debezium.add(RIGHT, 0, "shop 9", NOW);
        debezium.ends().add("shop", "9:1", Map.of("t", 1L), NOW);
        assertThat(heldAt(NOW)).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "A source waits a minute for a change that was filtered out, if one partition of its topic is idle",
            withExceptions = AssertionError.class)
    void aTransactionWithAChangeThatWasFilteredOutLandsWithinTenSeconds() {
        announce();

        assertThat(holdsOneOfTwoChanges(0, NOW, NOW + 10_000)).isFalse();
    }

    @Test
    void anEarlierTransactionInAPartitionSaysNothingOfALaterOne() {
        announce();
        debezium.add(RIGHT, 0, "shop 6", NOW);
        debezium.ends().add("shop", "6:1", Map.of("t", 1L), NOW);
        debezium.add(LEFT, 0, "shop 7", NOW);
        debezium.ends().add("shop", "7:1", Map.of("t", 2L), NOW);
        debezium.add(LEFT, 1, "shop 8", NOW);
        debezium.ends().add("shop", "8:1", Map.of("t", 1L), NOW);

        assertThat(heldAt(NOW)).isEqualTo(Map.of(LEFT, 0L));
    }

    @Test
    void anEndThatALaterOneHasOvertakenIsNotAwaited() {
        announce();
        debezium.add(LEFT, 0, "shop 7", NOW);
        debezium.add(LEFT, 1, "shop 8", NOW);
        debezium.ends().add("shop", "8:1", Map.of("t", 1L), NOW);

        assertThat(heldAt(NOW)).isEmpty();
    }

    @Test
    void changesThatALongBacklogHasPushedOutOfMemoryAreNotAwaited() {
        announce();
        int partitions = 128;
        for (int number = 1; number < partitions; number++) {
            debezium.add(new TopicPartition("t", number), 0, "shop 0", NOW);
        }
        for (int id = 0; id < 2_000; id++) {
            debezium.ends().add("shop", id + ":1", Map.of("t", id == 0 ? partitions : 1L), NOW);
            debezium.add(LEFT, id, "shop " + id, NOW);
        }
        Map<TopicPartition, Long> settled = IntStream.range(0, partitions)
                .boxed()
                .collect(Collectors.toMap(number -> new TopicPartition("t", number), _ -> 2_000L));

        debezium.countChanges(settled.keySet(), NOW);

        assertThat(debezium.firstUnfinished(settled, Map.of())).isEmpty();
    }

    @Test
    void theRowsOfASnapshotAreNoTransaction() {
        String change = "{\"op\":\"%s\",\"source\":{\"txId\":7}}";

        assertThat(debezium.transactionOf("t", change.formatted("u").getBytes(UTF_8)))
                .isPresent();
        assertThat(debezium.transactionOf("t", change.formatted("r").getBytes(UTF_8)))
                .isEmpty();
    }

    @Test
    void offsetsKeepTheirGaps() {
        OffsetSet cut = OffsetSet.below(9).minus(offsets(2L, 3L, 5L, 12L));

        assertThat(cut).isEqualTo(offsets(0L, 2L, 3L, 5L));
        assertThat(cut.firstMissing()).isEqualTo(2);
        assertThat(cut.plus(OffsetSet.below(3))).isEqualTo(OffsetSet.below(5));
    }

    private void announce() {
        String change = "{\"op\":\"c\",\"source\":{\"name\":\"shop\",\"txId\":1},\"transaction\":{}}";
        assertThat(debezium.transactionOf("t", change.getBytes(UTF_8))).isPresent();
        debezium.ends().follow(debezium.announcers());
    }

    private boolean holdsOneOfTwoChanges(int id, long sentMillis, long nowMillis) {
        debezium.add(LEFT, id, "shop " + id, sentMillis);
        debezium.ends().add("shop", id + ":1", Map.of("t", 2L), sentMillis);
        return !heldAt(nowMillis).isEmpty();
    }

    /** All that was added has settled. */
    private Map<TopicPartition, Long> heldAt(long millis) {
        debezium.countChanges(Set.of(LEFT, RIGHT), millis);
        return debezium.firstUnfinished(Map.of(LEFT, 9L, RIGHT, 9L), Map.of());
    }

    private void writeToBothAndEndInOne(short markerEpoch) {
        kafka.moveTo(Map.of(LEFT, 2L, RIGHT, 1L));
        kafka.addRecords(LEFT, PRODUCER, EPOCH, 0, 1);
        kafka.addMarker(LEFT, PRODUCER, markerEpoch, 1);
        kafka.addRecords(RIGHT, PRODUCER, EPOCH, 0, 1);
    }

    private static OffsetSet offsets(Long... edges) {
        return new OffsetSet(List.of(edges));
    }
}
