package dev.shunt.planner.layout;

import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.Terms;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.Input;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** A way to read some rows, with the columns left open. Reading a leaf makes the stores above hold it. */
record Tap(
        Input input,
        Expression filter,
        Expression copies,
        Function<Term.Leaf, Expression> leaves,
        Function<Term, Expression> terms) {
    /** One that computes every formula from its leaves. */
    Tap(Input input, Expression filter, Expression copies, Function<Term.Leaf, Expression> leaves) {
        this(input, filter, copies, leaves, term -> Terms.toExpression(term, leaves));
    }

    /** One whose store may hold whole formulas. */
    static Tap ofTerms(Input input, Function<Term, Expression> terms) {
        return new Tap(input, Expression.TRUE, Expression.ONE, terms::apply, terms);
    }

    Tap(Input input, Function<Term.Leaf, Expression> leaves) {
        this(input, Expression.TRUE, Expression.ONE, leaves);
    }

    Expression read(Term term) {
        return terms.apply(term);
    }

    Tap where(List<Term> conjuncts) {
        var all = new ArrayList<>(List.of(filter));
        conjuncts.forEach(conjunct -> all.add(read(conjunct)));
        return new Tap(input, Expressions.and(all), copies, leaves, terms);
    }

    /** Each row counts so many times as often. */
    Tap times(Term factor) {
        if (factor.equals(Terms.ONE)) {
            return this;
        }
        Expression more = read(factor);
        return new Tap(
                input,
                filter,
                copies.equals(Expression.ONE)
                        ? more
                        : new Expression.Call(
                                dev.shunt.expression.Function.MULTIPLY, List.of(copies, more), Type.BIGINT),
                leaves,
                terms);
    }

    Edge edge(List<Term> columns) {
        return new Edge(input, filter, columns.stream().map(this::read).toList(), copies);
    }
}
