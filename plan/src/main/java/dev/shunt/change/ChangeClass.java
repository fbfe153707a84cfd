package dev.shunt.change;

/** How a table gets from its old definition to its new one, cheapest first. */
public enum ChangeClass {
    METADATA,
    BACKFILL,
    REBUILD,
    GREEN
}
