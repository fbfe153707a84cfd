package dev.shunt.sql.bind;

import dev.shunt.algebra.Relation;
import dev.shunt.algebra.SortKey;
import dev.shunt.expression.Expression;
import dev.shunt.sql.syntax.Expr;
import dev.shunt.sql.syntax.Query;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * A query's OFFSET and LIMIT.
 *
 * @param keepsOrder whether the order matters even if every row is kept, which in a view it does not
 */
record Page(long skip, OptionalLong limit, boolean keepsOrder) {
    static Page of(Query query, Environment environment) {
        Binding binding = environment.binding();
        Optional<Long> skip = query.skip().flatMap(term -> count(term, environment, SqlState.INVALID_OFFSET));
        Optional<Long> limit = query.limit().flatMap(term -> count(term, environment, SqlState.INVALID_LIMIT));
        return new Page(
                skip.orElse(0L), limit.map(OptionalLong::of).orElse(OptionalLong.empty()), !binding.isDefinition());
    }

    /** Without an order, a definition may cut rows off only if that leaves no choice. */
    void requireDetermined(Query query, Relation result, Binding binding) {
        Relation top = result instanceof Relation.Project project ? project.input() : result;
        if (!query.order().isEmpty()
                || !(top instanceof Relation.Sort cut)
                || SingleRows.hasAtMostOne(cut.input(), binding.schema())) {
            return;
        }
        if (limit.isPresent()) {
            binding.refuseInDefinition(query.limit().orElseThrow().offset(), "LIMIT without ORDER BY");
        }
        if (skip > 0) {
            binding.refuseInDefinition(query.skip().orElseThrow().offset(), "OFFSET without ORDER BY");
        }
    }

    boolean cuts() {
        return skip > 0 || limit.isPresent();
    }

    Relation apply(Relation input, List<SortKey> order) {
        if (limit.equals(OptionalLong.of(0)) && !keepsOrder) {
            return new Relation.Filter(input, Expression.FALSE);
        }
        boolean needed = cuts() || (keepsOrder && !order.isEmpty());
        return needed ? new Relation.Sort(input, order, skip, limit) : input;
    }

    /** Empty for NULL, and for a parameter whose value is not yet known. */
    private static Optional<Long> count(Expr term, Environment environment, SqlState ifNegative) {
        Binding binding = environment.binding();
        Expression given = new TermBinder(new SelectScope(environment, FromClause.NONE)).bind(term, Clause.LIMIT);
        Optional<Long> result = Constants.of(term, given, Type.BIGINT, binding, "LIMIT or OFFSET")
                .map(constant -> (Long) constant.value());
        if (result.orElse(0L) < 0) {
            throw new SourceError(term.offset(), ifNegative, "LIMIT and OFFSET must not be negative");
        }
        return result;
    }
}
