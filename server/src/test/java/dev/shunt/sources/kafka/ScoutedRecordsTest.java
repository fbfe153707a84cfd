package dev.shunt.sources.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All sources run on one node, so none may keep much. */
class ScoutedRecordsTest {
    private static final TopicPartition PARTITION = new TopicPartition("t", 0);
    private static final int RECORD_BYTES = 100_000;

    private final ScoutedRecords scouted = new ScoutedRecords();

    @Test
    void whatHasBeenReadIsDropped() {
        add(5);

        scouted.dropBelow(PARTITION, 3);

        assertThat(scouted.between("t", 0, 0, 5))
                .extracting(record -> record.offset())
                .containsExactly(3L, 4L);
    }

    @Test
    void aSourceThatIsBehindKeepsLittle() {
        add(200);

        assertThat(scouted.between("t", 0, 0, 200)).hasSizeBetween(1, (2 << 20) / RECORD_BYTES);
    }

    @Test
    @ExpectedToFail(
            value =
                    "A Debezium source that keeps up can stop on a compacted topic that is written in Kafka's transactions",
            withExceptions = AssertionError.class)
    void thoseOfACommittedTransactionAreKeptToo() {
        short epoch = 0;
        scouted.keepThoseOf("t");
        Stream.of(
                        MemoryRecords.withTransactionalRecords(
                                Compression.NONE, 7, epoch, 0, new SimpleRecord(0, new byte[1])),
                        MemoryRecords.withEndTransactionMarker(
                                1, 0, 0, 7, epoch, new EndTransactionMarker(ControlRecordType.COMMIT, 0)))
                .forEach(records -> scouted.add(PARTITION, records.firstBatch(), 0));

        assertThat(scouted.between("t", 0, 0, 2)).hasSize(1);
    }

    /** A limit that all sources of a node share would allow both this and the little that many may keep. */
    @Test
    @ExpectedToFail(
            value = "A Debezium source that keeps up with 3 MB a second of a compacted topic can stop",
            withExceptions = AssertionError.class)
    void aSecondOfABusyTopicIsKept() {
        add(30);

        assertThat(scouted.between("t", 0, 0, 30)).hasSize(30);
    }

    private void add(int records) {
        scouted.keepThoseOf("t");
        for (long offset = 0; offset < records; offset++) {
            MemoryRecords.withRecords(offset, Compression.NONE, new SimpleRecord(0, new byte[RECORD_BYTES]))
                    .batches()
                    .forEach(batch -> scouted.add(PARTITION, batch, 0));
        }
    }
}
