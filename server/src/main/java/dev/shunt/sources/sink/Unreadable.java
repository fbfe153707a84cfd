package dev.shunt.sources.sink;

import dev.shunt.algebra.TableDefinition.ColumnDefinition;
import java.util.List;

/** One record cannot be made into a row. Unlike a {@link Halt}, it says nothing of the records after it. */
public final class Unreadable extends RuntimeException {
    private final transient List<String> columns;

    public Unreadable(String why) {
        this(List.of(), why);
    }

    public Unreadable(ColumnDefinition column, String why) {
        this(List.of(column.name()), "column " + column.name() + ": " + why);
    }

    private Unreadable(List<String> columns, String why) {
        super(why, null, false, false);
        this.columns = columns;
    }

    /** The same, for a record that would be readable without these columns. */
    public Unreadable blaming(List<String> names) {
        return new Unreadable(names, getMessage());
    }

    /** Those that are to blame. It is empty if the record as a whole is. */
    List<String> columns() {
        return columns;
    }

    public static Unreadable afterRejectedChange() {
        return new Unreadable("it leaves a large value unchanged, but a change that was rejected may have set it");
    }

    public static Unreadable afterLostRecords() {
        return new Unreadable(
                "it leaves a large value unchanged, but a change that was deleted unread may have set it; have the"
                        + " origin send the table's rows again, and run shunt reset-source");
    }

    public Halt stopAt(String place) {
        return Halt.stopped("cannot read the record at %s: %s".formatted(place, getMessage()));
    }
}
