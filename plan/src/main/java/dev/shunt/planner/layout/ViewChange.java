package dev.shunt.planner.layout;

/** How a view's meaning differs from that of the live view of its name. */
public enum ViewChange {
    /** It means the same, or is new. */
    NONE,
    /** It has the same rows. */
    COLUMNS,
    ROWS
}
