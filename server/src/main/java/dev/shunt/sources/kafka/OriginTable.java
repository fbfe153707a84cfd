package dev.shunt.sources.kafka;

import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.Sink;
import dev.shunt.sources.sink.Target;
import dev.shunt.sources.sink.Unreadable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * One table that follows its origin through Debezium, and whether it can still equal it. While the source catches up, a flaw does
 * not stop it at once, as a complete snapshot further on would mend it.
 */
final class OriginTable {
    static final String TAKE_A_SNAPSHOT = "have the connector take a new snapshot, and run shunt reset-source";

    private static final int MOST_UNCHECKED = 10_000;

    private final Sink sink;
    private final Target target;
    private final TopicLanes topic;
    private final boolean isReadAgain;
    private final AbsentFields absent;
    private final RowWriter writer;
    private final Holes holes;
    private final Snapshots snapshots;
    private final TableChanges changes;
    /** Those that have been taken, and not yet given to the sink. */
    private final List<Change> staged = new ArrayList<>();
    /** The rows that have been created, and may yet be found to exist. */
    private final Map<Object[], ConsumerRecord<byte[], byte[]>> unchecked = new LinkedHashMap<>();

    private long stagedBytes;
    private boolean isCatchingUp;
    private boolean mayRepeat;
    private Optional<Halt> flaw = Optional.empty();
    private SnapshotShare share = new SnapshotShare();
    /** About how many rows the changes since the last complete snapshot began have left, committed or not. */
    private long rowsLeft;
    /** Whether there were any as that snapshot began. */
    private boolean hadRows;

    /** @param isReadAgain whether its rows are replaced by what the topic has */
    OriginTable(
            SourceSpec.Kafka spec,
            Sink sink,
            Target target,
            Offsets.Topic start,
            boolean isReadAgain,
            Holes holes,
            Snapshots snapshots) {
        this.sink = sink;
        this.target = target;
        this.isReadAgain = isReadAgain;
        this.holes = holes;
        this.snapshots = snapshots;
        topic = isReadAgain ? new TopicLanes(start, Long.MAX_VALUE) : new TopicLanes(start);
        absent = new AbsentFields(target, start.name(), isReadAgain, true);
        var decoder = new RecordDecoder(spec, target, absent, false);
        writer = new RowWriter(sink, target, decoder, holes, topic::rowIds);
        changes = new TableChanges(
                topic,
                decoder,
                !target.hasRowId(),
                holes,
                this::stage,
                why -> spoil(Halt.stopped(why + "; " + TAKE_A_SNAPSHOT)));
    }

    Target target() {
        return target;
    }

    TopicLanes topic() {
        return topic;
    }

    TableChanges changes() {
        return changes;
    }

    SnapshotShare share() {
        return share;
    }

    boolean isReadAgain() {
        return isReadAgain;
    }

    long stagedBytes() {
        return stagedBytes;
    }

    /** @param mayRepeat whether its position lacks the marks by which repeats are told */
    void beginCatchingUp(boolean mayRepeat) {
        if (mayRepeat && target.hasRowId()) {
            throw Halt.stopped(
                    ("%s has no key, and its position has only offsets, so a change that is sent again could repeat"
                                    + " a row; run shunt reset-source, which reads the topics again")
                            .formatted(target.name()));
        }
        isCatchingUp = true;
        this.mayRepeat = mayRepeat;
        if (isReadAgain) {
            sink.truncate(target);
        }
    }

    /** No later transaction can have landed in part before the position. */
    void passPosition() {
        mayRepeat = false;
    }

    void endCatchingUp() {
        checkCreations();
        isCatchingUp = false;
        mayRepeat = false;
        if (!hasItsBeginning()) {
            throw Halt.stopped(
                    ("topic %s has lost its oldest records, and has no complete snapshot after them; have the"
                                    + " connector take one (if the table is empty there, delete the topic instead), or declare"
                                    + " follows = \"topic\" to have only the records that are left")
                            .formatted(topic.name()));
        } else if (flaw.isPresent()) {
            throw flaw.get();
        }
    }

    /** Whether some of a transaction's changes may rightly be absent. */
    boolean isExcusedFromCounts() {
        return holes.areOpenIn(topic.name()) || (isCatchingUp && (mayRepeat || flaw.isPresent() || !hasItsBeginning()));
    }

    void beginSnapshot() {
        changes.beginSnapshot();
        share = new SnapshotShare();
        if (snapshots.covers(topic.name())) {
            staged.clear();
            unchecked.clear();
            flaw = Optional.empty();
            absent.forgetRows();
            sink.truncate(target);
            hadRows |= rowsLeft > 0;
            rowsLeft = 0;
        }
    }

    /** @param isBlank whether no table of the source had a row in it, as in one that was narrowed by settings that are gone */
    void endSnapshot(boolean isBlank) {
        boolean isCommitted = !(isCatchingUp && isReadAgain);
        hadRows = isBlank
                && snapshots.covers(topic.name())
                && ((isCatchingUp && hadRows) || (isCommitted && sink.holdsRows(target)));
        if (hadRows) {
            spoil(Halt.stopped(
                    ("the connector's snapshot has no row of any of the source's tables, though %s had some; if they"
                                    + " are all empty at the origin, delete their topics and run shunt reset-source, and"
                                    + " otherwise %s")
                            .formatted(target.name(), TAKE_A_SNAPSHOT)));
        }
    }

    void spoil(Halt why) {
        if (!isCatchingUp || why.state() != State.STOPPED) {
            throw why;
        }
        flaw = flaw.or(() -> Optional.of(why));
    }

    void writeStaged() {
        for (Change change : staged) {
            try {
                if (flaw.isEmpty()) {
                    write(change);
                }
            } catch (Halt why) {
                spoil(why);
            }
        }
        staged.clear();
        stagedBytes = 0;
        if (unchecked.size() > MOST_UNCHECKED) {
            checkCreations();
        }
    }

    /** What has been written may be committed, once {@link #checkCreations} has passed. */
    void endTransaction() {
        absent.endReading();
    }

    void checkCreations() {
        Optional<ConsumerRecord<byte[], byte[]>> duplicate =
                sink.firstCommitted(target, List.copyOf(unchecked.keySet())).map(unchecked::get);
        if (duplicate.isPresent()) {
            spoil(createsAnotherRow(duplicate.get()));
        }
        unchecked.clear();
    }

    boolean hasItsBeginning() {
        return !isReadAgain
                || (snapshots.covers(topic.name())
                        ? changes.reachesBack() || share.hasItsBeginning(topic, snapshots.sentMillis())
                        : topic.all().stream().allMatch(lane -> lane.start() == 0));
    }

    private void stage(Change change) {
        snapshots.note(change);
        if (snapshots.isOfLastComplete(change)) {
            share.add((Change.SnapshotRow) change.kind());
        } else if (change.kind() instanceof Change.SnapshotRow && change.sentMillis() < snapshots.sentMillis()) {
            // A later snapshot has overtaken it.
            return;
        }
        rowsLeft = switch (change.operation()) {
            case "c", "r" -> rowsLeft + 1;
            case "u" -> Math.max(rowsLeft, 1);
            case "d" -> Math.max(rowsLeft - 1, 0);
            case "t" -> 0;
            default -> rowsLeft;
        };
        staged.add(change);
        stagedBytes += Math.max(0, change.record().serializedValueSize());
    }

    private void write(Change change) {
        ConsumerRecord<byte[], byte[]> record = change.record();
        boolean isOfAReplacement = snapshots.isOfLastComplete(change);
        try {
            if (change.kind() instanceof Change.Garbage(Unreadable why)) {
                throw why;
            }
            Effect effect = writer.decode(record, change.value());
            requirePlaceInOrder(change, effect);
            if (change.operation().equals("r") && target.hasRowId() && !isOfAReplacement) {
                throw Halt.stopped("%s has no key, so the partial snapshot at %s would repeat its rows; %s"
                        .formatted(target.name(), RowWriter.placeOf(record), TAKE_A_SNAPSHOT));
            } else if (effect instanceof Effect.Upsert upsert && isCheckedCreation(change)) {
                requireNew(upsert.row(), record);
            } else if (effect instanceof Effect.Truncate) {
                absent.forgetRows();
            }
            writer.write(record, change.value(), effect);
        } catch (Unreadable why) {
            writer.reject(record, why);
            if (isOfAReplacement) {
                sink.keep(target, () -> writer.keyOfRejected(record), _ -> true);
            }
        }
    }

    /** Kafka spreads records that have no key over the partitions at will, and only a counted truncation can be put back in order. */
    private void requirePlaceInOrder(Change change, Effect effect) {
        boolean isCountedTruncation = effect instanceof Effect.Truncate
                && change.kind() instanceof Change.Logged logged
                && logged.order() > 0;
        if (change.record().key() == null && topic.all().size() > 1 && !isCountedTruncation) {
            throw Halt.stopped(
                    ("the record at %s has no key, and so no place in the order of its topic's other partitions;"
                                    + " create the topic again with one, %s")
                            .formatted(RowWriter.placeOf(change.record()), TAKE_A_SNAPSHOT));
        }
    }

    private boolean isCheckedCreation(Change change) {
        return change.operation().equals("c")
                && !target.hasRowId()
                && !mayRepeat
                && !snapshots.mayHaveRowOf(change)
                && !holes.mayHideOneBefore(change.record());
    }

    private void requireNew(Object[] row, ConsumerRecord<byte[], byte[]> record) {
        if (!sink.hasChangedMoreThan(target, row, 0)) {
            unchecked.put(row, record);
        } else if (sink.hasWritten(target, row)) {
            throw createsAnotherRow(record);
        }
    }

    private Halt createsAnotherRow(ConsumerRecord<?, ?> record) {
        return Halt.stopped(
                ("the record at %s creates a row whose key %s has already, so the origin's key is deferrable or"
                                + " not unique, or a deletion was not sent; mend that, %s")
                        .formatted(RowWriter.placeOf(record), target.name(), TAKE_A_SNAPSHOT));
    }
}
