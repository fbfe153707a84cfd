package dev.shunt.rehearsal;

import dev.shunt.expression.Expression;
import dev.shunt.value.Date;
import dev.shunt.value.Interval;
import dev.shunt.value.SqlException;
import dev.shunt.value.Timestamp;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import dev.shunt.value.ZonedTimestamp;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Which values a rehearsal's rows are made of. They are written as text, so that a new type needs nothing here. */
enum ValueMix {
    /** Also zeros, negative numbers, empty text, and values that are equal but look different. */
    AWKWARD(List.of("0", "-1", "", "a", "A", "1.00", "2.0", "-0", "1 mon", "30 days", "24 hours", "1 day")),
    /** Values on which few expressions fail, and that leave SQL no choice of which to show. */
    PLAIN(List.of());

    static final Instant BEFORE_ALL_MOMENTS = Instant.parse("2023-12-30T00:00:00Z");

    private static final List<String> MOMENTS = List.of(
            "2024-01-31 10:30",
            "2024-01-31 23:00",
            "2024-02-01 00:00",
            "2024-02-05 08:15",
            "2023-12-31 12:00",
            "2024-01-31 10:45",
            "2024-04-01 09:00",
            "2024-02-29 18:00");

    /** In microseconds. */
    private static final long HOUR = 3_600_000_000L;

    private final List<String> oddities;

    ValueMix(List<String> oddities) {
        this.oddities = oddities;
    }

    /** Values that are not drawn often, but must be among the rows. */
    List<Object> oddities(Type type) {
        return oddities.stream()
                .flatMap(text -> parse(text, type).stream())
                .distinct()
                .toList();
    }

    boolean allows(Object value) {
        return this == AWKWARD || !(value instanceof Number number && number.doubleValue() <= 0);
    }

    /** The same number gives equal values in all columns of like types, so that joins find matches. */
    static Object numbered(int number, Type type) {
        int day = number / MOMENTS.size();
        return Stream.<Supplier<String>>of(
                        () -> Integer.toString(number + 1),
                        () -> Integer.toString(number % 2),
                        () -> "0.%02d".formatted(number + 1),
                        () -> day == 0
                                ? MOMENTS.get(number)
                                : "2024-%02d-%02d 06:00".formatted(3 + number % MOMENTS.size(), 1 + day % 27),
                        () -> "%02d:30".formatted(number % 24),
                        () -> "%032d".formatted(number),
                        () -> "{%d}".formatted(number + 1),
                        () -> "{}",
                        () -> "0")
                .flatMap(text -> parse(text.get(), type).stream())
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("No value of " + type.sqlName() + " can be made up"));
    }

    /** As {@link #numbered}, but dates do not repeat. */
    static Object serial(int number, Type type) {
        return parse(Integer.toString(number + 1), type)
                .or(() -> parse(LocalDate.of(2025, 1, 1).plusDays(number).toString(), type))
                .orElseGet(() -> numbered(number, type));
    }

    /** For the types whose sums are no wider than they are. */
    static Optional<Object> greatest(Type type) {
        if (type.kind() == Type.Kind.DOUBLE) {
            return Optional.of(Double.MAX_VALUE);
        }
        return type.kind() == Type.Kind.INTERVAL
                ? Optional.of(new Interval(0, Integer.MAX_VALUE, 0))
                : Optional.empty();
    }

    /** The constant and its neighbours, as far as they are values of the type. */
    static List<Object> around(Expression.Constant constant, Type type) {
        Type.Kind kind = constant.type().kind();
        if (kind.number() != type.kind().number()
                || kind.textual() != type.kind().textual()) {
            return List.of();
        }
        Stream<Object> values = switch (constant.value()) {
            case String text -> Stream.of(text.replace("%", ""));
            case Long integer -> Stream.of(integer, integer - 1, integer + 1);
            case BigDecimal number -> Stream.of(number, number.subtract(BigDecimal.ONE), number.add(BigDecimal.ONE));
            case Date(int days) -> Stream.of(new Date(days), new Date(days - 1), new Date(days + 1));
            case Timestamp(long micros) ->
                Stream.of(new Timestamp(micros), new Timestamp(micros - HOUR), new Timestamp(micros + HOUR));
            case ZonedTimestamp(long micros) ->
                Stream.of(
                        new ZonedTimestamp(micros),
                        new ZonedTimestamp(micros - HOUR),
                        new ZonedTimestamp(micros + HOUR));
            case Object other -> Stream.of(other);
        };
        return values.flatMap(value -> parse(ValueText.format(value), type).stream())
                .toList();
    }

    static Optional<Object> parse(String text, Type type) {
        try {
            return Optional.of(ValueText.parse(text, type));
        } catch (SqlException notOfTheType) {
            return Optional.empty();
        }
    }
}
