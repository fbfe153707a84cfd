package dev.shunt.sql.bind;

import dev.shunt.algebra.SortKey;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Column;
import dev.shunt.expression.Expressions;
import dev.shunt.sql.syntax.Expr;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.value.Lists;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Binds calls of aggregate functions, over groups or over windows. */
final class AggregateBinder {
    private final SelectScope scope;
    private final Binding binding;
    private final TermBinder terms;
    private final WindowBinder windows;

    AggregateBinder(SelectScope scope, TermBinder terms, WindowBinder windows) {
        this.scope = scope;
        this.binding = scope.binding();
        this.terms = terms;
        this.windows = windows;
    }

    Expression call(AggregateFunction function, Expr.Invocation call) {
        checkClauses(function.takes(), call);
        Clause clause = call.window().isPresent() ? Clause.WINDOW : Clause.AGGREGATE;
        List<SortKey> order = terms.order(call.order(), clause);
        List<Expression> given = arguments(function, call, order, clause);
        Expression filter = terms.condition(call.filter(), clause);
        if (call.distinct() && !given.containsAll(SortKey.values(order))) {
            throw new SourceError(
                    call.offset(),
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
        }
        List<Expression> used = Stream.of(given, SortKey.values(order), List.of(filter))
                .flatMap(List::stream)
                .flatMap(scope::sourcesOf)
                .toList();
        if (call.window().isEmpty()
                && used.stream().noneMatch(Column.class::isInstance)
                && used.stream().anyMatch(Binding::isOuterReference)) {
            throw SourceError.unsupported(call.offset(), "an aggregate of only an enclosing query's columns");
        }
        // What DISTINCT gathers is sorted by its arguments, as in PostgreSQL.
        List<SortKey> sequence = !call.distinct()
                ? order
                : Lists.concatenate(
                        order,
                        given.stream()
                                .filter(value -> !SortKey.values(order).contains(value))
                                .map(value -> new SortKey(value, false, false))
                                .toList());
        Aggregator rows = call.window().isPresent()
                ? windows.bind(call).aggregator(filter)
                : new GroupAggregator(scope, call.offset(), Optional.empty(), sequence, call.distinct(), filter);
        boolean ofRows = JsonRows.TAKERS.contains(call.name())
                && scope.wholeRow(call.arguments().getFirst()).isPresent();
        if (call.distinct()
                && JsonRows.TAKERS.contains(call.name())
                && (ofRows || given.getFirst().type().kind().element() == Type.Kind.JSON)) {
            throw SourceError.unsupported(call.offset(), "DISTINCT of a whole row or a JSON in " + call.name() + "()");
        }
        AggregateFunction meant =
                function == AggregateFunction.JSON_AGG && ofRows ? AggregateFunction.JSON_AGG_OF_ROWS : function;
        return SourceError.at(call.offset(), () -> meant.compute(rows, given))
                .orElseThrow(() -> undefined(call, given));
    }

    /** {@code GROUPING(...)} */
    Expression missingKeys(Expr.Invocation call) {
        if (call.arguments().isEmpty() || call.arguments().size() >= Integer.SIZE || !call.isPlain()) {
            throw SourceError.syntax(call.offset(), "GROUPING takes from 1 to 31 keys, and nothing else");
        }
        return scope.defer(
                new Deferred.MissingKeys(call.arguments().stream()
                        .map(key -> terms.settled(key, Clause.AGGREGATE))
                        .toList()),
                call.offset());
    }

    private static void checkClauses(AggregateFunction.Takes takes, Expr.Invocation call) {
        if (call.arguments().size() != takes.count()
                || (takes.withinGroup() && call.order().size() > 1)) {
            throw new SourceError(
                    call.offset(),
                    SqlState.UNDEFINED_FUNCTION,
                    "%s() takes exactly %d argument%s"
                            .formatted(call.name(), takes.count(), takes.count() == 1 ? "" : "s"));
        }
        if (call.withinGroup() != takes.withinGroup()
                || (call.withinGroup() && call.order().isEmpty())) {
            throw new SourceError(
                    call.offset(),
                    SqlState.WRONG_OBJECT_TYPE,
                    call.name() + "() " + (takes.withinGroup() ? "requires" : "cannot have") + " WITHIN GROUP");
        }
        if (call.window().isPresent() && (call.distinct() || !call.order().isEmpty())) {
            throw SourceError.unsupported(
                    call.offset(),
                    (call.distinct() ? "DISTINCT" : "an aggregate's own order") + " in a window function");
        }
        if (call.distinct() && !takes.allowsDistinct()) {
            throw SourceError.unsupported(call.offset(), "DISTINCT in " + call.name() + "()");
        }
    }

    private List<Expression> arguments(
            AggregateFunction function, Expr.Invocation call, List<SortKey> order, Clause clause) {
        if (function == AggregateFunction.COUNT
                && !call.distinct()
                && call.arguments().getFirst() instanceof Expr.Star star
                && star.table().isEmpty()) {
            return List.of(Expression.ONE);
        }
        List<Expression> arguments = call.arguments().stream()
                .map(term -> {
                    Expression value = terms.argumentOf(call.name(), term);
                    scope.check(value, clause);
                    return argument(function, term, value);
                })
                .toList();
        return call.withinGroup() ? Lists.concatenate(arguments, SortKey.values(order)) : arguments;
    }

    private Expression argument(AggregateFunction function, Expr term, Expression given) {
        if (function.takes() == AggregateFunction.Takes.FRACTION_AND_ORDER) {
            Type type = given.type().kind().isArray() ? Type.DOUBLE.array() : Type.DOUBLE;
            return Constants.of(term, given, type, binding, "a percentile's fraction")
                    .orElse(Expressions.sample(type));
        }
        return given.type().equals(Type.UNKNOWN)
                ? binding.converted(term.offset(), given, function.typeOfLiteral())
                : given;
    }

    private static SourceError undefined(Expr.Invocation call, List<Expression> arguments) {
        String types =
                arguments.stream().map(argument -> argument.type().sqlName()).collect(Collectors.joining(", "));
        return new SourceError(
                call.offset(),
                SqlState.UNDEFINED_FUNCTION,
                "function %s(%s) does not exist".formatted(call.name(), types));
    }
}
