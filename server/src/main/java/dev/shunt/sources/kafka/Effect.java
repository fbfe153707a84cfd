package dev.shunt.sources.kafka;

import java.util.List;

/** What one record does to its table. */
sealed interface Effect {
    /**
     * @param unchanged the columns whose values Debezium did not have, and which keep those that they had
     * @param nullOrUnchanged the arrays for which it sends null in that case too
     */
    record Upsert(Object[] row, List<Integer> unchanged, List<Integer> nullOrUnchanged) implements Effect {}

    record Delete(Object[] key) implements Effect {}

    record Truncate() implements Effect {}
}
