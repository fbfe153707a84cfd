package dev.shunt.planner.reuse;

/** The rules that make a store from live state that holds something else. A plan is right without any of them. */
public enum Shortcut {
    /** A fork takes the rows that differ. */
    PATCH,
    /** Coarser groups are added up from finer ones. */
    ROLL_UP,
    /** Groups are computed again into a fork, so that their readers can be patched. */
    RECOMPUTE
}
