package dev.shunt.sources.kafka;

/** Why a table must be compared with its origin before more of it lands.  */
sealed interface Doubt {
    /** All its rows are new, as after a snapshot. */
    record OfACopy() implements Doubt {}

    /** NULL was taken for a column that older records lack. */
    record OfNulls(String why) implements Doubt {}

    /**
     * Changes may have been lost, at any time up to now.
     *
     * @param isExplained whether harmless DDL is likely to have left the trace. A table with too many rejected rows then passes
     */
    record OfTheStream(String why, boolean isExplained) implements Doubt {}

    /** The one that demands more. */
    default Doubt and(Doubt other) {
        return switch (this) {
            case OfACopy _ -> other;
            case OfNulls _ -> other instanceof OfTheStream lost && !lost.isExplained ? other : this;
            case OfTheStream known -> known.isExplained && !(other instanceof OfACopy) ? other : this;
        };
    }
}
