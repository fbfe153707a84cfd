package dev.shunt.sources.kafka;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/** Merges the partitions of one table's topic into the origin's order, and drops what is sent again. */
final class TableChanges {
    private static final Comparator<Change.Logged> IN_THE_LOG = Comparator.<Change.Logged>comparingLong(
                    change -> change.point().number())
            .thenComparingLong(Change.Logged::place)
            .thenComparingLong(Change.Logged::order);

    /** One partition. */
    private final class Stream {
        private final Lane lane;
        private Repeats repeats;
        /** Among the changes that were sent since their transaction was begun again. */
        private Repeats recounted;

        private Optional<Change> head = Optional.empty();
        private boolean hasTakenOne;
        /** Whether it may yet get repeats that the transaction's end counts, though its next record is of a later one. */
        private boolean awaitsRepeats;
        /** Whether it had a record from before the last complete snapshot. */
        private boolean reachesBack;

        Stream(Lane lane) {
            this.lane = lane;
            repeats = new Repeats(
                    topic.start()
                            .marks()
                            .orElse(Map.of())
                            .getOrDefault(lane.partition().partition(), Repeats.Mark.NONE),
                    hasKey);
            recounted = new Repeats(Repeats.Mark.NONE, hasKey);
        }

        Optional<Change> head() {
            if (head.isEmpty() && !lane.isEmpty()) {
                head = lane.head().map(record -> Change.of(record, decoder));
            }
            return head;
        }

        void advance() {
            head = Optional.empty();
            hasTakenOne = true;
            lane.advance();
        }
    }

    /** Where the table's partitions stood at some moment. */
    record Place(List<OffsetAndMetadata> offsets, List<Repeats.Mark> marks) {}

    private final TopicLanes topic;
    private final RecordDecoder decoder;
    private final boolean hasKey;
    private final Holes holes;
    private final Consumer<Change> taker;
    private final Consumer<String> stopper;
    private final List<Stream> streams = new ArrayList<>();
    /** The distinct changes so far of the transaction that is being taken, and those of them that its end counts. */
    private long taken;

    private long counted;
    private boolean reliesOnOrder;
    private Optional<Change> firstTaken = Optional.empty();
    /** How many updates of a key have had their deletion, and not yet their creation. */
    private long halfMoved;

    /** {@code stopper} is told why the table can no longer equal its origin. */
    TableChanges(
            TopicLanes topic,
            RecordDecoder decoder,
            boolean hasKey,
            Holes holes,
            Consumer<Change> taker,
            Consumer<String> stopper) {
        this.topic = topic;
        this.decoder = decoder;
        this.hasKey = hasKey;
        this.holes = holes;
        this.taker = taker;
        this.stopper = stopper;
    }

    /** The earliest of the partitions' next records that pass this test. */
    Optional<Change> first(Predicate<Change> test) {
        Optional<Change> first = Optional.empty();
        for (Stream stream : streams()) {
            Optional<Change> head = stream.head().filter(test);
            if (head.isPresent()
                    && (first.isEmpty() || head.get().sentMillis() < first.get().sentMillis())) {
                first = head;
            }
        }
        return first;
    }

    /** Takes each partition's next records while they pass this test. */
    void takeWhile(Predicate<Change> test) {
        for (Stream stream : streams()) {
            while (stream.head().filter(test).isPresent()) {
                taker.accept(stream.head().orElseThrow());
                stream.advance();
            }
        }
    }

    /** Passes over records that a complete snapshot replaces. */
    void dropWhile(Predicate<Change> test) {
        for (Stream stream : streams()) {
            while (stream.head().filter(test).isPresent()) {
                stream.advance();
                stream.reachesBack = true;
            }
        }
    }

    /** The changes after a complete snapshot may be of another log. */
    void beginSnapshot() {
        for (Stream stream : streams()) {
            stream.repeats = new Repeats(Repeats.Mark.NONE, hasKey);
            stream.reachesBack = stream.hasTakenOne;
        }
        endTransaction();
    }

    /** Whether retention has taken nothing that came after the last complete snapshot began, or ever. */
    boolean reachesBack() {
        return streams().stream()
                .allMatch(stream -> stream.reachesBack
                        || stream.lane.start() == 0
                        || topic.cleanup().keepsEveryKey());
    }

    /**
     * Takes all changes up to this end, or up to the commits that have been passed, in their order.
     *
     * @param isDue tells which records that are not from the log may be taken now
     * @param isHeld tells at which records a partition must wait, whatever they are
     * @param awaitsGaps whether a change must wait for those with lower numbers
     * @return false if a lane must be filled first
     */
    boolean takeUpTo(
            Optional<Ends.End> end, Ends ends, Predicate<Change> isDue, Predicate<Change> isHeld, boolean awaitsGaps) {
        while (true) {
            Stream first = null;
            Change.Logged earliest = null;
            for (Stream stream : streams()) {
                Optional<Change.Logged> next = nextLogged(stream, end, ends, isDue, isHeld);
                if (!stream.lane.isSettled()) {
                    return false;
                } else if (next.isPresent()
                        && isUpTo(next.get(), stream.head().orElseThrow(), end, ends.commits(), isDue)
                        && (earliest == null || IN_THE_LOG.compare(next.get(), earliest) < 0)) {
                    first = stream;
                    earliest = next.get();
                }
            }
            if (first == null || (awaitsGaps && isOf(earliest, end) && earliest.order() > taken + 1)) {
                return true;
            }
            Change change = first.head().orElseThrow();
            first.repeats.add(change, earliest, end.map(Ends.End::commits).orElseGet(ends::commits)::hasGapIn);
            if (isOf(earliest, end)) {
                taken++;
                firstTaken = firstTaken.isPresent() ? firstTaken : Optional.of(change);
                halfMoved += RowWriter.leavesKey(change.record()) ? 1 : RowWriter.changesKey(change.record()) ? -1 : 0;
                reliesOnOrder |= first.repeats.reliesOnOrder(change);
                count(first, change, earliest, end.orElseThrow(), true);
            } else {
                ends.noteEarlier(earliest);
            }
            taker.accept(change);
            first.advance();
        }
    }

    /**
     * For a transaction that was begun again, whose end counts only the second copies. Say the connector died when a partition had its changes
     * of transactions 7 and 8, but the end of 7 was not yet in Kafka. The second copy of 7's change then lies behind the first of 8's.
     */
    void countHiddenRepeats(Ends.End end, Intake intake) {
        for (Stream stream : streams()) {
            stream.awaitsRepeats = end.begunAgainMillis()
                    .filter(again -> stream.head()
                            .filter(head -> isBeyond(head, end) && head.sentMillis() < again)
                            .isPresent())
                    .filter(again -> !intake.lookAhead(
                            stream.lane, again, record -> countAhead(stream, Change.of(record, decoder), end)))
                    .isPresent();
        }
    }

    /** True once the repeats are over. */
    private boolean countAhead(Stream stream, Change change, Ends.End end) {
        if (change.kind() instanceof Change.Logged logged
                && change.isOf(end)
                && stream.repeats.isOne(change, logged, end.commits())) {
            count(stream, change, logged, end, false);
        }
        return isBeyond(change, end);
    }

    private static boolean isBeyond(Change change, Ends.End end) {
        return change.kind() instanceof Change.Logged logged && !change.isOf(end) && end.isBefore(change, logged);
    }

    /** How many of this transaction's changes are yet to come. */
    long lacking(Ends.End end) {
        long lacking = end.counts().getOrDefault(topic.name(), 0L) - counted;
        boolean hasMore = first(change -> change.isOf(end)).isPresent();
        return Math.max(lacking, hasMore ? 1 : 0);
    }

    /** Whether what is lacking will never come, as every partition has something later. */
    boolean isOvertaken() {
        return !streams().isEmpty()
                && streams().stream().noneMatch(stream -> stream.lane.isEmpty() || stream.awaitsRepeats);
    }

    /** Whether the connector has begun to number this transaction's changes again, and nothing else tells them apart. */
    boolean isMisnumbered(Ends.End end) {
        return reliesOnOrder && taken != end.counts().getOrDefault(topic.name(), 0L);
    }

    /**
     * Whether the connector is seen to have dropped some of this transaction as it started again: the second half of an update of a
     * key, or its first changes, of which only the earlier run has sent some. See {@link Resumes}.
     */
    boolean isCutShort(Ends.End end) {
        return halfMoved > 0
                || (end.overlap().isPresent() && counted > end.counts().getOrDefault(topic.name(), 0L));
    }

    /** Of the transaction that is being taken. */
    Optional<Change> firstTaken() {
        return firstTaken;
    }

    void endTransaction() {
        firstTaken = Optional.empty();
        halfMoved = 0;
        taken = 0;
        counted = 0;
        reliesOnOrder = false;
    }

    Place place() {
        var offsets = new ArrayList<OffsetAndMetadata>(streams().size());
        var marks = new ArrayList<Repeats.Mark>(streams.size());
        for (Stream stream : streams) {
            offsets.add(stream.lane.next());
            marks.add(stream.repeats.mark());
        }
        return new Place(offsets, marks);
    }

    Offsets.Topic offsetsAt(Place place) {
        var marks = new TreeMap<Integer, Repeats.Mark>();
        place.marks.forEach(mark -> marks.put(marks.size(), mark));
        return topic.offsets(place.offsets, Optional.of(marks));
    }

    /** Deals with what lies before the partition's next new change from the log, as far as it may. */
    private Optional<Change.Logged> nextLogged(
            Stream stream, Optional<Ends.End> end, Ends ends, Predicate<Change> isDue, Predicate<Change> isHeld) {
        for (; stream.head().filter(isHeld.negate()).isPresent(); stream.advance()) {
            Change change = stream.head().orElseThrow();
            // Compaction may have left a tombstone without its deletion, or a repeat without its first copy.
            boolean mayStandAlone = holes.mayHideOneBefore(change.record());
            if (change.kind() instanceof Change.Logged logged) {
                if (mayStandAlone || !isRepeat(stream, change, logged, end, ends)) {
                    return Optional.of(logged);
                } else if (isOf(logged, end)) {
                    count(stream, change, logged, end.orElseThrow(), false);
                } else if (isFromAnotherHistory(change)) {
                    if (!isDue.test(change)) {
                        // A snapshot of that history may come first.
                        break;
                    }
                    stopper.accept(
                            ("the origin's log has gone back, as the change at %s is new and lies before those that"
                                            + " have landed")
                                    .formatted(RowWriter.placeOf(change.record())));
                }
            } else if (mayStandAlone || !(change.kind() instanceof Change.Tombstone)) {
                if (!isDue.test(change)) {
                    break;
                }
                taker.accept(change);
            }
        }
        return Optional.empty();
    }

    private boolean isRepeat(Stream stream, Change change, Change.Logged logged, Optional<Ends.End> end, Ends ends) {
        if (stream.repeats.isOne(change, logged, ends.commits())) {
            return true;
        } else if (streams.size() == 1) {
            return false;
        }
        // A truncation has no key, so its repeat can go to another partition. So can any, once partitions were added.
        return isOf(logged, end)
                ? change.record().key() == null && logged.order() <= taken
                : logged.order() > 0
                        && ends.commits().covers(logged.point())
                        && !ends.uncounted().covers(logged.point());
    }

    /** A true repeat has the time of its first copy. */
    private boolean isFromAnotherHistory(Change repeat) {
        return streams.stream()
                .allMatch(
                        stream -> repeat.writtenMillis() > stream.repeats.mark().writtenMillis());
    }

    private void count(Stream stream, Change change, Change.Logged logged, Ends.End end, boolean isNew) {
        if (end.begunAgainMillis().isEmpty()) {
            counted += isNew ? 1 : 0;
        } else if (change.sentMillis() >= end.begunAgainMillis().get()
                && !stream.recounted.isOne(change, logged, end.commits())) {
            stream.recounted.add(change, logged, end.commits()::hasGapIn);
            counted++;
        }
    }

    private static boolean isUpTo(
            Change.Logged logged, Change change, Optional<Ends.End> end, LogPoints passed, Predicate<Change> isDue) {
        if (isOf(logged, end)) {
            return true;
        }
        // MySQL's truncation is in no transaction.
        boolean isAlone = logged.order() == 0
                && change.operation().equals("t")
                && !change.source().has("lsn");
        return (passed.covers(logged.point())
                        || end.map(last -> !last.isBefore(change, logged)).orElse(isAlone))
                && isDue.test(change);
    }

    private static boolean isOf(Change.Logged change, Optional<Ends.End> end) {
        return end.isPresent() && end.get().transaction().equals(change.transaction());
    }

    private List<Stream> streams() {
        while (streams.size() < topic.all().size()) {
            streams.add(new Stream(topic.all().get(streams.size())));
        }
        return streams;
    }
}
