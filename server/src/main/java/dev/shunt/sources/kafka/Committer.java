package dev.shunt.sources.kafka;

import dev.shunt.sources.sink.Sink;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** Commits the whole transactions of Debezium's origin with the position after them, though the reader may be within the next. */
final class Committer {
    /** A transaction that waits for more is kept from the sink up to this size, so that those before it can be committed. */
    private static final long MOST_STAGED_BYTES = 1 << 20;

    /** A moment at which the sink had whole transactions only. {@code read} lies after any beginning that has no end yet. */
    private record Whole(
            List<TableChanges.Place> tables,
            List<OffsetAndMetadata> transactions,
            long read,
            LogPoints commits,
            LogPoints uncounted,
            Snapshots.Seen snapshots,
            Optional<Resumes.Pause> pause,
            SchemaWatch.Watched schema,
            OriginLook.Seen seen) {}

    private final Sink sink;
    private final List<OriginTable> tables;
    private final Ends ends;
    private final Snapshots snapshots;
    private final Resumes resumes;
    private final SchemaWatch schema;
    private final Intake intake;
    private final OriginLook look;
    /** Whether the sink has a part of a transaction. */
    private boolean isOpen;
    /** Empty while the source catches up. */
    private Optional<Whole> whole = Optional.empty();

    private volatile Offsets committed;
    private Map<TopicPartition, Long> committedOffsets = Map.of();

    Committer(
            Sink sink,
            List<OriginTable> tables,
            Ends ends,
            Snapshots snapshots,
            Resumes resumes,
            SchemaWatch schema,
            Intake intake,
            OriginLook look,
            Offsets committed) {
        this.sink = sink;
        this.tables = tables;
        this.ends = ends;
        this.snapshots = snapshots;
        this.resumes = resumes;
        this.schema = schema;
        this.intake = intake;
        this.look = look;
        this.committed = committed;
    }

    /** Commits the whole transactions, as nothing can be once the sink has a part of the next. */
    void open() {
        commit();
        isOpen = true;
    }

    /** For a transaction that has ended, but may be committed only with later ones. */
    void keepOpen() {
        isOpen = true;
    }

    void spillIfLarge() {
        if (tables.stream().mapToLong(OriginTable::stagedBytes).sum() > MOST_STAGED_BYTES) {
            open();
            tables.forEach(OriginTable::writeStaged);
        }
    }

    /** The sink has all that the reader has taken, and the tables may stand here. */
    void markWhole() {
        sink.endTransaction();
        isOpen = false;
        whole = Optional.of(new Whole(
                tables.stream().map(table -> table.changes().place()).toList(),
                ends.places(),
                ends.offset(),
                ends.commits(),
                ends.uncounted(),
                snapshots.seen(),
                resumes.unjudged(),
                schema.state(),
                look.seen()));
    }

    /** All before the trouble is committed, and the sink drops the rest. */
    void commitBeforeStopping() {
        isOpen = false;
        commit();
    }

    void commit() {
        if (isOpen || whole.isEmpty()) {
            return;
        }
        Offsets offsets = offsetsAt(whole.get());
        if (!offsets.equals(committed) || sink.hasPending() || sink.isTimeDue()) {
            tables.forEach(OriginTable::checkWritten);
            intake.requireSameTopics();
            sink.commit(offsets);
            committed = offsets;
        }
        committedOffsets = new HashMap<>(Map.of(new TopicPartition(ends.topic().name(), 0), whole.get().read));
        for (Offsets.Topic topic : committed.tables().values()) {
            topic.next()
                    .forEach((number, next) -> committedOffsets.put(new TopicPartition(topic.name(), number), next));
        }
    }

    /** The same, and then gives the position, unless the sink has something beyond it. */
    Optional<Offsets> commitAll() {
        commit();
        return whole.filter(_ -> !isOpen).map(_ -> committed);
    }

    /** Safe from any thread. */
    Reach reach() {
        return committed
                .origin()
                .map(origin -> new Reach(origin.commits(), origin.seen().flatMap(OriginLook.Seen::binlog)))
                .orElse(Reach.NONE);
    }

    /** How many offsets below these have not been committed. */
    long lag(Map<TopicPartition, Long> last) {
        return last.entrySet().stream()
                .mapToLong(end -> Math.max(0, end.getValue() - committedOffsets.getOrDefault(end.getKey(), 0L)))
                .sum();
    }

    private Offsets offsetsAt(Whole moment) {
        var topics = new TreeMap<Integer, Offsets.Topic>();
        for (int at = 0; at < tables.size(); at++) {
            topics.put(tables.get(at).target().id(), tables.get(at).changes().offsetsAt(moment.tables.get(at)));
        }
        Offsets.Topic transactions = ends.topic().offsets(moment.transactions, Optional.empty());
        return new Offsets(
                topics,
                Optional.of(new Offsets.Origin(
                        transactions,
                        moment.commits,
                        moment.uncounted,
                        moment.snapshots,
                        moment.pause,
                        Optional.of(moment.schema),
                        Optional.of(moment.seen))));
    }
}
