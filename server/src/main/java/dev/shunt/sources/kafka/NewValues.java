package dev.shunt.sources.kafka;

import dev.shunt.admin.SourceSpec;
import dev.shunt.database.ScratchMap;
import dev.shunt.dataflow.RowChange;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.LargeTrees;
import dev.shunt.sources.sink.SourceRecord;
import dev.shunt.sources.sink.StaleRows;
import dev.shunt.sources.sink.Target;
import dev.shunt.sources.sink.UnfilledRows;
import dev.shunt.sources.sink.Unreadable;
import dev.shunt.value.RowCodec;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** By key, what a topic's records so far say of some of its table's columns. It stops the run at a row for which they do not, unless its records have expired. */
final class NewValues implements UnfilledRows, AutoCloseable {
    private static final byte[] UNKNOWN = {};
    private static final byte[] WRITTEN = RowCodec.encode(new Object[0]);

    private final Target target;
    private final List<Integer> columns;
    private final ScratchMap values;
    private final LatestRecords latest;
    private final AbsentFields absent;
    private final RecordDecoder decoder;
    private final RowIds rowIds;
    private final boolean isCompacted;
    private final boolean followsOrigin;
    /** Present if the source follows Debezium's origin. */
    private final Optional<SnapshotReport.Span> snapshot;

    private final Map<Integer, Repeats> repeats = new HashMap<>();

    private boolean hasExpiredRecords;
    private boolean hasLeftARow;
    private Optional<StaleRows> stale = Optional.empty();

    NewValues(
            SourceRecord source,
            Target target,
            List<Integer> columns,
            Offsets position,
            boolean isCompacted,
            Supplier<ScratchMap> scratch) {
        SourceSpec.Kafka spec = source.spec().kafka().orElseThrow();
        this.target = target;
        this.isCompacted = isCompacted;
        Offsets.Topic topic = position.tables().get(target.id());
        this.columns = columns;
        values = scratch.get();
        latest = new LatestRecords(scratch.get());
        followsOrigin = !spec.followsOnlyTopics();
        absent = new AbsentFields(target, topic.name(), true, followsOrigin);
        decoder = new RecordDecoder(spec, target, absent, LostValues.of(source), false);
        rowIds = new RowIds(topic.name(), topic.id());
        snapshot = position.origin().flatMap(origin -> origin.snapshots().complete());
    }

    /** Deletions do not matter, as only the rows that the table has are filled. */
    void take(ConsumerRecord<byte[], byte[]> record) {
        if (record.value() != null) {
            LargeTrees.inTurnIf(decoder.isLarge(record), () -> note(record));
        }
    }

    private void note(ConsumerRecord<byte[], byte[]> record) {
        Change change = Change.of(record, decoder);
        try {
            if (isNew(change) && decoder.decode(record, change.wholeValue(decoder)) instanceof Effect.Upsert upsert) {
                byte[] key = keyOf(record, upsert.row());
                switch (latest.offer(key, change)) {
                    case NEXT ->
                        values.put(
                                key,
                                encode(
                                        upsert,
                                        isCompacted || RowWriter.changesKey(record) ? UNKNOWN : values.get(key)));
                    // A record between the two may lie in a third partition.
                    case LATER -> values.put(key, encode(upsert, UNKNOWN));
                    case EARLIER -> {}
                }
            }
        } catch (Unreadable _) {
            doubt(change);
        }
    }

    /** For when it has taken all the records that the table has. If others have expired, a row without a record keeps what it has. */
    void endReading(boolean othersHaveExpired, Optional<StaleRows> staleRows) {
        // A record can be decoded and yet have been rejected, as for a NULL. Without a key it then has no row.
        stale = staleRows.filter(_ -> !target.hasRowId());
        hasExpiredRecords = othersHaveExpired;
        absent.endReading();
    }

    /** Present if the source follows an origin. No comparison has looked at these columns yet, and a record can hide what it has lost. */
    Optional<Doubt> doubt() {
        return absent.doubt()
                .or(() -> Optional.<Doubt>of(new Doubt.OfNulls(
                                "the records of some rows of %s have expired, so nothing tells their %s"
                                        .formatted(target.name(), String.join(", ", target.namesAt(columns)))))
                        .filter(_ -> hasLeftARow))
                .or(() -> Optional.of(new Doubt.OfACopy()))
                .filter(_ -> followsOrigin);
    }

    @Override
    public void forget(RowChange change) {
        values.put(change.key(), WRITTEN);
    }

    /** Whether the stream has written or deleted the row with this one's key since the reading. */
    boolean isWritten(Object[] keyRow) {
        return Arrays.equals(values.get(target.delete(keyRow).key()), WRITTEN);
    }

    @Override
    public Object[] complete(Object[] row) {
        RowChange key = target.delete(row);
        byte[] known = values.get(key.key());
        if (known == null && hasExpiredRecords) {
            hasLeftARow = true;
            return row;
        } else if (known == null
                || known.length == 0
                || (!Arrays.equals(known, WRITTEN)
                        && stale.filter(rows -> rows.mayHold(key)).isPresent())) {
            throw Halt.stopped("the topic does not tell the new columns of every row of " + target.name());
        }
        Object[] completed = row.clone();
        Object[] found = RowCodec.decode(known);
        for (int at = 0; at < found.length; at++) {
            completed[columns.get(at)] = found[at];
        }
        return completed;
    }

    @Override
    public void close() {
        values.close();
        latest.close();
    }

    /** False if a snapshot has replaced it, or it has been sent before. */
    private boolean isNew(Change change) {
        if (snapshot.isEmpty()) {
            return true;
        } else if (change.sentMillis() < snapshot.get().sentMillis()
                && !snapshot.get().holds(change)) {
            return false;
        } else if (change.kind() instanceof Change.Logged logged) {
            Repeats seen = repeats.computeIfAbsent(
                    change.record().partition(), _ -> new Repeats(Repeats.Mark.NONE, !target.hasRowId()));
            if (seen.isOneThatHasLanded(change, logged)) {
                if (isCompacted) {
                    // Its first copy may be gone.
                    doubt(change);
                }
                return false;
            }
            seen.add(change, logged, _ -> true);
        }
        return true;
    }

    /** @param last the values just before this change, if they are known */
    private byte[] encode(Effect.Upsert upsert, byte[] last) {
        Object[] own = columns.stream().map(column -> upsert.row()[column]).toArray();
        if (Collections.disjoint(columns, upsert.unchanged())
                && Collections.disjoint(columns, upsert.nullOrUnchanged())) {
            return RowCodec.encode(own);
        }

        if (last == null || Arrays.equals(last, UNKNOWN)) {
            return UNKNOWN;
        }
        Object[] before = RowCodec.decode(last);
        for (int at = 0; at < own.length; at++) {
            if (upsert.nullOrUnchanged().contains(columns.get(at)) && before[at] != null) {
                return UNKNOWN;
            }
            own[at] = upsert.unchanged().contains(columns.get(at)) ? before[at] : own[at];
        }
        return RowCodec.encode(own);
    }

    private void doubt(Change change) {
        ConsumerRecord<byte[], byte[]> record = change.record();
        try {
            if (!target.hasRowId()) {
                byte[] key = keyOf(record, decoder.keyOfRejected(record.key(), record.value()));
                if (latest.offer(key, change) != LatestRecords.Rank.EARLIER) {
                    values.put(key, UNKNOWN);
                }
            }
        } catch (Unreadable _) {
            // No row has a key that is unreadable.
        }
    }

    private byte[] keyOf(ConsumerRecord<?, ?> record, Object[] row) {
        if (target.hasRowId()) {
            row[row.length - 1] = rowIds.of(record.partition(), record.offset());
        }
        return target.delete(row).key();
    }
}
