package dev.shunt.sources.kafka;

import dev.shunt.sources.compare.PostgresCatalog;
import dev.shunt.sources.compare.PostgresCatalog.Stamps;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.TableFacts;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds in PostgreSQL's catalog what may have been done and undone between two heartbeats. Rows that were written while a table had
 * another name went to another topic, say. Harmless DDL leaves the same trace, so this only puts a table in doubt.
 */
final class StampWatch implements AutoCloseable {
    private final PostgresCatalog catalog;
    private final List<OriginTable> tables;
    /** By topic. It is replaced and never changed, as positions share it. */
    private Map<String, Stamps> seen;

    StampWatch(PostgresCatalog catalog, List<OriginTable> tables, Map<String, Stamps> start) {
        this.catalog = catalog;
        this.tables = tables;
        seen = start;
    }

    Map<String, Stamps> seen() {
        return seen;
    }

    /** For the start of a run, when nothing has been taken that a doubt could hold back. */
    void learnFacts() {
        for (OriginTable table : tables) {
            catalog.read(table.topic().name()).ifPresent(now -> table.target().learn(now.facts()));
        }
    }

    /** It covers all that the origin has committed by now, and gives the tables their {@link TableFacts}. */
    void look() {
        var next = new TreeMap<String, Stamps>();
        for (OriginTable table : tables) {
            String topic = table.topic().name();
            next.compute(topic, (_, _) -> seen.get(topic));
            catalog.read(topic).ifPresent(now -> {
                table.target().learn(now.facts());

                compare(table, seen.getOrDefault(topic, now.stamps()), now.stamps());
                next.put(topic, now.stamps());
            });
        }
        seen = next;
    }

    /** By the facts of the last look. */
    void requireKeysInLog() {
        tables.forEach(table -> requireKeyInLog(table, table.target().facts()));
    }

    @Override
    public void close() {
        catalog.close();
    }

    private static void compare(OriginTable table, Stamps was, Stamps now) {
        String name = table.target().name();
        boolean hasSameType = was.rowType().equals(now.rowType());
        if (!hasSameType || !was.schema().equals(now.schema())) {
            table.doubt(new Doubt.OfTheStream(
                    name + " lacks changes if it had another name or schema for a while",
                    hasSameType || !was.owner().equals(now.owner())));
        } else if (!was.identities().equals(now.identities())) {
            // Building an index concurrently leaves this trace too, and a wrong key shows whatever the other columns
            // are.
            table.doubt(new Doubt.OfTheStream(
                    name + " has wrong keys if it had another replica identity for a while", true));
        }
    }

    private static void requireKeyInLog(OriginTable table, TableFacts facts) {
        facts.identityWithoutKeyOf(table.target()).ifPresent(identity -> {
            throw Halt.stopped(
                    ("the key of %s is (%s), but the origin's log names a row by (%s), so Debezium sends wrong keys;"
                                    + " give it the origin's primary key, and set REPLICA IDENTITY"
                                    + " DEFAULT or FULL for the table and its partitions there")
                            .formatted(
                                    table.target().name(),
                                    String.join(", ", table.target().keyNames()),
                                    String.join(", ", identity)));
        });
    }
}
