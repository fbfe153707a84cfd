package dev.shunt.value;

import java.math.BigDecimal;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads intervals in PostgreSQL's, SQL's and ISO 8601's forms, and prints them in PostgreSQL's. */
final class IntervalText {
    private static final String NUMBER = "(?:\\d+\\.?\\d*|\\.\\d+)";
    private static final Pattern FIELD = Pattern.compile("\\G[\\s,@]*(?<sign>[+-]?)\\s*(?:"
            + "(?<hours>\\d+):(?<minutes>\\d+)(?::(?<seconds>\\d+))?(?<fraction>\\.\\d*)?"
            + "|(?<years>\\d+)-(?<months>\\d++)(?!-)"
            + "|(?<amount>" + NUMBER + ")(?:\\s*(?<unit>[a-z]+)|(?<beforeTime>(?=\\s+[+-]?\\d+:))|$))");
    private static final Pattern ISO = Pattern.compile(
            "P(?=.)(?:(#)Y)?(?:(#)M)?(?:(#)W)?(?:(#)D)?(?:T(?:(#)H)?(?:(#)M)?(?:(#)S)?)?".replace("#", "-?" + NUMBER));
    private static final List<CalendarUnit> ISO_UNITS = List.of(
            CalendarUnit.YEAR,
            CalendarUnit.MONTH,
            CalendarUnit.WEEK,
            CalendarUnit.DAY,
            CalendarUnit.HOUR,
            CalendarUnit.MINUTE,
            CalendarUnit.SECOND);
    /** Apart from spaces. PostgreSQL takes about a quarter as many. Reading a number takes time quadratic in its length. */
    private static final int MOST_CHARACTERS = 1024;

    private static final String AGO = " ago";

    private final String text;
    private final Set<CalendarUnit> seen = EnumSet.noneOf(CalendarUnit.class);
    private long months;
    private long days;
    private long micros;

    private IntervalText(String text) {
        this.text = text;
    }

    static Interval parse(String text) {
        if (text.chars().filter(character -> character > ' ').count() > MOST_CHARACTERS) {
            throw new SqlException(
                    SqlState.INVALID_DATETIME_FORMAT,
                    "invalid input syntax for type interval: it has over " + MOST_CHARACTERS + " characters");
        }
        try {
            return new IntervalText(text).read();
        } catch (ArithmeticException overflow) {
            throw fieldOverflow(text);
        }
    }

    static String format(Interval interval) {
        var out = new StringBuilder();
        long[] amounts = {interval.months() / 12, interval.months() % 12, interval.days()};
        String[] units = {" year", " mon", " day"};
        boolean afterNegative = false;
        for (int i = 0; i < amounts.length; i++) {
            if (amounts[i] != 0) {
                out.append(out.isEmpty() ? "" : " ").append(afterNegative && amounts[i] > 0 ? "+" : "");
                out.append(amounts[i]).append(units[i]).append(amounts[i] == 1 ? "" : "s");
                afterNegative = amounts[i] < 0;
            }
        }
        if (interval.micros() != 0 || out.isEmpty()) {
            out.append(out.isEmpty() ? "" : " ").append(interval.micros() < 0 ? "-" : afterNegative ? "+" : "");
            DateTimeText.appendTime(out, interval.micros());
        }
        return out.toString();
    }

    private Interval read() {
        Matcher iso = ISO.matcher(text);
        String lower = text.trim().toLowerCase(Locale.ROOT);
        boolean ago = lower.endsWith(AGO);
        if (iso.matches()) {
            for (int i = 0; i < ISO_UNITS.size(); i++) {
                if (iso.group(i + 1) != null) {
                    add(iso.group(i + 1), ISO_UNITS.get(i));
                }
            }
        } else {
            readFields(ago ? lower.substring(0, lower.length() - AGO.length()).trim() : lower);
        }
        int sign = ago ? -1 : 1;
        return new Interval(
                Math.toIntExact(sign * months), Math.toIntExact(sign * days), Math.multiplyExact(micros, sign));
    }

    private void readFields(String fields) {
        Matcher field = FIELD.matcher(fields);
        int end = 0;
        while (field.find()) {
            end = field.end();
            String sign = field.group("sign");
            if (field.group("hours") != null) {
                addTime(field, sign);
            } else if (field.group("years") != null) {
                add(sign + field.group("years"), CalendarUnit.YEAR);
                add(sign + atMost(field.group("months"), 11), CalendarUnit.MONTH);
            } else if (field.group("unit") != null) {
                var unit = CalendarUnit.named(field.group("unit")).filter(named -> named != CalendarUnit.QUARTER);
                add(sign + field.group("amount"), unit.orElseThrow(this::invalid));
            } else {
                add(
                        sign + field.group("amount"),
                        field.group("beforeTime") == null ? CalendarUnit.SECOND : CalendarUnit.DAY);
            }
        }
        if (end == 0 || end < fields.length()) {
            throw invalid();
        }
    }

    private void addTime(Matcher field, String sign) {
        String fraction = field.group("fraction") == null ? "" : field.group("fraction");
        // Two fields are hours and minutes, unless the second has a fraction.
        boolean noHours = field.group("seconds") == null && !fraction.isEmpty();
        String seconds = noHours ? field.group("minutes") : field.group("seconds");
        add(noHours ? "0" : sign + field.group("hours"), CalendarUnit.HOUR);
        add(sign + atMost(field.group(noHours ? "hours" : "minutes"), 59), CalendarUnit.MINUTE);
        add(sign + (seconds == null ? "0" : atMost(seconds, 60)) + fraction, CalendarUnit.SECOND);
    }

    /** A fraction spills into the next smaller part, except that a fraction of a year gives whole months. */
    private void add(String number, CalendarUnit unit) {
        if (!seen.add(unit)) {
            throw invalid();
        }
        var amount = new BigDecimal(number);
        long whole = amount.toBigInteger().longValueExact();
        double fraction = amount.remainder(BigDecimal.ONE).doubleValue();
        months = Math.addExact(months, Math.multiplyExact(whole, unit.months()));
        days = Math.addExact(days, Math.multiplyExact(whole, unit.days()));
        micros = Math.addExact(micros, Math.multiplyExact(whole, unit.micros()));
        if (unit.months() > 1) {
            months += (long) Math.rint(fraction * unit.months());
        } else if (unit.micros() > 0) {
            addMicros(fraction * unit.micros());
        } else {
            double spilled = fraction * (unit.months() * Interval.DAYS_PER_MONTH + unit.days());
            days += (long) spilled;
            addMicros(spilled % 1 * Gregorian.MICROS_PER_DAY);
        }
    }

    private void addMicros(double amount) {
        micros = Math.addExact(micros, (long) amount + (long) Math.rint(amount % 1));
    }

    private String atMost(String digits, int limit) {
        if (Double.parseDouble(digits) > limit) {
            throw fieldOverflow(text);
        }
        return digits;
    }

    private SqlException invalid() {
        return ValueText.invalid(SqlState.INVALID_DATETIME_FORMAT, "interval", text);
    }

    private static SqlException fieldOverflow(String text) {
        return new SqlException(
                SqlState.INTERVAL_FIELD_OVERFLOW, "interval field value out of range: \"" + text + "\"");
    }
}
