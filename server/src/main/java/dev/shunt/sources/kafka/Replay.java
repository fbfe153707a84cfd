package dev.shunt.sources.kafka;

import dev.shunt.sources.sink.Sink;
import dev.shunt.sources.sink.Target;
import dev.shunt.sources.sink.Unreadable;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * What a table's old rows give to a topic that is read again. Compaction keeps only the last record of a key. If that leaves
 * out a large value, or is rejected, the old row is all that there is of it.
 */
final class Replay {
    private final Target target;
    private final Offsets.Topic before;
    private final Optional<Offsets.Topic> beforeReset;
    private final List<String> added;
    private final boolean compacted;
    /** Whether each old row was deleted before the first record. */
    private final boolean isEmptied;
    /** Whether retention has removed records, so that the old rows are all there is of their values. */
    private final boolean hasExpired;

    private final Holes holes;
    /** The partitions with a hole that the old rows had not got past before a reset. */
    private final Set<Integer> withNewHoles = new HashSet<>();
    /** Whether records may be gone that the old rows never had, as they have expired, or their topic was deleted. */
    private boolean hasLostRecords;
    /** Whether the records that made rows stale before a reset are all still there, so that those marks are not needed. */
    private boolean findsStaleRowsAgain;

    /**
     * @param before how far the old rows had got, which is nowhere after a reset
     * @param beforeReset how far they had got before a reset, if that is known
     * @param added the columns that the old rows were never given, or only rounded
     */
    Replay(
            Target target,
            Offsets.Topic before,
            Optional<Offsets.Topic> beforeReset,
            List<String> added,
            TopicAdmin.Cleanup cleanup,
            boolean hasLostItsBeginning,
            Holes holes) {
        this.beforeReset = beforeReset;
        this.holes = holes;
        this.target = target;
        this.before = before;
        this.added = added;
        compacted = cleanup.compacts();
        isEmptied = cleanup.keepsEveryKey();
        hasExpired = hasLostItsBeginning && !isEmptied;
        hasLostRecords =
                beforeReset.filter(old -> !old.id().equals(before.id())).isPresent();
        findsStaleRowsAgain =
                !compacted && beforeReset.flatMap(Offsets.Topic::staleFrom).isPresent();
    }

    void beginAt(int partition, long offset) {
        hasLostRecords |= isBeyondOldRows(partition, offset);
        findsStaleRowsAgain &= offset
                <= beforeReset
                        .flatMap(Offsets.Topic::staleFrom)
                        .orElse(Map.of())
                        .getOrDefault(partition, offset);
    }

    void noteHole(int partition, long end) {
        if (isBeyondOldRows(partition, end)) {
            withNewHoles.add(partition);
        }
    }

    /** The row from which a record takes what it leaves out, which has the key of {@code row}. Empty if a later record must replace it. */
    Optional<Object[]> rowBefore(ConsumerRecord<byte[], byte[]> record, Object[] row, Effect.Upsert upsert, Sink sink) {
        Optional<String> lacking = upsert.unchanged().stream()
                .map(target.columnNames()::get)
                .filter(added::contains)
                .findFirst();
        if (compacted && hadLanded(record) && !sink.wasStale(target, row)) {
            // If the old row has a later value, the record that brought it is yet to come, or one that leaves it out.
            Optional<Object[]> old = sink.committedRow(target, row);
            if (old.isPresent() ? lacking.isEmpty() : !sink.hasWritten(target, row)) {
                return old;
            }
        }
        if (lacking.isPresent() && !sink.hasWritten(target, row)) {
            throw new Unreadable(
                    "it leaves %s unchanged, but the topic no longer has its value".formatted(lacking.get()));
        }
        if (compacted && !hasExpired && !sink.hasWritten(target, row)) {
            // The old row is still there if the topic's records also expire.
            throw new Unreadable(
                    "it leaves a large value unchanged, but compaction has removed the change that set it");
        }
        boolean isOld = !sink.hasWritten(target, row);
        if (isOld && mayHaveMissedOne(row, sink)) {
            Unreadable why = followsALoss(sink) ? Unreadable.afterLostRecords() : Unreadable.afterRejectedChange();
            // The rows that the origin sends again come after this record, so a stop here would never end.
            if (mayHaveMissedOne(upsert.row(), sink)
                    && sink.deferStop(target, upsert.row(), TopicProgress.placeOf(record), why)) {
                return Optional.empty();
            }
            throw why;
        }
        Object[] current = sink.current(target, row);
        if (!isOld || withNewHoles.contains(record.partition())) {
            holes.requireNoneReplacedBy(record);
        }
        return Optional.of(current);
    }

    /** Whether the row that a record gives another key is to be found under that, as an old row of its first key is another's. */
    boolean hasMoved(ConsumerRecord<?, ?> record, Object[] from, Sink sink) {
        return hadLanded(record) && (compacted || !sink.hasWritten(target, from));
    }

    /** Later changes may not take a value from the old rows either, until the origin has sent those whole. */
    void markOldRows(Sink sink) {
        sink.markOldRowsStale(target, row -> mayHaveMissedOne(row, sink));
        if (followsALoss(sink)) {
            sink.noteLostRecords(target);
        }
    }

    /** Whether {@link #markOldRows} sees to this row. Marks made sooner could fill up before the rows come again. */
    boolean marksAtItsEnd(Supplier<Object[]> keyRow, Sink sink) {
        try {
            return mayHaveMissedOne(keyRow.get(), sink) && !sink.hasChangedMoreThan(target, keyRow.get(), 0);
        } catch (Unreadable _) {
            return false;
        }
    }

    /** Whether some old rows may have missed a change that this reading does not bring. */
    boolean doubtsOldRows(Sink sink) {
        return !isEmptied
                && !target.hasRowId()
                && sink.record().wasReset()
                && (followsALoss(sink) || (sink.hadStaleRows(target) && !findsStaleRowsAgain));
    }

    private boolean followsALoss(Sink sink) {
        return hasLostRecords || sink.hadLostRecords(target);
    }

    private boolean mayHaveMissedOne(Object[] oldRow, Sink sink) {
        return doubtsOldRows(sink) && (hasLostRecords || sink.wasStale(target, oldRow));
    }

    /** Leaves the row of a rejected record as it was, unless earlier records may have brought it further or deleted it. */
    void keepRowOf(ConsumerRecord<?, ?> record, Supplier<Object[]> keyRow, Sink sink) {
        try {
            Object[] key = keyRow.get();
            if (!sink.hasChangedMoreThan(target, key, isEmptied ? 1 : 0)
                    || (hadLanded(record) && !sink.wasStale(target, key))) {
                sink.keep(target, () -> key, _ -> true);
            }
        } catch (Unreadable _) {
            // No row has a key that is unreadable.
        }
    }

    private boolean isBeyondOldRows(int partition, long offset) {
        return beforeReset
                .filter(old -> offset > old.next().getOrDefault(partition, 0L))
                .isPresent();
    }

    private boolean hadLanded(ConsumerRecord<?, ?> record) {
        return before.landedIn(record.partition()).contains(record.offset());
    }
}
