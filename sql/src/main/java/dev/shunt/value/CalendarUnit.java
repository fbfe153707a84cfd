package dev.shunt.value;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** The units of intervals and of {@code date_trunc}, from short to long. Each counts in one part of an interval. */
public enum CalendarUnit {
    MICROSECOND(0, 0, 1, "us usec usecs useconds microsecon microsecond microseconds"),
    MILLISECOND(0, 0, 1000, "ms msec msecs mseconds millisecon millisecond milliseconds"),
    SECOND(0, 0, Gregorian.MICROS_PER_SECOND, "s sec secs second seconds"),
    MINUTE(0, 0, Gregorian.MICROS_PER_MINUTE, "m min mins minute minutes"),
    HOUR(0, 0, Gregorian.MICROS_PER_HOUR, "h hr hrs hour hours"),
    DAY(0, 1, 0, "d day days"),
    WEEK(0, 7, 0, "w week weeks"),
    MONTH(1, 0, 0, "mon mons month months"),
    QUARTER(3, 0, 0, "qtr quarter"),
    YEAR(12, 0, 0, "y yr yrs year years"),
    DECADE(120, 0, 0, "dec decs decade decades"),
    CENTURY(1200, 0, 0, "c cent century centuries"),
    MILLENNIUM(12_000, 0, 0, "mil mils millennium millennia");

    private static final Map<String, CalendarUnit> BY_NAME = byName();

    private final int months;
    private final int days;
    private final long micros;
    private final String names;

    CalendarUnit(int months, int days, long micros, String names) {
        this.months = months;
        this.days = days;
        this.micros = micros;
        this.names = names;
    }

    public static Optional<CalendarUnit> named(String name) {
        return Optional.ofNullable(BY_NAME.get(name.toLowerCase(Locale.ROOT)));
    }

    public int months() {
        return months;
    }

    public int days() {
        return days;
    }

    public long micros() {
        return micros;
    }

    private static Map<String, CalendarUnit> byName() {
        var units = new HashMap<String, CalendarUnit>();
        for (CalendarUnit unit : values()) {
            List.of(unit.names.split(" ")).forEach(name -> units.put(name, unit));
        }
        return units;
    }
}
