package dev.shunt.sql.syntax;

import dev.shunt.algebra.SetOperator;
import java.util.List;
import java.util.Optional;

public record Query(List<CommonTable> with, Body body, List<Ordering> order, Optional<Term> limit, Optional<Term> skip)
        implements Statement {
    public static Query of(Body body) {
        return new Query(List.of(), body, List.of(), Optional.empty(), Optional.empty());
    }

    public record CommonTable(Name name, List<Name> columns, Query query) {}

    public record Item(Term value, Optional<String> alias) {}

    public record NamedWindow(Name name, Window window) {}

    public sealed interface Body {
        int offset();
    }

    /** With DISTINCT ON, {@code distinct} is false. */
    public record Select(
            int offset,
            boolean distinct,
            List<Term> distinctOn,
            List<Item> items,
            List<From> from,
            Optional<Term> where,
            List<Term> groupBy,
            Optional<Term> having,
            List<NamedWindow> windows)
            implements Body {}

    public record Combination(int offset, SetOperator operator, boolean all, Query left, Query right) implements Body {}

    public record Values(int offset, List<Term.Row> rows) implements Body {}
}
