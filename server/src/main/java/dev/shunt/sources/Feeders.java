package dev.shunt.sources;

import dev.shunt.admin.SourceSpec;
import dev.shunt.dataflow.Catalog;
import dev.shunt.sources.sink.Register;
import dev.shunt.sources.sink.SourceRecord;
import dev.shunt.sources.sink.Target;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Tells which source each table belongs to. A removed source keeps its tables, as it would go on over whatever was written meanwhile. One
 * that has stopped before it has a position for a table does not, so that the rows which are in its way can be deleted, unless a reset
 * has given those up.
 */
final class Feeders {
    /** It is asked for each write, and a record takes long to parse. */
    private record Key(String source, long version, boolean isStopped) {}

    private final Register register;
    private final Predicate<String> isStopped;
    private List<Key> keys = List.of();
    private Map<String, Catalog.Writable> tables = Map.of();
    private Map<String, String> sourceByTable = Map.of();

    Feeders(Register register, Predicate<String> isStopped) {
        this.register = register;
        this.isStopped = isStopped;
    }

    synchronized Map<String, String> sourceByTable(Catalog catalog) {
        List<Key> now = register.names().stream()
                .map(name -> new Key(name, register.version(name), isStopped.test(name)))
                .toList();
        if (now.isEmpty()) {
            return Map.of();
        } else if (!now.equals(keys) || !catalog.tables().equals(tables)) {
            keys = now;
            tables = catalog.tables();
            var found = new HashMap<String, String>();
            for (Key key : now) {
                register.read(key.source)
                        .record()
                        .ifPresent(record -> tables.keySet().stream()
                                .filter(table -> hasPosition(record, tables.get(table))
                                        || willBeReplaced(record, table)
                                        || (!key.isStopped
                                                && !record.removed()
                                                && record.spec().tables().containsKey(table)))
                                .forEach(table -> found.put(table, key.source)));
            }
            sourceByTable = found;
        }
        return sourceByTable;
    }

    /** A Kafka source that follows only its topics refuses other rows in a table without a key, which must then be deleted. */
    private boolean willBeReplaced(SourceRecord record, String table) {
        Catalog.Writable found = tables.get(table);
        return !record.removed()
                && record.spec().tables().containsKey(table)
                && record.wasResetFor(new Target(found))
                && !(found.definition().hasRowId()
                        && record.spec()
                                .kafka()
                                .filter(SourceSpec.Kafka::followsOnlyTopics)
                                .isPresent());
    }

    /** That outlasts a renaming of the table, and its leaving the declaration until the source's next commit. */
    static boolean hasPosition(SourceRecord record, Catalog.Writable table) {
        return record.columnNames().containsKey(table.store().id().number())
                && !record.spec()
                        .rejects()
                        .equals(Optional.of(table.definition().name()));
    }
}
