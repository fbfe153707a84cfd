package dev.shunt.sql.bind;

import dev.shunt.expression.Calls;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.sql.syntax.Expr;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;

/** Binds operators and tests. One that is given rows is spelled out in terms of their parts. */
final class ComparisonBinder {
    /** Ordering two rows nests one level deeper for each of their parts. */
    private static final int MAX_ORDERED_PARTS = 100;

    private final Binding binding;
    private final TermBinder terms;

    ComparisonBinder(Binding binding, TermBinder terms) {
        this.binding = binding;
        this.terms = terms;
    }

    static List<Expr> parts(Expr term) {
        return term instanceof Expr.Row row ? row.parts() : List.of(term);
    }

    Expression operation(Expr.Operation operation) {
        List<Expr> operands = operation.operands();
        if (operands.size() == 2 && operands.stream().allMatch(Expr.Row.class::isInstance)) {
            return compareRows(operation.offset(), operation.symbol(), operands.getFirst(), operands.getLast());
        }
        Expression[] bound = terms.bind(operands).toArray(Expression[]::new);
        return binding.typed(operation.offset(), () -> binding.typing().operator(operation.symbol(), bound));
    }

    Expression isNull(Expr.IsNull test) {
        var results = new ArrayList<Expression>();
        for (Expression part : terms.bind(parts(test.operand()))) {
            // This test says nothing of a parameter's type, so "$1 IS NULL OR id = $1" takes it from the comparison.
            boolean open = part instanceof Expression.Parameter && part.type().equals(Type.UNKNOWN);
            Expression isNull = open
                    ? new Expression.Call(Function.IS_NULL, List.of(part), Type.BOOLEAN)
                    : Calls.of(Function.IS_NULL, part);
            results.add(test.negated() ? Expressions.not(isNull) : isNull);
        }
        return Expressions.and(results);
    }

    Expression notDistinct(Expr.NotDistinct test) {
        return Expressions.and(pairwise(
                test.offset(),
                test.left(),
                test.right(),
                (left, right) -> binding.typing().call(Function.NOT_DISTINCT, left, right)));
    }

    Expression in(Expr.InList test) {
        if (test.value() instanceof Expr.Row) {
            return Expressions.or(test.list().stream()
                    .map(row -> compareRows(test.offset(), "=", test.value(), row))
                    .toList());
        }
        var arguments = new ArrayList<>(List.of(terms.bind(test.value())));
        arguments.addAll(terms.bind(test.list()));
        return binding.typed(test.offset(), () -> binding.typing().call(Function.IN, arguments));
    }

    /** An array that is a parameter is bound again with its value, so that {@code id = ANY ($1)} can look rows up by key. */
    Expression quantified(Expr.Quantified test) {
        Expression value = terms.bind(test.value());
        Expression array = terms.bind(test.array());
        Expression known = array instanceof Expression.Parameter(int index, Type type)
                        && index >= 0
                        && type.kind().isArray()
                ? binding.execution()
                        .values()
                        .<Expression>map(values -> new Expression.Constant(values.get(index), type))
                        .orElse(array)
                : array;
        return binding.typed(test.offset(), () -> binding.typing().quantified(test.symbol(), test.all(), value, known));
    }

    private Expression compareRows(int offset, String symbol, Expr left, Expr right) {
        List<Expression> results = compareParts(offset, symbol, left, right);
        return switch (symbol) {
            case "=" -> Expressions.and(results);
            case "<>" -> Expressions.or(results);
            case "<", "<=", ">", ">=" -> {
                if (results.size() > MAX_ORDERED_PARTS) {
                    throw SourceError.unsupported(offset, "ordering rows of more than " + MAX_ORDERED_PARTS + " parts");
                }
                List<Expression> decided = compareParts(offset, symbol.substring(0, 1), left, right);
                List<Expression> tied = compareParts(offset, "=", left, right);
                Expression result = results.getLast();
                for (int index = results.size() - 2; index >= 0; index--) {
                    result = Expressions.or(
                            List.of(decided.get(index), Expressions.and(List.of(tied.get(index), result))));
                }
                yield result;
            }
            default -> throw SourceError.unsupported(offset, "the operator " + symbol + " between rows");
        };
    }

    private List<Expression> compareParts(int offset, String symbol, Expr left, Expr right) {
        return pairwise(offset, left, right, (first, second) -> binding.typing().operator(symbol, first, second));
    }

    private List<Expression> pairwise(int offset, Expr left, Expr right, BinaryOperator<Expression> test) {
        List<Expression> first = terms.bind(parts(left));
        List<Expression> second = terms.bind(parts(right));
        if (first.size() != second.size()) {
            throw SourceError.syntax(offset, "unequal number of entries in row expressions");
        }
        return IntStream.range(0, first.size())
                .mapToObj(index -> binding.typed(offset, () -> test.apply(first.get(index), second.get(index))))
                .toList();
    }
}
