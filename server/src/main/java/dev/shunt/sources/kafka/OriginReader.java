package dev.shunt.sources.kafka;

import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.Sink;
import dev.shunt.sources.sink.Target;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;

/**
 * One run of a source that follows Debezium's origin. It takes the transactions in the order of their ends, each once all the changes
 * that its end counts have come, and a complete snapshot as one more. So it commits only states that the origin has had.
 *
 * <p>A table that is new or reset, or has gained a column, is read from its topic's beginning. The source then catches up in one
 * commit, as the topics' oldest records need not be of whole transactions.
 */
final class OriginReader {
    private static final Duration TICK = Duration.ofSeconds(1);
    /** A position that has only offsets needs no more ends than the last. */
    private static final long RECENT_BOUNDARIES = 1_000;

    private enum Step {
        MADE,
        NEEDS_RECORDS,
        NEEDS_A_ROUND
    }

    private final Sink sink;
    private final String prefix;
    private final Snapshots snapshots;
    private final List<OriginTable> tables = new ArrayList<>();
    private final Ends ends;
    private final Resumes resumes;
    private final Intake intake;
    private final Committer committer;
    private final SnapshotWatch watch;
    /** If present, it is why all tables are read again. */
    private final Optional<LateRow> late;
    /** Whether some table has only offsets, from an earlier release or {@code follows = "topic"}. */
    private final boolean adopts;
    /** While the tables that are read again have not come up to the others, where those stand. */
    private Optional<Offsets.Origin> ahead;
    /** Where the topic of transactions ended as the source began to catch up. */
    private Optional<Long> catchingUpTo = Optional.empty();

    private boolean isInSnapshot;
    /** The round in which the snapshot was first seen to be over. Its last rows in other partitions are in the next. */
    private Optional<Long> overInRound = Optional.empty();

    private Optional<String> awaited = Optional.empty();

    OriginReader(
            SourceSpec.Kafka spec, Map<String, String> connector, Clients clients, Sink sink, Optional<LateRow> late) {
        this.late = late;
        this.sink = sink;
        prefix = connector.get("topic.prefix");
        Offsets committed = sink.record().positionAs(Offsets.class).orElse(Offsets.NONE);
        var starts = new HashMap<Target, Optional<Offsets.Topic>>();
        sink.record()
                .spec()
                .tables()
                .forEach((name, topic) -> starts.put(
                        sink.target(name), startOf(committed, name, topic).filter(_ -> late.isEmpty())));
        boolean goesOn = starts.values().stream().anyMatch(Optional::isPresent);
        Optional<Offsets.Origin> origin = committed
                .origin()
                .filter(known -> goesOn && known.transactions().name().equals(transactionTopic()));
        adopts = goesOn && origin.isEmpty();
        snapshots =
                new Snapshots(connector, origin.map(Offsets.Origin::snapshots).orElse(Snapshots.Seen.NONE));
        if (adopts) {
            snapshots.adopt();
        }
        var holes = new Holes(clients.fetcher(), clients.consumer());
        starts.forEach((target, start) -> tables.add(new OriginTable(
                spec,
                sink,
                target,
                start.orElseGet(
                        () -> Offsets.Topic.unread(sink.record().spec().tables().get(target.name()), "")),
                start.isEmpty(),
                holes,
                snapshots)));
        ahead = origin.filter(_ -> tables.stream().anyMatch(OriginTable::isReadAgain));
        ends = openEnds(origin);
        resumes = new Resumes(origin.flatMap(Offsets.Origin::pause));
        intake = new Intake(
                clients.consumer(),
                clients.admin(),
                holes,
                Stream.concat(Stream.of(ends.topic()), tables.stream().map(OriginTable::topic))
                        .toList(),
                sink::currentAtMillis);
        committer = new Committer(sink, tables, ends, snapshots, resumes, intake, committed);
        var followed = new HashSet<>(sink.record().spec().tables().values());
        followed.add(transactionTopic());
        watch = new SnapshotWatch(clients, prefix, followed, snapshots, ends);
    }

    /** Empty if the table must be read from its topic's beginning. */
    private Optional<Offsets.Topic> startOf(Offsets committed, String table, String topic) {
        Target target = sink.target(table);
        Optional<Offsets.Topic> start = committed.of(target, topic);
        if (start.isEmpty()) {
            KafkaReader.requireNoRows(sink, target, topic);
        }
        return start.filter(_ -> sink.addedColumns(target).isEmpty()
                && sink.widenedColumns(target).isEmpty());
    }

    private String transactionTopic() {
        return prefix + ".transaction";
    }

    private Ends openEnds(Optional<Offsets.Origin> origin) {
        if (origin.isPresent() && ahead.isEmpty()) {
            return new Ends(
                    new TopicLanes(origin.get().transactions()),
                    prefix,
                    origin.get().commits(),
                    origin.get().uncounted());
        }
        String id = origin.map(known -> known.transactions().id()).orElse("");
        return new Ends(
                new TopicLanes(
                        Offsets.Topic.unread(transactionTopic(), id), adopts ? RECENT_BOUNDARIES : Long.MAX_VALUE),
                prefix,
                LogPoints.NONE,
                LogPoints.NONE);
    }

    /** Ends only by throwing. */
    void follow() {
        try {
            intake.beginRound();
            if (adopts || tables.stream().anyMatch(OriginTable::isReadAgain)) {
                beginCatchingUp();
            } else {
                committer.markWhole();
                committer.commit();
            }
            while (true) {
                report();
                long start = System.nanoTime();
                while (System.nanoTime() - start < TICK.toNanos()) {
                    work();
                }
                committer.commit();
            }
        } catch (InterruptedException e) {
            throw new InterruptException(e);
        } catch (OffsetOutOfRangeException e) {
            committer.commitBeforeStopping();
            throw Halt.stopped("Kafka no longer has the offsets %s, so changes may be lost; %s"
                    .formatted(e.offsetOutOfRangePartitions(), OriginTable.TAKE_A_SNAPSHOT));
        } catch (Halt halt) {
            if (halt.state() == State.STOPPED) {
                committer.commitBeforeStopping();
            }
            throw halt;
        }
    }

    private void beginCatchingUp() {
        long end = ends.topic().all().stream().mapToLong(Lane::end).sum();
        if (ahead.isPresent() && ends.offset() > offsetOf(ahead.get())) {
            throw Halt.stopped("topic %s has lost records that were not yet read; %s"
                    .formatted(transactionTopic(), OriginTable.TAKE_A_SNAPSHOT));
        }
        catchingUpTo = Optional.of(end);
        tables.forEach(table -> table.beginCatchingUp(adopts && !table.isReadAgain()));
    }

    private void work() throws InterruptedException {
        Step step = intake.isSettled() ? step() : Step.NEEDS_RECORDS;
        committer.spillIfLarge();
        if (sink.isDue() || (step == Step.NEEDS_A_ROUND && sink.hasPending())) {
            committer.commit();
        }
        if (step != Step.MADE) {
            intake.fill(step == Step.NEEDS_A_ROUND);
        }
    }

    private Step step() {
        if (ahead.filter(others -> ends.offset() >= offsetOf(others)).isPresent()) {
            ends.goOnFrom(ahead.get().commits());
            ahead = Optional.empty();
        }
        if (isInSnapshot || catchingUpTo.isPresent()) {
            active().forEach(this::dropReplaced);
            if (!intake.isSettled()) {
                return Step.NEEDS_RECORDS;
            }
        }
        if (isInSnapshot) {
            return continueSnapshot();
        }
        Optional<Change> held = first(this::isHeld);
        if (held.filter(snapshots::isOfLastComplete).isPresent()) {
            throw new LateRow(held.get());
        } else if (held.isPresent() && watch.found().isEmpty()) {
            watch.lookBefore(held.get());
            return Step.MADE;
        }
        Optional<Change> snapshot = nextSnapshot();
        long before = snapshot.map(Change::sentMillis).orElse(Long.MAX_VALUE);
        Optional<Ends.End> end = ends.nextBefore(before);
        if (!intake.isSettled()) {
            return Step.NEEDS_RECORDS;
        } else if (ahead.filter(others -> ends.offset() >= offsetOf(others)).isPresent()) {
            return Step.MADE;
        }
        long due = Math.min(before - 1, end.map(Ends.End::sentMillis).orElseGet(this::firstUnendedMillis));
        for (OriginTable table : active()) {
            // What lies before a change of this transaction must go first, whatever its time.
            Predicate<Change> isDue = change -> !snapshots.isNew(change)
                    && (change.sentMillis() <= due
                            || (change.sentMillis() < before
                                    && end.isPresent()
                                    && table.changes().lacking(end.get()) > 0));
            if (!table.changes().takeUpTo(end, ends, isDue, this::isHeld, !table.isExcusedFromCounts())) {
                return Step.NEEDS_RECORDS;
            }
        }
        if (!nextSnapshot().equals(snapshot) || !first(this::isHeld).equals(held)) {
            return Step.MADE;
        } else if (end.isPresent()) {
            return finish(end.get(), snapshot);
        }
        return snapshot.isPresent() ? beginSnapshot(snapshot.get()) : rest();
    }

    /** Whether this is a row of the snapshot that has been committed, or may lie behind one that has not been begun. */
    private boolean isHeld(Change change) {
        return (catchingUpTo.isEmpty() && snapshots.isOfLastComplete(change))
                || (ahead.isEmpty() && watch.holdsBack(change));
    }

    /** When the first change was sent that waits for its transaction's end. */
    private long firstUnendedMillis() {
        return active().stream()
                .flatMap(table -> table
                        .changes()
                        .first(change -> change.kind() instanceof Change.Logged logged && logged.order() > 0)
                        .stream())
                .mapToLong(Change::sentMillis)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private Step finish(Ends.End end, Optional<Change> snapshot) {
        boolean isCounted = true;
        for (OriginTable table : active()) {
            long lacking = table.changes().lacking(end);
            isCounted &= lacking == 0;
            if (table.isExcusedFromCounts() || isReplaced(end)) {
                continue;
            } else if (lacking > 0 && snapshot.isPresent() && snapshots.isComplete(snapshot.get())) {
                // The connector has started over, and will never send the rest.
                return beginSnapshot(snapshot.get());
            } else if (lacking > 0 && !table.changes().isOvertaken()) {
                awaited = Optional.of("transaction %s waits for %d of its changes in %s"
                        .formatted(end.transaction(), lacking, table.topic().name()));
                return Step.NEEDS_A_ROUND;
            } else if (lacking > 0 || table.changes().isMisnumbered(end)) {
                table.spoil(Halt.stopped("topic %s does not have the changes that the end of transaction %s counts; %s"
                        .formatted(table.topic().name(), end.transaction(), OriginTable.TAKE_A_SNAPSHOT)));
            }
        }
        requireNothingDropped(end);
        awaited = Optional.empty();
        ends.pass(isCounted);
        snapshots.noteSent(end.sentMillis());
        tables.forEach(table -> table.changes().endTransaction());
        boolean isRecent = catchingUpTo.filter(last -> end.offset() >= last).isPresent();
        endTransaction(isCounted && (isRecent || catchingUpTo.isEmpty()));
        if (isRecent) {
            tables.forEach(OriginTable::passPosition);
        }
        return Step.MADE;
    }

    private void requireNothingDropped(Ends.End end) {
        List<OriginTable> counted = active().stream()
                .filter(table -> !table.isExcusedFromCounts() && !isReplaced(end))
                .toList();
        Optional<String> doubtful = resumes.judge(
                end,
                counted.stream()
                        .flatMap(table -> table.changes().firstTaken().stream())
                        .toList());
        for (OriginTable table : counted) {
            if (doubtful.isPresent() || table.changes().isCutShort(end)) {
                table.spoil(Halt.stopped(
                        "the connector started again within transaction %s, at a place where Debezium can drop changes; %s"
                                .formatted(doubtful.orElse(end.transaction()), OriginTable.TAKE_A_SNAPSHOT)));
            }
        }
    }

    /** Whether it lies before the snapshot from which the topics are read again. */
    private boolean isReplaced(Ends.End end) {
        return ahead.isPresent() && end.sentMillis() < snapshots.sentMillis();
    }

    /** Nothing of this round is left, but changes whose transactions have not ended. */
    private Step rest() {
        awaited = tables.stream()
                .filter(table -> table.changes().first(_ -> true).isPresent())
                .findFirst()
                .map(table -> "changes in %s wait for their transaction's end in %s"
                        .formatted(table.topic().name(), transactionTopic()));
        boolean awaitsTheFirst = catchingUpTo.isPresent()
                && !snapshots.hasBegun()
                && tables.stream().allMatch(OriginTable::hasItsBeginning);
        if (ahead.isEmpty() && watch.lookIfDue(awaitsTheFirst)) {
            return Step.MADE;
        } else if (awaitsTheFirst) {
            awaited = Optional.of("it waits for the connector's first snapshot or transaction");
            return Step.NEEDS_A_ROUND;
        }
        // The rows at a position that has only offsets may be a part of the transaction that is awaited.
        endTransaction(!adopts || catchingUpTo.isEmpty() || awaited.isEmpty());
        return Step.NEEDS_A_ROUND;
    }

    private Optional<Change> nextSnapshot() {
        Optional<Change> first = watch.found();
        for (OriginTable table : active()) {
            long before = first.map(Change::sentMillis).orElse(Long.MAX_VALUE);
            Optional<Change> own =
                    table.changes().first(change -> change.sentMillis() < before && snapshots.isNew(change));
            first = own.isPresent() ? own : first;
        }
        return ahead.isPresent() ? Optional.empty() : first;
    }

    private Step beginSnapshot(Change first) {
        if (adopts && catchingUpTo.isPresent()) {
            throw Halt.stopped(
                    ("the source's position has only offsets, and does not tell how much of the snapshot at %s has"
                                    + " landed; run shunt reset-source, which reads that snapshot whole")
                            .formatted(RowWriter.placeOf(first.record())));
        } else if (snapshots.begin(first)) {
            committer.open();
            isInSnapshot = true;
            overInRound = Optional.empty();
            ends.startOver();
            resumes.startOver();
            tables.forEach(OriginTable::beginSnapshot);
        }
        return Step.MADE;
    }

    private void dropReplaced(OriginTable table) {
        if (isInSnapshot
                || (table.isReadAgain() && snapshots.covers(table.topic().name()))) {
            table.changes()
                    .dropWhile(change ->
                            change.sentMillis() < snapshots.sentMillis() && !snapshots.isOfLastComplete(change));
        }
    }

    private Step continueSnapshot() {
        tables.forEach(table -> table.changes().takeWhile(snapshots::isOfLastComplete));
        ends.dropBefore(snapshots.sentMillis());
        if (!intake.isSettled()) {
            return Step.NEEDS_RECORDS;
        }
        if (overInRound.isEmpty() && !hasWholeSnapshot()) {
            var _ = watch.lookIfDue(true);
        }
        Optional<Change> next = nextSnapshot();
        if (isOver()) {
            boolean isBlank = tables.stream().allMatch(table -> table.share().isEmpty());
            tables.forEach(table -> table.endSnapshot(isBlank));
            isInSnapshot = false;
            awaited = Optional.empty();
            endTransaction(catchingUpTo.isEmpty());
            return Step.MADE;
        } else if (overInRound.isEmpty() && next.isPresent() && snapshots.isComplete(next.get())) {
            // The connector has failed in mid-snapshot, and has begun again.
            return beginSnapshot(next.get());
        }
        awaited = Optional.of("it waits for the last row of the connector's snapshot");
        return Step.NEEDS_A_ROUND;
    }

    private boolean hasWholeSnapshot() {
        return tables.stream().allMatch(table -> table.share().mayBeWhole(table.topic()) || table.isExcusedFromCounts())
                && (tables.stream().allMatch(table -> table.share().hasLast())
                        || tables.stream().anyMatch(table -> table.share().hasLastOfAll())
                        || ends.hasMore()
                        || snapshots.wasFoundLate()
                        || watch.sawTheEnd());
    }

    /** Whether the snapshot has been whole since an earlier round. */
    private boolean isOver() {
        if (overInRound.isEmpty() && hasWholeSnapshot()) {
            overInRound = Optional.of(intake.round());
            intake.hurry();
        }
        return overInRound.filter(round -> round < intake.round()).isPresent();
    }

    /** The earliest of all partitions' next records that pass this test. */
    private Optional<Change> first(Predicate<Change> test) {
        return active().stream()
                .flatMap(table -> table.changes().first(test).stream())
                .min(Comparator.comparingLong(Change::sentMillis));
    }

    private List<OriginTable> active() {
        return ahead.isEmpty()
                ? tables
                : tables.stream().filter(OriginTable::isReadAgain).toList();
    }

    private static long offsetOf(Offsets.Origin origin) {
        return origin.transactions().next().getOrDefault(0, 0L);
    }

    /** If the tables may stand here, it is also where the source has caught up. */
    private void endTransaction(boolean mayStandHere) {
        tables.forEach(OriginTable::writeStaged);
        if (intake.hasOpenHoles() || !mayStandHere) {
            committer.keepOpen();
            return;
        }
        if (catchingUpTo.isPresent()) {
            tables.forEach(OriginTable::endCatchingUp);
        }
        tables.forEach(OriginTable::endTransaction);
        committer.markWhole();
        if (catchingUpTo.isPresent()) {
            catchingUpTo = Optional.empty();
            committer.commit();
        }
    }

    private void report() {
        long now = System.currentTimeMillis();
        Map<TopicPartition, Long> last = intake.ends();
        sink.noteEnd(now, () -> catchingUpTo.isEmpty() && committer.lag(last) == 0);
        String absent = tables.stream()
                .map(OriginTable::topic)
                .filter(topic -> topic.all().isEmpty())
                .map(TopicLanes::name)
                .sorted()
                .collect(Collectors.joining(", "));
        sink.report(
                catchingUpTo.isPresent() || isInSnapshot ? State.COPYING : State.STREAMING,
                awaited.orElse(last.size() + " partitions")
                        + (absent.isEmpty() ? "" : "; no topic yet: " + absent)
                        + late.map(row -> "; " + row.getMessage()).orElse(""),
                Optional.of(committer.lag(last)));
    }
}
