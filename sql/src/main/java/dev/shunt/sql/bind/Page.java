package dev.shunt.sql.bind;

import dev.shunt.algebra.Relation;
import dev.shunt.algebra.SortKey;
import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.sql.decorrelate.Relations;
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
        if (query.order().isEmpty() && limit.isPresent()) {
            binding.refuseInDefinition(query.limit().orElseThrow().offset(), "LIMIT without ORDER BY");
        }
        if (query.order().isEmpty() && skip.orElse(0L) > 0) {
            binding.refuseInDefinition(query.skip().orElseThrow().offset(), "OFFSET without ORDER BY");
        }
        return new Page(
                skip.orElse(0L), limit.map(OptionalLong::of).orElse(OptionalLong.empty()), !binding.isDefinition());
    }

    Relation apply(Relation input, List<SortKey> order) {
        boolean needed = skip > 0 || limit.isPresent() || (keepsOrder && !order.isEmpty());
        return needed ? new Relation.Sort(input, order, skip, limit) : input;
    }

    /** Empty for NULL, and for a parameter whose value is not yet known. */
    private static Optional<Long> count(Expr term, Environment environment, SqlState ifNegative) {
        Binding binding = environment.binding();
        Expression given = new TermBinder(new SelectScope(environment, FromClause.NONE)).bind(term, Clause.LIMIT);
        Expression count = binding.typed(term.offset(), () -> binding.typing().assign(given, Type.BIGINT));
        if (Relations.leaves(count).anyMatch(Binding::isOuterReference)) {
            throw SourceError.unsupported(term.offset(), "a column in LIMIT or OFFSET");
        }
        Optional<List<Object>> values = Relations.leaves(count).anyMatch(Expression.Parameter.class::isInstance)
                ? binding.execution().values()
                : Optional.of(List.of());
        Optional<Long> result = values.map(known -> (Long) SourceError.at(
                term.offset(),
                () -> Evaluator.strict(Expressions.bindParameters(count, known)).evaluate(new Object[0])));
        if (result.orElse(0L) < 0) {
            throw new SourceError(term.offset(), ifNegative, "LIMIT and OFFSET must not be negative");
        }
        return result;
    }
}
