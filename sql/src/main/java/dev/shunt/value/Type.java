package dev.shunt.value;

import static dev.shunt.value.TypeDescriptor.arrayOf;
import static dev.shunt.value.TypeDescriptor.type;

import dev.shunt.value.TypeDescriptor.Category;
import dev.shunt.value.TypeDescriptor.Modifier;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A SQL type. The modifiers of an array are those of its elements.
 *
 * @param precision the digits of a NUMERIC, the length of a text or the decimals of a time, or {@link #UNCONSTRAINED}
 * @param scale the decimals of a NUMERIC with a precision, or {@link #UNCONSTRAINED}
 */
public record Type(Kind kind, int precision, int scale) {
    public static final int UNCONSTRAINED = -1;

    public static final Type BOOLEAN = of(Kind.BOOLEAN);
    public static final Type SMALLINT = of(Kind.SMALLINT);
    public static final Type INT = of(Kind.INT);
    public static final Type BIGINT = of(Kind.BIGINT);
    public static final Type NUMERIC = of(Kind.NUMERIC);
    public static final Type REAL = of(Kind.REAL);
    public static final Type DOUBLE = of(Kind.DOUBLE);
    public static final Type TEXT = of(Kind.TEXT);
    public static final Type DATE = of(Kind.DATE);
    public static final Type TIMESTAMP = of(Kind.TIMESTAMP);
    public static final Type TIMESTAMPTZ = of(Kind.TIMESTAMPTZ);
    public static final Type TIME = of(Kind.TIME);
    public static final Type INTERVAL = of(Kind.INTERVAL);
    public static final Type JSONB = of(Kind.JSONB);
    public static final Type RECORD = of(Kind.RECORD);
    public static final Type UNKNOWN = of(Kind.UNKNOWN);

    /**
     * Each constant holds its type's {@link TypeDescriptor}. Types that convert to each other by themselves are declared
     * from narrow to wide.
     */
    @SuppressWarnings("ImmutableEnumChecker") // A descriptor does not change once it is built.
    public enum Kind {
        BOOLEAN(type("boolean", "bool", 16)
                .bytes(1)
                .readBy(ValueText::parseBoolean)
                .zero("f")),
        SMALLINT(type("smallint", "int2", 21).bytes(2).number().readBy(NumberText::parseInteger)),
        INT(type("integer", "int4", 23).alias("int").bytes(4).number().readBy(NumberText::parseInteger)),
        BIGINT(type("bigint", "int8", 20).bytes(8).number().readBy(NumberText::parseInteger)),
        NUMERIC(type("numeric", "numeric", 1700)
                .alias("decimal", "dec")
                .number()
                .modifier(Modifier.DIGITS)
                .inexactEquality()
                .readBy((text, type) -> Numerics.fit(NumberText.parseNumeric(text), type))),
        REAL(type("real", "float4", 700).bytes(4).number().inexactEquality().readBy(NumberText::parseReal)),
        DOUBLE(type("double precision", "float8", 701)
                .alias("float")
                .bytes(8)
                .number()
                .inexactEquality()
                .readBy(NumberText::parseDouble)),
        TEXT(type("text", "text", 25).category(Category.STRING).readBy(ValueText::parseText)),
        VARCHAR(type("character varying", "varchar", 1043)
                .category(Category.STRING)
                .modifier(Modifier.LENGTH)
                .readBy(ValueText::parseText)),
        CHAR(type("character", "bpchar", 1042)
                .category(Category.STRING)
                .modifier(Modifier.LENGTH)
                .inexactEquality()
                .readBy((text, type) -> PaddedText.of(ValueText.parseText(text, type), type))),
        DATE(type("date", "date", 1082).bytes(4).moment().readBy(DateTimeText::parseDate)),
        TIMESTAMP(type("timestamp without time zone", "timestamp", 1114)
                .bytes(8)
                .moment()
                .modifier(Modifier.DECIMALS)
                .readBy((text, type) -> Times.round(DateTimeText.parseTimestamp(text), type))),
        TIMESTAMPTZ(type("timestamp with time zone", "timestamptz", 1184)
                .bytes(8)
                .moment()
                .modifier(Modifier.DECIMALS)
                .readInZoneBy((text, type, zone) -> Times.round(DateTimeText.parseZoned(text, zone), type))),
        TIME(type("time without time zone", "time", 1083)
                .bytes(8)
                .modifier(Modifier.DECIMALS)
                .zero("00:00")
                .readBy((text, type) -> Times.round(DateTimeText.parseTime(text), type))),
        INTERVAL(type("interval", "interval", 1186)
                .bytes(16)
                .modifier(Modifier.DECIMALS)
                .inexactEquality()
                .readBy((text, type) -> Times.round(IntervalText.parse(text), type))),
        UUID(type("uuid", "uuid", 2950).bytes(16).zero("0".repeat(32)).readBy(Uuid::parse)),
        /** Its values are the text as it was written. */
        JSON(type("json", "json", 114).readBy(JsonText::validated)),
        JSONB(type("jsonb", "jsonb", 3802).inexactEquality().readBy(JsonText::parse)),
        BOOLEAN_ARRAY(arrayOf(BOOLEAN, 1000)),
        SMALLINT_ARRAY(arrayOf(SMALLINT, 1005)),
        INT_ARRAY(arrayOf(INT, 1007)),
        BIGINT_ARRAY(arrayOf(BIGINT, 1016)),
        NUMERIC_ARRAY(arrayOf(NUMERIC, 1231)),
        REAL_ARRAY(arrayOf(REAL, 1021)),
        DOUBLE_ARRAY(arrayOf(DOUBLE, 1022)),
        TEXT_ARRAY(arrayOf(TEXT, 1009)),
        VARCHAR_ARRAY(arrayOf(VARCHAR, 1015)),
        CHAR_ARRAY(arrayOf(CHAR, 1014)),
        DATE_ARRAY(arrayOf(DATE, 1182)),
        TIMESTAMP_ARRAY(arrayOf(TIMESTAMP, 1115)),
        TIMESTAMPTZ_ARRAY(arrayOf(TIMESTAMPTZ, 1185)),
        TIME_ARRAY(arrayOf(TIME, 1183)),
        INTERVAL_ARRAY(arrayOf(INTERVAL, 1187)),
        UUID_ARRAY(arrayOf(UUID, 2951)),
        JSON_ARRAY(arrayOf(JSON, 199)),
        JSONB_ARRAY(arrayOf(JSONB, 3807)),
        /** Several values as one {@link ArrayValue}: the results of a window. SQL cannot name it. */
        RECORD(type("record", "record", 2249)
                .hidden()
                .inexactEquality()
                .zero("{}")
                .readInZoneBy((text, _, zone) -> ArrayText.parse(text, Type.TEXT, zone))),
        /** A quoted literal, NULL or parameter whose context has not yet given it a type. */
        UNKNOWN(type("unknown", "unknown", 705).hidden().readBy(ValueText::parseText));

        private final TypeDescriptor descriptor;

        Kind(TypeDescriptor descriptor) {
            this.descriptor = descriptor;
        }

        /** By any of its names, in lower case. */
        public static Optional<Kind> named(String name) {
            return Stream.of(values())
                    .filter(kind -> kind.descriptor.isNamed(name))
                    .findFirst();
        }

        public TypeDescriptor descriptor() {
            return descriptor;
        }

        public boolean integral() {
            return this == SMALLINT || this == INT || this == BIGINT;
        }

        /** Whether the bytes of its keys are known to compare as its values do. */
        public boolean hasOrderedKeys() {
            return !isArray() && this != JSON && this != JSONB && this != RECORD && this != UNKNOWN;
        }

        public boolean number() {
            return descriptor.category() == Category.NUMBER;
        }

        /** Whether it is TEXT or VARCHAR, whose values are the same strings. */
        public boolean textual() {
            return this == TEXT || this == VARCHAR;
        }

        public boolean isArray() {
            return descriptor.category() == Category.ARRAY;
        }

        /** The kind of an array's elements, and otherwise this one. */
        public Kind element() {
            return descriptor.element().orElse(this);
        }

        /** Empty if it cannot be an element. */
        public Optional<Kind> array() {
            return Stream.of(values())
                    .filter(kind -> kind.isArray() && kind.element() == this)
                    .findFirst();
        }

        /** The widest kind that holds this one's values as they are. */
        public Kind family() {
            if (isArray()) {
                return element().family().array().orElseThrow();
            }
            return integral() ? BIGINT : textual() || this == UNKNOWN ? TEXT : this;
        }
    }

    public static Type of(Kind kind) {
        return new Type(kind, UNCONSTRAINED, UNCONSTRAINED);
    }

    public Type unconstrained() {
        return precision == UNCONSTRAINED ? this : of(kind);
    }

    /** The type of an array's elements, and otherwise this one. */
    public Type element() {
        return new Type(kind.element(), precision, scale);
    }

    /** The type of an array of this. */
    public Type array() {
        return new Type(
                kind.array()
                        .orElseThrow(() -> new SqlException(
                                SqlState.FEATURE_NOT_SUPPORTED, "an array of " + sqlName() + " is not supported")),
                precision,
                scale);
    }

    /** Whether every value of the other type is one of this type as it stands, so that a cast changes nothing. */
    public boolean includes(Type other) {
        if (kind.isArray() && other.kind.isArray()) {
            return element().includes(other.element());
        }
        if (kind.integral() && other.kind.integral()) {
            return kind.compareTo(other.kind) >= 0;
        }
        boolean related = kind == other.kind || (kind.textual() && other.kind.textual());
        boolean narrower = other.precision != UNCONSTRAINED && other.precision <= precision && other.scale == scale;
        // A longer CHAR has more padding.
        return related && (precision == UNCONSTRAINED || (kind == Kind.CHAR ? equals(other) : narrower));
    }

    /** Whether two of its values can be equal and yet look different, as 1.0 and 1.00 or 1 day and 24 hours do. */
    public boolean hasInexactEquality() {
        return kind.descriptor.hasInexactEquality();
    }

    /** The name that PostgreSQL prints. */
    public String sqlName() {
        if (kind.isArray()) {
            return element().sqlName() + "[]";
        }
        String name = kind.descriptor.sqlName();
        if (precision == UNCONSTRAINED) {
            return name;
        }
        String modifiers = "(" + precision + (scale == UNCONSTRAINED ? "" : "," + scale) + ")";
        return name.contains(" with") ? name.replaceFirst(" ", modifiers + " ") : name + modifiers;
    }
}
