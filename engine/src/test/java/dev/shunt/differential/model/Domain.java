package dev.shunt.differential.model;

import java.util.Arrays;
import java.util.List;

/**
 * What a column holds. It is spelled in the column's name, so it survives any edit that keeps the name.
 *
 * <p>Where equal values print differently, as 1.5 and 1.50 do, SQL leaves open which of them stands for a group. The
 * numeric domains keep track of that, so that text is compared exactly wherever it is determined.
 */
@SuppressWarnings("ImmutableEnumChecker") // Its arrays are private, and only read.
public enum Domain {
    INTEGER("i", List.of("INT", "INT", "BIGINT", "SMALLINT"), "0", "1", "2", "3", "4", "-1"),
    /** Always two decimals. */
    MONEY("d", List.of("NUMERIC(12,2)"), "0.00", "1.00", "1.50", "2.25", "-3.10", "10.05"),
    /** Scales differ, but no value is written in two ways. */
    VARIED("v", List.of("NUMERIC"), "0.0", "1", "1.50", "2.250", "-3.1", "100"),
    /** Equal values may differ in scale, but each row's scale is determined. */
    MIXED("m", List.of("NUMERIC"), "0", "1", "1.0", "1.5", "1.500", "2.00", "-0.125"),
    /** One of several equal numbers was picked, so only its value is determined. */
    PICKED("p", List.of("NUMERIC"), "1.0", "1.5", "2"),
    /** Their sums are the same in any order. */
    DOUBLE(
            "f",
            List.of("DOUBLE PRECISION"),
            "0",
            "0.5",
            "1",
            "2.25",
            "-1.75",
            "3",
            "1.5",
            "NaN",
            "Infinity",
            "-Infinity"),
    TEXT("s", List.of("TEXT", "TEXT", "VARCHAR(8)"), "", "a", "ab", "B", "b c", "é", "7"),
    BOOLEAN("b", List.of("BOOLEAN"), "true", "false"),
    DATE("day", List.of("DATE"), "2024-01-31", "2024-02-01", "2024-02-29", "2024-03-04", "2023-12-31"),
    TIMESTAMP(
            "at",
            List.of("TIMESTAMP"),
            "2024-01-31 00:00:00",
            "2024-01-31 10:30:00",
            "2024-02-01 23:59:59.5",
            "2024-02-29 10:45:00",
            "2024-12-31 08:00:00",
            "2025-01-01 00:00:00"),
    /** None of these equals another, or a difference of timestamps that is written otherwise. */
    INTERVAL("span", List.of("INTERVAL"), "1 day", "02:30:00", "1 mon 00:00:07", "-3 days"),
    INSTANT(
            "when",
            List.of("TIMESTAMPTZ"),
            "2024-01-31 23:30:00+00",
            "2024-02-01 00:30:00+01",
            "2024-03-10 07:30:00+00",
            "2024-11-03 06:00:00.5+00"),
    TIME("time", List.of("TIME"), "00:00", "10:30", "23:59:59.5"),
    PADDED("code", List.of("CHAR(3)"), "", "a", "ab", "a b"),
    UUID("uuid", List.of("UUID"), "00000000-0000-0000-0000-000000000001", "80000000-0000-0100-0000-0000000000ff"),
    JSONB("doc", List.of("JSONB"), "null", "1", "[]", "[1, 2]", "{\"a\": 1}", "{\"a\": \"ab\", \"b\": [2]}"),
    ARRAY("list", List.of("INT[]"), "{}", "{1}", "{1,2}", "{2,NULL,0}");

    private final String prefix;
    private final String[] types;
    private final String[] values;

    Domain(String prefix, List<String> types, String... values) {
        this.prefix = prefix;
        this.types = types.toArray(String[]::new);
        this.values = values;
    }

    /** The domain of a column, or of a reference such as {@code r_3.i_7}. */
    public static Domain of(String column) {
        String name = column.substring(column.indexOf('.') + 1);
        return Arrays.stream(values())
                .filter(domain -> name.startsWith(domain.prefix + "_"))
                .findFirst()
                .orElseThrow();
    }

    /** A domain for a base column. */
    static Domain draw(Dice dice) {
        Domain rare = dice.oneOf(VARIED, MIXED, MIXED, DOUBLE, BOOLEAN, DATE, DATE, TIMESTAMP, TIMESTAMP, INTERVAL);
        if (dice.percent(dice.tame() ? 4 : 12)) {
            return dice.oneOf(INSTANT, INSTANT, TIME, PADDED, UUID, JSONB, ARRAY);
        }
        return dice.percent(55) ? dice.oneOf(INTEGER, INTEGER, INTEGER, MONEY, TEXT, TEXT) : rare;
    }

    String newColumn(Dice dice) {
        return dice.name(prefix);
    }

    String type(Dice dice) {
        return dice.oneOf(types);
    }

    String literal(Dice dice) {
        String value = dice.oneOf(values);
        return switch (this) {
            case INTEGER, MONEY, MIXED, PICKED -> value.startsWith("-") ? "(" + value + ")" : value;
            case BOOLEAN -> value;
            case TEXT -> "'" + value + "'";
            case VARIED, DOUBLE, INSTANT, TIME, PADDED, UUID, JSONB, ARRAY ->
                "CAST('%s' AS %s)".formatted(value, types[0]);
            case DATE, TIMESTAMP, INTERVAL -> "%s '%s'".formatted(types[0], value);
        };
    }

    String nullLiteral() {
        return "CAST(NULL AS %s)".formatted(types[0]);
    }

    /** Whether a value of the other domain is also one of this. */
    boolean includes(Domain other) {
        return other == this
                || (this == MIXED && (other == MONEY || other == VARIED))
                || (this == PICKED && MIXED.includes(other));
    }

    /** What is known of a value that stands for all those equal to it. */
    Domain merged() {
        return this == MIXED ? PICKED : this;
    }
}
