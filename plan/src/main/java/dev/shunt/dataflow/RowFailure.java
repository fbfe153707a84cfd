package dev.shunt.dataflow;

import dev.shunt.value.SqlState;

/** One row that a check holds. {@code row} shows its values. */
public record RowFailure(StoreId check, SqlState state, String message, String row) {}
