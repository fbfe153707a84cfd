package dev.shunt.planner.form;

import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import dev.shunt.planner.form.Term.Call;
import dev.shunt.planner.form.Term.Leaf;
import dev.shunt.planner.form.Term.Literal;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Builds terms and takes them apart. */
public final class Terms {
    public static final Term TRUE = literal(true, Type.BOOLEAN);
    public static final Term FALSE = literal(false, Type.BOOLEAN);
    public static final Term ZERO = literal(0L, Type.BIGINT);
    public static final Term ONE = literal(1L, Type.BIGINT);

    /** The leaves of a term of up to this size are not worth remembering. */
    private static final int SMALL = 8;

    private Terms() {}

    public static Literal literal(Object value, Type type) {
        Identity family = Identity.of(TypeFacts.family(type));
        return new Literal(new Expression.Constant(value, type), value == null ? family : family.and(value.toString()));
    }

    /** The term for a call, in the one form that {@link Spelling} gives it. */
    public static Term call(Function function, Type type, List<Term> arguments) {
        return Spelling.of(function, type, arguments);
    }

    public static Term call(Function function, Type type, Term... arguments) {
        return call(function, type, List.of(arguments));
    }

    public static Term test(Function function, Term... arguments) {
        return call(function, Type.BOOLEAN, arguments);
    }

    public static Term cast(Term term, Type type) {
        return call(Function.CAST, type, term);
    }

    /** The value where the condition holds, and elsewhere NULL. */
    public static Term when(Term condition, Term value) {
        return condition.equals(TRUE)
                ? value
                : call(Function.CASE, value.type(), condition, value, literal(null, value.type()));
    }

    /** A filter that passes the rows where the term is not NULL. */
    public static Term present(Term term) {
        if (term instanceof Call call
                && call.function() == Function.CASE
                && call.arguments().size() == 3
                && isNull(call.argument(2))) {
            return and(List.of(call.argument(0), present(call.argument(1))));
        }
        return TermLogic.neverNull(term) ? TRUE : test(Function.NOT, test(Function.IS_NULL, term));
    }

    public static boolean isNull(Term term) {
        return term instanceof Literal literal && literal.constant().value() == null;
    }

    /** Whether a join can use it as a key. */
    public static boolean isEquality(Term term) {
        return term instanceof Call call
                && (call.function() == Function.EQUAL || call.function() == Function.NOT_DISTINCT);
    }

    public static boolean usesClock(Term term) {
        return term instanceof Call call
                && (call.function() == Function.CLOCK
                        || call.arguments().stream().anyMatch(Terms::usesClock));
    }

    public static Term and(List<Term> operands) {
        List<Term> conjuncts = operands.stream()
                .flatMap(operand -> conjuncts(operand).stream())
                .distinct()
                .toList();
        return switch (conjuncts.size()) {
            case 0 -> TRUE;
            case 1 -> conjuncts.getFirst();
            default -> call(Function.AND, Type.BOOLEAN, conjuncts);
        };
    }

    public static List<Term> conjuncts(Term condition) {
        if (condition instanceof Call call && call.function() == Function.AND) {
            return call.arguments().stream()
                    .flatMap(operand -> conjuncts(operand).stream())
                    .toList();
        }
        return condition.equals(TRUE) ? List.of() : List.of(condition);
    }

    public static List<Term> allEqual(List<Leaf> members) {
        return members.stream()
                .skip(1)
                .map(member -> test(Function.EQUAL, members.getFirst(), member))
                .toList();
    }

    /** In canonical order, each once. */
    public static List<Term> sorted(Collection<? extends Term> terms) {
        return terms.stream()
                .distinct()
                .sorted(Term.ORDER)
                .map(Term.class::cast)
                .toList();
    }

    public static Set<Leaf> leaves(Term term) {
        return leaves(List.of(term));
    }

    public static Set<Leaf> leaves(List<? extends Term> terms) {
        var leaves = new LinkedHashSet<Leaf>();
        collectLeaves(terms, leaves);
        return leaves;
    }

    private static void collectLeaves(List<? extends Term> terms, Set<Leaf> leaves) {
        for (Term term : terms) {
            switch (term) {
                case Leaf leaf -> leaves.add(leaf);
                case Literal _ -> {}
                case Call call -> collectLeaves(call.size() > SMALL ? leavesOf(call) : call.arguments(), leaves);
            }
        }
    }

    private static List<Leaf> leavesOf(Call call) {
        List<Leaf> found = call.leaves;
        if (found == null) {
            found = List.copyOf(leaves(call.arguments()));
            call.leaves = found;
        }
        return found;
    }

    public static Term replaceLeaves(Term term, java.util.function.Function<Leaf, Term> replacement) {
        return switch (term) {
            case Leaf leaf -> replacement.apply(leaf);
            case Literal literal -> literal;
            case Call call -> {
                var arguments = new ArrayList<Term>(call.arguments().size());
                call.arguments().forEach(argument -> arguments.add(replaceLeaves(argument, replacement)));
                yield arguments.equals(call.arguments()) ? call : call(call.function(), call.type(), arguments);
            }
        };
    }

    /** The expression, with the given terms for its columns. */
    public static Term from(Expression expression, List<? extends Term> columns) {
        return switch (expression) {
            case Expression.Column column -> columns.get(column.index());
            case Expression.Constant constant -> literal(constant.value(), constant.type());
            case Expression.Parameter _ -> throw new IllegalArgumentException("a view has no parameters");
            case Expression.Call call ->
                call(
                        call.function(),
                        call.type(),
                        call.arguments().stream()
                                .map(argument -> from(argument, columns))
                                .toList());
        };
    }

    public static Expression toExpression(Term term, java.util.function.Function<Leaf, Expression> leaves) {
        return switch (term) {
            case Leaf leaf -> leaves.apply(leaf);
            case Literal literal -> literal.constant();
            case Call call -> {
                var arguments = new Expression[call.arguments().size()];
                for (int i = 0; i < arguments.length; i++) {
                    arguments[i] = toExpression(call.argument(i), leaves);
                }
                yield new Expression.Call(call.function(), List.of(arguments), call.type());
            }
        };
    }
}
