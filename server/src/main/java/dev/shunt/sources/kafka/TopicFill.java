package dev.shunt.sources.kafka;

import dev.shunt.admin.SourceSpec;
import dev.shunt.database.ScratchMap;
import dev.shunt.dataflow.RowChange;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.Sink;
import dev.shunt.sources.sink.Target;
import dev.shunt.sources.sink.Unreadable;
import dev.shunt.value.RowCodec;
import dev.shunt.value.RowCursor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;

/**
 * Fills a table's hidden columns between the commits of its stream. It first reads the topic from its beginning until it stands just
 * where the table does. It then goes through the rows that the table had there, and writes those whose values differ, unless the stream
 * has written them since.
 *
 * <p>It does the same for widened columns that had rounded their values. Those are in sight, so it writes all rows in one commit.
 */
final class TopicFill implements AutoCloseable {
    private static final Duration STEP = Duration.ofMillis(400);
    private static final Duration POLL = Duration.ofMillis(100);
    private static final Duration PATIENCE = Duration.ofSeconds(5);
    private static final int KEYS_PER_LOOKUP = 1_000;

    private final Sink sink;
    private final Target target;
    private final Consumer<byte[], byte[]> consumer;
    private final NewValues values;
    private final boolean isInSight;
    private final boolean mayExpire;
    private Optional<RowCursor> rows = Optional.empty();
    /** By key, the rows that could not be filled as they are due. Totals over the new columns would count their defaults. */
    private Optional<ScratchMap> due = Optional.empty();
    /** Those before this key have gone. */
    private byte[] dueFrom = {};

    private long alignedAtMillis;
    private boolean hasWrittenAll;
    private long count;

    TopicFill(SourceSpec.Kafka spec, Sink sink, TopicAdmin admin, Target target, Offsets position) {
        this.sink = sink;
        this.target = target;
        Offsets.Topic topic = position.tables().get(target.id());
        Optional<TopicAdmin.Cleanup> cleanup =
                Optional.of(topic).filter(read -> !read.next().isEmpty()).map(read -> admin.cleanupOf(read.name()));
        boolean isCompacted = cleanup.filter(TopicAdmin.Cleanup::compacts).isPresent();
        mayExpire = cleanup.filter(policy -> !policy.keepsEveryKey()).isPresent();
        consumer = Consumers.open(spec, sink.name() + "-fill");
        List<Integer> widened = sink.widenedColumns(target).stream()
                .map(target.columnNames()::indexOf)
                .toList();
        isInSight = !widened.isEmpty();
        values = new NewValues(
                sink.record(),
                target,
                isInSight ? widened : target.hiddenColumns(),
                position,
                isCompacted,
                sink::scratchMap);
    }

    String describe() {
        return String.format(
                        Locale.ROOT,
                        rows.isEmpty() ? "; %,d records of %s read again" : "; %,d rows of %s filled",
                        count,
                        target.name())
                + (hasWrittenAll && due.isPresent() ? ", and those that are due must expire first" : "");
    }

    /**
     * The sink has nothing beyond this position, which it has committed.
     *
     * @param isProved whether the committed rows have been found equal to the origin's. It is asked until they have
     */
    void step(Offsets position, BiPredicate<Target, Doubt> isProved) {
        long until = System.nanoTime() + STEP.toNanos();
        if (rows.isPresent() && isInSight) {
            writeAtOnce(rows.get(), position);
        } else if (rows.isPresent()) {
            write(rows.get(), until, position, isProved);
        } else if (readUpTo(position.tables().get(target.id()), until)) {
            values.endReading(!isInSight && hasExpiredRecords(), sink.record().staleRows());
            rows = Optional.of(sink.scanToFill(target, values));
            alignedAtMillis = System.currentTimeMillis();
            count = 0;
        }
    }

    private boolean hasExpiredRecords() {
        return mayExpire
                && consumer.beginningOffsets(consumer.assignment(), PATIENCE).values().stream()
                        .anyMatch(offset -> offset > 0);
    }

    private void write(RowCursor table, long until, Offsets position, BiPredicate<Target, Doubt> isProved) {
        while (!hasWrittenAll && !sink.isDue() && System.nanoTime() - until < 0) {
            Object[] row = table.next();
            hasWrittenAll = row == null;
            if (row != null) {
                fill(row);
            }
        }
        // Compaction may have taken a row's record in favour of one that the stream had yet to bring.
        boolean isDone = hasWrittenAll
                && sink.currentAtMillis() >= alignedAtMillis
                && haveDueRowsGone(until)
                && values.doubt()
                        .map(doubt -> !sink.hasPending() && isProved.test(target, doubt))
                        .orElse(true);
        if (isDone) {
            sink.endFill(target);
        }
        if (isDone || sink.hasPending()) {
            sink.commit(position);
        }
    }

    private boolean haveDueRowsGone(long until) {
        while (due.isPresent() && System.nanoTime() - until < 0) {
            var keys = new ArrayList<Object[]>();
            Map.Entry<byte[], byte[]> next = due.get().ceiling(dueFrom);
            while (next != null && keys.size() < KEYS_PER_LOOKUP) {
                keys.add(RowCodec.decode(next.getValue()));
                next = due.get().ceiling(Arrays.copyOf(next.getKey(), next.getKey().length + 1));
            }
            keys.removeIf(values::isWritten);
            if (sink.firstCommitted(target, keys).isPresent()) {
                return false;
            } else if (next == null) {
                due.get().close();
                due = Optional.empty();
            } else {
                dueFrom = next.getKey();
            }
        }
        return due.isEmpty();
    }

    /** It waits for the stream for the same reason as {@link #write} does. */
    private void writeAtOnce(RowCursor table, Offsets position) {
        if (sink.currentAtMillis() >= alignedAtMillis) {
            for (Object[] row = table.next(); row != null; row = table.next()) {
                fill(row);
            }
            sink.endFill(target);
            sink.commit(position);
        }
    }

    private void fill(Object[] row) {
        try {
            RowChange old = target.upsert(row);
            if (!sink.fill(old, target.upsert(values.complete(row))) && !isInSight && target.hasTotals()) {
                due = due.or(() -> Optional.of(sink.scratchMap()));
                due.orElseThrow().put(old.key(), RowCodec.encode(target.onlyKeyOf(row)));
            }
            count++;
        } catch (Unreadable why) {
            throw Halt.stopped(
                    "a row of %s cannot take its new columns: %s".formatted(target.name(), why.getMessage()));
        }
    }

    /** False if the time runs out first. */
    private boolean readUpTo(Offsets.Topic topic, long until) {
        var ends = new HashMap<TopicPartition, Long>();
        topic.next().forEach((number, next) -> ends.put(new TopicPartition(topic.name(), number), next));
        List<TopicPartition> unread = ends.keySet().stream()
                .filter(partition -> !consumer.assignment().contains(partition))
                .toList();
        if (!unread.isEmpty()) {
            consumer.assign(ends.keySet());
            consumer.seekToBeginning(unread);
        }
        while (System.nanoTime() - until < 0) {
            List<TopicPartition> behind = ends.keySet().stream()
                    .filter(partition -> consumer.position(partition) < ends.get(partition))
                    .toList();
            if (behind.isEmpty()) {
                return topic.landed().isEmpty();
            }
            consumer.pause(ends.keySet());
            consumer.resume(behind);
            take(Polls.take(consumer, POLL, Polls.MOST_BYTES), ends);
        }
        return false;
    }

    private void take(ConsumerRecords<byte[], byte[]> records, Map<TopicPartition, Long> ends) {
        records.nextOffsets().forEach((partition, next) -> {
            long end = ends.get(partition);
            for (ConsumerRecord<byte[], byte[]> record : records.records(partition)) {
                if (record.offset() < end) {
                    values.take(record);
                    count++;
                }
            }
            if (next.offset() > end) {
                consumer.seek(partition, end);
            }
        });
    }

    @Override
    public void close() {
        rows.ifPresent(RowCursor::close);
        values.close();
        due.ifPresent(ScratchMap::close);
        Clients.close(consumer);
    }
}
