package dev.shunt.expression;

import static java.util.stream.Collectors.joining;

import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Column;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Expression.Parameter;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import java.util.List;

/** Writes an expression as SQL. */
record Describer(List<String> columnNames) {
    String describe(Expression expression) {
        return switch (expression) {
            case Column(int index, Type _) -> index < columnNames.size() ? columnNames.get(index) : "#" + index;
            case Parameter parameter -> "$" + (parameter.index() + 1);
            case Constant constant -> literal(constant);
            case Call call -> describe(call);
        };
    }

    private String describe(Call call) {
        List<Expression> arguments = call.arguments();
        return switch (call.function()) {
            case NOT -> "NOT " + operand(call.argument(0));
            case NEGATE -> "- " + operand(call.argument(0));
            case IS_NULL -> operand(call.argument(0)) + " IS NULL";
            case IN -> operand(call.argument(0)) + " IN " + list(arguments.subList(1, arguments.size()));
            case CAST, ASSIGN -> operand(call.argument(0)) + "::" + call.type().sqlName();
            case CASE -> describeCase(arguments);
            default ->
                call.function().infix()
                        ? arguments.stream()
                                .map(this::operand)
                                .collect(joining(" " + call.function().sqlName() + " "))
                        : call.function().sqlName() + list(arguments);
        };
    }

    private String describeCase(List<Expression> arguments) {
        var out = new StringBuilder("CASE");
        for (int i = 0; i + 1 < arguments.size(); i += 2) {
            out.append(" WHEN ").append(describe(arguments.get(i)));
            out.append(" THEN ").append(describe(arguments.get(i + 1)));
        }
        return out + " ELSE " + describe(arguments.getLast()) + " END";
    }

    private String list(List<Expression> items) {
        return items.stream().map(this::describe).collect(joining(", ", "(", ")"));
    }

    private String operand(Expression operand) {
        boolean compound = operand instanceof Call call
                && switch (call.function()) {
                    case NOT, NEGATE, IS_NULL, IN -> true;
                    default -> call.function().infix();
                };
        return compound ? "(" + describe(operand) + ")" : describe(operand);
    }

    private static String literal(Constant constant) {
        return switch (constant.value()) {
            case null -> "NULL";
            case Boolean truth -> truth ? "TRUE" : "FALSE";
            case Number number -> ValueText.format(number);
            case Object other -> "'" + ValueText.format(other).replace("'", "''") + "'";
        };
    }
}
