package dev.shunt.sources.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunt.admin.SourceStatus.State;
import dev.shunt.database.ScratchMap;
import dev.shunt.sources.kafka.Documents.Document;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.Sink;
import dev.shunt.sources.sink.Target;
import dev.shunt.sources.sink.Unreadable;
import dev.shunt.value.Lists;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Writes a topic that is read again over a table's old rows. If the record that set a large value is gone, the old row is all that
 * there is of it, and serves if it was followed without a gap.
 */
final class Replay implements AutoCloseable {
    private static final byte[] MENDED = new byte[0];

    private final Sink sink;
    private final Target target;
    private final RowWriter writer;
    private final Optional<Offsets.Topic> before;
    private final List<String> added;
    private final List<String> widened;
    private final boolean mayLackThem;
    private final TopicAdmin.Cleanup cleanup;
    /** By key, why a row could not be written. That stops the source at the end, unless a later record has the whole row. */
    private Optional<ScratchMap> lacking = Optional.empty();
    /** Whether records may be gone that the old rows never had. */
    private boolean hasGap;

    /**
     * @param before how far the old rows had got in this very topic
     * @param added the columns that the old rows were never given
     * @param mayLackThem whether records have expired, so that their rows keep those columns' defaults
     */
    Replay(
            Sink sink,
            Target target,
            RowWriter writer,
            Optional<Offsets.Topic> before,
            List<String> added,
            boolean mayLackThem,
            TopicAdmin.Cleanup cleanup) {
        this.sink = sink;
        this.target = target;
        this.writer = writer;
        this.before = before;
        widened = sink.widenedColumns(target);
        this.added = Lists.concatenate(added, widened);
        this.mayLackThem = mayLackThem;
        this.cleanup = cleanup;
        hasGap = before.isEmpty();
    }

    /**
     * Whether the topic counts as the whole table. Even a compacted one may have lost the records of rows that are still wanted, so that takes
     * a reset, or the check of {@link Sink#inheritedRows}.
     */
    static boolean deletesTheRest(Sink sink, Target target, TopicAdmin.Cleanup cleanup) {
        return cleanup.keepsEveryKey()
                && (sink.record().wasReset() || sink.inheritedRows(target).isPresent());
    }

    void beginAt(int partition, long offset) {
        hasGap |= before.filter(old -> offset > old.next().getOrDefault(partition, 0L))
                .isPresent();
    }

    void write(ConsumerRecord<byte[], byte[]> record, Document value, Effect effect) {
        switch (effect) {
            case Effect.Upsert upsert when !upsert.unchanged().isEmpty() -> writePart(record, value, upsert);
            case Effect.Upsert upsert -> writeWhole(record, value, effect, upsert.row());
            case Effect.Delete delete -> writeWhole(record, value, effect, delete.key());
            case Effect.Truncate _ -> {
                close();
                writer.write(record, value, effect);
            }
        }
    }

    /** Leaves the row of a rejected record as it was, unless earlier records may have brought it further or deleted it. */
    void keepRowOf(ConsumerRecord<byte[], byte[]> record) {
        try {
            Object[] key = writer.keyOfRejected(record);
            if (!sink.hasChangedMoreThan(target, key, deletesTheRest(sink, target, cleanup) ? 1 : 0)
                    || (hadLanded(record) && !sink.wasStale(target, key))) {
                sink.keep(target, () -> key, _ -> true);
            }
        } catch (Unreadable _) {
            // No row has a key that is unreadable.
        }
    }

    /** Later changes may take no value from an old row that may have missed one, until the origin has sent it whole. */
    void finish() {
        lacking.ifPresent(Replay::requireAllMended);
        if (!deletesTheRest(sink, target, cleanup)
                && !added.isEmpty()
                && sink.inheritedRows(target).isEmpty()) {
            sink.forEachUntouchedRow(target, this::judgeRowWithoutRecord);
        }
        if (sink.record().wasReset() && !cleanup.keepsEveryKey() && !target.hasRowId()) {
            sink.markOldRowsStale(target, row -> hasGap || sink.wasStale(target, row));
            if (hasGap || sink.hadLostRecords(target)) {
                sink.noteLostRecords(target);
            }
        }
    }

    @Override
    public void close() {
        lacking.ifPresent(ScratchMap::close);
        lacking = Optional.empty();
    }

    /** An old row whose record is gone lacks its new columns, and may be rounded. So it counts as unreadable. */
    private void judgeRowWithoutRecord(Object[] row) {
        List<String> doubtful = added.stream()
                .filter(column ->
                        widened.contains(column) ? row[target.columnNames().indexOf(column)] != null : !mayLackThem)
                .toList();
        if (!doubtful.isEmpty()) {
            sink.reject(
                    target,
                    "row %s of %s".formatted(target.describeKeyOf(row), target.name()),
                    "",
                    new Unreadable(
                            ("it is no longer in the topic, so the row may lack its %s, or have that rounded; have the row sent"
                                            + " again, or undo that edit, or name a table of rejects, which then lists such rows")
                                    .formatted(String.join(", ", doubtful))));
        }
    }

    private void writeWhole(ConsumerRecord<byte[], byte[]> record, Document value, Effect effect, Object[] key) {
        writer.write(record, value, effect);
        if (isLacking(key)) {
            lacking.orElseThrow().put(target.delete(key).key(), MENDED);
        }
    }

    private void writePart(ConsumerRecord<byte[], byte[]> record, Document value, Effect.Upsert upsert) {
        Object[] key = upsert.row();
        if (isLacking(key)) {
            return;
        }
        boolean isWritten = sink.hasWritten(target, key);
        boolean needsAdded =
                upsert.unchanged().stream().map(target.columnNames()::get).anyMatch(added::contains);
        if (hadLanded(record) && !needsAdded && !sink.wasStale(target, key) && (cleanup.compacts() || !isWritten)) {
            // If the old row is gone or has a later value, the record that did that is yet to come.
            sink.committedRow(target, key).ifPresent(old -> writer.write(record, upsert, old));
            return;
        }
        if (!isWritten && !hasGap && !sink.hadLostRecords(target) && sink.wasStale(target, key)) {
            throw Unreadable.afterRejectedChange();
        }
        try {
            if (!isWritten && !RowWriter.changesKey(record) && (needsAdded || hasGap || sink.wasStale(target, key))) {
                throw RowWriter.gap(record, "neither the topic nor the table is known to have that value");
            }
            writer.write(record, value, upsert);
        } catch (Halt gap) {
            if (gap.state() != State.STOPPED) {
                throw gap;
            }
            lacking = lacking.or(() -> Optional.of(sink.scratchMap()));
            lacking.orElseThrow().put(target.delete(key).key(), gap.getMessage().getBytes(UTF_8));
        }
    }

    private boolean isLacking(Object[] key) {
        return lacking.map(rows -> rows.get(target.delete(key).key()))
                .filter(why -> why.length > 0)
                .isPresent();
    }

    private static void requireAllMended(ScratchMap rows) {
        Map.Entry<byte[], byte[]> row = rows.ceiling(new byte[0]);
        while (row != null && row.getValue().length == 0) {
            row = rows.ceiling(Arrays.copyOf(row.getKey(), row.getKey().length + 1));
        }
        if (row != null) {
            throw Halt.stopped(new String(row.getValue(), UTF_8));
        }
    }

    private boolean hadLanded(ConsumerRecord<?, ?> record) {
        return before.filter(old -> old.landedIn(record.partition()).contains(record.offset()))
                .isPresent();
    }
}
