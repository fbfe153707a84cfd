package dev.shunt.sql.bind;

import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.JsonBuilders;
import dev.shunt.expression.builtin.JsonTexts.Layout;
import dev.shunt.sql.syntax.Expr;
import dev.shunt.value.Type;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** A whole row is no value here, but the functions that write JSON take one, as in {@code json_agg(t)}. They get it as an object. */
final class JsonRows {
    static final Set<String> TAKERS = Set.of(
            "to_json",
            "to_jsonb",
            "json_build_array",
            "jsonb_build_array",
            "json_build_object",
            "jsonb_build_object",
            "json_agg",
            "jsonb_agg",
            "json_object_agg",
            "jsonb_object_agg");

    private JsonRows() {}

    /** Empty unless the term names a row. */
    static Optional<Expression> of(Expr term, SelectScope scope) {
        return scope.wholeRow(term).map(row -> {
            List<Expression> parts = row.columns().stream()
                    .flatMap(column -> Stream.of(new Constant(column.name(), Type.TEXT), column.value()))
                    .toList();
            Expression object =
                    JsonBuilders.joined(JsonBuilders.members(scope.binding().typing(), parts), Layout.ROW);
            return Aggregator.when(row.exists(), object);
        });
    }
}
