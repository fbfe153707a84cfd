package dev.shunt.expression;

import dev.shunt.expression.Coercions.Context;
import dev.shunt.expression.FunctionDescriptor.Overload;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Chooses among a function's overloads, by the steps in the chapter "Type Conversion" of PostgreSQL's manual. */
final class Overloads {
    /** Only searches that succeed are remembered, and there are few of those. */
    private static final Map<Use, Overload> CHOSEN = new ConcurrentHashMap<>();

    private record Use(Function function, List<Kind> given) {}

    private Overloads() {}

    static Overload choose(Function function, List<Expression> arguments) {
        return CHOSEN.computeIfAbsent(
                new Use(function, kinds(arguments)), use -> search(function, use.given, arguments));
    }

    private static Overload search(Function function, List<Kind> given, List<Expression> arguments) {
        List<Kind> assumed = function.infix() ? likeTheOther(given) : given;
        List<Overload> all = function.descriptor().overloads();
        for (Overload overload : all) {
            if (overload.signature().parameters().equals(assumed)) {
                return overload;
            }
        }
        List<Overload> candidates =
                all.stream().filter(overload -> accepts(overload, given)).toList();
        if (candidates.isEmpty()) {
            throw undefined(function.sqlName(), function.infix(), arguments);
        }
        candidates = best(candidates, given, (parameter, argument) -> parameter == argument);
        candidates = best(
                candidates,
                given,
                (parameter, argument) -> parameter == argument || parameter == Coercions.preferred(argument));
        candidates =
                best(candidates, given, (parameter, argument) -> argument == Kind.UNKNOWN && parameter == Kind.TEXT);
        if (candidates.stream().map(Overloads::categories).distinct().count() == 1) {
            candidates = best(
                    candidates,
                    given,
                    (parameter, argument) -> argument == Kind.UNKNOWN && parameter == Coercions.preferred(parameter));
        }
        if (candidates.size() > 1) {
            throw new SqlException(
                    SqlState.AMBIGUOUS_FUNCTION,
                    describe(function.sqlName(), function.infix(), arguments) + " is not unique; add a cast");
        }
        return candidates.getFirst();
    }

    /** VARCHAR has no functions of its own. It uses those of TEXT, unless it stands beside a CHAR. */
    private static List<Kind> kinds(List<Expression> arguments) {
        var kinds = new ArrayList<Kind>(arguments.size());
        arguments.forEach(argument -> kinds.add(argument.type().kind()));
        if (!kinds.contains(Kind.CHAR)) {
            kinds.replaceAll(kind -> kind.textual() ? Kind.TEXT : kind);
        }
        return kinds;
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

    private static boolean accepts(Overload overload, List<Kind> given) {
        return overload.signature().parameters().size() == given.size()
                && count(overload, given, (to, from) -> Coercions.allows(from, to, Context.IMPLICIT)) == given.size();
    }

    private static List<Kind> categories(Overload overload) {
        return overload.signature().parameters().stream()
                .map(Coercions::preferred)
                .toList();
    }

    private static List<Overload> best(List<Overload> candidates, List<Kind> given, Merit merit) {
        int most = candidates.stream()
                .mapToInt(overload -> count(overload, given, merit))
                .max()
                .orElseThrow();
        return candidates.stream()
                .filter(overload -> count(overload, given, merit) == most)
                .toList();
    }

    private static int count(Overload overload, List<Kind> given, Merit merit) {
        int count = 0;
        for (int i = 0; i < given.size(); i++) {
            count += merit.holds(overload.signature().parameters().get(i), given.get(i)) ? 1 : 0;
        }
        return count;
    }

    private interface Merit {
        boolean holds(Kind parameter, Kind argument);
    }
}
