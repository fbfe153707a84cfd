package dev.shunt.sources.sink;

import dev.shunt.value.Interval;
import dev.shunt.value.ValueText;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/** Turns counts since 1970, or since midnight, into PostgreSQL's text. So their ranges are judged as for any other write. */
public final class CountedTimes {
    private static final DateTimeFormatter DATE = DateTimeFormatter.ofPattern("yyyy-MM-dd", Locale.ROOT);

    private CountedTimes() {}

    public static String date(long days) {
        LocalDate date = LocalDate.ofEpochDay(days);
        return day(date) + era(date);
    }

    public static String timestamp(long count, ChronoUnit unit) {
        LocalDateTime time = LocalDateTime.ofInstant(Instant.EPOCH.plus(count, unit), ZoneOffset.UTC);
        return day(time.toLocalDate()) + ' ' + time.toLocalTime() + era(time.toLocalDate());
    }

    /** Also for an interval. */
    public static String time(long count, ChronoUnit unit) {
        return ValueText.format(new Interval(0, 0, TimeUnit.MICROSECONDS.convert(Duration.of(count, unit))));
    }

    private static String day(LocalDate date) {
        return DATE.format(date).replace("+", "");
    }

    private static String era(LocalDate date) {
        return date.getYear() < 1 ? " BC" : "";
    }
}
