package dev.shunt.algebra.rewrite;

import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Column;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Expression.Parameter;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** Takes conditions apart into predicates that can be placed one by one. */
final class Predicates {
    private Predicates() {}

    /** The conjuncts, with constants folded and with whatever all branches of an OR share taken out of it. */
    static List<Expression> split(Expression condition) {
        var predicates = new LinkedHashSet<Expression>();
        for (Expression conjunct : Expressions.conjuncts(fold(condition))) {
            predicates.addAll(factor(conjunct));
        }
        predicates.remove(Expression.TRUE);
        return new ArrayList<>(predicates);
    }

    /** Removes the predicates that match, and returns them. */
    static List<Expression> take(List<Expression> predicates, Predicate<Expression> wanted) {
        var taken = new ArrayList<Expression>();
        predicates.removeIf(predicate -> wanted.test(predicate) && taken.add(predicate));
        return taken;
    }

    static boolean usesOnly(Expression expression, IntPredicate columns) {
        return Expressions.columns(expression).stream().allMatch(columns);
    }

    /** Whether the predicate cannot be true of a row in which all the given columns are NULL. */
    static boolean rejectsNulls(Expression predicate, IntPredicate nullColumns) {
        if (!(predicate instanceof Call(Function function, List<Expression> arguments, Type _))) {
            return isNull(predicate, nullColumns);
        }
        if (function == Function.AND) {
            return arguments.stream().anyMatch(argument -> rejectsNulls(argument, nullColumns));
        }
        if (function == Function.OR) {
            return arguments.stream().allMatch(argument -> rejectsNulls(argument, nullColumns));
        }
        if (function == Function.NOT
                && arguments.getFirst() instanceof Call test
                && test.function() == Function.IS_NULL) {
            return isNull(test.arguments().getFirst(), nullColumns);
        }
        return isNull(predicate, nullColumns);
    }

    private static boolean isNull(Expression expression, IntPredicate nullColumns) {
        return switch (expression) {
            case Column column -> nullColumns.test(column.index());
            case Constant _, Parameter _ -> false;
            case Call call when call.function() == Function.IN -> isNull(call.argument(0), nullColumns);
            case Call call ->
                call.function().propagatesNull()
                        && call.arguments().stream().anyMatch(argument -> isNull(argument, nullColumns));
        };
    }

    /** {@code (a AND b) OR (a AND c)} gives {@code a} and {@code b OR c}. */
    private static List<Expression> factor(Expression predicate) {
        if (!(predicate instanceof Call call) || call.function() != Function.OR) {
            return List.of(predicate);
        }
        List<List<Expression>> branches = new ArrayList<>();
        for (Expression branch : call.arguments()) {
            branches.add(split(branch));
        }
        var common = new ArrayList<>(branches.getFirst());
        branches.forEach(common::retainAll);
        if (common.isEmpty()) {
            return List.of(predicate);
        }
        branches.forEach(branch -> branch.removeAll(common));
        if (branches.stream().noneMatch(List::isEmpty)) {
            common.add(Expressions.or(branches.stream().map(Expressions::and).toList()));
        }
        return common;
    }

    private static Expression fold(Expression expression) {
        if (!(expression instanceof Call call)) {
            return expression;
        }
        List<Expression> arguments =
                call.arguments().stream().map(Predicates::fold).toList();
        var folded = new Call(call.function(), arguments, call.type());
        return arguments.stream().allMatch(Constant.class::isInstance) ? Expressions.foldUnlessItGrows(folded) : folded;
    }
}
