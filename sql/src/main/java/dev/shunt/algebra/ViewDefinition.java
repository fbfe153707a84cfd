package dev.shunt.algebra;

import java.util.List;

/**
 * A materialized view.
 *
 * @param sql its statement as written
 * @param checks what it computes only to fail where that does
 */
public record ViewDefinition(String name, List<Field> fields, Relation query, String sql, List<Relation> checks) {
    public ViewDefinition(String name, List<Field> fields, Relation query, String sql) {
        this(name, fields, query, sql, List.of());
    }
}
