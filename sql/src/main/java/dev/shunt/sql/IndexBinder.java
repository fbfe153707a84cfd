package dev.shunt.sql;

import dev.shunt.algebra.Field;
import dev.shunt.algebra.IndexDefinition;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.Schema;
import dev.shunt.algebra.SortKey;
import dev.shunt.algebra.ViewDefinition;
import dev.shunt.expression.Clock;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.sql.bind.Binding;
import dev.shunt.sql.bind.Environment;
import dev.shunt.sql.bind.QueryBinder;
import dev.shunt.sql.syntax.Definition;
import dev.shunt.sql.syntax.Expr;
import dev.shunt.sql.syntax.Name;
import dev.shunt.sql.syntax.Ordering;
import dev.shunt.sql.syntax.Query;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.value.Lists;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import dev.shunt.value.Zone;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Binds one CREATE INDEX, as a view that filters and projects its relation. */
final class IndexBinder {
    private final Definition.Index index;
    private final Schema schema;
    private final Environment environment;
    private final String relation;
    private final List<Field> available;

    IndexBinder(Definition.Index index, Schema schema, Zone zone) {
        this.index = index;
        this.schema = schema;
        environment = Environment.of(Binding.ofDefinition(schema, zone));
        environment.binding().enterView(index.name().text());
        relation = index.relation().name().text();
        available = schema.fields(relation).orElseThrow();
    }

    ViewDefinition bind() {
        List<Expression> values =
                index.key().stream().map(column -> keyValue(column.value())).toList();
        Expression predicate = index.predicate().map(this::predicate).orElse(Expression.TRUE);
        BitSet held = heldColumns(Lists.concatenate(values, List.of(predicate)));
        UnaryOperator<Expression> overIndex =
                value -> Expressions.remap(value, column -> held.get(0, column).cardinality());

        var fields = new ArrayList<>(held.stream().mapToObj(available::get).toList());
        var columns = new ArrayList<Expression>();
        held.stream()
                .forEach(column -> columns.add(
                        new Expression.Column(column, available.get(column).type())));
        var key = new ArrayList<SortKey>();
        for (Ordering written : index.key()) {
            Expression value = values.get(key.size());
            if (!columns.contains(value)) {
                columns.add(value);
                fields.add(new Field(
                        Expressions.describe(
                                value, available.stream().map(Field::name).toList()),
                        value.type()));
            }
            key.add(new SortKey(
                    new Expression.Column(columns.indexOf(value), value.type()),
                    written.descending(),
                    written.nullsFirst()));
        }
        var definition = new IndexDefinition(
                relation,
                columns.stream().skip(held.cardinality()).map(overIndex).toList(),
                List.copyOf(key),
                index.included().stream().map(Name::text).toList(),
                index.spread(),
                overIndex.apply(predicate));
        Relation all =
                new Relation.Scan(relation, available.stream().map(Field::type).toList());
        Relation rows = index.predicate().isEmpty() ? all : new Relation.Filter(all, predicate);
        return new ViewDefinition(
                index.name().text(),
                List.copyOf(fields),
                new Relation.Project(rows, List.copyOf(columns)),
                index.sql(),
                Optional.of(definition));
    }

    private BitSet heldColumns(List<Expression> used) {
        var held = new BitSet();
        held.set(0, index.included().isEmpty() ? available.size() : 0);
        used.forEach(value -> held.or(Expressions.columns(value)));
        for (Name column : index.included()) {
            held.or(Expressions.columns(scalar(new Expr.Reference(column.offset(), Optional.empty(), column.text()))));
        }
        schema.table(relation).ifPresent(table -> table.primaryKey().forEach(held::set));
        return held;
    }

    private Expression keyValue(Expr term) {
        Expression value = scalar(term);
        if (!value.type().kind().hasOrderedKeys()) {
            throw SourceError.unsupported(
                    term.offset(), "an index on a value of type " + value.type().sqlName());
        }
        return value;
    }

    private Expression predicate(Expr term) {
        Expression value = scalar(term);
        if (value.type().kind() != Type.Kind.BOOLEAN) {
            throw new SourceError(
                    term.offset(),
                    SqlState.DATATYPE_MISMATCH,
                    "argument of WHERE must be type boolean, not type "
                            + value.type().sqlName());
        }
        return value;
    }

    /** Over the relation's columns. */
    private Expression scalar(Expr term) {
        var select = new Query.Select(
                term.offset(),
                false,
                List.of(),
                List.of(new Query.Item(term, Optional.empty())),
                List.of(index.relation()),
                Optional.empty(),
                List.of(),
                Optional.empty(),
                List.of());
        Relation rows = QueryBinder.bind(Query.of(select), environment).relation();
        Expression value = new Expression.Column(0, rows.types().getFirst());
        while (rows instanceof Relation.Project project) {
            value = Expressions.substitute(value, project.columns());
            rows = project.input();
        }
        if (!(rows instanceof Relation.Scan) || term instanceof Expr.Star || Clock.isIn(value)) {
            throw new SourceError(
                    term.offset(),
                    SqlState.INVALID_DEFINITION,
                    "an expression in an index must be one value that follows from its row alone, without a subquery, an aggregate or the time");
        }
        return value;
    }
}
