package dev.shunt.expression.builtin;

import static dev.shunt.value.Gregorian.MICROS_PER_HOUR;
import static dev.shunt.value.Gregorian.MICROS_PER_MINUTE;
import static dev.shunt.value.Gregorian.MICROS_PER_SECOND;

import dev.shunt.value.Gregorian;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Supervision;
import dev.shunt.value.Timestamp;
import java.time.DayOfWeek;
import java.time.Month;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A pattern of {@code to_char}, with the common fields. Any other letter outside quotes is refused. */
public final class DatePattern {
    private static final Pattern PART = Pattern.compile(
            "\\G(?:\"(?<quoted>[^\"\\\\]*)\"|(?<plain>[^A-Za-z\"\\\\]+)"
                    + "|(?<compact>FM|fm)?(?:(?<name>MONTH|[Mm]onth|MON|[Mm]on|DAY|[Dd]ay|DY|[Dd]y|[AP]M|[ap]m)"
                    + "|(?<number>(?i:YYYY|YY|IYYY|MM|DDD|DD|D|IDDD|ID|IW|WW|W|Q|HH24|HH12|HH|MI|S{4,5}|SS|MS|US))(?<ordinal>TH|th)?))");
    private static final Pattern TIME_FIELD = Pattern.compile("(?i)HH|MI|SS|MS|US|[AP]M");
    private static final int LONGEST_NAME = 9;
    private static final int ABBREVIATION = 3;
    private static final int LONG_PATTERN = 256;

    /** With the text that it gives. */
    private static final long BYTES_PER_PART = 128;

    private interface Part {
        String format(int days, long time);
    }

    private final List<Part> parts = new ArrayList<>();

    public DatePattern(String pattern) {
        reserveParts(pattern);
        Matcher part = PART.matcher(pattern);
        int end = 0;
        while (part.find()) {
            Supervision.check();
            end = part.end();
            boolean padded = part.group("compact") == null;
            String name = part.group("name");
            if (name != null) {
                parts.add((days, time) -> name(name, padded, days, time));
            } else if (part.group("number") != null) {
                String field = Texts.upper(part.group("number"));
                int width = padded || field.equals("MS") || field.equals("US") ? width(field) : 1;
                String ordinal = part.group("ordinal");
                parts.add((days, time) -> withSuffix(digits(number(field, days, time), width), ordinal));
            } else {
                String text = part.group(part.group("quoted") == null ? "plain" : "quoted");
                parts.add((_, _) -> text);
            }
        }
        if (end < pattern.length()) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "to_char does not support the pattern \"" + pattern.substring(end) + "\"");
        }
    }

    /** Each character of a pattern can become a part of its own. */
    static void reserveParts(String pattern) {
        if (pattern.length() >= LONG_PATTERN) {
            Supervision.reserve(BYTES_PER_PART * pattern.length());
        }
    }

    /** False only if the pattern gives the same text for all moments of a day. */
    public static boolean mayShowTime(String pattern) {
        return TIME_FIELD.matcher(pattern).find();
    }

    /** An empty pattern gives NULL. */
    public String format(Timestamp timestamp) {
        var out = new StringBuilder();
        for (Part part : parts) {
            out.append(part.format(Gregorian.daysOf(timestamp), Gregorian.timeOf(timestamp)));
        }
        return parts.isEmpty() ? null : out.toString();
    }

    /** The name takes the case in which the field is written. */
    private static String name(String field, boolean padded, int days, long time) {
        String upper = Texts.upper(field);
        String whole = upper.startsWith("M")
                ? Month.of(Gregorian.day(days).month()).name()
                : DayOfWeek.of(Gregorian.weekday(days)).name();
        String name = switch (upper) {
            case "MONTH", "DAY" -> padded ? Texts.padEnd(whole, LONGEST_NAME, " ") : whole;
            case "MON", "DY" -> whole.substring(0, ABBREVIATION);
            default -> time < 12 * MICROS_PER_HOUR ? "AM" : "PM";
        };
        return field.equals(upper)
                ? name
                : field.equals(Texts.lower(field)) ? Texts.lower(name) : Texts.capitalize(name);
    }

    private static long number(String field, int days, long time) {
        Gregorian.Day day = Gregorian.day(days);
        return switch (field) {
            case "YYYY" -> inEra(day.year());
            case "YY" -> inEra(day.year()) % 100;
            case "IYYY" -> inEra(DateTimes.isoYear(days));
            case "Q" -> (day.month() + 2) / 3;
            case "MM" -> day.month();
            case "IW" -> DateTimes.isoWeek(days);
            case "WW" -> (DateTimes.dayOfYear(days) + 6) / 7;
            case "W" -> (day.day() + 6) / 7;
            case "DDD" -> DateTimes.dayOfYear(days);
            case "IDDD" -> (DateTimes.isoWeek(days) - 1) * 7L + Gregorian.weekday(days);
            case "DD" -> day.day();
            case "D" -> Gregorian.weekday(days) % 7 + 1;
            case "ID" -> Gregorian.weekday(days);
            case "HH24" -> time / MICROS_PER_HOUR;
            case "HH12", "HH" -> (time / MICROS_PER_HOUR + 11) % 12 + 1;
            case "MI" -> time / MICROS_PER_MINUTE % 60;
            case "SS" -> time / MICROS_PER_SECOND % 60;
            case "MS" -> time % MICROS_PER_SECOND / 1000;
            case "US" -> time % MICROS_PER_SECOND;
            default -> time / MICROS_PER_SECOND;
        };
    }

    private static int width(String field) {
        return switch (field) {
            case "D", "ID", "Q", "W", "SSSS", "SSSSS" -> 1;
            case "DDD", "IDDD", "MS" -> 3;
            case "YYYY", "IYYY" -> 4;
            case "US" -> 6;
            default -> 2;
        };
    }

    private static int inEra(int year) {
        return year > 0 ? year : 1 - year;
    }

    private static String digits(long value, int width) {
        String digits = Long.toString(value);
        return digits.length() >= width ? digits : "0".repeat(width - digits.length()) + digits;
    }

    /** As in 1st and 12TH. {@code ordinal} gives the case, or is null for no suffix. */
    private static String withSuffix(String digits, String ordinal) {
        if (ordinal == null) {
            return digits;
        }
        boolean teen = digits.length() > 1 && digits.charAt(digits.length() - 2) == '1';
        String suffix = switch (teen ? '0' : digits.charAt(digits.length() - 1)) {
            case '1' -> "st";
            case '2' -> "nd";
            case '3' -> "rd";
            default -> "th";
        };
        return digits + (ordinal.equals("TH") ? Texts.upper(suffix) : suffix);
    }
}
