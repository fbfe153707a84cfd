package dev.shunt.value;

/**
 * A SQL type.
 *
 * @param precision the digits of a NUMERIC or the length of a VARCHAR, or {@link #UNCONSTRAINED}
 * @param scale the decimals of a NUMERIC with a precision, or {@link #UNCONSTRAINED}
 */
public record Type(Kind kind, int precision, int scale) {
    public static final int UNCONSTRAINED = -1;

    public static final Type BOOLEAN = of(Kind.BOOLEAN);
    public static final Type SMALLINT = of(Kind.SMALLINT);
    public static final Type INT = of(Kind.INT);
    public static final Type BIGINT = of(Kind.BIGINT);
    public static final Type NUMERIC = of(Kind.NUMERIC);
    public static final Type DOUBLE = of(Kind.DOUBLE);
    public static final Type TEXT = of(Kind.TEXT);
    public static final Type DATE = of(Kind.DATE);
    public static final Type TIMESTAMP = of(Kind.TIMESTAMP);
    public static final Type INTERVAL = of(Kind.INTERVAL);
    public static final Type UNKNOWN = of(Kind.UNKNOWN);

    public enum Kind {
        BOOLEAN,
        SMALLINT,
        INT,
        BIGINT,
        NUMERIC,
        DOUBLE,
        TEXT,
        VARCHAR,
        DATE,
        TIMESTAMP,
        INTERVAL,
        /** A quoted literal, NULL or parameter whose context has not yet given it a type. */
        UNKNOWN
    }

    public static Type of(Kind kind) {
        return new Type(kind, UNCONSTRAINED, UNCONSTRAINED);
    }
}
