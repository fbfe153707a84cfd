package dev.shunt.expression;

import dev.shunt.expression.Coercions.Context;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Signatures.Signature;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import dev.shunt.value.Type.Kind;
import java.util.List;

/** Chooses among a function's overloads, by the steps in the chapter "Type Conversion" of PostgreSQL's manual. */
final class Overloads {
    private Overloads() {}

    static Call call(Function function, List<Expression> arguments) {
        Signature signature = choose(function, arguments);
        var converted = new Expression[arguments.size()];
        for (int i = 0; i < converted.length; i++) {
            converted[i] = Coercions.argument(
                    arguments.get(i), Type.of(signature.parameters().get(i)));
        }
        return new Call(function, List.of(converted), Type.of(signature.result()));
    }

    static Signature choose(Function function, List<Expression> arguments) {
        List<Kind> given = arguments.stream()
                .map(argument -> argument.type().kind().textual()
                        ? Kind.TEXT
                        : argument.type().kind())
                .toList();
        List<Kind> assumed = function.infix() ? likeTheOther(given) : given;
        for (Signature signature : Signatures.of(function)) {
            if (signature.parameters().equals(assumed)) {
                return signature;
            }
        }
        List<Signature> candidates = Signatures.of(function).stream()
                .filter(signature -> accepts(signature, given))
                .toList();
        if (candidates.isEmpty()) {
            throw undefined(function.sqlName(), function.infix(), arguments);
        }
        candidates = best(candidates, given, (parameter, argument) -> parameter == argument);
        candidates = best(candidates, given, (parameter, argument) -> parameter == Coercions.category(argument));
        candidates =
                best(candidates, given, (parameter, argument) -> argument == Kind.UNKNOWN && parameter == Kind.TEXT);
        if (candidates.stream().map(Overloads::categories).distinct().count() == 1) {
            candidates = best(candidates, given, (parameter, _) -> parameter == Kind.DOUBLE);
        }
        if (candidates.size() > 1) {
            throw new SqlException(
                    SqlState.AMBIGUOUS_FUNCTION,
                    describe(function.sqlName(), function.infix(), arguments) + " is not unique; add a cast");
        }
        return candidates.getFirst();
    }

    static SqlException undefined(String name, boolean operator, List<Expression> arguments) {
        return new SqlException(
                SqlState.UNDEFINED_FUNCTION,
                describe(name, operator, arguments) + " does not exist or is not supported");
    }

    private static String describe(String name, boolean operator, List<Expression> arguments) {
        List<String> types = arguments.stream()
                .map(argument -> argument.type().unconstrained().sqlName())
                .toList();
        return operator && types.size() == 2
                ? "operator " + types.getFirst() + " " + name + " " + types.getLast()
                : (operator ? "operator " : "function ") + name + "(" + String.join(", ", types) + ")";
    }

    private static List<Kind> likeTheOther(List<Kind> operands) {
        if (operands.size() != 2 || !operands.contains(Kind.UNKNOWN)) {
            return operands;
        }
        Kind known = operands.getFirst() == Kind.UNKNOWN ? operands.getLast() : operands.getFirst();
        return List.of(known, known);
    }

    private static boolean accepts(Signature signature, List<Kind> given) {
        return signature.parameters().size() == given.size()
                && count(signature, given, (to, from) -> Coercions.allows(from, to, Context.IMPLICIT)) == given.size();
    }

    private static List<Kind> categories(Signature signature) {
        return signature.parameters().stream().map(Coercions::category).toList();
    }

    private static List<Signature> best(List<Signature> candidates, List<Kind> given, Merit merit) {
        int most = candidates.stream()
                .mapToInt(signature -> count(signature, given, merit))
                .max()
                .orElseThrow();
        return candidates.stream()
                .filter(signature -> count(signature, given, merit) == most)
                .toList();
    }

    private static int count(Signature signature, List<Kind> given, Merit merit) {
        int count = 0;
        for (int i = 0; i < given.size(); i++) {
            count += merit.holds(signature.parameters().get(i), given.get(i)) ? 1 : 0;
        }
        return count;
    }

    private interface Merit {
        boolean holds(Kind parameter, Kind argument);
    }
}
