package dev.shunt.sources.kafka;

import dev.shunt.sources.postgres.LoggedTable;
import dev.shunt.sources.sink.TableFacts;
import dev.shunt.value.Since;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * Finds what changes the origin's tables and sends no rows, such as DROP TABLE. It reads a topic that tells of the origin's schema,
 * ahead of the transactions, and spoils a table before those that follow such a change are taken.
 */
abstract sealed class SchemaWatch permits CatalogWatch, DdlWatch {
    /** @param tables by topic, those that have been described since the last complete snapshot */
    record Watched(Offsets.Topic topic, Map<String, Described> tables, Optional<CatalogWatch.Look> look) {}

    /**
     * @param altered the columns whose values the topic does not tell
     * @param renamed the names that MySQL's columns have given up
     * @param rank that of the {@link CatalogWatch.Look} which gave {@code catalog}
     * @param facts MySQL's, unless it is a position that a node of feature level 4 has written
     */
    record Described(
            Set<String> altered,
            Set<String> renamed,
            Optional<LoggedTable> catalog,
            long rank,
            @Since(5) Optional<TableFacts> facts) {}

    final List<OriginTable> tables;
    final String prefix;
    final Snapshots snapshots;
    final Documents documents;

    private final TopicLanes topic;
    /** It is replaced and never changed, as positions share it. */
    private Map<String, Described> described;

    /** Where the records begin that have been read and count only together with later ones. A later run must read them again. */
    private final Map<Lane, OffsetAndMetadata> unfinished = new HashMap<>();

    private boolean areColumnsChecked;
    private Optional<Watched> state = Optional.empty();

    SchemaWatch(
            String prefix,
            String name,
            Documents documents,
            List<OriginTable> tables,
            Snapshots snapshots,
            Optional<Watched> start) {
        this.prefix = prefix;
        this.documents = documents;
        this.tables = tables;
        this.snapshots = snapshots;
        described = new TreeMap<>(start.map(Watched::tables).orElse(Map.of()));
        described
                .keySet()
                .retainAll(tables.stream().map(table -> table.topic().name()).toList());
        tables.forEach(table -> describedAs(table).flatMap(Described::facts).ifPresent(table.target()::learn));
        topic = resumed(start, tables)
                .map(known -> new TopicLanes(known.topic))
                .orElseGet(() -> new TopicLanes(Offsets.Topic.unread(name, ""), Long.MAX_VALUE));
    }

    /** Empty if a table is new to it, as the topic is then read from its beginning. */
    static Optional<Watched> resumed(Optional<Watched> start, List<OriginTable> tables) {
        return start.filter(known -> tables.stream()
                .allMatch(table -> known.tables.containsKey(table.topic().name())));
    }

    /** Reads what bears on this transaction, or on the present if there is none. A lane may then need filling. */
    abstract void readFor(Optional<Ends.End> end);

    /**
     * Reads as far as the tables' definitions at the last complete snapshot, without which its rows cannot be judged. False while they may
     * yet come.
     */
    boolean readDefinitions() {
        return true;
    }

    /** False while nothing shows that the schema was unchanged before this transaction. */
    boolean admits(Ends.End end) {
        return true;
    }

    /** For each change that is taken. */
    void note(OriginTable table, Change change) {}

    /** For each transaction that has been taken, admitted or not. */
    void pass(Ends.End end) {}

    /** Whether it can tell if the tables may stand where they are. */
    abstract boolean isSettled();

    /** What the source waits for, if it does not admit a transaction or is not settled. */
    abstract String awaited();

    abstract void read(ConsumerRecord<byte[], byte[]> record);

    /** Whether the last records that were read take effect only with one that is yet to come. */
    boolean awaitsTheRest() {
        return false;
    }

    Optional<CatalogWatch.Look> look() {
        return Optional.empty();
    }

    /** For a complete snapshot. */
    void startOver() {
        described = Map.of();

        state = Optional.empty();
    }

    final TopicLanes topic() {
        return topic;
    }

    final Watched state() {
        if (state.isEmpty()) {
            state = Optional.of(new Watched(
                    topic.offsets(
                            topic.all().stream()
                                    .map(lane -> unfinished.getOrDefault(lane, lane.next()))
                                    .toList(),
                            Optional.empty()),
                    described,
                    look()));
        }
        return state.orElseThrow();
    }

    /** Spoils the tables that were never described, or that follow an altered column. */
    final void check() {
        for (OriginTable table : areColumnsChecked && !described.isEmpty() ? List.<OriginTable>of() : tables) {
            if (describedAs(table).isEmpty()) {
                table.spoil(whyUndescribed(table));
                continue;
            }

            for (String column : describedAs(table).orElseThrow().altered) {
                if (table.target().matcher().find(List.of(column)).uses(column)) {
                    spoil(
                            table,
                            "column %s was dropped, replaced, given another type, computed anew or added with values"
                                    .formatted(column));
                }
            }
        }
        areColumnsChecked = true;
    }

    String whyUndescribed(OriginTable table) {
        return "topic %s does not tell how %s was defined at the connector's snapshot; keep its records as long as the tables'"
                .formatted(topic.name(), table.topic().name());
    }

    /** Reads on while this holds, up to that time, and not into the next snapshot. */
    final void readWhile(BooleanSupplier isWanted, long lastMillis) {
        long last = Math.min(
                lastMillis,
                snapshots.next().map(next -> next.span().sentMillis() - 1).orElse(lastMillis));
        for (Lane lane : topic.all()) {
            while (lane.head().filter(record -> record.timestamp() <= last).isPresent() && isWanted.getAsBoolean()) {
                lane.head()
                        .filter(record -> record.value() != null && record.timestamp() >= snapshots.sentMillis())
                        .ifPresent(this::read);
                if (awaitsTheRest()) {
                    unfinished.putIfAbsent(lane, lane.next());
                } else {
                    unfinished.clear();
                }
                lane.advance();
                state = Optional.empty();
            }
        }
    }

    final Optional<Described> describedAs(OriginTable table) {
        return Optional.ofNullable(described.get(table.topic().name()));
    }

    /** Whether retention may have taken what was sent at the last complete one. */
    final boolean mayLackSnapshot() {
        return topic.hasLostItsBeginning() && !topic.cleanup().keeps(snapshots.sentMillis());
    }

    final boolean areAllDescribed() {
        return described.size() == tables.size();
    }

    final void describe(OriginTable table, Described now) {

        described = new TreeMap<>(described);
        described.put(table.topic().name(), now);
        state = Optional.empty();
        areColumnsChecked = false;
        now.facts.ifPresent(table.target()::learn);
    }

    /** @param name with its schema or database */
    final Optional<OriginTable> tableNamed(String name) {
        String wanted = Ends.topicOf(prefix, name);
        return tables.stream()
                .filter(table -> table.topic().name().equals(wanted))
                .findFirst();
    }

    static void spoil(OriginTable table, String cause) {
        table.spoil("%s may have missed changes, as at the origin %s"
                .formatted(table.target().name(), cause));
    }
}
