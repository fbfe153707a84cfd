package dev.shunt.sql.bind;

import dev.shunt.sql.syntax.Expr;
import java.util.Optional;

/** The name that PostgreSQL gives an output column without an alias. */
final class ColumnNames {
    private ColumnNames() {}

    static String of(Expr term, SubqueryBinder subqueries) {
        return ownName(term, subqueries).orElseGet(() -> switch (term) {
            case Expr.Cast cast -> cast.type().name().replace("[]", "");
            case Expr.Case _ -> "case";
            default -> "?column?";
        });
    }

    /** A name that shows through a cast, and through the ELSE of a CASE. */
    private static Optional<String> ownName(Expr term, SubqueryBinder subqueries) {
        return switch (term) {
            case Expr.Reference reference -> Optional.of(reference.column());
            case Expr.Collated collated -> ownName(collated.column(), subqueries);
            case Expr.Invocation invocation -> Optional.of(invocation.name());
            case Expr.Exists _ -> Optional.of("exists");
            case Expr.ArrayOf _ -> Optional.of("array");
            case Expr.Subscript subscript -> ownName(subscript.array(), subqueries);
            case Expr.Scalar scalar -> Optional.of(subqueries.columnName(scalar));
            case Expr.Cast cast -> ownName(cast.operand(), subqueries);
            case Expr.Case conditional -> ownName(conditional.otherwise(), subqueries);
            default -> Optional.empty();
        };
    }
}
