package dev.shunt.expression;

import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import dev.shunt.value.Type.Kind;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What SQL calls the operators, functions and types. */
final class Names {
    private static final int MAX_PRECISION = 1000;
    private static final int MAX_LENGTH = 10_485_760;
    private static final int TIME_PRECISION = 6;
    private static final Set<Function> UNNAMED = EnumSet.of(
            Function.NOT,
            Function.IS_NULL,
            Function.IN,
            Function.CASE,
            Function.CAST,
            Function.ASSIGN,
            Function.NEGATE,
            Function.EXACT_NUMERIC,
            Function.CLAMP,
            Function.HASH,
            Function.SINGLE_VALUE,
            Function.FAILURE_OF);

    private Names() {}

    static Optional<Function> operator(String symbol) {
        return switch (symbol) {
            case "!=" -> Optional.of(Function.NOT_EQUAL);
            case "~~" -> Optional.of(Function.LIKE);
            case "~~*" -> Optional.of(Function.ILIKE);
            case "^@" -> Optional.of(Function.STARTS_WITH);
            default -> find(symbol, Function::infix);
        };
    }

    static Optional<Function> function(String name) {
        return switch (name) {
            case "mod" -> Optional.of(Function.MODULO);
            case "pow", "power" -> Optional.of(Function.POWER);
            case "ceiling" -> Optional.of(Function.CEIL);
            case "log10" -> Optional.of(Function.LOG);
            case "char_length", "character_length" -> Optional.of(Function.LENGTH);
            case "substring" -> Optional.of(Function.SUBSTR);
            case "position" -> Optional.of(Function.STRPOS);
            case "trim" -> Optional.of(Function.BTRIM);
            default -> find(name, function -> !function.infix() && !UNNAMED.contains(function));
        };
    }

    /** Whether two evaluations over the same row may differ, which would make a view's rows undefined. */
    static boolean isNotDeterministic(String function) {
        return switch (function) {
            case "now", "current_date", "current_time", "current_timestamp", "localtime", "localtimestamp" -> true;
            case "clock_timestamp", "statement_timestamp", "transaction_timestamp", "timeofday" -> true;
            case "random", "gen_random_uuid", "nextval", "currval", "lastval", "txid_current" -> true;
            default -> false;
        };
    }

    static Optional<Type> type(String name, List<Integer> modifiers) {
        Kind kind = switch (name.toLowerCase(Locale.ROOT)) {
            case "boolean", "bool" -> Kind.BOOLEAN;
            case "smallint", "int2" -> Kind.SMALLINT;
            case "integer", "int", "int4" -> Kind.INT;
            case "bigint", "int8" -> Kind.BIGINT;
            case "numeric", "decimal", "dec" -> Kind.NUMERIC;
            case "double precision", "float8", "float" -> Kind.DOUBLE;
            case "text" -> Kind.TEXT;
            case "varchar", "character varying", "char varying" -> Kind.VARCHAR;
            case "date" -> Kind.DATE;
            case "timestamp", "timestamp without time zone" -> Kind.TIMESTAMP;
            case "interval" -> Kind.INTERVAL;
            default -> Kind.UNKNOWN;
        };
        if (kind == Kind.UNKNOWN) {
            return Optional.empty();
        }
        return modifiers.isEmpty() ? Optional.of(Type.of(kind)) : modified(kind, modifiers);
    }

    private static Optional<Type> modified(Kind kind, List<Integer> modifiers) {
        int precision = modifiers.getFirst();
        if (modifiers.size() > (kind == Kind.NUMERIC ? 2 : 1)) {
            return Optional.empty();
        }
        return switch (kind) {
            case NUMERIC -> {
                int scale = modifiers.size() == 2 ? modifiers.getLast() : 0;
                require("NUMERIC precision", precision, 1, MAX_PRECISION);
                require("NUMERIC scale", scale, 0, MAX_PRECISION);
                yield Optional.of(new Type(kind, precision, scale));
            }
            case VARCHAR -> {
                require("VARCHAR length", precision, 1, MAX_LENGTH);
                yield Optional.of(new Type(kind, precision, Type.UNCONSTRAINED));
            }
            // Fewer digits would mean another type: REAL, or a timestamp that rounds.
            case DOUBLE ->
                Optional.of(Type.DOUBLE).filter(_ -> precision > Float.PRECISION && precision <= Double.PRECISION);
            case TIMESTAMP, INTERVAL -> Optional.of(Type.of(kind)).filter(_ -> precision == TIME_PRECISION);
            default -> Optional.empty();
        };
    }

    private static void require(String what, int value, int least, int most) {
        if (value < least || value > most) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    what + " " + value + " must be between " + least + " and " + most);
        }
    }

    private static Optional<Function> find(String name, Predicate<Function> eligible) {
        return Stream.of(Function.values())
                .filter(function ->
                        eligible.test(function) && function.sqlName().equals(name))
                .findFirst();
    }
}
