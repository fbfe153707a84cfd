package dev.shunt.sources.sink;

import dev.shunt.algebra.TableDefinition.ColumnDefinition;

/** One record cannot be made into a row. Unlike a {@link Halt}, it says nothing of the records after it. */
public final class Unreadable extends RuntimeException {
    public Unreadable(String why) {
        super(why, null, false, false);
    }

    public Unreadable(ColumnDefinition column, String why) {
        this("column " + column.name() + ": " + why);
    }
}
