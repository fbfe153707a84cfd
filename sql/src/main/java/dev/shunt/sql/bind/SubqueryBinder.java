package dev.shunt.sql.bind;

import dev.shunt.algebra.Relation;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expressions;
import dev.shunt.sql.decorrelate.Relations;
import dev.shunt.sql.syntax.Expr;
import dev.shunt.sql.syntax.Query;
import dev.shunt.sql.syntax.SourceError;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;

/** Binds the subqueries within a block's expressions. */
final class SubqueryBinder {
    private final SelectScope block;
    private final TermBinder terms;
    private final IdentityHashMap<Expr.Scalar, String> columnNames = new IdentityHashMap<>();

    SubqueryBinder(SelectScope block, TermBinder terms) {
        this.block = block;
        this.terms = terms;
    }

    Expression scalar(Expr.Scalar scalar) {
        BoundQuery query = bind(scalar.query());
        if (query.names().size() != 1) {
            throw SourceError.syntax(scalar.offset(), "subquery must return only one column");
        }
        columnNames.put(scalar, query.names().getFirst());
        return block.defer(new Deferred.Scalar(query.relation(), block.meanings(query.relation())), scalar.offset());
    }

    /** Of a subquery that has been bound. */
    String columnName(Expr.Scalar scalar) {
        return columnNames.get(scalar);
    }

    Expression exists(Expr.Exists exists) {
        Query query = exists.query();
        // The habitual LIMIT 1 cannot change whether there is a row.
        if (query.skip().isEmpty()
                && query.limit().orElse(null) instanceof Expr.Numeral count
                && count.digits().matches("[1-9][0-9]{0,9}")) {
            query = new Query(query.with(), query.body(), query.order(), Optional.empty(), Optional.empty());
        }
        Relation relation = bind(query).relation();
        // Nor can the select list, which PostgreSQL does not evaluate either.
        var rows = new Relation.Project(
                relation instanceof Relation.Project project ? project.input() : relation, List.of());
        return block.defer(new Deferred.Exists(rows, block.meanings(rows)), exists.offset());
    }

    Expression any(Expr.Any any) {
        List<Expression> values = terms.bind(ComparisonBinder.parts(any.value()));
        Relation query = bind(any.query()).relation();
        List<Expression> columns = Relations.columns(query);
        if (values.size() != columns.size()) {
            throw SourceError.syntax(
                    any.offset(), "subquery has too " + (columns.size() > values.size() ? "many" : "few") + " columns");
        }
        var comparisons = new ArrayList<Expression>();
        for (int index = 0; index < values.size(); index++) {
            comparisons.add(compare(any, values.get(index), columns.get(index)));
        }
        if (values.size() > 1 && !any.symbol().equals("=") && !any.symbol().equals("<>")) {
            throw SourceError.unsupported(any.offset(), "ordering a row against a subquery");
        }
        Expression test = any.symbol().equals("<>") ? Expressions.or(comparisons) : Expressions.and(comparisons);
        var meanings = block.meanings(new Relation.Filter(query, test));
        return block.defer(new Deferred.Any(query, test, meanings), any.offset());
    }

    private Expression compare(Expr.Any any, Expression value, Expression column) {
        var typed = (Call) block.binding()
                .typed(any.offset(), () -> block.binding().typing().operator(any.symbol(), value, column));
        Expression converted = typed.arguments().getFirst();
        Expression outer = Expressions.columns(converted).isEmpty() ? converted : block.export(converted);
        return new Call(typed.function(), List.of(outer, typed.arguments().getLast()), typed.type());
    }

    private BoundQuery bind(Query query) {
        return block.binding().carrying().withinValue(() -> QueryBinder.bind(query, block.forSubqueries()));
    }
}
