package dev.shunt.sinks;

import com.google.common.base.Suppliers;
import dev.shunt.admin.Expectation;
import dev.shunt.admin.SinkSpec;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.algebra.Field;
import dev.shunt.database.Changelog;
import dev.shunt.database.Database;
import dev.shunt.database.ScratchMap;
import dev.shunt.ledger.Journal;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.wiring.Lifting;
import dev.shunt.planner.wiring.Uniqueness;
import dev.shunt.sources.sink.Halt;
import dev.shunt.subscription.Bookmark;
import dev.shunt.subscription.Feeds;
import dev.shunt.subscription.OtherChangelogException;
import dev.shunt.subscription.Subscription;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.TopicDescription;

/**
 * One run of a sink, which ends only by throwing or by being stopped. It turns a subscription's changes into upserts and tombstones.
 *
 * <p>A position gives the same records in the same order in every run. So a large one is committed in parts, and the next run leaves
 * out as many records as the last note counts.
 */
final class SinkRun {
    private static final Duration LONGEST_TRANSACTION = Duration.ofSeconds(1);

    /** An idle sink commits too. That keeps its position from expiring, and tells it if the topic was created again or taken over. */
    private static final Duration NOTE_INTERVAL = Duration.ofSeconds(5);

    /** In a map of keys that may be owed a tombstone, those that are not. */
    private static final byte[] SETTLED = {};

    private static final byte[] RETRACTED = {1};
    private static final String LOST_RECORDS = "its topic has lost records";

    private final Database database;
    private final Feeds feeds;
    private final Supplier<Journal> journal;
    private final SinkRunner runner;
    private final SinkTopic topic;
    private final SinkSpec spec;
    private final List<Field> fields;
    private final List<Integer> keyColumns;
    /** Making it may register schemas, so that waits until the topic is known to be this sink's. */
    private final Supplier<Encoding> encoding;

    private final String form;
    private final Ownership ownership;

    /** Set as the run begins. */
    private Note.Claim claim;

    private Optional<Bookmark> mark = Optional.empty();
    private long recordsAfterMark;
    private long recordsToSkip;
    private long committedAtNanos = System.nanoTime();
    private long begunAtNanos;

    /** Present unless the key is proven to be unique in {@link #checkedVersion}. */
    private Optional<KeySet> present = Optional.empty();

    private long checkedVersion;

    SinkRun(
            Database database,
            Feeds feeds,
            Supplier<Journal> journal,
            SinkRunner runner,
            SinkTopic topic,
            Ownership ownership) {
        this.ownership = ownership;
        this.database = database;
        this.feeds = feeds;
        this.journal = journal;
        this.runner = runner;
        this.topic = topic;
        spec = runner.sink().spec();
        fields = Subscription.fieldsOf(database, spec.view());
        List<Field> own = fields.subList(Subscription.VALUES, fields.size());
        spec.misfitWith(own).ifPresent(why -> {
            throw Halt.stopped(why);
        });
        keyColumns = spec.key().stream()
                .map(own.stream().map(Field::name).toList()::indexOf)
                .toList();
        encoding = Suppliers.memoize(() -> Encoding.of(spec.kafka(), own, keyColumns));
        form = Expectation.fingerprintOf(List.of(
                journal.get().graphId().orElseThrow(),
                spec.view(),
                spec.key(),
                own.toString(),
                runner.sink().resetAtMillis()));
    }

    void run() {
        Optional<Note> note = takeOver();
        if (note.filter(topic::lacksRecordsOf).isPresent()) {
            // The records of a copy that fails could hide the loss, so the mark goes first.
            commit();
            throw Halt.restarting(LOST_RECORDS);
        }
        note.filter(last -> last.form().equals(fullForm())).ifPresent(last -> {
            mark = last.mark().map(Bookmark::parse);
            recordsToSkip = mark.isPresent() ? last.records() : 0;
        });
        try (var changes = new Subscription(database, feeds, spec.view(), mark)) {
            if (!changes.fields().equals(fields)) {
                throw Halt.restarting("its view has other columns");
            }
            if (mark.isEmpty()) {
                copy(changes, note);
            } else if (!note.flatMap(Note::claim).equals(Optional.of(claim))) {
                commit();
            }
            while (!runner.isStopped()) {
                sendPosition(changes);
                rest(changes);
            }
        } catch (OtherChangelogException _) {
            mark = Optional.empty();
            commit();
            throw Halt.restarting("its view's changelog has begun again");
        } finally {
            present.ifPresent(KeySet::close);
        }
    }

    /** It looks first, so that a sink which has to stop does not fence the topic's owner. */
    private Optional<Note> takeOver() {
        TopicDescription described = topic.describe();
        ownership.requireNoOtherOwner(topic.peek(described), form);
        Optional<Note> note = topic.takeOver(described);
        ownership.requireNoOtherOwner(note, form);
        claim = ownership.claim(
                note,
                form,
                described.topicId().toString(),
                described.partitions().size(),
                System.currentTimeMillis());
        return note;
    }

    /** Sends only what differs between the topic and a snapshot, so it can be cut short and done again. */
    private void copy(Subscription changes, Optional<Note> note) {
        runner.show(State.COPYING, "comparing its topic with its view");
        try (ScratchMap inTopic = newMap()) {
            readTopic(inTopic, note);
            Object[] row = next(changes);
            checkKeysOf(changes.versionOfLastRead());
            for (; !Subscription.isMark(row); row = next(changes)) {
                byte[] key = keys().of(row);
                byte[] sent = inTopic.get(key);
                requireNew(key);
                if (sent != null) {
                    inTopic.put(key, SETTLED);
                }
                if (!values().isOf(sent, row)) {
                    send(key, values().upsert(sent, row));
                }
            }
            forEachUnsettled(inTopic, this::delete);
            reached(row);
        }
        commit();
    }

    /**
     * Makes a memo of each key's value. A key that has a value outside its own partition, or is of another schema, gets a tombstone there.
     * Its row is sent again after that, for consumers that keep one map of all partitions, or of decoded keys.
     */
    private void readTopic(ScratchMap inTopic, Optional<Note> note) {
        try (ScratchMap strays = newMap()) {
            topic.readAll((partition, key, value) -> {
                if (note.isEmpty()) {
                    ownership.requireReset();
                }
                if (key != null && partition == partitionOf(key) && keys().mayHaveWritten(key)) {
                    inTopic.put(key, value == null ? SETTLED : values().memoOfSent(value));
                } else if (key != null) {
                    byte[] place = ByteBuffer.allocate(Integer.BYTES + key.length)
                            .putInt(partition)
                            .put(key)
                            .array();
                    strays.put(place, value == null ? SETTLED : RETRACTED);
                }
            });
            // Under the same form, this goes on with a copy that was allowed.
            if (note.filter(last -> !last.form().equals(fullForm())).isPresent()) {
                forEachUnsettled(strays, (place, _) -> requireInOrder(place));
            }
            forEachUnsettled(strays, (place, _) -> {
                byte[] key = keyAt(place);
                // This one goes first, so that a copy which is cut short here still sends the row again.
                send(key, null);
                int partition = ByteBuffer.wrap(place).getInt();
                if (partition != partitionOf(key)) {
                    send(partition, key, null);
                }
                inTopic.put(key, SETTLED);
            });
        }
        commitIfOpen();
    }

    /** A key's bytes choose its partition. So its tombstone in an old encoding and its row in the new could come in either order. */
    private void requireInOrder(byte[] place) {
        if (!keys().mayHaveWritten(keyAt(place))
                && (claim.partitions() > 1 || ByteBuffer.wrap(place).getInt() > 0)) {
            ownership.requireResetForOtherKeys();
        }
    }

    private static byte[] keyAt(byte[] place) {
        return Arrays.copyOfRange(place, Integer.BYTES, place.length);
    }

    private void sendPosition(Subscription changes) {
        Object[] row = next(changes);
        if (!Subscription.isMark(row)) {
            checkKeysOf(bookmarkOf(row).position().version());
            try (ScratchMap retracted = newMap()) {
                for (; !Subscription.isMark(row); row = next(changes)) {
                    take(row, retracted);
                }
                forEachUnsettled(retracted, (key, memo) -> {
                    present.ifPresent(set -> set.add(key, -1));
                    delete(key, memo);
                });
            }
        }
        reached(row);
    }

    private void take(Object[] change, ScratchMap retracted) {
        byte[] key = keys().of(change);
        if ((Long) change[Subscription.DIFF] < 0) {
            retracted.put(key, values().memoOfRetracted(change));
            return;
        }
        // It is looked up only if that matters, as a large map answers from its files.
        byte[] memo = present.isPresent() || values().tellsOldRows() ? retracted.get(key) : null;
        if (present.isEmpty() || (memo != null && memo.length > 0)) {
            retracted.put(key, SETTLED);
        } else {
            requireNew(key);
        }
        send(key, values().upsert(memo, change));
    }

    private void delete(byte[] key, byte[] memo) {
        values().deletion(memo).ifPresent(value -> send(key, value));
        send(key, null);
    }

    private Rows keys() {
        return encoding.get().keys();
    }

    private Values values() {
        return encoding.get().values();
    }

    /** Under another, the records of the same rows would differ. */
    private String fullForm() {
        return form + encoding.get().schemas();
    }

    /** The records to skip are those of the next position that has any, so other marks leave them alone. */
    private void reached(Object[] row) {
        mark = Optional.of(bookmarkOf(row));
        recordsToSkip = recordsAfterMark == 0 ? recordsToSkip : 0;
        recordsAfterMark = 0;
    }

    private void rest(Subscription changes) {
        boolean caughtUp = changes.isCaughtUp();
        if (topic.uncommitted() > 0
                ? caughtUp || hasPassed(LONGEST_TRANSACTION, begunAtNanos)
                : hasPassed(NOTE_INTERVAL, committedAtNanos)) {
            commit();
        }
        Optional<String> obstacle = changes.obstacle();
        runner.show(
                State.STREAMING,
                "at " + mark.orElseThrow()
                        + obstacle.map(why -> "; its view's changes are held back, as " + why)
                                .orElse(""));
        if (caughtUp && obstacle.isEmpty()) {
            runner.whileCaughtUp(changes::awaitNews);
        } else {
            changes.awaitNews();
        }
    }

    private Object[] next(Subscription changes) {
        Object[] row;
        do {
            commitIfDue();
            row = changes.next();
            if (row == null && mark.isEmpty()) {
                changes.obstacle().ifPresent(why -> runner.show(State.COPYING, "it waits for its view, as " + why));
            }
        } while (row == null && !runner.isStopped());
        if (row == null) {
            throw Halt.restarting("it was stopped");
        }
        return row;
    }

    private int partitionOf(byte[] key) {
        return SinkTopic.partitionOf(key, claim.partitions());
    }

    private void send(byte[] key, byte[] value) {
        send(partitionOf(key), key, value);
    }

    private void send(int partition, byte[] key, byte[] value) {
        if (++recordsAfterMark > recordsToSkip) {
            begunAtNanos = topic.uncommitted() == 0 ? System.nanoTime() : begunAtNanos;
            topic.send(partition, key, value);
            commitIfDue();
        }
    }

    /** Kafka aborts a transaction that stays open. So every loop over rows or keys calls this, also for those that send nothing. */
    private void commitIfDue() {
        if (topic.uncommitted() > 0 && hasPassed(LONGEST_TRANSACTION, begunAtNanos)) {
            commit();
        }
    }

    /** Comes before work that may take long, and cannot call {@link #commitIfDue}. */
    private void commitIfOpen() {
        if (topic.uncommitted() > 0) {
            commit();
        }
    }

    private void commit() {
        long records = topic.uncommitted();
        boolean hasLostRecords = topic.hasLostRecords(claim);
        // Without a mark, the next run compares the topic with the view.
        topic.commit(new Note(
                fullForm(),
                mark.filter(_ -> !hasLostRecords).map(Bookmark::toString),
                Math.max(recordsAfterMark, recordsToSkip),
                Optional.of(claim),
                Optional.of(topic.ends())));
        ownership.claimed();
        runner.count(records);
        committedAtNanos = System.nanoTime();
        if (hasLostRecords) {
            throw Halt.restarting(LOST_RECORDS);
        }
    }

    /** Comes before the first change after a mark. Only the live version's dataflow is known, so only that can prove anything. */
    private void checkKeysOf(long version) {
        if (version == checkedVersion) {
            return;
        }
        checkedVersion = version;
        commitIfOpen();
        GraphVersion live = journal.get().live();
        boolean proven = keys().keepsValuesApart()
                && live.number() == version
                && live.dataflow().outputs().stream()
                        .filter(output -> output.view().equals(spec.view())
                                && output.fields().equals(fields.subList(Subscription.VALUES, fields.size())))
                        .anyMatch(output -> new Uniqueness(Lifting.lift(live.dataflow()))
                                .holds(output.id(), Set.copyOf(keyColumns)));
        if (proven) {
            present.ifPresent(KeySet::close);
            present = Optional.empty();
        } else if (present.isEmpty()) {
            var set = new KeySet(newMap());
            present = Optional.of(set);
            mark.ifPresent(at -> {
                try (Changelog log = database.changelog(spec.view())) {
                    set.load(log, at, spec.view(), keys()::of);
                    set.forEachRepeated(this::stopAtRepeated);
                }
            });
        }
    }

    private void requireNew(byte[] key) {
        if (present.isPresent() && present.get().add(key, 1) > 1) {
            stopAtRepeated(key);
        }
    }

    private void stopAtRepeated(byte[] key) {
        throw Halt.stopped(
                "two rows of %s have the key %s; mend the rows and run shunt reset-sink, or declare another key"
                        .formatted(spec.view(), keys().show(key)));
    }

    /** It bounds its own memory. */
    private ScratchMap newMap() {
        return database.scratchMap(_ -> {});
    }

    private void forEachUnsettled(ScratchMap keys, BiConsumer<byte[], byte[]> action) {
        keys.forEach((key, value) -> {
            commitIfDue();
            if (value.length > 0) {
                action.accept(key, value);
            }
        });
    }

    private static Bookmark bookmarkOf(Object[] row) {
        return Bookmark.parse((String) row[Subscription.POSITION]);
    }

    private static boolean hasPassed(Duration time, long sinceNanos) {
        return System.nanoTime() - sinceNanos > time.toNanos();
    }
}
