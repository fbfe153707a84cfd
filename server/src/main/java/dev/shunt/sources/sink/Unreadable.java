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

    public static Unreadable afterRejectedChange() {
        return new Unreadable("it leaves a large value unchanged, but a change that was rejected may have set it");
    }

    public static Unreadable afterLostRecords() {
        return new Unreadable(
                "it leaves a large value unchanged, but a change that was deleted unread may have set it; have the"
                        + " origin send the table's rows again, and run shunt reset-source");
    }
}
