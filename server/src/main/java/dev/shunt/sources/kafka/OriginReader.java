package dev.shunt.sources.kafka;

import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.sources.kafka.SnapshotReport.Outcome;
import dev.shunt.sources.kafka.Snapshots.Extent;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.Sink;
import dev.shunt.sources.sink.Target;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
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
 * commit, as the topics' oldest records need not be of whole transactions. So it does from a complete snapshot on.
 */
final class OriginReader {
    private static final Duration TICK = Duration.ofSeconds(1);

    private enum Step {
        MADE,
        NEEDS_RECORDS,
        NEEDS_A_ROUND
    }

    private final Sink sink;
    private final TopicFills fills;
    private final String prefix;
    private final boolean isPostgres;
    private final Notifications notifications;
    private final Snapshots snapshots;
    private final SnapshotOverlap overlap;
    private final List<OriginTable> tables = new ArrayList<>();
    private final Ends ends;
    private final Resumes resumes;
    private final SchemaWatch schema;
    private final Intake intake;
    private final Committer committer;
    private final Liveness liveness;
    private final OriginLook look;
    private final OriginLook.Seen lookStart;
    private final Proof proof;
    /** Those that have no position, until the source has caught up. */
    private final List<OriginTable> newcomers = new ArrayList<>();
    /** While the tables that are read again have not come up to the others, where those stand. */
    private Optional<Offsets.Origin> ahead;
    /** Where the topic of transactions ended as the source began to catch up. */
    private Optional<Long> catchingUpTo = Optional.empty();

    /** From when it begins to catch up until that has been committed. */
    private boolean isCopyPending;
    /** The heartbeat's reading after which it last looked at the catalog itself. */
    private Optional<CatalogWatch.Look> lookedAfter = Optional.empty();

    private long reportDueAt = System.nanoTime();
    private boolean isInSnapshot;
    private Optional<String> awaited = Optional.empty();

    OriginReader(SourceSpec.Kafka spec, Clients clients, Sink sink, TopicFills fills) {
        this.sink = sink;
        this.fills = fills;
        Map<String, String> connector = sink.record().connectorSettings().orElseThrow();
        Map<String, String> topics = sink.record().spec().tables();
        prefix = connector.get("topic.prefix");
        isPostgres = connector.get("connector.class").contains("Postgres");
        Offsets committed = sink.record().positionAs(Offsets.class).orElse(Offsets.NONE);
        // A position that has only offsets says nothing of the settings under which its rows were sent.
        Optional<Offsets.Origin> origin = committed
                .origin()
                .filter(known -> known.transactions().name().equals(transactionTopic())
                        && topics.entrySet().stream()
                                .anyMatch(table -> committed
                                        .of(sink.target(table.getKey()), table.getValue())
                                        .isPresent()));
        Snapshots.Seen seen = origin.map(Offsets.Origin::snapshots).orElse(Snapshots.Seen.NONE);
        notifications = new Notifications(connector, Documents.of(spec), seen.heardMillis());
        snapshots = new Snapshots(connector, topics.values(), notifications, seen);
        overlap = new SnapshotOverlap(sink);
        liveness = new Liveness(
                connector, isPostgres, clients.admin(), sink.record().currentAtMillis());
        lookStart = origin.flatMap(Offsets.Origin::seen).orElse(OriginLook.Seen.NOTHING);
        var holes = new Holes(clients.fetcher(), clients.consumer(), clients.admin());
        topics.forEach((name, topic) -> {
            Target target = sink.target(name);
            Optional<Offsets.Topic> position = committed.of(target, topic);
            if (position.isEmpty()) {
                KafkaReader.requireNoRows(sink, target, topic);
            }
            add(spec, target, position.filter(_ -> origin.isPresent()), holes);
        });
        ahead = origin.filter(_ -> tables.stream().anyMatch(OriginTable::isReadAgain));
        look = new OriginLook(spec, sink, connector, tables);
        ends = openEnds(origin, Documents.of(spec));
        resumes = new Resumes(origin.flatMap(Offsets.Origin::pause), notifications.restarts());
        Optional<SchemaWatch.Watched> watched = origin.flatMap(Offsets.Origin::schema);
        proof = new Proof(look, tables, this::work, this::reportIfDue);

        schema = isPostgres
                ? new CatalogWatch(
                        prefix,
                        connector.get("publication.name"),
                        Documents.of(spec),
                        tables,
                        snapshots,
                        notifications.restarts(),
                        watched)
                : new DdlWatch(prefix, Documents.of(spec), tables, snapshots, watched, look);
        intake = new Intake(
                clients.consumer(),
                clients.admin(),
                holes,
                Stream.concat(
                                Stream.of(ends.topic(), notifications.topic(), schema.topic()),
                                tables.stream().map(OriginTable::topic))
                        .toList(),
                sink::currentAtMillis);
        committer = new Committer(sink, tables, ends, snapshots, resumes, schema, intake, look, committed);
    }

    private void add(SourceSpec.Kafka spec, Target target, Optional<Offsets.Topic> position, Holes holes) {
        String topic = sink.record().spec().tables().get(target.name());
        Optional<String> narrowKey = Optional.ofNullable(lookStart.narrowKeys().get(topic));
        Optional<Offsets.Topic> start = position.filter(
                        _ -> narrowKey.stream().allMatch(OriginTable.keyTypesOf(target)::equals))
                .filter(_ -> fills.takes(target)
                        || (sink.addedColumns(target).isEmpty()
                                && sink.widenedColumns(target).isEmpty()));
        tables.add(new OriginTable(
                spec,
                sink,
                target,
                start.orElseGet(() -> Offsets.Topic.unread(topic, "")),
                start.isEmpty(),
                holes,
                snapshots,
                overlap,
                this::note));
        if (start.isPresent() && narrowKey.isPresent()) {
            tables.getLast().noteRejectedKey();
        }
        if (position.isEmpty()) {
            newcomers.add(tables.getLast());
        }
    }

    private void note(OriginTable table, Change change) {
        schema.note(table, change);
        look.binlog().ifPresent(binlog -> {
            if (snapshots.isOfLastComplete(change)) {
                binlog.noteSnapshot(change.source());
            } else {
                binlog.note(table, change);
            }
        });
    }

    private String transactionTopic() {
        return prefix + ".transaction";
    }

    private Ends openEnds(Optional<Offsets.Origin> origin, Documents documents) {
        if (origin.isPresent() && ahead.isEmpty()) {
            return new Ends(
                    new TopicLanes(origin.get().transactions()),
                    documents,
                    prefix,
                    look::isAGroup,
                    origin.get().commits(),
                    origin.get().uncounted());
        }
        String id = origin.map(known -> known.transactions().id()).orElse("");
        return new Ends(
                new TopicLanes(Offsets.Topic.unread(transactionTopic(), id), Long.MAX_VALUE),
                documents,
                prefix,
                look::isAGroup,
                LogPoints.NONE,
                LogPoints.NONE);
    }

    /** Ends only by throwing. */
    void follow() {
        try {
            look.begin(lookStart, committer.reach());
            intake.beginRound();
            if (lapse().isPresent() || tables.stream().anyMatch(OriginTable::isReadAgain)) {
                beginCatchingUp();
            } else {
                schema.check();
                committer.markWhole();
                committer.commit();
            }
            while (true) {
                reportIfDue();
                work();
                proof.runIfDue();
            }
        } catch (InterruptedException e) {
            throw new InterruptException(e);
        } catch (OffsetOutOfRangeException e) {
            committer.commitBeforeStopping();
            throw Halt.untilReset(
                    sink.record().spec().tables().values(),
                    "Kafka no longer has the offsets %s, so changes may be lost; %s"
                            .formatted(e.offsetOutOfRangePartitions(), OriginTable.TAKE_A_SNAPSHOT));
        } catch (Halt halt) {
            if (halt.state() == State.STOPPED) {
                committer.commitBeforeStopping();
            }
            throw halt;
        } finally {
            look.close();
            overlap.close();
        }
    }

    /** When the connector last lacked a setting, if it has taken no snapshot since. No record shows what was lost then. */
    private Optional<Long> lapse() {
        return sink.record().connectorFailedAtMillis().filter(millis -> !snapshots.hasCompleteSince(millis));
    }

    private void beginCatchingUp() {
        long end = ends.topic().all().stream().mapToLong(Lane::end).sum();
        if (ahead.isPresent() && ends.offset() > offsetOf(ahead.get())) {
            throw Halt.stopped("topic %s has lost records that were not yet read; %s"
                    .formatted(transactionTopic(), OriginTable.TAKE_A_SNAPSHOT));
        }
        look.abandonComparisons();
        proof.startOver();
        isCopyPending = true;
        catchingUpTo = Optional.of(end);
        tables.forEach(OriginTable::beginCatchingUp);
    }

    private void work() throws InterruptedException {
        notifications.read();
        Step step = intake.isSettled() ? step() : Step.NEEDS_RECORDS;
        committer.spillIfLarge();
        if (sink.isDue() || (step == Step.NEEDS_A_ROUND && sink.hasPending())) {
            committer.commit();
        }
        if (step == Step.NEEDS_A_ROUND && fills.isDue()) {
            committer
                    .commitAll()
                    .ifPresent(position ->
                            fills.step(position, (table, doubt) -> look.hasProvedFill(table, doubt, committer::reach)));
        }
        if (step != Step.MADE) {
            intake.fill(step == Step.NEEDS_A_ROUND);
        }
    }

    private Step step() {
        if (isInSnapshot || catchingUpTo.isPresent()) {
            active().forEach(this::dropReplaced);
            boolean awaitsDefinitions = (isInSnapshot || ahead.isPresent()) && !schema.readDefinitions();
            if (!intake.isSettled()) {
                return Step.NEEDS_RECORDS;
            } else if (awaitsDefinitions
                    && snapshots.next().isEmpty()
                    && tables.stream().noneMatch(OriginTable::isSpoilt)) {
                awaited = Optional.of(schema.awaited());
                return Step.NEEDS_A_ROUND;
            }
        }
        if (ahead.filter(others -> ends.offset() >= offsetOf(others)).isPresent()) {
            // If no transaction has followed the snapshot, none has brought its rows along.
            active().forEach(table -> table.changes().takeWhile(snapshots::isOfLastComplete));
            if (!intake.isSettled()) {
                return Step.NEEDS_RECORDS;
            }
            ends.goOnFrom(ahead.get().commits());
            ahead = Optional.empty();
        }
        if (isInSnapshot) {
            return continueSnapshot();
        }
        Optional<Change> held = first(this::isHeld);
        if (held.isPresent() || notifications.heardMillis() == 0) {
            return waitFor(held);
        }
        Optional<SnapshotReport> snapshot = nextSnapshot();
        long before = snapshot.map(report -> report.span().sentMillis()).orElse(Long.MAX_VALUE);
        Optional<Ends.End> end = ends.nextBefore(before);
        if (!intake.isSettled()) {
            return Step.NEEDS_RECORDS;
        } else if (ahead.filter(others -> ends.offset() >= offsetOf(others)).isPresent()) {
            return Step.MADE;
        }
        schema.readFor(end);
        if (!intake.isSettled()) {
            return Step.NEEDS_RECORDS;
        } else if (end.filter(this::awaitsSchema).isPresent()) {
            awaited = Optional.of(schema.awaited());
            return Step.NEEDS_A_ROUND;
        }
        long due = Math.min(before - 1, end.map(Ends.End::sentMillis).orElseGet(this::firstUnendedMillis));
        // What follows a snapshot may be of another log, and would pass for a repeat.
        Predicate<Change> waits = change -> isHeld(change)
                || (change.sentMillis() >= before && end.filter(change::isOf).isEmpty());
        for (OriginTable table : active()) {
            // What lies before a change of this transaction must go first, whatever its time.
            Predicate<Change> isDue = change -> !snapshots.isAhead(change)
                    && (change.sentMillis() <= due
                            || (change.sentMillis() < before
                                    && end.isPresent()
                                    && table.changes().lacking(end.get()) > 0));
            if (!table.changes().takeUpTo(end, ends, isDue, waits, !table.isExcusedFromCounts())) {
                return Step.NEEDS_RECORDS;
            }
        }
        if (!nextSnapshot().equals(snapshot) || first(this::isHeld).isPresent()) {
            return Step.MADE;
        } else if (end.isPresent()) {
            return finish(end.get(), snapshot);
        }
        return snapshot.isPresent() ? beginSnapshot(snapshot.get()) : rest();
    }

    /** The last before a snapshot cannot wait for what follows that. They are taken, and land with later ones or are replaced. */
    private boolean awaitsSchema(Ends.End end) {
        return !schema.admits(end) && ahead.isEmpty() && snapshots.next().isEmpty();
    }

    /** Whether this is a row of a snapshot that has ended here, or may lie behind one that is not known yet. */
    private boolean isHeld(Change change) {
        return (ahead.isEmpty() && snapshots.isOfLastComplete(change)) || snapshots.isUnannounced(change);
    }

    private Step waitFor(Optional<Change> held) {
        String topic = notifications.topic().name();
        if (held.filter(snapshots::isOfLastComplete).isPresent()) {
            throw Halt.stopped(("the snapshot's row at %s came after as many as it counts, so Kafka has repeated"
                            + " others; run shunt reset-source, which reads them all")
                    .formatted(RowWriter.placeOf(held.get().record())));
        } else if (notifications.heardMillis() == 0
                && notifications.topic().hasLostItsBeginning()
                && held.isPresent()) {
            throw Halt.stopped(
                    "topic %s has lost the notifications of the connector's snapshot; keep its records longer, %s"
                            .formatted(topic, OriginTable.TAKE_A_SNAPSHOT));
        }
        awaited = Optional.of("it waits for the connector's notification of its start, in " + topic);
        return Step.NEEDS_A_ROUND;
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

    private Step finish(Ends.End end, Optional<SnapshotReport> snapshot) {
        boolean isCounted = true;
        for (OriginTable table : active()) {
            if (table.changes().lacking(end) > 0) {
                table.changes().countHiddenRepeats(end, intake);
            }
            long lacking = table.changes().lacking(end);
            isCounted &= lacking == 0;
            if (table.isExcusedFromCounts() || isReplaced(end)) {
                continue;
            } else if (lacking > 0 && snapshot.isPresent() && extentOf(snapshot.get()) == Extent.COMPLETE) {
                // The connector has started over, and will never send the rest.
                return beginSnapshot(snapshot.get());
            } else if (lacking > 0 && !table.changes().isOvertaken()) {
                awaited = Optional.of("transaction %s waits for %d of its changes in %s"
                        .formatted(end.transaction(), lacking, table.topic().name()));
                return Step.NEEDS_A_ROUND;
            } else if (lacking > 0 || table.changes().isMisnumbered(end)) {
                table.spoil("topic %s does not have the changes that the end of transaction %s counts"
                        .formatted(table.topic().name(), end.transaction()));
            }
        }
        if (awaitsBinlog()) {
            return Step.NEEDS_A_ROUND;
        }
        requireNothingDropped(end);
        schema.pass(end);
        awaited = Optional.empty();
        ends.pass(isCounted);
        tables.forEach(OriginTable::writeStaged);
        overlap.pass(end);
        liveness.pass(end);
        tables.forEach(table -> table.changes().endTransaction());
        boolean isRecent = catchingUpTo.filter(last -> end.offset() >= last).isPresent();
        endTransaction(isCounted && (isRecent || catchingUpTo.isEmpty()));
        return Step.MADE;
    }

    /** What cannot land anyway does not wait. */
    private boolean awaitsBinlog() {
        Optional<String> reason = look.binlog()
                .flatMap(binlog -> binlog.judgeTaken(
                        catchingUpTo.isEmpty() && tables.stream().noneMatch(OriginTable::isExcusedFromCounts)))
                .filter(_ -> tables.stream().noneMatch(OriginTable::isSpoilt));
        awaited = reason.or(() -> awaited);
        return reason.isPresent();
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
                table.spoil(cutShort(doubtful.orElse(end.transaction())));
            }
        }
    }

    private static String cutShort(String transaction) {
        return "the connector started again within transaction %s, at a place where Debezium can drop changes"
                .formatted(transaction);
    }

    /** Whether it lies before the snapshot from which the topics are read again. */
    private boolean isReplaced(Ends.End end) {
        return ahead.isPresent() && end.sentMillis() < snapshots.sentMillis();
    }

    /** Nothing of this round is left, but changes whose transactions have not ended. */
    private Step rest() {
        if (awaitsBinlog()) {
            return Step.NEEDS_A_ROUND;
        }
        awaited = tables.stream()
                .filter(table -> table.changes().first(_ -> true).isPresent())
                .findFirst()
                .map(table -> "changes in %s wait for their transaction's end in %s"
                        .formatted(table.topic().name(), transactionTopic()));
        resumes.doubtful().ifPresent(transaction -> spoil(cutShort(transaction)));
        if (tables.stream().anyMatch(OriginTable::isSpoilt)) {
            overlap.close();
        } else if (overlap.isOpen()) {
            awaited = Optional.of(
                    "it waits for a transaction from after the connector's snapshot, such as a heartbeat's");
        } else if (!schema.isSettled()) {
            awaited = Optional.of(schema.awaited());
        }
        endTransaction(true);
        if (catchingUpTo.isEmpty()) {
            look.binlog().ifPresent(BinlogWatch::judgeUnsendable);
        }
        return Step.NEEDS_A_ROUND;
    }

    private void spoil(String why) {
        tables.forEach(table -> table.spoil(why));
    }

    /** Nothing that was sent after it may land before it, unless only its rows can tell its extent, and changes hide those. */
    private Optional<SnapshotReport> nextSnapshot() {
        return snapshots.next().filter(report -> ahead.isEmpty() && !isHidden(report));
    }

    /** A signal can interrupt a transaction, whose first changes then wait for an end that comes after the snapshot. */
    private boolean isHidden(SnapshotReport report) {
        return first(report.span()::holds).isEmpty()
                && extentOf(report) == Extent.UNKNOWN
                && first(change -> change.sentMillis() < report.span().sentMillis())
                        .isPresent();
    }

    private Extent extentOf(SnapshotReport report) {
        return snapshots.extentOf(report, first(report.span()::holds));
    }

    private Step beginSnapshot(SnapshotReport report) {
        Extent extent = extentOf(report);
        boolean awaitsARow = extent == Extent.UNKNOWN
                && catchingUpTo.isEmpty()
                && first(_ -> true).isEmpty();
        if (report.outcome() == Outcome.RUNNING || awaitsARow) {
            awaited = Optional.of("it waits for the end of the connector's snapshot");
            return Step.NEEDS_A_ROUND;
        }
        if (extent != Extent.PARTIAL) {
            committer.open();
            beginCatchingUp();
        }
        snapshots.begin(report, extent);
        if (extent == Extent.COMPLETE) {
            startOverFrom(report);
        } else if (extent == Extent.UNKNOWN) {
            spoil("nothing tells whether the connector's snapshot has all rows, as it takes signals; unset"
                    + " signal.data.collection and signal.enabled.channels until the next has landed");
        }
        return Step.MADE;
    }

    private void startOverFrom(SnapshotReport report) {
        isInSnapshot = true;
        ends.startOver();
        resumes.startOver();
        schema.startOver();
        look.binlog().ifPresent(BinlogWatch::startOver);
        liveness.pass(report);
        tables.forEach(OriginTable::beginSnapshot);
        if (report.outcome() == Outcome.ABANDONED) {
            spoil("the connector did not finish its snapshot");
        } else if (isPostgres) {
            overlap.open(report.span());
        }
    }

    private void dropReplaced(OriginTable table) {
        if (isInSnapshot || table.isReadAgain()) {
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
        // Rows that died with the connector's worker never come, and it then takes another snapshot.
        awaited = tables.stream()
                .filter(table -> table.lackingRows() > 0
                        && !table.changes().isOvertaken()
                        && snapshots.next().isEmpty())
                .findFirst()
                .map(table -> "the connector's snapshot waits for %d of its rows in %s"
                        .formatted(table.lackingRows(), table.topic().name()));
        if (awaited.isPresent()) {
            return Step.NEEDS_A_ROUND;
        }
        Map<String, Long> counts = snapshots.lastComplete().orElseThrow().rows();
        boolean isBlank = tables.stream()
                .allMatch(table -> counts.getOrDefault(table.topic().name(), 0L) == 0);
        tables.forEach(table -> table.endSnapshot(isBlank));
        isInSnapshot = false;
        endTransaction(false);
        return Step.MADE;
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
        boolean isJudged = schema.isSettled() || tables.stream().anyMatch(OriginTable::isSpoilt);
        if (intake.hasOpenHoles() || overlap.isOpen() || !isJudged || !mayStandHere) {
            committer.keepOpen();
            return;
        }
        if (catchingUpTo.isPresent()) {
            if (lapse().isPresent()) {
                throw Halt.stopped("the connector lacked settings at %s, so its records may be wrong; %s"
                        .formatted(Instant.ofEpochMilli(lapse().orElseThrow()), OriginTable.TAKE_A_SNAPSHOT));
            }
            newcomers.forEach(OriginTable::requireSnapshot);
            newcomers.clear();
        }
        schema.check();
        if (catchingUpTo.isPresent()) {
            tables.forEach(OriginTable::endCatchingUp);
        }
        tables.forEach(OriginTable::endTransaction);
        catchingUpTo = Optional.empty();
        if (!schema.look().equals(lookedAfter)) {
            lookedAfter = schema.look();
            look.atCatalog();
        }
        var reach = new Reach(ends.commits(), look.seen().binlog());
        look.requireAtOrigin(reach);
        if (proof.holdsBack(reach)) {
            committer.keepOpen();
            return;
        }
        committer.markWhole();
        if (isCopyPending) {
            isCopyPending = false;
            committer.commit();
        }
    }

    private boolean isCopying() {
        return isCopyPending || snapshots.next().isPresent();
    }

    private void reportIfDue() {
        if (System.nanoTime() - reportDueAt >= 0) {
            committer.commit();
            report();
            reportDueAt = System.nanoTime() + TICK.toNanos();
        }
    }

    private void report() {
        long now = System.currentTimeMillis();
        long provedAt = liveness.provedAtMillis();
        var last = new HashMap<TopicPartition, Long>(intake.ends());
        last.remove(new TopicPartition(notifications.topic().name(), 0));
        last.keySet()
                .removeIf(partition -> partition.topic().equals(schema.topic().name()));
        sink.noteEnd(now, provedAt, () -> !isCopying() && !proof.isPending() && committer.lag(last) == 0);
        String absent = tables.stream()
                .map(OriginTable::topic)
                .filter(topic -> topic.all().isEmpty())
                .map(TopicLanes::name)
                .sorted()
                .collect(Collectors.joining(", "));
        boolean isDisputed = look.disputes(sink.originCurrentAtMillis());
        sink.report(
                isCopying() ? State.COPYING : isDisputed ? State.RETRYING : State.STREAMING,
                awaited.orElse(last.size() + " partitions")
                        + (absent.isEmpty() ? "" : "; no topic yet: " + absent)
                        + fills.describe()
                        + proof.describe()
                        + (isDisputed
                                ? "; a row differs from the origin's, and waits for the connector's next transaction"
                                : "")
                        + (isCopying() ? "" : liveness.describe() + look.review(committer::reach)),
                Optional.of(committer.lag(last)));
    }
}
