package dev.shunt.sql.syntax;

import java.util.List;
import java.util.Optional;

/** What a graph's file may hold. */
public sealed interface Definition {
    Name name();

    /** {@code primaryKey} is empty if none was declared. */
    record Table(Name name, List<Column> columns, List<Name> primaryKey) implements Definition {}

    record Column(Name name, TypeName type, boolean notNull, Optional<Term> defaultValue) {}

    /** {@code inputs} holds each mention of a table or view, and {@code sql} the statement as written. */
    record View(Name name, List<Name> columns, Query query, List<Name> inputs, String sql) implements Definition {}
}
