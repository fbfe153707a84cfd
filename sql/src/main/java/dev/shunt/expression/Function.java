package dev.shunt.expression;

import java.util.Locale;

/** Every operator and scalar function. Overloads share a constant and differ in their arguments' types. */
public enum Function {
    /** Takes two or more arguments. Fails only if an argument fails and no other decides the result. */
    AND("AND"),
    OR("OR"),
    NOT,
    IS_NULL,
    EQUAL("="),
    NOT_EQUAL("<>"),
    LESS("<"),
    LESS_OR_EQUAL("<="),
    GREATER(">"),
    GREATER_OR_EQUAL(">="),
    NOT_DISTINCT("IS NOT DISTINCT FROM"),
    /** The value, then the list. */
    IN,
    /** Pairs of condition and result, then the result for ELSE. */
    CASE,
    COALESCE,
    NULLIF,
    GREATEST,
    LEAST,
    /** Converts to the call's type. Between numbers it goes by the value's class, which may predate a widening. */
    CAST,
    /** Fits text to the call's VARCHAR, and fails where CAST would cut it short. */
    ASSIGN,

    ADD("+"),
    SUBTRACT("-"),
    MULTIPLY("*"),
    DIVIDE("/"),
    MODULO("%"),
    POWER("^"),
    BIT_AND("&"),
    BIT_OR("|"),
    NEGATE,
    /** With two arguments, the result has exactly that scale, so it also restores the scale of a canonical value. */
    ROUND,
    TRUNC,
    ABS,
    CEIL,
    FLOOR,
    SIGN,
    DIV,
    SQRT,
    EXP,
    LN,
    LOG,
    SCALE,
    TRIM_SCALE,

    CONCATENATE("||"),
    /** The escape character is the backslash. {@link #LIKE_ESCAPE} converts a pattern that has another. */
    LIKE("LIKE"),
    ILIKE("ILIKE"),
    LIKE_ESCAPE,
    MATCHES("~"),
    MATCHES_IGNORING_CASE("~*"),
    UPPER,
    LOWER,
    INITCAP,
    LENGTH,
    OCTET_LENGTH,
    SUBSTR,
    REPLACE,
    STRPOS,
    LEFT,
    RIGHT,
    LPAD,
    RPAD,
    BTRIM,
    LTRIM,
    RTRIM,
    CONCAT,
    CONCAT_WS,
    SPLIT_PART,
    STARTS_WITH,
    REVERSE,
    REPEAT,
    TRANSLATE,
    MD5,
    ASCII,
    CHR,

    DATE_TRUNC,
    /** The field's name, then the value. */
    EXTRACT,
    DATE_PART,
    MAKE_DATE,
    AGE,
    TO_CHAR,

    /** The exact NUMERIC of a stored total or a finite DOUBLE, and otherwise NULL. Sums of these can be undone. */
    EXACT_NUMERIC,
    /** Takes a stored integer total, which may lie beyond a BIGINT's range, and a limit. Gives the nearest value within ±limit. */
    CLAMP,
    /** A BIGINT that is the same for values that SQL does not tell apart. It is never stored, so it may change. */
    HASH,
    /** Takes a row count and a value, and fails if a scalar subquery gave more than one row. */
    SINGLE_VALUE,
    /** NULL if its argument can be evaluated, and otherwise the name of the SqlState, a colon and the message. */
    FAILURE_OF;

    private final String symbol;

    Function() {
        this("");
    }

    Function(String symbol) {
        this.symbol = symbol;
    }

    /** Whether it is written between its arguments. */
    public boolean infix() {
        return !symbol.isEmpty();
    }

    public String sqlName() {
        return infix() ? symbol : name().toLowerCase(Locale.ROOT);
    }

    /** Whether it is one of the six operators that compare. */
    public boolean comparison() {
        return compareTo(EQUAL) >= 0 && compareTo(GREATER_OR_EQUAL) <= 0;
    }

    /** Whether any NULL argument makes the result NULL. */
    public boolean propagatesNull() {
        return switch (this) {
            case AND, OR, IS_NULL, NOT_DISTINCT, IN, CASE, COALESCE, NULLIF, GREATEST, LEAST -> false;
            case CONCAT, CONCAT_WS, HASH, SINGLE_VALUE, FAILURE_OF -> false;
            default -> true;
        };
    }
}
