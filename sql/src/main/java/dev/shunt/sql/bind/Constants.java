package dev.shunt.sql.bind;

import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Expressions;
import dev.shunt.sql.decorrelate.Relations;
import dev.shunt.sql.syntax.Expr;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.value.Type;
import java.util.List;
import java.util.Optional;

/** Evaluates the terms that shape a plan, such as LIMIT and a frame's offset, and so must be known before any row is. */
final class Constants {
    private Constants() {}

    /** Empty for a parameter whose value is not yet known. The statement is then bound again before it runs. */
    static Optional<Constant> of(Expr term, Expression given, Type type, Binding binding, String place) {
        Expression value = binding.typed(term.offset(), () -> binding.typing().assign(given, type));
        if (Relations.leaves(value)
                .anyMatch(leaf -> leaf instanceof Expression.Column || Binding.isOuterReference(leaf))) {
            throw SourceError.unsupported(term.offset(), "a column in " + place);
        }
        Optional<List<Object>> parameters = Relations.leaves(value).anyMatch(Expression.Parameter.class::isInstance)
                ? binding.execution().values()
                : Optional.of(List.of());
        return parameters.map(known -> SourceError.at(
                term.offset(),
                () -> new Constant(
                        Evaluator.strict(Expressions.bindParameters(value, known))
                                .evaluate(new Object[0]),
                        type)));
    }
}
