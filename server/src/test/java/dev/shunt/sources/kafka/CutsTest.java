package dev.shunt.sources.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which records must wait, for the transactions that they belong to. */
class CutsTest {
    private static final TopicPartition LEFT = new TopicPartition("t", 0);
    private static final TopicPartition RIGHT = new TopicPartition("t", 1);
    private static final long NOW = 1_000_000_000;
    private static final long LATE = NOW + AnnouncedEnds.PATIENCE.toMillis() + 1;
    private static final long HOUR = 3_600_000;
    private static final int FEW_RUNS = 1_024;
    private static final long PRODUCER = 7;
    private static final String ANNOUNCED =
            "{\"op\":\"c\",\"source\":{\"name\":\"shop\",\"txId\":1},\"transaction\":{}}";
    private static final short EPOCH = 3;
    private static final short NEXT_EPOCH = 4;

    private final ProducerTransactions kafka = new ProducerTransactions();
    private DatabaseTransactions debezium = new DatabaseTransactions(false);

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
        send(LEFT, 0, "shop 7", NOW);
        send(LEFT, 1, "shop 8", NOW);
        assertThat(heldAt(NOW + 5_000)).isEqualTo(Map.of(LEFT, 0L));

        debezium.ends().add("shop", "7:600", Map.of("t", 2L), NOW);
        debezium.ends().add("shop", "8:900", Map.of("t", 1L), NOW);
        assertThat(heldAt(NOW + 50_000)).isEqualTo(Map.of(LEFT, 0L));

        send(RIGHT, 0, "shop 7", NOW);
        assertThat(heldAt(NOW + 51_000)).isEmpty();
    }

    @Test
    void noStallIsSoLongThatAPartLands() {
        announce();
        assertThat(holdsOneOfTwoChanges(0, NOW, NOW)).isTrue();
        assertThat(debezium.ends().overdue()).isEmpty();
        assertThat(heldAt(LATE)).isEqualTo(Map.of(LEFT, 0L));
        assertThat(heldAt(NOW + HOUR)).isEqualTo(Map.of(LEFT, 0L));
        assertThat(debezium.ends().overdue()).contains("Debezium's transaction shop 0 lacks changes in t");

        send(RIGHT, 0, "shop 0", NOW);
        assertThat(heldAt(NOW + HOUR)).isEmpty();
        assertThat(debezium.ends().overdue()).isEmpty();
    }

    @Test
    void norIsOneThatBeganBeforeTheSourceDid() {
        announce();

        assertThat(holdsOneOfTwoChanges(0, NOW, NOW + HOUR)).isTrue();
        assertThat(debezium.ends().overdue())
                .as("its changes may be on their way")
                .isEmpty();
    }

    @Test
    void norIsOneOfTheTopicOfTransactions() {
        announce();
        send(LEFT, 0, "shop 7", NOW);
        assertThat(heldAt(NOW)).isEqualTo(Map.of(LEFT, 0L));
        assertThat(heldAt(NOW + HOUR)).isEqualTo(Map.of(LEFT, 0L));
        assertThat(debezium.ends().overdue()).contains("Debezium's transaction shop 7 lacks its end");

        debezium.ends().add("shop", "8:1", Map.of(), NOW + HOUR);
        assertThat(heldAt(NOW + HOUR)).as("a later end has overtaken its own").isEmpty();
    }

    @Test
    void changesThatKafkaMayHaveRemovedAreAwaitedForAMinute() {
        announce();
        debezium.ends().begin("shop", "0:1", NOW);
        debezium.noteCompaction("t", batchAt(5, ANNOUNCED), 4);
        assertThat(holdsOneOfTwoChanges(0, NOW, NOW)).isTrue();
        assertThat(heldAt(LATE)).isEmpty();

        debezium.ends().begin("shop", "1:1", LATE);
        assertThat(holdsOneOfTwoChanges(1, LATE, LATE + HOUR))
                .as("it began after the removal")
                .isTrue();
    }

    @Test
    void aPartThatIsSentAgainDoesNotWaitForTheRestThatHasLanded() {
        announce();
        assertThat(holdsOneOfTwoChanges(0, NOW, NOW)).isTrue();
        send(RIGHT, 0, "shop 0", NOW);
        assertThat(heldAt(NOW)).isEmpty();

        assertThat(holdsOneOfTwoChanges(0, NOW, NOW)).isFalse();
    }

    @Test
    void aChangeThatIsSentAgainDoesNotStandInForOneThatHasStalled() {
        String change = ANNOUNCED.replace("{}", "{\"total_order\":%d}");
        announce();
        debezium.add(LEFT, batchAt(0, change.formatted(1)), 0);
        debezium.add(LEFT, batchAt(1, change.formatted(1)), 1);
        debezium.ends().add("shop", "1:1", Map.of("t", 2L), NOW);
        assertThat(heldAt(NOW)).isEqualTo(Map.of(LEFT, 0L));

        debezium.add(RIGHT, batchAt(0, change.formatted(2)), 0);
        assertThat(heldAt(NOW)).isEmpty();
    }

    @Test
    void aConnectorThatNoLongerAnnouncesEndsIsNotAwaited() {
        announce();
        debezium.add(LEFT, batchAt(0, ANNOUNCED.replace("{}", "null")), 0);

        assertThat(heldAt(NOW)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {2_000, 3 * AnnouncedEnds.MOST_COUNTED})
    void nothingLandsOfMoreTransactionsThanMemoryHoldsUntilTheirPartitionHasCaughtUp(int piledUp) {
        debezium = new DatabaseTransactions(false, FEW_RUNS);
        announce();
        IntStream.range(2, 128).forEach(number -> debezium.add(new TopicPartition("idle", number), 0, "other 1"));
        debezium.firstUnfinished(settledAt(1), Map.of());
        assertThat(holdsOneOfTwoChanges(0, NOW, NOW)).isTrue();
        for (int id = 1; id <= piledUp; id++) {
            send(LEFT, id, "shop " + id, NOW + id);
            debezium.ends().add("shop", id + ":1", Map.of("t", id == piledUp ? 2L : 1L), NOW + id);
        }
        assertThat(heldAfter(piledUp)).containsEntry(LEFT, 0L);

        send(RIGHT, 0, "shop 0", NOW);
        assertThat(heldAfter(piledUp)).containsEntry(LEFT, 0L);
        send(RIGHT, 1, "shop " + piledUp, NOW + piledUp);
        assertThat(heldAfter(piledUp)).isEmpty();
    }

    @Test
    void aStallIsFoundAtTheNearEndOfALongBacklog() {
        announce();
        send(RIGHT, 0, "shop 0", NOW);
        for (int id = 1; id <= 2 * AnnouncedEnds.MOST_COUNTED; id++) {
            send(LEFT, id, "shop " + id, NOW - HOUR + id);
        }
        debezium.ends().begin("shop", "0:1", NOW);
        debezium.ends().add("shop", "0:1", Map.of("t", 2L), NOW);

        assertThat(heldAfter(2 * AnnouncedEnds.MOST_COUNTED)).containsEntry(RIGHT, 0L);
    }

    @Test
    void theOldestOfALongBacklogDoNotLandBeforeTheirChangesInAQuietPartition() {
        debezium = new DatabaseTransactions(false, FEW_RUNS);
        debezium.add(RIGHT, 0, "shop 0");
        IntStream.range(0, 100_000).forEach(id -> debezium.add(LEFT, id, "shop " + id));

        assertThat(debezium.firstUnfinished(Map.of(), Map.of())).isEqualTo(Map.of(LEFT, 0L, RIGHT, 0L));
        assertThat(debezium.firstUnfinished(Map.of(LEFT, 100_000L, RIGHT, 1L), Map.of()))
                .isEmpty();
    }

    @Test
    void anEndThatHasBeenForgottenIsNotAwaited() {
        announce();
        send(LEFT, 0, "shop 0", NOW);
        for (int id = 0; id <= AnnouncedEnds.MOST_KEPT; id++) {
            debezium.ends().add("shop", id + ":1", Map.of(), NOW);
        }

        assertThat(heldAt(NOW)).isEmpty();
    }

    @Test
    void changesThatALaterTransactionHasOvertakenInEveryPartitionAreNotAwaited() {
        announce();
        send(LEFT, 0, "shop 7", NOW);
        debezium.ends().add("shop", "7:1", Map.of("t", 2L), NOW);
        send(LEFT, 1, "shop 8", NOW);
        debezium.ends().add("shop", "8:1", Map.of("t", 1L), NOW);
        assertThat(heldAt(NOW)).isEqualTo(Map.of(LEFT, 0L));

        send(RIGHT, 0, "shop 9", NOW);
        debezium.ends().add("shop", "9:1", Map.of("t", 1L), NOW);
        assertThat(heldAt(NOW)).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "A source that is not declared filtered waits for a change that was, while a partition is idle",
            withExceptions = AssertionError.class)
    void aTransactionWithAChangeThatWasFilteredOutLandsWithinTenSeconds() {
        announce();

        assertThat(holdsOneOfTwoChanges(0, NOW, NOW + 10_000)).isFalse();
    }

    @Test
    void anEarlierTransactionInAPartitionSaysNothingOfALaterOne() {
        announce();
        send(RIGHT, 0, "shop 6", NOW);
        debezium.ends().add("shop", "6:1", Map.of("t", 1L), NOW);
        send(LEFT, 0, "shop 7", NOW);
        debezium.ends().add("shop", "7:1", Map.of("t", 2L), NOW);
        send(LEFT, 1, "shop 8", NOW);
        debezium.ends().add("shop", "8:1", Map.of("t", 1L), NOW);

        assertThat(heldAt(NOW)).isEqualTo(Map.of(LEFT, 0L));
    }

    @Test
    void anEndThatALaterOneHasOvertakenIsNotAwaited() {
        announce();
        send(LEFT, 0, "shop 7", NOW);
        send(LEFT, 1, "shop 8", NOW);
        debezium.ends().add("shop", "8:1", Map.of("t", 1L), NOW);

        assertThat(heldAt(NOW)).isEmpty();
    }

    @Test
    void changesThatALongBacklogHasPushedOutOfMemoryAreNotAwaited() {
        debezium = new DatabaseTransactions(false, FEW_RUNS);
        announce();
        int partitions = 128;
        for (int number = 1; number < partitions; number++) {
            send(new TopicPartition("t", number), 0, "shop 0", NOW);
        }
        for (int id = 0; id < 2_000; id++) {
            debezium.ends().add("shop", id + ":1", Map.of("t", id == 0 ? partitions : 1L), NOW);
            send(LEFT, id, "shop " + id, NOW);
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
        assertThat(debezium.transactionOf("t", ANNOUNCED.getBytes(UTF_8))).isPresent();
        debezium.ends().follow(debezium.announcers());
    }

    private void send(TopicPartition partition, long offset, String transaction, long millis) {
        debezium.add(partition, offset, transaction);
        debezium.ends().count(transaction, partition.topic(), OptionalLong.empty(), millis);
    }

    private static RecordBatch batchAt(long offset, String value) {
        return MemoryRecords.withRecords(offset, Compression.NONE, new SimpleRecord(NOW, value.getBytes(UTF_8)))
                .firstBatch();
    }

    private static Map<TopicPartition, Long> settledAt(long offset) {
        return Stream.concat(
                        Stream.of(LEFT, RIGHT),
                        IntStream.range(2, 128).mapToObj(number -> new TopicPartition("idle", number)))
                .collect(Collectors.toMap(partition -> partition, _ -> offset));
    }

    private Map<TopicPartition, Long> heldAfter(int transactions) {
        debezium.countChanges(Set.of(LEFT, RIGHT), NOW + HOUR);
        return debezium.firstUnfinished(settledAt(transactions + 1L), Map.of());
    }

    private boolean holdsOneOfTwoChanges(int id, long sentMillis, long nowMillis) {
        send(LEFT, id, "shop " + id, sentMillis);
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
