package dev.shunt.sql.bind;

import dev.shunt.algebra.Relation;
import dev.shunt.algebra.SortKey;
import dev.shunt.expression.Expression;
import dev.shunt.sql.decorrelate.Relations;
import dev.shunt.sql.syntax.Expr;
import dev.shunt.sql.syntax.Name;
import dev.shunt.sql.syntax.Ordering;
import dev.shunt.sql.syntax.Query;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;

/** Binds a query: its WITH clause, its body, and its ORDER BY and LIMIT. */
public final class QueryBinder {
    private QueryBinder() {}

    public static BoundQuery bind(Query query, Environment environment) {
        return bindUnsettled(query, environment).settled(environment.binding());
    }

    /** A query in FROM or WITH. */
    static BoundQuery bindSource(Query query, boolean lateral, Environment environment) {
        return environment
                .binding()
                .carrying()
                .withinFrom(query, lateral, () -> bind(query, environment), BoundQuery::relation);
    }

    /** Leaves bare literals UNKNOWN, for a caller that knows what type it wants. */
    public static BoundQuery bindUnsettled(Query query, Environment outer) {
        Environment environment = declare(query.with(), outer);
        Page page = Page.of(query, environment);
        BoundQuery bound = switch (query.body()) {
            case Query.Select select -> new SelectBinder(select, environment).bind(query.order(), page);
            case Query.Combination combination -> ordered(combine(combination, environment), query.order(), page);
            case Query.Values values -> ordered(new ValuesBinder(values, environment).bind(), query.order(), page);
        };
        outer.binding().expansion().check(bound.offset(), bound.relation());
        page.requireDetermined(query, bound.relation(), outer.binding());
        return bound;
    }

    /** Each WITH query is bound once, and stands in every place that names it. */
    public static Environment declare(List<Query.CommonTable> with, Environment outer) {
        Environment environment = outer;
        var declared = new HashSet<String>();
        for (Query.CommonTable table : with) {
            Name name = table.name();
            if (!declared.add(name.text())) {
                throw new SourceError(
                        name.offset(),
                        SqlState.DUPLICATE_ALIAS,
                        "WITH query name \"" + name.text() + "\" specified more than once");
            }
            environment = environment.with(
                    name.text(), bindSource(table.query(), false, environment).renamed(table.columns()));
        }
        return environment;
    }

    private static BoundQuery combine(Query.Combination combination, Environment environment) {
        int offset = combination.offset();
        BoundQuery left = bindUnsettled(combination.left(), environment);
        BoundQuery right = bindUnsettled(combination.right(), environment);
        if (left.names().size() != right.names().size()) {
            throw SourceError.syntax(
                    offset, "each " + combination.operator() + " query must have the same number of columns");
        }
        List<Type> leftTypes = left.relation().types();
        List<Type> rightTypes = right.relation().types();
        List<Type> types = IntStream.range(0, leftTypes.size())
                .mapToObj(index -> Types.common(offset, List.of(leftTypes.get(index), rightTypes.get(index))))
                .toList();
        BoundQuery.Conversion toCommon =
                (index, column) -> environment.binding().converted(offset, column, types.get(index));
        var combined = new Relation.SetOperation(
                combination.operator(),
                combination.all(),
                left.converted(toCommon).relation(),
                right.converted(toCommon).relation());
        return new BoundQuery(offset, combined, left.names());
    }

    private static BoundQuery ordered(BoundQuery query, List<Ordering> orderBy, Page page) {
        var outputs = new Outputs(Namespace.entries(query.names(), Relations.columns(query.relation())));
        List<SortKey> order = orderBy.stream()
                .map(key -> new SortKey(output(outputs, key.value()), key.descending(), key.nullsFirst()))
                .toList();
        Relation rows = page.apply(query.relation(), order);
        return new BoundQuery(query.offset(), rows, query.names(), OrderedRows.of(rows, order));
    }

    private static Expression output(Outputs outputs, Expr term) {
        return outputs.find(term)
                .orElseThrow(() -> term instanceof Expr.Reference reference
                                && reference.table().isEmpty()
                        ? new SourceError(
                                term.offset(),
                                SqlState.UNDEFINED_COLUMN,
                                "column \"" + reference.column() + "\" does not exist"
                                        + Suggestions.hint(reference.column(), outputs.names()))
                        : SourceError.unsupported(
                                term.offset(), "an expression in the ORDER BY of a set operation or of VALUES"));
    }
}
