package dev.shunt.planner.reuse;

/** The rules that make a store from live state that holds something else. A plan is right without any of them. */
public enum Shortcut {
    /** A fork takes the rows that differ. */
    PATCH,
    /** Coarser groups are added up from finer ones. */
    ROLL_UP,
    /** A store with other formulas or inputs is computed again into a fork, so that its readers can be patched. */
    RECOMPUTE
}
