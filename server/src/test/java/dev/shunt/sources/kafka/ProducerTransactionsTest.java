package dev.shunt.sources.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Which records must wait, for the transactions that they belong to. */
class ProducerTransactionsTest {
    private static final TopicPartition LEFT = new TopicPartition("t", 0);
    private static final TopicPartition RIGHT = new TopicPartition("t", 1);
    private static final long PRODUCER = 7;
    private static final short EPOCH = 3;
    private static final short NEXT_EPOCH = 4;

    private final ProducerTransactions kafka = new ProducerTransactions();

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
    void offsetsKeepTheirGaps() {
        OffsetSet cut = OffsetSet.below(9).minus(offsets(2L, 3L, 5L, 12L));

        assertThat(cut).isEqualTo(offsets(0L, 2L, 3L, 5L));
        assertThat(cut.firstMissing()).isEqualTo(2);
        assertThat(cut.plus(OffsetSet.below(3))).isEqualTo(OffsetSet.below(5));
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
