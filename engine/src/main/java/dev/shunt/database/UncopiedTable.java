package dev.shunt.database;

import dev.shunt.dataflow.StoreId;

/** A table whose first copy from its source cannot be read whole yet. So it, and every view that reads it, may lack rows. */
public record UncopiedTable(StoreId store, String name, String source) {
    public String reason() {
        return "source %s has not finished its first copy of \"%s\"".formatted(source, name);
    }
}
