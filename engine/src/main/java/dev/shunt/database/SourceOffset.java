package dev.shunt.database;

/**
 * A named note that commits in the same log record as a write's rows, such as how far a source has been read. The write
 * is a conflict unless {@code version} is one more than that of the source offset in force, so of two writers that carry on
 * from the same place only one succeeds. The first version is 1.
 */
public record SourceOffset(String name, long version, String text) {}
