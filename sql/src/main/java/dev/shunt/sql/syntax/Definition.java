package dev.shunt.sql.syntax;

import dev.shunt.algebra.Grant;
import dev.shunt.algebra.Renaming;
import dev.shunt.value.Interval;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/** What a graph's file may hold. */
public sealed interface Definition {
    Name name();

    /** The statement as written. */
    String sql();

    /** Where it starts in its file. */
    int offset();

    /** {@code primaryKey} is empty if none was declared. */
    record Table(
            Name name,
            Optional<String> formerName,
            List<Renaming> moves,
            List<Column> columns,
            List<Name> primaryKey,
            Optional<Retention> retention,
            Optional<Rollup> rollup,
            String sql,
            int offset)
            implements Definition {}

    /** {@code WITH (retention = '90 days', retention_column = at)} */
    record Retention(Name column, Interval period) {}

    /** {@code ON EXPIRY ADD SELECT ...}, whose one table is {@code from}. */
    record Rollup(Query query, Name from, int offset) {}

    record Column(
            Name name, Optional<String> formerName, TypeName type, boolean notNull, Optional<Expr> defaultValue) {}

    /** {@code inputs} holds each mention of a table or view, and {@code functions} each call. */
    record View(
            Name name,
            List<Name> columns,
            Query query,
            List<Name> inputs,
            List<Name> functions,
            long changelogMillis,
            String sql,
            int offset)
            implements Definition {}

    /** Its name is in the schema of its relation. */
    record Index(
            Name name,
            From.Table relation,
            List<Ordering> key,
            List<Name> included,
            OptionalInt spread,
            Optional<Expr> predicate,
            String sql,
            int offset)
            implements Definition {}

    /** {@code relations} holds each mention of a table or view. */
    record Granting(Name name, Grant grant, List<Name> relations, String sql, int offset) implements Definition {}

    /** {@code SET TIME ZONE}, which holds for the whole graph. Its name is always {@link #NAME}. */
    record TimeZone(Name name, Name zone, String sql, int offset) implements Definition {
        public static final String NAME = "time zone";
    }

    /** A statement that could not be parsed. Its name is empty if the error came before that. */
    record Faulty(Name name, SourceError error, String sql, int offset) implements Definition {}
}
