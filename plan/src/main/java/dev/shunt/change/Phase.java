package dev.shunt.change;

/** DONE means that the new version is readable, and fresh, from every node. */
public enum Phase {
    FILLING,
    /** The new version is fresh and readable in the schema "held", and waits to be promoted or cancelled. */
    HELD,
    SWAPPING,
    DONE,
    /** The views that a rebuild stopped are being brought back up to date, under their old definitions. */
    ROLLING_BACK,
    ROLLED_BACK;

    public boolean hasEnded() {
        return this == DONE || this == ROLLED_BACK;
    }

    /** Whether nothing more will happen by itself. */
    public boolean isAtRest() {
        return hasEnded() || this == HELD;
    }
}
