package dev.shunt.sql.bind;

import dev.shunt.sql.syntax.Term;
import java.util.Optional;

/** The name that PostgreSQL gives an output column without an alias. */
final class ColumnNames {
    private ColumnNames() {}

    static String of(Term term, SubqueryBinder subqueries) {
        return ownName(term, subqueries).orElseGet(() -> switch (term) {
            case Term.Cast cast -> cast.type().name();
            case Term.Case _ -> "case";
            default -> "?column?";
        });
    }

    /** A name that shows through a cast, and through the ELSE of a CASE. */
    private static Optional<String> ownName(Term term, SubqueryBinder subqueries) {
        return switch (term) {
            case Term.Reference reference -> Optional.of(reference.column());
            case Term.Invocation invocation -> Optional.of(invocation.name());
            case Term.Exists _ -> Optional.of("exists");
            case Term.Scalar scalar -> Optional.of(subqueries.columnName(scalar));
            case Term.Cast cast -> ownName(cast.operand(), subqueries);
            case Term.Case conditional -> ownName(conditional.otherwise(), subqueries);
            default -> Optional.empty();
        };
    }
}
