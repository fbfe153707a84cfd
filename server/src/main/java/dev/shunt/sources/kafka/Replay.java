package dev.shunt.sources.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunt.admin.SourceStatus.State;
import dev.shunt.database.ScratchMap;
import dev.shunt.sources.kafka.Documents.Document;
import dev.shunt.sources.sink.DueRows;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.Sink;
import dev.shunt.sources.sink.Target;
import dev.shunt.sources.sink.Unreadable;
import dev.shunt.value.Lists;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Writes a topic that is read again over a table's old rows. If the record that set a large value is gone, the old row is all that
 * there is of it, and serves if it was followed without a gap.
 *
 * <p>A table with totals no longer has every row that its records gave, and must not have one counted twice. So a record that has landed
 * before touches neither a row that is due nor a key whose row has gone, and one that is late takes back its key's earlier records.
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
    private final boolean hasUnprovenKey;
    private final boolean deletesTheRest;
    /** Whether the old rows are under the keys, and of the envelope, that their records give now. */
    private final boolean tellsWhatIsGone;
    /** Present if the table has totals. */
    private final Optional<DueRows> due;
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
        hasUnprovenKey = sink.hasUnprovenKey(target);
        deletesTheRest = deletesTheRest(sink, target, cleanup);
        tellsWhatIsGone = Collections.disjoint(this.added, target.keyNames());
        due = Optional.of(target).filter(Target::hasTotals).map(sink::dueRows);
    }

    /**
     * Whether the topic counts as the whole table. Even a compacted one may have lost the records of rows that are still wanted, so that takes
     * a reset, or the check of {@link Sink#inheritedRows}. Under an unproven key, an old row that does not come again may have come as another.
     */
    static boolean deletesTheRest(Sink sink, Target target, TopicAdmin.Cleanup cleanup) {
        return sink.hasUnprovenKey(target)
                || (cleanup.keepsEveryKey()
                        && (sink.record().wasReset()
                                || sink.inheritedRows(target).isPresent()));
    }

    /** Whether the old rows stay unless a record deletes them, and nobody has accepted a loss. The source then owes all that it had not read. */
    static boolean goesOnFromItsPosition(Sink sink, Target target, TopicAdmin.Cleanup cleanup) {
        return !sink.record().wasReset() && !deletesTheRest(sink, target, cleanup);
    }

    /** Present if it {@link #goesOnFromItsPosition}. */
    Optional<Offsets.Topic> position() {
        return before.filter(_ -> !sink.record().wasReset() && !deletesTheRest);
    }

    void beginAt(int partition, long offset) {
        hasGap |= before.filter(old -> offset > old.next().getOrDefault(partition, 0L))
                .isPresent();
    }

    void write(ConsumerRecord<byte[], byte[]> record, Document value, Effect effect) {
        if (due.isPresent() && isSettledByExpiry(record, effect, due.get())) {
            return;
        }
        switch (effect) {
            case Effect.Upsert upsert when !upsert.unchanged().isEmpty() -> writePart(record, value, upsert);
            case Effect.Upsert upsert -> writeWhole(record, value, effect, upsert.row());
            case Effect.Delete delete -> writeWhole(record, value, effect, delete.key());
            case Effect.Truncate _ -> {
                forgetLacking();
                if (due.isPresent()) {
                    // It leaves the rows that are due to their totals.
                    sink.replace(target);
                } else {
                    writer.write(record, value, effect);
                }
            }
        }
    }

    /** True if nothing more is to be done with the record. A late one that is not known to have landed goes on, to be rejected. */
    private boolean isSettledByExpiry(ConsumerRecord<byte[], byte[]> record, Effect effect, DueRows old) {
        Optional<Object[]> named = switch (effect) {
            case Effect.Upsert upsert -> Optional.of(upsert.row());
            case Effect.Delete delete -> Optional.of(delete.key());
            case Effect.Truncate _ -> Optional.empty();
        };
        if (named.isEmpty() || !mayHaveLanded(record)) {
            return false;
        }
        Object[] key = named.get();
        if (old.isDue(key)) {
            if (before.isEmpty()) {
                putOff(effect, key, old);
            }
            return true;
        } else if (effect instanceof Effect.Upsert && sink.isLate(target, key)) {
            takeBack(record, key);
            return before.isPresent();
        }
        // It was deleted or has expired, perhaps by another column than counts now.
        return before.isPresent() && tellsWhatIsGone && !old.hadRow(key) && !sink.wasStale(target, key);
    }

    /** Nothing tells whether the record is older than the row, so only the key's last one counts. */
    private void putOff(Effect effect, Object[] key, DueRows old) {
        if (!(effect instanceof Effect.Upsert upsert)) {
            old.putOff(target.delete(key));
        } else if (upsert.unchanged().isEmpty() && !sink.isLate(target, key)) {
            old.putOff(target.upsert(key));
        } else {
            old.leaveAlone(key);
        }
    }

    private void takeBack(ConsumerRecord<byte[], byte[]> late, Object[] key) {
        keepRowOf(late, key);
        if (isLacking(key)) {
            lacking.orElseThrow().put(target.delete(key).key(), MENDED);
        }
        if (sink.wasStale(target, key)) {
            sink.markStale(target, () -> key);
        }
    }

    /** Leaves the row of a rejected record as it was, unless earlier records may have brought it further or deleted it. */
    void keepRowOf(ConsumerRecord<byte[], byte[]> record) {
        try {
            keepRowOf(record, writer.keyOfRejected(record));
        } catch (Unreadable _) {
            // No row has a key that is unreadable.
        }
    }

    private void keepRowOf(ConsumerRecord<byte[], byte[]> record, Object[] key) {
        Optional<DueRows> old = due.filter(_ -> mayHaveLanded(record));
        if (old.filter(rows -> rows.isDue(key)).isPresent()) {
            old.get().leaveAlone(key);
        } else if (old.filter(rows -> !rows.hadRow(key)).isPresent()) {
            // What earlier records have written would bring back a row that may have been counted.
            if (sink.hasWritten(target, key)) {
                sink.repeat(() -> sink.add(target.delete(key)));
            }
        } else if (!sink.hasChangedMoreThan(target, key, deletesTheRest ? 1 : 0)
                || (hadLanded(record) && !sink.wasStale(target, key))) {
            sink.keep(target, () -> key, _ -> true);
        }
    }

    /** Later changes may take no value from an old row that may have missed one, until the origin has sent it whole. */
    void finish() {
        lacking.ifPresent(Replay::requireAllMended);
        due.ifPresent(rows -> rows.forEachChange(sink::add));
        if (!deletesTheRest && !added.isEmpty() && sink.inheritedRows(target).isEmpty()) {
            sink.forEachUntouchedRow(target, this::judgeRowWithoutRecord);
        }
        if (sink.record().wasReset() && !deletesTheRest && !target.hasRowId()) {
            sink.markOldRowsStale(target, row -> hasGap || sink.wasStale(target, row));
            if (hasGap || sink.hadLostRecords(target)) {
                sink.noteLostRecords(target);
            }
        }
    }

    @Override
    public void close() {
        due.ifPresent(DueRows::close);
        forgetLacking();
    }

    private void forgetLacking() {
        lacking.ifPresent(ScratchMap::close);
        lacking = Optional.empty();
    }

    /** An old row whose record is gone lacks its new columns, and may be rounded. So it counts as unreadable. */
    private void judgeRowWithoutRecord(Object[] row) {
        if (sink.isLate(target, row)) {
            return;
        }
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
                                            + " again, or name a table of rejects, which then lists such rows")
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
        boolean needsAdded = hasUnprovenKey
                || upsert.unchanged().stream().map(target.columnNames()::get).anyMatch(added::contains);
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

    private boolean mayHaveLanded(ConsumerRecord<?, ?> record) {
        return before.isEmpty() || hadLanded(record);
    }

    private boolean hadLanded(ConsumerRecord<?, ?> record) {
        return before.filter(old -> old.landedIn(record.partition()).contains(record.offset()))
                .isPresent();
    }
}
