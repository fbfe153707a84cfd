package dev.shunt.sources.kafka;

import java.util.List;

/** What one record does to its table. */
sealed interface Effect {
    /** {@code unchanged} lists the columns whose values Debezium did not have, and which keep those that they had. */
    record Upsert(Object[] row, List<Integer> unchanged) implements Effect {}

    /**
     * An update that gives a row another key.
     *
     * @param from the row as it was, with the origin's key. By now another row may have its place
     * @param unknown the columns of {@code from} that the record does not have
     */
    record Move(Object[] from, List<Integer> unknown, Upsert to) implements Effect {}

    record Delete(Object[] key) implements Effect {}

    record Truncate() implements Effect {}
}
