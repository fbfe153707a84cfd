package dev.shunt.sources.sink;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * What the origin's catalog says of one table, and its records do not. Columns go by their names at the origin.
 *
 * @param identities the columns by which PostgreSQL's log names a row that is updated or deleted. Each partition may have its own
 */
public record TableFacts(List<List<String>> identities, Map<String, Set<Trait>> traits) {
    public static final TableFacts NONE = new TableFacts(List.of(), Map.of());

    public enum Trait {
        /** Each way to write a value is another value, as {@code 7} and {@code 007} are. */
        TEXT,
        /** The same, but for spaces at its end. */
        PADDED_TEXT,
        /** Debezium has no placeholder for a large value of its type that an update leaves alone, and sends null. */
        NULL_IF_UNCHANGED,
        /** Debezium sends null for such an array if it holds NaN or an infinity. */
        DECIMALS,
        /** It may be computed from other columns. */
        GENERATED
    }

    boolean has(ColumnMatcher matcher, int column, Trait trait) {
        return traits.entrySet().stream()
                .anyMatch(field -> field.getValue().contains(trait) && matcher.feeds(field.getKey(), column));
    }

    /** One that lacks a column of this table's key, so that the log does not tell which row here a change is for. */
    public Optional<List<String>> identityWithoutKeyOf(Target table) {
        return identities.stream()
                .filter(identity -> !table.hasRowId()
                        && !Collections.disjoint(table.matcher().find(identity).lacking(), table.keyColumns()))
                .findFirst();
    }
}
