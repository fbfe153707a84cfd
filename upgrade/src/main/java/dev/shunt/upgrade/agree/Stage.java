package dev.shunt.upgrade.agree;

/** How far one node has come with an {@link Attempt}. */
public enum Stage {
    /** The old release still starts on its folder. */
    JOINED,
    /** A checkpoint has all the rows, and the old release refuses its folder. Most voters get here before the import ends. */
    FENCED,
    /** The import has ended, so the old files are being deleted. */
    OVER,
    /** They are gone. */
    CLEARED;

    public boolean reaches(Stage other) {
        return compareTo(other) >= 0;
    }
}
