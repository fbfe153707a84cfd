package dev.shunt.database;

import dev.shunt.dataflow.StoreId;

/**
 * A table whose source is not known to be level with its origin.
 *
 * @param trouble completes the words "its source". It shows no value of any row
 */
public record StaleTable(StoreId store, String name, String source, Outlook outlook, String trouble) {
    /** From the best to the worst. */
    public enum Outlook {
        /** The source has just started, as after a failover, and the table is no older than a view may be. */
        RESUMING,
        /** The trouble began a moment ago, and may pass by itself. */
        PASSING,
        LASTING
    }

    public String reason() {
        return "source %s, which feeds \"%s\", %s".formatted(source, name, trouble);
    }
}
