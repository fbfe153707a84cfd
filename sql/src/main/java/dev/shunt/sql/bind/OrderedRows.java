package dev.shunt.sql.bind;

import dev.shunt.algebra.Relation;
import dev.shunt.algebra.SortKey;
import dev.shunt.expression.Expression;
import dev.shunt.sql.decorrelate.Relations;
import dev.shunt.value.Lists;
import java.util.List;
import java.util.Optional;

/**
 * The rows of a query with an ORDER BY, for a reader that needs an order and names none. A view and a correlated subquery do not
 * keep their rows in sequence, so the reader must sort by the keys itself.
 *
 * @param rows the query's columns, and after them any that only the keys use
 */
record OrderedRows(Relation rows, List<SortKey> keys) {
    static Optional<OrderedRows> of(Relation rows, List<SortKey> keys) {
        return keys.isEmpty() ? Optional.empty() : Optional.of(new OrderedRows(rows, keys));
    }

    OrderedRows project(List<Expression> columns) {
        List<Expression> values = SortKey.values(keys);
        var projected = new Relation.Project(rows, Lists.concatenate(columns, values));
        List<Expression> all = Relations.columns(projected);
        return new OrderedRows(projected, SortKey.rewrite(keys, key -> all.get(columns.size() + values.indexOf(key))));
    }

    /** The order of {@code reader}, if that only filters and projects {@code source}, whose order this is. */
    Optional<OrderedRows> through(Relation reader, Relation source) {
        if (reader.equals(source)) {
            return Optional.of(this);
        }
        return switch (reader) {
            case Relation.Filter(Relation input, Expression condition) ->
                through(input, source)
                        .map(below -> new OrderedRows(new Relation.Filter(below.rows, condition), below.keys));
            case Relation.Project(Relation input, List<Expression> columns) ->
                through(input, source).map(below -> below.project(columns));
            default -> Optional.empty();
        };
    }
}
