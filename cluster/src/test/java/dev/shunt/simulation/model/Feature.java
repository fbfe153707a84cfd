package dev.shunt.simulation.model;

import java.util.List;

/** A way in which the graph can differ. Each class of change is some feature being turned on or off. */
public enum Feature {
    /** A column that is computed on read. */
    DOUBLED_COUNT,
    /** One more aggregate over the same groups. */
    LARGEST_AMOUNT,
    /** Coarser groups, which the finer ones can give. Turning it off needs the base table again. */
    COARSE_SPREAD,
    /** A narrower filter, under a join. */
    HIGHER_FLOOR,
    /** Another grouping key, under a join. */
    OTHER_KEY,
    /** A new table and a view over it, which need no scan and so no checkpoint. */
    NOTES,
    /** A new base column with a default, and a view over it. */
    WEIGHTS,
    /** A view that divides by zero on an old row, and so must never go live. */
    FAILING,
    /** The orders are copied to another store, under a key of text. */
    TEXT_KEYS,
    /** The same for a table whose writers have read their rows. */
    TEXT_COUNTERS,
    /** The customers' rows are tested, and some writes do not fit. */
    SMALL_REGIONS;

    /** Those that test or copy no table. */
    public static final List<Feature> OF_VIEWS = List.of(values()).subList(0, TEXT_KEYS.ordinal());

    /** The table or view whose text it changes. Two edits of one text are not merged: the later wins. */
    public String definition() {
        return switch (this) {
            case DOUBLED_COUNT, LARGEST_AMOUNT, HIGHER_FLOOR, OTHER_KEY -> "by_customer";
            case COARSE_SPREAD -> "spread";
            case NOTES -> "notes";
            case WEIGHTS, TEXT_KEYS -> "orders";
            case TEXT_COUNTERS -> "counters";
            case SMALL_REGIONS -> "customers";
            case FAILING -> "shares";
        };
    }
}
