package dev.shunt.database;

import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.Downstream;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A table whose first copy from its source cannot be read whole yet. So it, and every view that reads it, may lack rows. */
public record UncopiedTable(StoreId store, String name, String source) {
    public String reason() {
        return "source %s has not finished its first copy of \"%s\"".formatted(source, name);
    }

    /** The first that a table or view reads, however indirectly. */
    public static Optional<UncopiedTable> readBy(String relation, Snapshot snapshot) {
        List<UncopiedTable> tables = snapshot.uncopiedTables();
        if (tables.isEmpty()) {
            return Optional.empty();
        }
        var found = new HashSet<>(
                snapshot.catalog().relations().get(relation).stores().toList());
        var open = new ArrayDeque<>(found);
        while (!open.isEmpty()) {
            Store store = snapshot.store(open.remove());
            Stream.ofNullable(store)
                    .flatMap(Downstream::originsOf)
                    .filter(found::add)
                    .forEach(open::add);
        }
        return tables.stream().filter(table -> found.contains(table.store)).findFirst();
    }
}
