package dev.shunt.sources.kafka;

import java.util.List;

/** What one record does to its table. */
sealed interface Effect {
    /** {@code unchanged} lists the columns whose values Debezium did not have, and which keep those that they had. */
    record Upsert(Object[] row, List<Integer> unchanged) implements Effect {}

    /**
     * An update that gives a row another key.
     *
     * @param from the row as it was, of which only the key counts unless it {@code isInDoubt}
     * @param isInDoubt whether that key may be a mere filler, so that it counts only if the table has just that row
     */
    record Move(Object[] from, boolean isInDoubt, Upsert to) implements Effect {}

    record Delete(Object[] key) implements Effect {}

    record Truncate() implements Effect {}
}
