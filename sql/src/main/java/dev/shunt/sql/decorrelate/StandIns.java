package dev.shunt.sql.decorrelate;

import dev.shunt.algebra.Relation;
import dev.shunt.algebra.Schema;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Column;
import dev.shunt.expression.Expression.Parameter;
import dev.shunt.value.Type;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * A subquery's rows are joined back by the outer values. If it splits one of those into parts and joins them, an index would hold
 * the whole value with each part. So the primary key of the value's row stands in for it.
 */
public record StandIns(Schema schema, Function<Type, Parameter> newReference) {
    private static final Set<Type.Kind> DOCUMENTS = Set.of(Type.Kind.JSON, Type.Kind.JSONB);

    /** For each such reference, new ones that determine it, with their meanings. */
    Map<Parameter, Map<Parameter, Expression>> of(Relation query, Map<Parameter, Expression> meanings, Relation rows) {
        List<Relation> operators = Relations.operators(query);
        var found = new LinkedHashMap<Parameter, Map<Parameter, Expression>>();
        if (operators.stream().noneMatch(Relation.Join.class::isInstance)) {
            return found;
        }
        List<Expression> split = operators.stream()
                .flatMap(each -> each instanceof Relation.Expand expand ? Relations.leaves(expand.count()) : null)
                .distinct()
                .toList();
        List<Expression> columns = Relations.columns(rows);
        for (Expression leaf : split) {
            if (leaf instanceof Parameter reference
                    && meanings.get(reference) instanceof Column value
                    && hasParts(value.type().kind())) {
                for (int key : keyOf(rows, value.index())) {
                    found.computeIfAbsent(reference, _ -> new LinkedHashMap<>())
                            .put(newReference.apply(columns.get(key).type()), columns.get(key));
                }
            }
        }
        return found;
    }

    private static boolean hasParts(Type.Kind kind) {
        return kind.textual() || kind.isArray() || DOCUMENTS.contains(kind);
    }

    /** The columns that hold the primary key of the row which the column is from. Empty unless all are there. */
    private List<Integer> keyOf(Relation rows, int column) {
        return switch (rows) {
            case Relation.Scan scan ->
                schema.table(scan.name()).map(TableDefinition::primaryKey).orElse(List.of());
            case Relation.Project(Relation input, List<Expression> columns)
            when columns.get(column) instanceof Column source -> {
                List<Integer> key = keyOf(input, source.index()).stream()
                        .map(part -> columns.indexOf(Relations.columns(input).get(part)))
                        .toList();
                yield key.contains(-1) ? List.of() : key;
            }
            case Relation.Join join
            when column >= Relations.width(join.left()) -> {
                int width = Relations.width(join.left());
                yield keyOf(join.right(), column - width).stream()
                        .map(part -> part + width)
                        .toList();
            }
            case Relation.Join _,
                    Relation.Filter _,
                    Relation.Sort _,
                    Relation.Rank _,
                    Relation.Window _,
                    Relation.Expand _ -> {
                Relation input = rows.inputs().getFirst();
                yield column < Relations.width(input) ? keyOf(input, column) : List.of();
            }
            case Relation.Project _, Relation.Values _, Relation.Aggregate _, Relation.SetOperation _ -> List.of();
        };
    }
}
