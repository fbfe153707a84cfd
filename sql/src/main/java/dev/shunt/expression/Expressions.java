package dev.shunt.expression;

import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Column;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Expression.Parameter;
import dev.shunt.value.ArrayValue;
import dev.shunt.value.Jsonb;
import dev.shunt.value.LongValues;
import dev.shunt.value.SharedValues;
import dev.shunt.value.SqlException;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Builds, takes apart and rewrites expressions that are typed already. */
public final class Expressions {
    private static final int GROWTH_INTO_PARTS = 20;
    private static final int LONGEST_FOLDED_TEXT = 64 << 10;

    private Expressions() {}

    /** Flat, and without the operands that are TRUE. Of none, it is TRUE. */
    public static Expression and(List<? extends Expression> operands) {
        return connect(Function.AND, operands, Expression.TRUE);
    }

    /** Flat, and without the operands that are FALSE. Of none, it is FALSE. */
    public static Expression or(List<? extends Expression> operands) {
        return connect(Function.OR, operands, Expression.FALSE);
    }

    public static Expression not(Expression operand) {
        return new Call(Function.NOT, List.of(operand), Type.BOOLEAN);
    }

    /** The operands of nested ANDs. TRUE has none. */
    public static List<Expression> conjuncts(Expression condition) {
        return operands(Function.AND, List.of(condition), Expression.TRUE);
    }

    /** The operands of nested ORs. FALSE has none. */
    public static List<Expression> disjuncts(Expression condition) {
        return operands(Function.OR, List.of(condition), Expression.FALSE);
    }

    public static BitSet columns(Expression expression) {
        var columns = new BitSet();
        collectColumns(expression, columns);
        return columns;
    }

    /** The index of the leftmost column, or -1 if there is none. */
    public static int firstColumn(Expression expression) {
        if (!(expression instanceof Call call)) {
            return expression instanceof Column column ? column.index() : -1;
        }
        int first = -1;
        for (int i = 0; first < 0 && i < call.arguments().size(); i++) {
            first = firstColumn(call.argument(i));
        }
        return first;
    }

    /** Puts the given expressions in place of the columns with their positions. */
    public static Expression substitute(Expression expression, List<? extends Expression> columns) {
        return replaceLeaves(expression, leaf -> leaf instanceof Column column ? columns.get(column.index()) : leaf);
    }

    public static List<Expression> each(List<Expression> expressions, UnaryOperator<Expression> rewrite) {
        var rewritten = new Expression[expressions.size()];
        for (int i = 0; i < rewritten.length; i++) {
            rewritten[i] = rewrite.apply(expressions.get(i));
        }
        return List.of(rewritten);
    }

    public static Expression shift(Expression expression, int offset) {
        return remap(expression, index -> index + offset);
    }

    public static Expression remap(Expression expression, IntUnaryOperator newIndex) {
        return replaceLeaves(expression, leaf -> {
            if (!(leaf instanceof Column column)) {
                return leaf;
            }
            int index = newIndex.applyAsInt(column.index());
            return index == column.index() ? leaf : new Column(index, column.type());
        });
    }

    /** Each value must be of its parameter's type. */
    public static Expression bindParameters(Expression expression, List<?> values) {
        return replaceLeaves(
                expression,
                leaf -> leaf instanceof Parameter(int index, Type type) ? new Constant(values.get(index), type) : leaf);
    }

    /** One column for each type, in order. */
    public static List<Expression> identity(List<Type> types) {
        return IntStream.range(0, types.size())
                .<Expression>mapToObj(index -> new Column(index, types.get(index)))
                .toList();
    }

    /** As SQL, for people to read. A column without a name is shown by its position. */
    public static String describe(Expression expression, List<String> columnNames) {
        return new Describer(columnNames).describe(expression);
    }

    /** The value of an expression without columns or parameters. If it fails, it is left to fail when it is reached. */
    public static Expression fold(Expression constant) {
        try {
            return new Constant(Evaluator.strict(constant).evaluate(new Object[0]), constant.type());
        } catch (SqlException failure) {
            return constant;
        }
    }

    /** As {@link #fold}, but a huge text is left to be computed when it is needed, as a statement may have many. */
    public static Expression foldUnlessHuge(Expression constant) {
        return fold(constant) instanceof Constant(Object value, Type type) && !isHuge(value)
                ? new Constant(SharedValues.share(value), type)
                : constant;
    }

    /** As {@link #fold}, unless the value is much larger than its arguments. A query is charged by the size of its text. */
    public static Expression foldUnlessItGrows(Call constant) {
        List<Object> arguments = constant.arguments().stream()
                .map(argument -> ((Constant) argument).value())
                .toList();
        return foldUnlessHuge(constant) instanceof Constant folded && !outgrows(folded.value(), arguments)
                ? folded
                : constant;
    }

    /** To take a text apart, as {@code string_to_array} does, is no growth. To pad or repeat it is. */
    static boolean outgrows(Object value, List<Object> arguments) {
        long factor = value instanceof ArrayValue || value instanceof Jsonb ? GROWTH_INTO_PARTS : 1;
        return LongValues.bytesOf(value) > factor * LongValues.heapBytesOfAll(arguments);
    }

    /** Some value of the type, and for a number, zero. */
    public static Constant sample(Type type) {
        return new Constant(ValueText.parse(type.kind().descriptor().zero(), type), type);
    }

    /**
     * Two equal values are the same as they are stored if they agree in this too. Their text tells 1.5 from 1.500, but a CHAR
     * loses its padding on the way to text, so its length is taken.
     */
    public static Expression appearance(Expression value) {
        return value.type().kind() == Type.Kind.CHAR
                ? new Call(Function.OCTET_LENGTH, List.of(value), Type.INT)
                : new Call(Function.CAST, List.of(value), Type.TEXT);
    }

    /** NULL where the expression fails. */
    public static Expression unlessItFails(Expression value) {
        var failure = new Call(Function.FAILURE_OF, List.of(value), Type.TEXT);
        var succeeds = new Call(Function.IS_NULL, List.of(failure), Type.BOOLEAN);
        return new Call(Function.CASE, List.of(succeeds, value, new Constant(null, value.type())), value.type());
    }

    static boolean isHuge(Object value) {
        return value instanceof String text && text.length() > LONGEST_FOLDED_TEXT;
    }

    /** Rewrites each column, constant and parameter. What stays as it is, is shared. */
    @SuppressWarnings("ReferenceEquality")
    public static Expression replaceLeaves(Expression expression, UnaryOperator<Expression> replacement) {
        if (!(expression instanceof Call call)) {
            return replacement.apply(expression);
        }
        List<Expression> before = call.arguments();
        Expression[] after = null;
        for (int i = 0; i < before.size(); i++) {
            Expression argument = before.get(i);
            Expression replaced = replaceLeaves(argument, replacement);
            if (replaced != argument) {
                after = after == null ? before.toArray(new Expression[before.size()]) : after;
                after[i] = replaced;
            }
        }
        return after == null ? call : new Call(call.function(), List.of(after), call.type());
    }

    private static void collectColumns(Expression expression, BitSet columns) {
        if (expression instanceof Column column) {
            columns.set(column.index());
        } else if (expression instanceof Call call) {
            call.arguments().forEach(argument -> collectColumns(argument, columns));
        }
    }

    private static Expression connect(Function connective, List<? extends Expression> nested, Expression neutral) {
        List<Expression> operands = operands(connective, nested, neutral);
        return switch (operands.size()) {
            case 0 -> neutral;
            case 1 -> operands.getFirst();
            default -> new Call(connective, operands, Type.BOOLEAN);
        };
    }

    private static List<Expression> operands(
            Function connective, List<? extends Expression> nested, Expression neutral) {
        var operands = new ArrayList<Expression>();
        for (Expression operand : nested) {
            if (operand instanceof Call call && call.function() == connective) {
                operands.addAll(operands(connective, call.arguments(), neutral));
            } else if (!operand.equals(neutral)) {
                operands.add(operand);
            }
        }
        return List.copyOf(operands);
    }
}
