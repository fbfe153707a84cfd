package dev.shunt.sources.kafka;

import java.util.List;

/** What one record does to its table. */
sealed interface Effect {
    /** {@code unchanged} lists the columns whose values Debezium did not have, and which keep those that they had. */
    record Upsert(Object[] row, List<Integer> unchanged) implements Effect {}

    record Delete(Object[] key) implements Effect {}

    record Truncate() implements Effect {}
}
