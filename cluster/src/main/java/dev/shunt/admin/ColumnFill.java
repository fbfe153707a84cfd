package dev.shunt.admin;

/** How a source is getting on with the columns that a migration adds to one of its tables. */
public sealed interface ColumnFill {
    record Running(String progress) implements ColumnFill {}

    /** It has committed all their values, or can bring them only after the swap. */
    record Over() implements ColumnFill {}

    record Failed(String why) implements ColumnFill {}
}
