package dev.shunt.sources.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** All sources run on one node, and share what may be kept. */
class ScoutedRecordsTest {
    private static final TopicPartition PARTITION = new TopicPartition("t", 0);
    private static final int RECORD_BYTES = 100_000;
    /** What a node with a heap of 1 GB has. */
    private static final long NODE_BYTES = 64 << 20;
    /** What one with {@code --memory 1g} has. */
    private static final long SMALL_NODE_BYTES = 30 << 20;

    private static final short EPOCH = 0;

    private final AtomicLong free = new AtomicLong(NODE_BYTES);
    private final ScoutedRecords scouted = source();

    @Test
    void whatHasBeenReadIsDropped() {
        add(scouted, 5);

        scouted.dropBelow(PARTITION, 3);

        assertThat(offsetsIn(scouted)).containsExactly(3L, 4L);
    }

    @Test
    void aSourceThatIsBehindKeepsLittle() {
        free.set(SMALL_NODE_BYTES);
        add(scouted, 200);

        assertThat(offsetsIn(scouted)).hasSizeBetween(1, (2 << 20) / RECORD_BYTES);
    }

    @Test
    void itKeepsASecondOfABusyTopicAgainOnceItReadsOn() {
        free.set(SMALL_NODE_BYTES);
        add(scouted, 200);
        scouted.dropBelow(PARTITION, 0);
        add(scouted, 200, 230);
        assertThat(offsetsIn(scouted)).hasSizeBetween(1, (2 << 20) / RECORD_BYTES);

        scouted.dropBelow(PARTITION, 100);
        add(scouted, 230, 260);
        assertThat(scouted.between(PARTITION, 230, 260)).hasSize(30);
    }

    @Test
    void aSourceThatIsBehindKeepsLittleIfTheNodeHasNoRoom() {
        free.set(0);
        add(scouted, 200);

        assertThat(offsetsIn(scouted)).hasSizeBetween(1, (2 << 20) / RECORD_BYTES);
    }

    @Test
    void sourcesThatAreBehindShareTheNodesRoomAndGiveItBack() {
        List<ScoutedRecords> sources = Stream.generate(this::source).limit(8).toList();
        sources.forEach(source -> add(source, 400));

        assertThat(sources.stream()
                                .mapToLong(source -> offsetsIn(source).size())
                                .sum()
                        * RECORD_BYTES)
                .isLessThan(NODE_BYTES + sources.size() * (2L << 20));
        sources.forEach(ScoutedRecords::close);
        assertThat(free).hasValue(NODE_BYTES);
    }

    @Test
    void aSecondOfABusyTopicIsKeptBesideASourceThatIsBehind() {
        add(source(), 700);
        add(scouted, 30);

        assertThat(offsetsIn(scouted)).hasSize(30);
    }

    @Test
    void thoseOfACommittedTransactionAreKeptToo() {
        write(0, 7);
        write(1, 8);
        write(2, 9);
        end(3, 8, ControlRecordType.ABORT);
        end(4, 7, ControlRecordType.COMMIT);

        assertThat(offsetsIn(scouted)).containsExactly(0L);
        assertThat(Stream.of(0, 1, 2, 3, 4, 5).filter(offset -> scouted.areBlank(PARTITION, offset, offset + 1)))
                .containsExactly(1, 3, 4);
        scouted.close();
        assertThat(free).hasValue(NODE_BYTES);
    }

    @Test
    void aTransactionWhoseMarkerWasCompactedIsNotCommittedByTheNext() {
        write(0, 7);
        write(2, 7);
        end(3, 7, ControlRecordType.COMMIT);

        assertThat(offsetsIn(scouted)).containsExactly(2L);
        assertThat(scouted.areBlank(PARTITION, 0, 2)).isFalse();
    }

    private ScoutedRecords source() {
        var source = new ScoutedRecords(free);
        source.keepThoseOf("t");
        return source;
    }

    private void write(long offset, long producer) {
        var records = MemoryRecords.withTransactionalRecords(
                offset, Compression.NONE, producer, EPOCH, 0, 0, new SimpleRecord(0, new byte[1]));
        scouted.add(PARTITION, records.firstBatch(), offset);
    }

    private void end(long offset, long producer, ControlRecordType how) {
        var marker =
                MemoryRecords.withEndTransactionMarker(offset, 0, 0, producer, EPOCH, new EndTransactionMarker(how, 0));
        scouted.add(PARTITION, marker.firstBatch(), offset);
    }

    private static List<Long> offsetsIn(ScoutedRecords source) {
        return source.between(PARTITION, 0, Long.MAX_VALUE).stream()
                .map(record -> record.offset())
                .toList();
    }

    private static void add(ScoutedRecords source, int records) {
        add(source, 0, records);
    }

    private static void add(ScoutedRecords source, long from, long to) {
        for (long offset = from; offset < to; offset++) {
            MemoryRecords.withRecords(offset, Compression.NONE, new SimpleRecord(0, new byte[RECORD_BYTES]))
                    .batches()
                    .forEach(batch -> source.add(PARTITION, batch, 0));
        }
    }
}
