package dev.shunt.audit.model;

/** A difference from the first graph. Each is made and later undone, so its reverse is exercised too. */
public enum Edit {
    COMPUTED_COLUMN,
    NEW_AGGREGATE,
    COARSER_GROUPING,
    NARROWER_FILTER,
    OUTER_JOIN,
    /** No state can be patched for this one, so it makes a rebuild where that is allowed. */
    OTHER_JOIN_KEY
}
