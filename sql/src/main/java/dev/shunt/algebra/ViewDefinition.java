package dev.shunt.algebra;

import java.util.List;
import java.util.Optional;

/** A materialized view, or an index, which is planned as a view of its relation. {@code sql} is its statement as written. */
public record ViewDefinition(
        String name, List<Field> fields, Relation query, String sql, Optional<IndexDefinition> index) {
    public ViewDefinition(String name, List<Field> fields, Relation query, String sql) {
        this(name, fields, query, sql, Optional.empty());
    }

    public ViewDefinition with(Relation other) {
        return new ViewDefinition(name, fields, other, sql, index);
    }
}
