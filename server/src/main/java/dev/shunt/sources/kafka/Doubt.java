package dev.shunt.sources.kafka;

/** Why a table must be compared with its origin before more of it lands. Each kind demands more than the one before it. */
sealed interface Doubt {
    /** All its rows are new, as after a snapshot. */
    record OfACopy() implements Doubt {}

    /** NULL was taken for a column that older records lack. */
    record OfNulls(String why) implements Doubt {}

    /** Changes may have been lost, at any time up to now. */
    record OfTheStream(String why) implements Doubt {}

    default Doubt and(Doubt other) {
        return switch (this) {
            case OfACopy _ -> other;
            case OfNulls _ -> other instanceof OfTheStream ? other : this;
            case OfTheStream _ -> this;
        };
    }
}
