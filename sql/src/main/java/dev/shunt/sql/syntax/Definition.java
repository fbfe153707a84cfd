package dev.shunt.sql.syntax;

import java.util.List;
import java.util.Optional;

/** What a graph's file may hold. */
public sealed interface Definition {
    Name name();

    /** The statement as written. */
    String sql();

    /** {@code primaryKey} is empty if none was declared. */
    record Table(Name name, Optional<String> formerName, List<Column> columns, List<Name> primaryKey, String sql)
            implements Definition {}

    record Column(
            Name name, Optional<String> formerName, TypeName type, boolean notNull, Optional<Expr> defaultValue) {}

    /** {@code inputs} holds each mention of a table or view. */
    record View(Name name, List<Name> columns, Query query, List<Name> inputs, String sql) implements Definition {}
}
