package dev.shunt.session.transaction;

import dev.shunt.database.Database.TableKeys;
import dev.shunt.dataflow.Catalog;
import java.util.List;
import java.util.NavigableMap;

/**
 * The only rows that a statement reads.
 *
 * @param catalog the one that it was bound against
 * @param keys the values of each, by their bytes from {@code KeyCodec}
 */
public record NamedRows(Catalog catalog, Catalog.Writable table, NavigableMap<byte[], List<Object>> keys) {
    TableKeys encoded() {
        return new TableKeys(table.store(), List.copyOf(keys.keySet()));
    }
}
