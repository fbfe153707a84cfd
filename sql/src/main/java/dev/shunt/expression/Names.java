package dev.shunt.expression;

import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Times;
import dev.shunt.value.Type;
import dev.shunt.value.Type.Kind;
import dev.shunt.value.TypeDescriptor;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** Finds operators, functions and types by what SQL calls them. */
final class Names {
    private static final int MAX_PRECISION = 1000;
    private static final int MAX_LENGTH = 10_485_760;
    private static final Map<String, Function> OPERATORS = new HashMap<>();
    private static final Map<String, Function> FUNCTIONS = new HashMap<>();

    static {
        for (Function function : Function.values()) {
            function.descriptor().symbols().forEach(symbol -> OPERATORS.put(symbol, function));
            function.descriptor().names(function.sqlName()).forEach(name -> FUNCTIONS.put(name, function));
        }
    }

    private Names() {}

    static Optional<Function> operator(String symbol) {
        return Optional.ofNullable(OPERATORS.get(symbol));
    }

    static Optional<Function> function(String name) {
        return Optional.ofNullable(FUNCTIONS.get(name));
    }

    static Optional<Type> type(String name, List<Integer> modifiers) {
        return Kind.named(name.toLowerCase(Locale.ROOT))
                .flatMap(kind -> modifiers.isEmpty() ? Optional.of(Type.of(kind)) : modified(kind, modifiers));
    }

    private static Optional<Type> modified(Kind kind, List<Integer> modifiers) {
        int precision = modifiers.getFirst();
        TypeDescriptor.Modifier meaning = kind.descriptor().modifier();
        if (modifiers.size() > (meaning == TypeDescriptor.Modifier.DIGITS ? 2 : 1)) {
            return Optional.empty();
        }
        return switch (meaning) {
            case NONE -> Optional.empty();
            case DIGITS -> {
                int scale = modifiers.size() == 2 ? modifiers.getLast() : 0;
                require("NUMERIC precision", precision, 1, MAX_PRECISION);
                require("NUMERIC scale", scale, 0, MAX_PRECISION);
                yield Optional.of(new Type(kind, precision, scale));
            }
            case LENGTH -> {
                require(kind.element() + " length", precision, 1, MAX_LENGTH);
                yield Optional.of(new Type(kind, precision, Type.UNCONSTRAINED));
            }
            case DECIMALS -> {
                require(kind.element() + " precision", precision, 0, Integer.MAX_VALUE);
                yield Optional.of(
                        precision >= Times.MOST_DECIMALS
                                ? Type.of(kind)
                                : new Type(kind, precision, Type.UNCONSTRAINED));
            }
        };
    }

    private static void require(String what, int value, int least, int most) {
        if (value < least || value > most) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    what + " " + value + " must be between " + least + " and " + most);
        }
    }
}
