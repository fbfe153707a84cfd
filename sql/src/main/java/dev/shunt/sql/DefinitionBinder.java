package dev.shunt.sql;

import dev.shunt.algebra.Schema;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.algebra.TableDefinition.ColumnDefinition;
import dev.shunt.algebra.ViewDefinition;
import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Expression;
import dev.shunt.sql.bind.Binding;
import dev.shunt.sql.bind.BoundQuery;
import dev.shunt.sql.bind.Clause;
import dev.shunt.sql.bind.Environment;
import dev.shunt.sql.bind.FromClause;
import dev.shunt.sql.bind.QueryBinder;
import dev.shunt.sql.bind.SelectScope;
import dev.shunt.sql.bind.Subqueries;
import dev.shunt.sql.bind.Suggestions;
import dev.shunt.sql.bind.TermBinder;
import dev.shunt.sql.bind.Types;
import dev.shunt.sql.syntax.Definition;
import dev.shunt.sql.syntax.Expr;
import dev.shunt.sql.syntax.Name;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.value.LongValues;
import dev.shunt.value.SharedValues;
import dev.shunt.value.SqlState;
import dev.shunt.value.Supervision;
import dev.shunt.value.Type;
import dev.shunt.value.Zone;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;

/** Binds one CREATE TABLE or CREATE MATERIALIZED VIEW. */
final class DefinitionBinder {
    private final Environment environment;

    DefinitionBinder(Schema schema, Zone zone) {
        this.environment = Environment.of(Binding.ofDefinition(schema, zone));
    }

    /** A view that is live or restored must load, also in a form that a new one may not have. */
    static BoundView view(Definition.View view, boolean isNew, Subqueries subqueries, Schema schema, Zone zone) {
        record Attempt(BoundQuery query, Optional<SourceError> needlessFailure) {}
        Attempt chosen = new SubqueryChoice<>(
                        () -> Binding.ofDefinition(schema, zone),
                        binding -> {
                            binding.enterView(view.name().text());
                            return new Attempt(
                                    QueryBinder.bind(view.query(), Environment.of(binding)), binding.needlessFailure());
                        },
                        attempt -> attempt.query.relation())
                .bind(subqueries);
        BoundQuery query = chosen.query.renamed(view.columns());
        if (query.names().isEmpty()) {
            throw SourceError.unsupported(query.offset(), "a view without columns");
        }
        requireDistinct(query.names().stream()
                .map(name -> new Name(query.offset(), name))
                .toList());
        Optional<SourceError> needless = chosen.needlessFailure;
        if (isNew && needless.isPresent()) {
            throw needless.get();
        }
        return new BoundView(
                new ViewDefinition(
                        view.name().text(),
                        query.fields(),
                        query.relation(),
                        view.sql(),
                        Optional.empty(),
                        view.changelogMillis()),
                needless.isPresent());
    }

    TableDefinition table(Definition.Table table, BindingMeter meter) {
        requireDistinct(table.columns().stream().map(Definition.Column::name).toList());
        List<Integer> key = primaryKey(table);
        var columns = new ArrayList<ColumnDefinition>();
        for (Definition.Column column : table.columns()) {
            Type type = Types.named(column.type());
            Object value =
                    column.defaultValue().map(term -> evaluate(term, type)).orElse(null);
            // Only the value stays, and not what it was made from.
            Supervision.nextRow();
            meter.bound(1, 0);
            meter.constants(table.name().text(), LongValues.bytesOf(value));
            boolean notNull = column.notNull() || key.contains(columns.size());
            columns.add(new ColumnDefinition(
                    column.name().text(), type, notNull, new Expression.Constant(SharedValues.share(value), type)));
        }
        if (key.isEmpty()) {
            columns.add(TableDefinition.ROW_ID);
        }
        var bound = new TableDefinition(
                table.name().text(), List.copyOf(columns), key.isEmpty() ? List.of(columns.size() - 1) : key);
        return table.retention()
                .map(retention -> ExpiryBinder.withRetention(
                        bound, retention, environment.binding().typing().zone()))
                .orElse(bound);
    }

    private static List<Integer> primaryKey(Definition.Table table) {

        requireDistinct(table.primaryKey());
        List<String> columns =
                table.columns().stream().map(column -> column.name().text()).toList();
        for (Name name : table.primaryKey()) {
            if (!columns.contains(name.text())) {
                throw new SourceError(
                        name.offset(),
                        SqlState.UNDEFINED_COLUMN,
                        "column \"" + name.text() + "\" named in key does not exist"
                                + Suggestions.hint(name.text(), columns));
            }
        }
        return table.primaryKey().stream()
                .map(name -> columns.indexOf(name.text()))
                .toList();
    }

    private Object evaluate(Expr term, Type type) {
        Expression value = new TermBinder(new SelectScope(environment, FromClause.NONE)).bind(term, Clause.DEFAULT);
        return SourceError.at(
                term.offset(),
                () -> Evaluator.strict(environment.binding().typing().assign(value, type))
                        .evaluate(new Object[0]));
    }

    private static void requireDistinct(List<Name> columns) {
        var seen = new HashSet<String>();
        for (Name name : columns) {
            if (TableDefinition.isRowId(name.text())) {
                throw new SourceError(
                        name.offset(),
                        SqlState.DUPLICATE_COLUMN,
                        "column name \"" + name.text() + "\" conflicts with a system column name");
            }
            if (!seen.add(name.text())) {
                throw new SourceError(
                        name.offset(),
                        SqlState.DUPLICATE_COLUMN,
                        "column \"" + name.text() + "\" specified more than once");
            }
        }
    }
}
