package dev.shunt.change;

/** DONE means that the new version is readable, and fresh, from every node. */
public enum Phase {
    /** It waits for migrations that it overlaps, and is planned again when they have ended. */
    QUEUED,
    FILLING,
    /** The new version is fresh and readable in the schema "held", and waits to be promoted or cancelled. */
    HELD,
    SWAPPING,
    DONE,
    /** The views that a rebuild stopped are being brought back up to date, under their old definitions. */
    ROLLING_BACK,
    ROLLED_BACK,
    /** It was queued, and when its turn came it could not start. Nothing was changed. */
    REFUSED;

    public boolean hasEnded() {
        return this == DONE || this == ROLLED_BACK || this == REFUSED;
    }

    /** Whether nothing more will happen by itself. */
    public boolean isAtRest() {
        return hasEnded() || this == HELD;
    }
}
