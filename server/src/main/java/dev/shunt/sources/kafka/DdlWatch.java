package dev.shunt.sources.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.shunt.sources.sink.TableFacts;
import dev.shunt.sources.sink.Unreadable;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Follows the topic in which the connector of MySQL or MariaDB repeats all DDL, and each table's definition at a snapshot. */
final class DdlWatch extends SchemaWatch {
    /** The tables for which an earlier run has read the offsets below {@link #knownBelow}. */
    private final Map<String, Described> known;

    private final long knownBelow;
    private final OriginLook look;

    DdlWatch(
            String prefix,
            Documents documents,
            List<OriginTable> tables,
            Snapshots snapshots,
            Optional<Watched> start,
            OriginLook look) {
        super(prefix, prefix, documents, tables, snapshots, start);
        this.look = look;
        known = start.map(Watched::tables).orElse(Map.of());
        knownBelow = start.map(watched -> watched.topic().next().get(0)).orElse(0L);
    }

    @Override
    void readFor(Optional<Ends.End> end) {
        readWhile(() -> true, end.map(Ends.End::sentMillis).orElse(Long.MAX_VALUE));
        look.binlog().ifPresent(binlog -> {
            // A connector that has crashed sends it after the transactions that follow it.
            readWhile(binlog::awaitsDdl, Long.MAX_VALUE);
            snapshots.next().ifPresent(_ -> binlog.forgetDdl());
        });
    }

    @Override
    boolean readDefinitions() {
        readWhile(() -> !isSettled(), Long.MAX_VALUE);
        return isSettled();
    }

    @Override
    boolean isSettled() {
        return areAllDescribed() || mayLackSnapshot() || tables.stream().anyMatch(table -> !table.hasSnapshot());
    }

    @Override
    String awaited() {
        return "it waits for the snapshot's definitions of the tables, in " + topic().name();
    }

    @Override
    void read(ConsumerRecord<byte[], byte[]> record) {
        JsonNode event;
        try {
            event = documents.parse(record.value()).payload();
        } catch (Unreadable why) {
            tables.forEach(table -> table.spoil(
                    "cannot read the record at %s: %s".formatted(RowWriter.placeOf(record), why.getMessage())));
            return;
        }
        var ddl = new MySqlDdl(event.path("ddl").asText());
        boolean isOfSnapshot = !event.at("/source/snapshot").asText("false").equals("false");
        look.binlog().ifPresent(binlog -> {
            binlog.noteDdl(event.path("source"));
            if (isOfSnapshot && isDefinition(event)) {
                binlog.noteSnapshot(event.path("source"));
            }
        });
        Set<OriginTable> named = tablesIn(event);
        String affected = event.path("databaseName").asText();
        for (OriginTable table : tables) {
            String name = table.topic().name();
            String[] parts = name.substring(prefix.length() + 1).split("\\.", 2);
            if (known.containsKey(name) && record.offset() < knownBelow) {
                continue;
            }
            if (named.contains(table) && ddl.cascades()) {
                table.spoil(("%s has a foreign key at the origin whose CASCADE or SET NULL may not be logged; declare"
                                + " follows = \"topic\", or else drop that action")
                        .formatted(table.target().name()));
            }
            if (isOfSnapshot) {
                if (named.contains(table) && describedAs(table).isEmpty() && isDefinition(event)) {
                    describe(
                            table,
                            new Described(
                                    Set.of(),
                                    Set.of(),
                                    Optional.empty(),
                                    0,
                                    Optional.of(MySqlFacts.atSnapshot(ddl, columnsIn(event, table)))));
                }
            } else if ((named.contains(table) && !follow(table, ddl, columnsIn(event, table)))
                    || (ddl.dropsDatabase() && name.equalsIgnoreCase(Ends.topicOf(prefix, affected + "." + parts[1])))
                    || ddl.moves(parts[0], parts[1], affected)) {
                spoil(
                        table,
                        "the DDL at %s may have dropped, replaced or rewritten it"
                                .formatted(RowWriter.placeOf(record)));
            }
        }
    }

    /** A later snapshot that a signal has asked for tells nothing of the time before it. */
    private boolean isDefinition(JsonNode event) {
        return event.at("/tableChanges/0/type").asText().equals("CREATE")
                && snapshots
                        .lastComplete()
                        .filter(report ->
                                event.path("ts_ms").asLong() <= report.span().toMillis())
                        .isPresent();
    }

    private boolean follow(OriginTable table, MySqlDdl ddl, JsonNode columns) {
        Optional<Described> earlier = describedAs(table);
        var altered = new TreeSet<>(earlier.map(Described::altered).orElse(Set.of()));
        var renamed = new TreeSet<>(earlier.map(Described::renamed).orElse(Set.of()));
        boolean keepsRows = ddl.keepsRows(altered, renamed);
        earlier.ifPresent(known -> {
            TableFacts facts = MySqlFacts.after(known.facts(), ddl, columns);
            if (ddl.retypesAColumn()) {
                altered.addAll(MySqlFacts.generatedIn(facts));
            }
            describe(table, new Described(altered, renamed, Optional.empty(), 0, Optional.of(facts)));
        });
        return keepsRows;
    }

    private Set<OriginTable> tablesIn(JsonNode event) {
        var named = new LinkedHashSet<OriginTable>();
        for (JsonNode change : event.path("tableChanges")) {
            tableOf(change).ifPresent(named::add);
        }
        return named;
    }

    /** As the table has them after the statement. */
    private JsonNode columnsIn(JsonNode event, OriginTable table) {
        return event.path("tableChanges")
                .valueStream()
                .filter(change -> tableOf(change).equals(Optional.of(table)))
                .map(change -> change.at("/table/columns"))
                .findFirst()
                .orElse(MissingNode.getInstance());
    }

    private Optional<OriginTable> tableOf(JsonNode change) {
        return tableNamed(change.path("id").asText().replace("\"", ""));
    }
}
