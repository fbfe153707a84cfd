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
        UNKNOWN;

        public boolean integral() {
            return this == SMALLINT || this == INT || this == BIGINT;
        }

        public boolean number() {
            return integral() || this == NUMERIC || this == DOUBLE;
        }

        public boolean textual() {
            return this == TEXT || this == VARCHAR;
        }
    }

    public static Type of(Kind kind) {
        return new Type(kind, UNCONSTRAINED, UNCONSTRAINED);
    }

    public Type unconstrained() {
        return precision == UNCONSTRAINED ? this : of(kind);
    }

    /** Whether every value of the other type is one of this type as it stands, so that a cast changes nothing. */
    public boolean includes(Type other) {
        if (kind.integral() && other.kind.integral()) {
            return kind.compareTo(other.kind) >= 0;
        }
        boolean related = kind == other.kind || (kind.textual() && other.kind.textual());
        boolean narrower = other.precision != UNCONSTRAINED && other.precision <= precision && other.scale == scale;
        return related && (precision == UNCONSTRAINED || narrower);
    }

    /** The name that PostgreSQL prints. */
    public String sqlName() {
        return switch (kind) {
            case BOOLEAN -> "boolean";
            case SMALLINT -> "smallint";
            case INT -> "integer";
            case BIGINT -> "bigint";
            case NUMERIC -> precision == UNCONSTRAINED ? "numeric" : "numeric(" + precision + "," + scale + ")";
            case DOUBLE -> "double precision";
            case TEXT -> "text";
            case VARCHAR -> precision == UNCONSTRAINED ? "character varying" : "character varying(" + precision + ")";
            case DATE -> "date";
            case TIMESTAMP -> "timestamp without time zone";
            case INTERVAL -> "interval";
            case UNKNOWN -> "unknown";
        };
    }
}
