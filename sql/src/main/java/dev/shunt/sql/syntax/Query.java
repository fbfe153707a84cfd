package dev.shunt.sql.syntax;

import dev.shunt.algebra.SetOperator;
import java.util.List;
import java.util.Optional;

public record Query(List<CommonTable> with, Body body, List<Ordering> order, Optional<Expr> limit, Optional<Expr> skip)
        implements Statement {
    public static Query of(Body body) {
        return new Query(List.of(), body, List.of(), Optional.empty(), Optional.empty());
    }

    public record CommonTable(Name name, List<Name> columns, Query query) {}

    public record Item(Expr value, Optional<String> alias) {}

    /** An item of GROUP BY. ROLLUP and CUBE are written out, and a plain key is one set. */
    public record GroupingSets(int offset, List<List<Expr>> sets) {}

    public record NamedWindow(Name name, Window window) {}

    public sealed interface Body {
        int offset();
    }

    /** With DISTINCT ON, {@code distinct} is false. */
    public record Select(
            int offset,
            boolean distinct,
            List<Expr> distinctOn,
            List<Item> items,
            List<From> from,
            Optional<Expr> where,
            List<GroupingSets> groupBy,
            Optional<Expr> having,
            List<NamedWindow> windows)
            implements Body {}

    public record Combination(int offset, SetOperator operator, boolean all, Query left, Query right) implements Body {}

    public record Values(int offset, List<Expr.Row> rows) implements Body {}
}
