package dev.shunt.sql.bind;

import dev.shunt.algebra.Relation;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Column;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Function;
import dev.shunt.sql.decorrelate.Relations;
import dev.shunt.sql.syntax.Expr;
import dev.shunt.sql.syntax.Query;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.value.ArrayValue;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Binds one VALUES list. */
public final class ValuesBinder {
    /** Up to here each row of a view's list is an input of its own, so that an edit of one row costs one row. */
    private static final int MOST_SEPARATE_ROWS = 2_000;

    private final Query.Values values;
    private final SelectScope block;
    private final TermBinder terms;

    public ValuesBinder(Query.Values values, Environment environment) {
        this.values = values;
        this.block = new SelectScope(environment, FromClause.NONE);
        this.terms = new TermBinder(block);
        for (Expr.Row row : values.rows()) {
            if (row.parts().size() != width()) {
                throw SourceError.syntax(row.offset(), "VALUES lists must all be the same length");
            }
        }
    }

    public int width() {
        return values.rows().getFirst().parts().size();
    }

    public Expression cell(Expr term) {
        return terms.bind(term, Clause.VALUES);
    }

    /** Of rows that were made from {@link #cell}s, and agree in their types. */
    public Relation relation(List<List<Expression>> rows, List<Type> types) {
        if (block.binding().isDefinition()
                && rows.size() > MOST_SEPARATE_ROWS
                && rows.stream().flatMap(List::stream).allMatch(Constant.class::isInstance)) {
            return packed(rows, types);
        }
        if (block.deferred().isEmpty()) {
            return new Relation.Values(rows, types);
        }
        return Relations.unionAll(
                rows.stream().map(row -> new Pipeline(block).project(row)).toList());
    }

    /** One constant for each column, and a row for each place in them. */
    private static Relation packed(List<List<Expression>> rows, List<Type> types) {
        var places = new Relation.Expand(Relations.ONE_EMPTY_ROW, new Constant((long) rows.size(), Type.BIGINT));
        var columns = new ArrayList<Expression>();
        for (Type type : types) {
            int column = columns.size();
            var cells = new Constant(
                    ArrayValue.of(rows.stream().map(row -> ((Constant) row.get(column)).value())), Type.RECORD);
            columns.add(new Call(Function.ELEMENT, List.of(cells, new Column(0, Type.BIGINT)), type));
        }
        return new Relation.Project(places, columns);
    }

    /** Each column takes the common type of its cells. */
    BoundQuery bind() {
        List<List<Expression>> cells = values.rows().stream()
                .map(row -> row.parts().stream().map(this::cell).toList())
                .toList();
        List<Type> types = IntStream.range(0, width())
                .mapToObj(column -> Types.common(
                        values.offset(),
                        cells.stream().map(row -> row.get(column).type()).toList()))
                .toList();
        List<List<Expression>> rows = IntStream.range(0, cells.size())
                .mapToObj(row -> converted(values.rows().get(row), cells.get(row), types))
                .toList();
        List<String> names = IntStream.rangeClosed(1, width())
                .mapToObj(number -> "column" + number)
                .toList();
        return new BoundQuery(values.offset(), relation(rows, types), names);
    }

    private List<Expression> converted(Expr.Row row, List<Expression> cells, List<Type> types) {
        return IntStream.range(0, width())
                .mapToObj(column -> block.binding()
                        .converted(row.parts().get(column).offset(), cells.get(column), types.get(column)))
                .toList();
    }
}
