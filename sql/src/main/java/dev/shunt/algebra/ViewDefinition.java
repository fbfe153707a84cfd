package dev.shunt.algebra;

import java.util.List;

/** A materialized view. {@code sql} is its statement as written. */
public record ViewDefinition(String name, List<Field> fields, Relation query, String sql) {}
