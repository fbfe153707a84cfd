package dev.shunt.protocol;

import dev.shunt.dataflow.StoreId;
import java.util.List;
import java.util.Optional;

/**
 * Why an epoch failed in a way that a replay would repeat.
 *
 * @param stores those that are to blame; none if the error was in no store's work
 * @param error the exception, or empty if the stores passed the epoch's limit of work
 */
public record EpochFailure(List<StoreId> stores, Optional<String> error) {
    /** It travels as an error, which is what a coordinator of an older release takes it for. */
    private static final String INDIVISIBLE = "over the limit: ";

    private static final String DUE_TO_WRITES = INDIVISIBLE + "a write during its backfill is too much";

    /** For work that passes the limit however short the epoch is. */
    public static EpochFailure indivisible(List<StoreId> stores, String why) {
        return new EpochFailure(stores, Optional.of(INDIVISIBLE + why));
    }

    /** For an epoch with a piece, if no smaller one would help, and all that was too much came from writes, buffered or not. */
    public static EpochFailure dueToWrites(List<StoreId> stores, Optional<String> whyIndivisible) {
        return new EpochFailure(
                stores,
                Optional.of(
                        DUE_TO_WRITES + whyIndivisible.map(why -> ": " + why).orElse("")));
    }

    public boolean isDueToWrites() {
        return error.filter(text -> text.startsWith(DUE_TO_WRITES)).isPresent();
    }

    public Optional<String> whyIndivisible() {
        return error.filter(text -> text.startsWith(INDIVISIBLE) && !text.equals(DUE_TO_WRITES))
                .map(text -> text.substring(INDIVISIBLE.length()));
    }

    public boolean isOverrun() {
        return error.map(text -> text.startsWith(INDIVISIBLE)).orElse(true);
    }
}
