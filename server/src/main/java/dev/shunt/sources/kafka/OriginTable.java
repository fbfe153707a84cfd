package dev.shunt.sources.kafka;

import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.sources.compare.RowImages;
import dev.shunt.sources.compare.ZeroDates;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.LargeTrees;
import dev.shunt.sources.sink.Sink;
import dev.shunt.sources.sink.Target;
import dev.shunt.sources.sink.Unreadable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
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
    private final AbsentFields absent;
    private final RecordDecoder decoder;
    private final RowWriter writer;
    private final Holes holes;
    private final Snapshots snapshots;
    private final SnapshotOverlap overlap;
    private final BiConsumer<OriginTable, Change> witness;
    private final TableChanges changes;
    /** Those that have been taken, and not yet given to the sink. */
    private final List<Change> staged = new ArrayList<>();
    /** The keys that have been created, and may yet be found to exist, each with the place of its record. */
    private final Map<Object[], String> unchecked = new LinkedHashMap<>();

    private long stagedBytes;
    private boolean isCatchingUp;
    /** Until it has caught up. */
    private boolean isReadAgain;

    private Optional<Halt> flaw = Optional.empty();
    private Optional<Doubt> doubt = Optional.empty();
    private Optional<ZeroDates> zeroDates = Optional.empty();
    private Optional<String> narrowKey = Optional.empty();
    /** How many it has had of the last complete snapshot. */
    private long snapshotRows;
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
            Snapshots snapshots,
            SnapshotOverlap overlap,
            BiConsumer<OriginTable, Change> witness) {
        this.witness = witness;
        this.overlap = overlap;
        this.sink = sink;
        this.target = target;
        this.isReadAgain = isReadAgain;
        this.holes = holes;
        this.snapshots = snapshots;
        topic = isReadAgain ? new TopicLanes(start, Long.MAX_VALUE) : new TopicLanes(start);
        absent = new AbsentFields(target, start.name(), isReadAgain, true);
        decoder = new RecordDecoder(spec, target, absent, LostValues.of(sink.record()), false);
        writer = new RowWriter(sink, target, decoder, holes, topic::rowIds, Optional.empty());
        changes = new TableChanges(topic, decoder, !target.hasRowId(), holes, this::stage, this::spoil);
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

    boolean isSpoilt() {
        return flaw.isPresent();
    }

    boolean isReadAgain() {
        return isReadAgain;
    }

    long stagedBytes() {
        return stagedBytes;
    }

    void watchFor(ZeroDates atMySql) {
        zeroDates = Optional.of(atMySql);
    }

    /** The fields of its row, if a date there may stand for one with a zero. A copy is compared as a whole anyway. */
    Optional<List<String>> fieldsIfZeroIsPossible(Change change) {
        Documents.Document row = change.value().part("after");
        return zeroDates
                .filter(_ -> !isReadAgain && row.payload().isObject())
                .filter(dates -> dates.hasDate(name -> LostValues.mayBeAZeroDate(row.part(name))))
                .map(_ -> AbsentFields.fieldsOf(row.payload()));
    }

    boolean follows(RowImages.Zeros zeros, List<String> fields) {
        return zeroDates.orElseThrow().areFollowed(zeros, fields);
    }

    void beginCatchingUp() {
        if (isReadAgain && !isCatchingUp) {
            sink.replace(target);
            doubt(new Doubt.OfACopy());
        }
        isCatchingUp = true;
    }

    void endCatchingUp() {
        checkWritten();
        if (!hasItsBeginning()) {
            throw Halt.stopped(
                    ("topic %s has lost its oldest records, and has no complete snapshot after them; have the"
                                    + " connector take one (if the table is empty there, delete the topic instead), or declare"
                                    + " follows = \"topic\" to have only the records that are left")
                            .formatted(topic.name()));
        } else if (flaw.isPresent()) {
            throw flaw.get();
        }
        absent.doubt().filter(_ -> isReadAgain).ifPresent(this::doubt);
        isCatchingUp = false;
        isReadAgain = false;
    }

    /** Whether some of a transaction's changes, or of a snapshot's rows, may rightly be absent. */
    boolean isExcusedFromCounts() {
        return holes.areOpenIn(topic.name()) || flaw.isPresent() || !hasItsBeginning();
    }

    /** For a complete one. */
    void beginSnapshot() {
        changes.beginSnapshot();
        snapshotRows = 0;
        staged.clear();
        unchecked.clear();
        flaw = Optional.empty();
        absent.forgetRows();
        sink.replace(target);
        doubt = Optional.of(new Doubt.OfACopy());
        hadRows |= rowsLeft > 0;
        rowsLeft = 0;
    }

    /** How many rows of the last complete snapshot are yet to come. */
    long lackingRows() {
        // Compaction leaves no hole where it has taken all of a partition's oldest records.
        boolean wasCompacted =
                isReadAgain && topic.hasLostItsBeginning() && topic.cleanup().keepsEveryKey();
        return isExcusedFromCounts() || wasCompacted
                ? 0
                : Math.max(0, countedRows().orElse(0L) - snapshotRows);
    }

    /** @param isBlank whether no table of the source had a row in it, as in one that a signal has filtered */
    void endSnapshot(boolean isBlank) {
        requireSnapshot();
        if (lackingRows() > 0
                || (target.hasRowId() && snapshotRows > countedRows().orElse(0L))) {
            spoil("topic %s has %d rows of the connector's snapshot, which counts %d"
                    .formatted(topic.name(), snapshotRows, countedRows().orElse(0L)));
        }
        hadRows = isBlank && (isReadAgain ? hadRows : sink.holdsRows(target));
        if (hadRows) {
            spoil(Halt.stopped(
                    ("the connector's snapshot has no row of any of the source's tables, though %s had some; if they"
                                    + " are all empty at the origin, delete their topics and run shunt reset-source, and"
                                    + " otherwise %s")
                            .formatted(target.name(), TAKE_A_SNAPSHOT)));
        }
    }

    boolean hasSnapshot() {
        return countedRows().isPresent();
    }

    /** Nothing tells a table that was created after the last complete snapshot from one that it left out. */
    void requireSnapshot() {
        if (!hasSnapshot()) {
            spoil(("the connector's notifications tell of no complete snapshot of %s, so it may lack the rows from"
                            + " before it was captured")
                    .formatted(topic.name()));
        }
    }

    /** The types of its key, if a record was rejected as its key did not fit those. Other types call for reading the topic again. */
    Optional<String> narrowKey() {
        return narrowKey;
    }

    void noteRejectedKey() {
        narrowKey = Optional.of(keyTypesOf(target));
    }

    static String keyTypesOf(Target table) {
        return table.keyColumns().stream()
                .map(column -> table.columns().get(column).type().toString())
                .collect(Collectors.joining(", "));
    }

    private boolean hasReadableKey(ConsumerRecord<byte[], byte[]> record) {
        try {
            var _ = target.delete(writer.keyOfRejected(record));
            return true;
        } catch (Unreadable _) {
            return false;
        }
    }

    void doubt(Doubt why) {
        doubt = Optional.of(doubt.orElse(why).and(why));
    }

    boolean isInDoubt() {
        return doubt.isPresent();
    }

    /** For the one who is to settle it. */
    Optional<Doubt> takeDoubt() {
        Optional<Doubt> taken = doubt;
        doubt = Optional.empty();
        return taken;
    }

    /** For what a new snapshot mends. */
    void spoil(String why) {
        spoil(Halt.stopped(why + "; " + TAKE_A_SNAPSHOT));
    }

    /** The same, on evidence that a later run may no longer find. */
    void spoilForGood(String why) {
        if (!isCatchingUp) {
            throw Halt.untilReset(List.of(topic.name()), why + "; " + TAKE_A_SNAPSHOT);
        }
        spoil(why);
    }

    private void spoil(Halt why) {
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
            checkWritten();
        }
    }

    /** What has been written may be committed, once {@link #checkWritten} has passed. */
    void endTransaction() {
        absent.endReading();
    }

    void checkWritten() {
        Optional<String> duplicate =
                sink.firstCommitted(target, List.copyOf(unchecked.keySet())).map(unchecked::get);
        if (duplicate.isPresent()) {
            spoil(createsAnotherRow(duplicate.get()));
        }
        unchecked.clear();
    }

    private Optional<Long> countedRows() {
        return snapshots.lastComplete().map(report -> report.rows().get(topic.name()));
    }

    /** A snapshot's rows tell nothing of a partition that has none, unless they are too young for retention. */
    private boolean hasItsBeginning() {
        return !isReadAgain
                || changes.reachesBack()
                || (countedRows().filter(counted -> counted <= snapshotRows).isPresent()
                        && ((snapshotRows > 0 && topic.all().size() == 1)
                                || topic.cleanup().keeps(snapshots.sentMillis())));
    }

    private void stage(Change change) {
        snapshots.note(change);
        witness.accept(this, change);
        if (snapshots.isOfLastComplete(change)) {
            snapshotRows++;
        } else if (change.kind() instanceof Change.SnapshotRow && change.sentMillis() < snapshots.sentMillis()) {
            // A later snapshot has overtaken it.
            return;
        } else if (flaw.isEmpty() && snapshots.isUncounted(change)) {
            spoil(("the snapshot at %s has no notifications, so it is from before the connector had the settings"
                            + " that a source needs, or those have expired")
                    .formatted(RowWriter.placeOf(change.record())));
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
        LargeTrees.inTurnIf(decoder.isLarge(change.record()), () -> writeOrReject(change));
    }

    private void writeOrReject(Change change) {
        ConsumerRecord<byte[], byte[]> record = change.record();
        boolean isOfAReplacement = snapshots.isOfLastComplete(change);
        try {
            if (change.kind() instanceof Change.Garbage(Unreadable why)) {
                throw why;
            }
            Documents.Document value = change.wholeValue(decoder);
            Effect effect = writer.decode(record, value);
            requirePlaceInOrder(change, effect);
            if (change.operation().equals("r") && target.hasRowId() && !isOfAReplacement) {
                throw Halt.stopped("%s has no key, so the partial snapshot at %s would repeat its rows; %s"
                        .formatted(target.name(), RowWriter.placeOf(record), TAKE_A_SNAPSHOT));
            } else if (effect instanceof Effect.Upsert upsert && isOfAReplacement) {
                requireRun(change);
                overlap.noteRow(change, target, upsert.row());
            } else if (effect instanceof Effect.Upsert upsert
                    && change.operation().equals("c")) {
                requireNew(upsert.row(), change);
            } else if (effect instanceof Effect.Truncate) {
                absent.forgetRows();
            }
            writer.write(record, value, effect);
        } catch (Unreadable why) {
            writer.reject(record, why);
            if (narrowKey.isEmpty() && !hasReadableKey(record)) {
                noteRejectedKey();
            }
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

    /** Without it, a change could pass a snapshot whose notification is late. */
    private static void requireRun(Change row) {
        if (row.run().isEmpty()) {
            throw Halt.stopped(("the record at %s lacks the header __debezium.context.runId; upgrade Debezium, %s,"
                            + " or else declare follows = \"topic\"")
                    .formatted(RowWriter.placeOf(row.record()), TAKE_A_SNAPSHOT));
        }
    }

    private void requireNew(Object[] row, Change creation) {
        ConsumerRecord<byte[], byte[]> record = creation.record();
        if (target.hasRowId()) {
            if (overlap.mayRepeat(creation, target, row)) {
                throw Halt.stopped(("%s has no key, and the row at %s was inserted during the snapshot, which has one"
                                + " just like it; while nothing writes to that table, %s")
                        .formatted(target.name(), RowWriter.placeOf(record), TAKE_A_SNAPSHOT));
            }
        } else if (snapshots.mayHaveRowOf(creation) || holes.mayHideOneBefore(record)) {
            return;
        } else if (!sink.hasChangedMoreThan(target, row, 0)) {
            unchecked.put(target.onlyKeyOf(row), RowWriter.placeOf(record));
        } else if (sink.hasWritten(target, row)) {
            throw createsAnotherRow(RowWriter.placeOf(record));
        }
    }

    private Halt createsAnotherRow(String place) {
        return Halt.stopped(
                ("the record at %s creates a row whose key %s has already, so the origin's key is deferrable or"
                                + " not unique, a deletion was not sent, or the snapshot was not on a new slot; mend that, %s")
                        .formatted(place, target.name(), TAKE_A_SNAPSHOT));
    }
}
