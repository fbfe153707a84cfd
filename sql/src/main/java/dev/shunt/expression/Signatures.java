package dev.shunt.expression;

import static dev.shunt.value.Type.Kind.BIGINT;
import static dev.shunt.value.Type.Kind.BOOLEAN;
import static dev.shunt.value.Type.Kind.DATE;
import static dev.shunt.value.Type.Kind.DOUBLE;
import static dev.shunt.value.Type.Kind.INT;
import static dev.shunt.value.Type.Kind.INTERVAL;
import static dev.shunt.value.Type.Kind.NUMERIC;
import static dev.shunt.value.Type.Kind.SMALLINT;
import static dev.shunt.value.Type.Kind.TEXT;
import static dev.shunt.value.Type.Kind.TIMESTAMP;

import dev.shunt.value.Type.Kind;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The overloads of each function that takes fixed types. */
final class Signatures {
    record Signature(Kind result, List<Kind> parameters) {}

    private static final Map<Function, List<Signature>> OVERLOADS = new EnumMap<>(Function.class);

    static {
        for (Function function : Function.values()) {
            OVERLOADS.put(function, overloads(function).toList());
        }
    }

    private Signatures() {}

    static List<Signature> of(Function function) {
        return OVERLOADS.get(function);
    }

    private static Stream<Signature> overloads(Function function) {
        return switch (function) {
            case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL, NOT_DISTINCT ->
                Stream.of(BOOLEAN, SMALLINT, INT, BIGINT, NUMERIC, DOUBLE, TEXT, DATE, TIMESTAMP, INTERVAL)
                        .map(kind -> new Signature(BOOLEAN, List.of(kind, kind)));
            case ADD, SUBTRACT, MULTIPLY, DIVIDE ->
                Stream.concat(closed(2, SMALLINT, INT, BIGINT, NUMERIC, DOUBLE), timeArithmetic(function));
            case MODULO -> closed(2, SMALLINT, INT, BIGINT, NUMERIC);
            case BIT_AND, BIT_OR -> closed(2, SMALLINT, INT, BIGINT);
            case POWER -> closed(2, NUMERIC, DOUBLE);
            case NEGATE -> closed(1, SMALLINT, INT, BIGINT, NUMERIC, DOUBLE, INTERVAL);
            case ABS -> closed(1, SMALLINT, INT, BIGINT, NUMERIC, DOUBLE);
            case ROUND, TRUNC -> Stream.concat(closed(1, NUMERIC, DOUBLE), gives(NUMERIC, NUMERIC, INT));
            case CEIL, FLOOR, SIGN, SQRT, EXP, LN -> closed(1, NUMERIC, DOUBLE);
            case LOG -> Stream.concat(closed(1, NUMERIC, DOUBLE), closed(2, NUMERIC));
            case DIV -> closed(2, NUMERIC);
            case SCALE -> gives(INT, NUMERIC);
            case TRIM_SCALE -> closed(1, NUMERIC);
            case EXACT_NUMERIC -> gives(NUMERIC, DOUBLE);
            case CLAMP -> closed(2, BIGINT);
            case DATE_TRUNC -> Stream.of(TIMESTAMP, INTERVAL).flatMap(kind -> gives(kind, TEXT, kind));
            case EXTRACT -> Stream.of(DATE, TIMESTAMP, INTERVAL).flatMap(kind -> gives(NUMERIC, TEXT, kind));
            case DATE_PART -> Stream.of(TIMESTAMP, INTERVAL).flatMap(kind -> gives(DOUBLE, TEXT, kind));
            case MAKE_DATE -> gives(DATE, INT, INT, INT);
            case AGE -> gives(INTERVAL, TIMESTAMP, TIMESTAMP);
            case TO_CHAR -> gives(TEXT, TIMESTAMP, TEXT);
            default -> textFunctions(function);
        };
    }

    private static Stream<Signature> timeArithmetic(Function function) {
        Stream<Signature> forward = function == Function.ADD || function == Function.SUBTRACT
                ? all(gives(DATE, DATE, INT), gives(TIMESTAMP, TIMESTAMP, INTERVAL), closed(2, INTERVAL))
                : gives(INTERVAL, INTERVAL, DOUBLE);
        return switch (function) {
            case ADD -> all(forward, gives(DATE, INT, DATE), gives(TIMESTAMP, INTERVAL, TIMESTAMP));
            case SUBTRACT -> all(forward, gives(INT, DATE, DATE), gives(INTERVAL, TIMESTAMP, TIMESTAMP));
            case MULTIPLY -> Stream.concat(forward, gives(INTERVAL, DOUBLE, INTERVAL));
            default -> forward;
        };
    }

    private static Stream<Signature> textFunctions(Function function) {
        return switch (function) {
            case LIKE, ILIKE, MATCHES, MATCHES_IGNORING_CASE, STARTS_WITH -> gives(BOOLEAN, TEXT, TEXT);
            case UPPER, LOWER, INITCAP, REVERSE, MD5 -> closed(1, TEXT);
            case CONCATENATE, LIKE_ESCAPE -> closed(2, TEXT);
            case REPLACE, TRANSLATE -> closed(3, TEXT);
            case BTRIM, LTRIM, RTRIM -> Stream.concat(closed(1, TEXT), closed(2, TEXT));
            case LENGTH, OCTET_LENGTH, ASCII -> gives(INT, TEXT);
            case STRPOS -> gives(INT, TEXT, TEXT);
            case LEFT, RIGHT, REPEAT -> gives(TEXT, TEXT, INT);
            case SUBSTR -> Stream.concat(gives(TEXT, TEXT, INT), gives(TEXT, TEXT, INT, INT));
            case LPAD, RPAD -> Stream.concat(gives(TEXT, TEXT, INT), gives(TEXT, TEXT, INT, TEXT));
            case SPLIT_PART -> gives(TEXT, TEXT, TEXT, INT);
            case CHR -> gives(TEXT, INT);
            default -> Stream.empty();
        };
    }

    /** For each kind, an overload whose arguments and result are all of it. */
    private static Stream<Signature> closed(int arity, Kind... kinds) {
        return Stream.of(kinds).map(kind -> new Signature(kind, Collections.nCopies(arity, kind)));
    }

    private static Stream<Signature> gives(Kind result, Kind... parameters) {
        return Stream.of(new Signature(result, List.of(parameters)));
    }

    private static Stream<Signature> all(Stream<Signature> first, Stream<Signature> second, Stream<Signature> third) {
        return Stream.concat(first, Stream.concat(second, third));
    }
}
