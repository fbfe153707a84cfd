package dev.shunt.sql.bind;

import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import dev.shunt.sql.bind.Namespace.Entry;
import dev.shunt.sql.syntax.Expr;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.value.SqlState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** A query's output columns, which ORDER BY, GROUP BY and DISTINCT ON may refer to by name or position. */
record Outputs(List<Entry> entries) {
    List<String> names() {
        return entries.stream().map(Entry::name).toList();
    }

    List<Expression> values() {
        return entries.stream().map(Entry::value).toList();
    }

    /** Empty if the term is to be taken as an expression. */
    Optional<Expression> find(Expr term) {
        return switch (Expr.Collated.strip(term)) {
            case Expr.Reference reference
            when reference.table().isEmpty() ->
                Namespace.find(entries.stream().distinct().toList(), reference.column(), term.offset());
            case Expr.Numeral(int offset, String digits)
            when digits.matches("-?[0-9]{1,9}") -> Optional.of(at(Integer.parseInt(digits), offset));
            case Expr.Numeral _, Expr.Text _, Expr.Null _, Expr.Truth _ ->
                throw SourceError.syntax(term.offset(), "non-integer constant in ORDER BY, GROUP BY or DISTINCT ON");
            default -> Optional.empty();
        };
    }

    /** Counted from 0. Negative if the term is to be taken as an expression. */
    int positionOf(Expr term) {
        return find(term)
                .map(_ -> switch (Expr.Collated.strip(term)) {
                    case Expr.Numeral numeral -> Integer.parseInt(numeral.digits()) - 1;
                    case Expr.Reference reference -> names().indexOf(reference.column());
                    default -> -1;
                })
                .orElse(-1);
    }

    /** The same values, but no two of those at these positions are the same expression. */
    Outputs apart(Set<Integer> positions) {
        var result = new ArrayList<>(entries);
        var seen = new HashSet<Expression>();
        for (int index = 0; index < entries.size(); index++) {
            Expression value = entries.get(index).value();
            while (positions.contains(index) && !(value instanceof Expression.Constant) && !seen.add(value)) {
                value = new Expression.Call(
                        Function.COALESCE, List.of(value, new Expression.Constant(null, value.type())), value.type());
            }
            result.set(index, new Entry(entries.get(index).name(), value));
        }
        return new Outputs(List.copyOf(result));
    }

    private Expression at(int position, int offset) {
        if (position < 1 || position > entries.size()) {
            throw new SourceError(
                    offset, SqlState.INVALID_COLUMN_REFERENCE, "position " + position + " is not in select list");
        }
        return entries.get(position - 1).value();
    }
}
