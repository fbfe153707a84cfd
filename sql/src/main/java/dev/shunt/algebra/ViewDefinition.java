package dev.shunt.algebra;

import java.util.List;
import java.util.Optional;

/**
 * A materialized view, or an index, which is planned as a view of its relation. {@code sql} is its statement as written.
 *
 * @param changelogMillis for how long its changes are kept for subscribers, or 0
 */
public record ViewDefinition(
        String name,
        List<Field> fields,
        Relation query,
        String sql,
        Optional<IndexDefinition> index,
        long changelogMillis) {
    public ViewDefinition(String name, List<Field> fields, Relation query, String sql) {
        this(name, fields, query, sql, Optional.empty());
    }

    public ViewDefinition(
            String name, List<Field> fields, Relation query, String sql, Optional<IndexDefinition> index) {
        this(name, fields, query, sql, index, 0);
    }

    public ViewDefinition with(Relation other) {
        return new ViewDefinition(name, fields, other, sql, index, changelogMillis);
    }
}
