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
public record EpochFailure(List<StoreId> stores, Optional<String> error) {}
