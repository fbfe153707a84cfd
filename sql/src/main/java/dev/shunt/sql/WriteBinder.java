package dev.shunt.sql;

import dev.shunt.algebra.Field;
import dev.shunt.algebra.Relation;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.sql.BoundStatement.OnConflict;
import dev.shunt.sql.BoundStatement.Returning;
import dev.shunt.sql.bind.Binding;
import dev.shunt.sql.bind.BoundQuery;
import dev.shunt.sql.bind.Clause;
import dev.shunt.sql.bind.Environment;
import dev.shunt.sql.bind.FromBinder;
import dev.shunt.sql.bind.Namespace;
import dev.shunt.sql.bind.Pipeline;
import dev.shunt.sql.bind.QueryBinder;
import dev.shunt.sql.bind.SelectScope;
import dev.shunt.sql.bind.TermBinder;
import dev.shunt.sql.bind.ValuesBinder;
import dev.shunt.sql.decorrelate.Relations;
import dev.shunt.sql.syntax.Expr;
import dev.shunt.sql.syntax.From;
import dev.shunt.sql.syntax.Name;
import dev.shunt.sql.syntax.Query;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.sql.syntax.Statement;
import dev.shunt.sql.syntax.Statement.Assignment;
import dev.shunt.value.Lists;
import dev.shunt.value.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Binds one INSERT, UPDATE or DELETE. */
final class WriteBinder {
    private final Binding binding;
    private final Environment environment;
    private final From.Table written;
    private final WriteTarget target;

    WriteBinder(Binding binding, List<Query.CommonTable> with, From.Table written) {
        this.binding = binding;
        this.environment = QueryBinder.declare(with, Environment.of(binding));
        this.written = written.in(binding.schema());
        this.target = WriteTarget.named(this.written.name(), binding);
    }

    BoundStatement insert(Statement.Insert insert) {
        Relation rows = insert.source()
                .map(source -> newRows(source, insert.columns()))
                .orElseGet(() -> new Relation.Values(List.of(target.defaults()), target.types()));
        OnConflict onConflict =
                insert.onConflict().map(clause -> onConflict(clause, rows)).orElseGet(OnConflict.Overwrite::new);
        return new BoundStatement.Insert(
                target.table(),
                rows,
                onConflict,
                returning(insert.returning(), List.of()),
                binding.parameters().types(),
                binding.usedExecution());
    }

    BoundStatement update(Statement.Update update) {
        SelectScope block = targetWith(update.from());
        var terms = new TermBinder(block);
        Expression where = terms.condition(update.where(), Clause.WHERE);
        List<Expression> newRow = changedRow(update.assignments(), terms, Clause.UPDATE);
        var pipeline = new Pipeline(block);
        pipeline.keep(where);
        return new BoundStatement.Update(
                target.table(),
                pipeline.project(Lists.concatenate(target.columns(), newRow)),
                returning(update.returning(), update.from()),
                binding.parameters().types(),
                binding.usedExecution());
    }

    BoundStatement delete(Statement.Delete delete) {
        SelectScope block = targetWith(delete.using());
        var pipeline = new Pipeline(block);
        pipeline.keep(new TermBinder(block).condition(delete.where(), Clause.WHERE));
        Relation rows = delete.using().isEmpty()
                ? Relations.firstColumns(pipeline.relation(), target.types().size())
                : new Relation.Aggregate(pipeline.relation(), target.columns(), List.of());
        return new BoundStatement.Delete(
                target.table(),
                rows,
                returning(delete.returning(), delete.using()),
                binding.parameters().types(),
                binding.usedExecution());
    }

    /** A scope in which the target's columns come first. */
    private SelectScope targetWith(List<From> others) {
        return new SelectScope(
                environment, new FromBinder(environment).bind(Lists.concatenate(List.of(written), others)));
    }

    private Relation newRows(Query source, List<Name> columns) {
        // In a bare VALUES list each cell takes its column's type, instead of one that it shares with the other rows.
        if (source.body() instanceof Query.Values values && source.equals(Query.of(values))) {
            var cells = new ValuesBinder(values, environment);
            List<Integer> positions = positions(columns, cells.width(), values.offset());
            List<Expression> defaults = target.defaults();
            return cells.relation(
                    values.rows().stream()
                            .map(row -> target.row(defaults, positions, row.parts(), cells::cell))
                            .toList(),
                    target.types());
        }
        BoundQuery query = QueryBinder.bindUnsettled(source, environment);
        List<Integer> positions = positions(columns, query.names().size(), query.offset());
        Relation given = query.converted((index, value) -> target.assign(positions.get(index), value, query.offset()))
                .relation();
        var row = new ArrayList<>(target.defaults());
        List<Expression> values = Relations.columns(given);
        for (int index = 0; index < positions.size(); index++) {
            row.set(positions.get(index), values.get(index));
        }
        return new Relation.Project(given, List.copyOf(row));
    }

    private List<Integer> positions(List<Name> columns, int values, int offset) {
        List<Integer> positions = columns.isEmpty()
                ? IntStream.range(0, Math.min(values, target.table().declaredWidth()))
                        .boxed()
                        .toList()
                : target.positions(columns);
        if (values > positions.size()) {
            throw SourceError.syntax(offset, "INSERT has more expressions than target columns");
        }
        if (values < positions.size()) {
            throw SourceError.syntax(columns.get(values).offset(), "INSERT has more target columns than expressions");
        }
        return positions;
    }

    private OnConflict onConflict(Statement.OnConflict clause, Relation rows) {
        if (!clause.key().isEmpty()
                && !Set.copyOf(target.positions(clause.key()))
                        .equals(Set.copyOf(target.table().primaryKey()))) {
            throw new SourceError(
                    clause.key().getFirst().offset(),
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "the columns of ON CONFLICT must be those of the primary key");
        }
        if (clause.assignments().isEmpty()) {
            return BoundStatement.Insert.areAllNew(rows, target.table())
                    ? new OnConflict.Overwrite()
                    : new OnConflict.DoNothing();
        }
        var excluded = new From.Alias(new Name(clause.offset(), "excluded"), List.of());
        var terms = new TermBinder(
                targetWith(List.of(new From.Table(written.name(), written.lastPart(), true, Optional.of(excluded)))));
        return new OnConflict.DoUpdate(
                changedRow(clause.assignments(), terms, Clause.ON_CONFLICT),
                terms.condition(clause.where(), Clause.ON_CONFLICT));
    }

    private List<Expression> changedRow(List<Assignment> assignments, TermBinder terms, Clause clause) {
        List<Integer> positions =
                target.positions(assignments.stream().map(Assignment::column).toList());
        List<Expr> values = assignments.stream().map(Assignment::value).toList();
        return target.row(target.columns(), positions, values, term -> terms.bind(term, clause));
    }

    private Optional<Returning> returning(List<Query.Item> items, List<From> others) {
        if (items.isEmpty()) {
            return Optional.empty();
        }
        int offset = items.getFirst().value().offset();
        var columns = new ArrayList<Expression>();
        var fields = new ArrayList<Field>();
        for (Namespace.Entry entry : new TermBinder(targetWith(others)).items(items, Clause.RETURNING)) {
            Expression value = binding.settled(offset, entry.value());
            if (Expressions.columns(value).length() > target.types().size()) {
                throw SourceError.unsupported(offset, "returning a column of a table other than the one written");
            }
            columns.add(value);
            fields.add(new Field(entry.name(), value.type()));
        }
        return Optional.of(new Returning(List.copyOf(columns), List.copyOf(fields)));
    }
}
