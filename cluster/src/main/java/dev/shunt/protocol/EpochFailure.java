package dev.shunt.protocol;

import dev.shunt.database.SetAside;
import dev.shunt.dataflow.StoreId;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Why an epoch failed in a way that a replay would repeat. */
public sealed interface EpochFailure {
    /** Those that are to blame; none if the error was in no store's work. */
    List<StoreId> stores();

    /** One for the failures of an epoch on several nodes. An error goes first, and overruns share the blame, or each would cost a try. */
    default EpochFailure and(EpochFailure other) {
        if (this instanceof Overrun first && other instanceof Overrun second) {
            return new Overrun(
                    Stream.concat(first.stores.stream(), second.stores.stream())
                            .distinct()
                            .toList(),
                    first.whyIndivisible.or(second::whyIndivisible),
                    first.inBackfill || second.inBackfill);
        }
        return this instanceof Thrown ? this : other;
    }

    /**
     * The stores passed the epoch's limit of work.
     *
     * @param whyIndivisible present if they would pass it however short the epoch is. It completes the word "because"
     * @param inBackfill whether it was their backfill that failed, and not the epoch's writes
     */
    record Overrun(List<StoreId> stores, Optional<String> whyIndivisible, boolean inBackfill) implements EpochFailure {}

    /** {@code exception} is for people. */
    record Thrown(List<StoreId> stores, SetAside.Cause cause, String exception) implements EpochFailure {}
}
