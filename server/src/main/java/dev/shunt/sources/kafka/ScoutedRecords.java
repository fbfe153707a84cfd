package dev.shunt.sources.kafka;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;

/**
 * What a {@link Scout} has found at the newest offsets of compacted topics. The consumer comes to them a second or more later,
 * and compaction may have removed some by then.
 */
final class ScoutedRecords implements AutoCloseable {
    /** Each source may keep this much, whatever the others do. */
    private static final long OWN_BYTES = 2 << 20;

    private static final int BYTES_BESIDE_EACH = 320;

    /** What is at one offset. It has no record if it is a marker, or was aborted. */
    private static final class Entry {
        private final Log log;
        private final long offset;
        private Optional<ConsumerRecord<byte[], byte[]>> record = Optional.empty();
        /** The producer, until the marker of its transaction has been read. */
        private long awaited = RecordBatch.NO_PRODUCER_ID;

        Entry(Log log, long offset) {
            this.log = log;
            this.offset = offset;
        }

        long bytes() {
            return BYTES_BESIDE_EACH
                    + record.map(kept -> lengthOf(kept.key()) + lengthOf(kept.value()))
                            .orElse(0L);
        }
    }

    /** One partition. */
    private static final class Log {
        private final NavigableMap<Long, Entry> entries = new TreeMap<>();
        /** By producer, where its open transaction begins. */
        private final Map<Long, Long> open = new HashMap<>();

        private long next;
        /** The consumer has passed all below this. */
        private long passed;

        Log(long from) {
            passed = from;
        }
    }

    private final AtomicLong freeBytes;
    private final Set<String> topics = new HashSet<>();
    private final Map<TopicPartition, Log> logs = new HashMap<>();
    private final SequencedSet<Entry> byAge = new LinkedHashSet<>();
    private long bytes;
    /** Whether the source has outgrown its share, and its consumer has not moved since. */
    private boolean isBehind;

    /**
     * All sources of a node share the {@code freeBytes}, and each leaves as many as it takes. One that needs more is behind, and
     * cannot be kept from missing records. It gives back all but its own, until it reads on.
     */
    ScoutedRecords(AtomicLong freeBytes) {
        this.freeBytes = freeBytes;
    }

    void keepThoseOf(String topic) {
        topics.add(topic);
    }

    /** Takes in a batch from this offset on. */
    void add(TopicPartition partition, RecordBatch batch, long from) {
        if (!topics.contains(partition.topic())) {
            return;
        }
        Log log = logs.computeIfAbsent(partition, _ -> new Log(from));
        if (batch.baseOffset() > log.next || Integer.valueOf(0).equals(batch.countOrNull())) {
            // Compaction may have removed a marker, and the next is then of another transaction.
            log.open.clear();
        }
        log.next = batch.nextOffset();
        for (Record record : batch) {
            if (record.offset() >= from) {
                add(entryOf(log, partition, batch, record));
            }
        }
    }

    /** The committed records from the first offset, and below the second. */
    List<ConsumerRecord<byte[], byte[]>> between(TopicPartition partition, long from, long to) {
        return entries(partition, from, to).stream()
                .filter(entry -> entry.awaited == RecordBatch.NO_PRODUCER_ID)
                .flatMap(entry -> entry.record.stream())
                .toList();
    }

    /** Whether these offsets are known to have held only markers and aborted records. */
    boolean areBlank(TopicPartition partition, long from, long to) {
        Collection<Entry> known = entries(partition, from, to);
        return known.size() == to - from && known.stream().allMatch(entry -> entry.record.isEmpty());
    }

    /** For records that the consumer has passed. */
    void dropBelow(TopicPartition partition, long offset) {
        Log log = logs.get(partition);
        if (log != null && offset > log.passed) {
            log.passed = offset;
            isBehind = false;
        }
        List.copyOf(entries(partition, 0, offset)).forEach(this::drop);
    }

    @Override
    public void close() {
        List.copyOf(byAge).forEach(this::drop);
    }

    private Entry entryOf(Log log, TopicPartition partition, RecordBatch batch, Record record) {
        var entry = new Entry(log, record.offset());
        if (batch.isControlBatch()) {
            end(log, batch.producerId(), ControlRecordType.parse(record.key()) == ControlRecordType.COMMIT);
            return entry;
        }
        if (batch.isTransactional()) {
            entry.awaited = batch.producerId();
            log.open.putIfAbsent(batch.producerId(), record.offset());
        }
        entry.record = Optional.of(new ConsumerRecord<>(
                partition.topic(),
                partition.partition(),
                record.offset(),
                record.timestamp(),
                batch.timestampType(),
                record.keySize(),
                record.valueSize(),
                Utils.toNullableArray(record.key()),
                Utils.toNullableArray(record.value()),
                new RecordHeaders(),
                Optional.empty()));
        return entry;
    }

    private void end(Log log, long producer, boolean commits) {
        Long first = log.open.remove(producer);
        if (first == null) {
            return;
        }
        for (Entry entry : log.entries.tailMap(first).values()) {
            if (entry.awaited == producer) {
                long before = entry.bytes();
                entry.awaited = RecordBatch.NO_PRODUCER_ID;
                entry.record = entry.record.filter(_ -> commits);
                count(entry.bytes() - before);
            }
        }
    }

    private void add(Entry entry) {
        Optional.ofNullable(entry.log.entries.get(entry.offset)).ifPresent(this::drop);
        entry.log.entries.put(entry.offset, entry);
        byAge.add(entry);
        count(entry.bytes());
        isBehind |= bytes > Math.max(OWN_BYTES, freeBytes.get());
        while (isBehind && bytes > OWN_BYTES) {
            drop(byAge.getFirst());
        }
    }

    private void drop(Entry entry) {
        entry.log.entries.remove(entry.offset);
        byAge.remove(entry);
        count(-entry.bytes());
    }

    private void count(long more) {
        bytes += more;
        freeBytes.addAndGet(-more);
    }

    private Collection<Entry> entries(TopicPartition partition, long from, long to) {
        return from < to && logs.containsKey(partition)
                ? logs.get(partition).entries.subMap(from, to).values()
                : List.of();
    }

    private static long lengthOf(byte[] field) {
        return field == null ? 0 : field.length;
    }
}
