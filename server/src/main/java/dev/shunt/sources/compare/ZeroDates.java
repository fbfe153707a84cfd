package dev.shunt.sources.compare;

import dev.shunt.sources.sink.ColumnMatcher;
import dev.shunt.sources.sink.Target;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Knows which of a MySQL table's followed columns can have a date with a zero in it, such as {@code 0000-00-00}. Debezium sends an
 * ordinary value for that, so only {@link RowImages} can tell.
 */
public final class ZeroDates {
    private static final Set<String> TYPES = Set.of("date", "datetime", "timestamp", "year");

    private final ColumnMatcher matcher;
    /** Those at the origin, in their order as the run began. */
    private final List<String> columns;

    private final List<String> dates;

    public ZeroDates(Binlog log, OriginTables.Connector connector, Target target, String topic) {
        matcher = target.matcher();
        Optional<ComparedColumns> found;
        try {
            // Empty if the origin no longer has such a table, at which the source is about to stop.
            found = OriginTables.find(connector, topic, target.definition(), matcher, log.connection())
                    .filter(table -> table.refusal().isEmpty());
        } catch (SQLException e) {
            throw OriginServer.haltFor(connector.login(), e);
        }
        columns = found.map(table -> table.match().among()).orElse(List.of());
        dates = found.stream()
                .flatMap(table -> table.followed().stream().map(table::there))
                .filter(column -> TYPES.contains(column.type()))
                .map(OriginServer.Column::name)
                .toList();
    }

    /** Whether any followed date passes the test, by its name at the origin. */
    public boolean hasDate(Predicate<String> test) {
        return dates.stream().anyMatch(test);
    }

    /**
     * Whether one of these zeros may be in a followed column.
     *
     * @param fields those of a record of the same transaction, which are the table's columns unless the connector leaves some out
     */
    public boolean areFollowed(RowImages.Zeros zeros, List<String> fields) {
        List<String> names = fields.size() == zeros.columnCount() ? fields : columns;
        if (names.size() != zeros.columnCount()) {
            return true;
        }
        ColumnMatcher.Match match = matcher.find(names);
        BitSet positions = zeros.columns();
        return positions.stream().mapToObj(names::get).anyMatch(match::uses);
    }
}
