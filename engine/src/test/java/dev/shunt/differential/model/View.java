package dev.shunt.differential.model;

import java.util.regex.Pattern;

/**
 * A materialized view.
 *
 * @param mayFail whether it holds an expression that fails on some rows. That lies where every plan evaluates it on the
 *     same rows, so edits must not move it
 * @param size about how many rows it can have, which keeps joins of joins small
 */
public record View(String name, Query query, boolean mayFail, int size) {
    View withQuery(Query newQuery) {
        return new View(name, newQuery, mayFail, size);
    }

    public boolean reads(String relation) {
        return mentions(query.sql(), relation);
    }

    public String sql() {
        return "CREATE MATERIALIZED VIEW %s AS %s;".formatted(name, query.sql());
    }

    static boolean mentions(String sql, String name) {
        return Pattern.compile("\\b" + name + "\\b").matcher(sql).find();
    }
}
