package dev.shunt.value;

import static dev.shunt.value.Gregorian.MICROS_PER_HOUR;
import static dev.shunt.value.Gregorian.MICROS_PER_MINUTE;
import static dev.shunt.value.Gregorian.MICROS_PER_SECOND;

import java.time.Month;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads and prints dates, times and timestamps. It prints ISO, and reads ISO, month/day/year and the forms with a month's name, also as {@link PrintedTimes}.
 * A type without a zone ignores one, as in PostgreSQL; JDBC always sends it.
 */
final class DateTimeText {
    private static final String TIME = "(?<hour>\\d{1,2}):(?<minute>\\d{1,2})"
            + "(?::(?<second>\\d{1,2})(?<fraction>\\.\\d*)?)?(?:\\s*(?<half>am|pm)(?![a-z]))?";
    private static final String ZONE =
            "(?:\\s*(?:(?<sign>[+-])(?<hours>\\d{1,2}?)(?::?(?<minutes>\\d{2}))?(?::(?<seconds>\\d{2}))?"
                    + "|(?<zone>(?!bc|ad\\b)[a-z][a-z0-9_/:+-]*)))?";
    private static final String TIME_AND_ZONE =
            "(?:(?:t|\\s+)" + TIME + ")?(?<era>\\s+(?:bc|ad)(?![a-z]))?" + ZONE + "(?<lateEra>\\s+(?:bc|ad))?";
    private static final Pattern TIME_ALONE = Pattern.compile("(?:\\d{4}-\\d\\d-\\d\\d\\s+)?" + TIME + ZONE);
    static final String WEEKDAYS =
            "(?:sun|mon|fri)(?:day)?|tue(?:s|sday)?|wed(?:s|nesday)?|thu(?:r|rs|rsday)?|sat(?:urday)?";
    private static final Pattern WEEKDAY = Pattern.compile("^(?:" + WEEKDAYS + ")[\\s,]+");

    /** A time without colons, as in 103000 or 1030. */
    private static final String COMPACT_TIME = "(\\d\\d)(\\d\\d)(?:(\\d\\d)|(?!\\.))(?![\\d:])";

    private static final Pattern COMPACT_ALONE = Pattern.compile("^()" + COMPACT_TIME + "(?!-\\d\\d-)");
    private static final Pattern COMPACT_AFTER_DATE =
            Pattern.compile("^((?:\\d{8}|\\d{6}|\\d{4}-\\d\\d-\\d\\d)(?:t|\\s+))" + COMPACT_TIME);
    private static final Pattern TIME_AFTER_T = Pattern.compile("a?t\\d");
    private static final int MOST_OFFSET_HOURS = 15;
    private static final List<Pattern> FORMS = List.of(
            form("(?<year>\\d{3,9})[-/.](?<month>\\d{1,2}|[a-z]{3,9})[-/.](?<day>\\d{1,2})"),
            form("(?<year>\\d{4}|\\d{2})(?<month>\\d{2})(?<day>\\d{2})"),
            form("(?<month>\\d{1,2})[-/.](?<day>\\d{1,2})[-/.](?<year>\\d{1,9})"),
            form("(?<month>[a-z]{3,9})[ -]+(?<day>\\d{1,2})[ ,-]+(?<year>\\d{1,9})"),
            form("(?<day>\\d{1,2})[ -]+(?<month>[a-z]{3,9})[ ,-]+(?<year>\\d{1,9})"));
    private static final long NOT_PLAIN = NumberText.NOT_PLAIN;
    private static final int DATE_LENGTH = "2000-01-01".length();
    private static final int SECONDS_END = "2000-01-01 00:00:00".length();
    private static final int FRACTION_DIGITS = 6;
    /** Not many more fit in the microseconds of a long. */
    private static final int DAYS_BESIDE_RANGE = 8;

    private record Moment(long days, long micros, Optional<Zone> zone) {}

    private DateTimeText() {}

    static Date parseDate(String text) {
        long days = plainDate(text);
        return Gregorian.date(days == NOT_PLAIN ? parse(text, "date").days() : days);
    }

    static Timestamp parseTimestamp(String text) {
        long micros = plainTimestamp(text);
        if (micros != NOT_PLAIN) {
            return new Timestamp(micros);
        }
        Moment moment = parse(text, "timestamp");
        return Gregorian.timestamp(moment.days(), moment.micros());
    }

    /** The days of a date in ISO's form, or else {@link NumberText#NOT_PLAIN}. */
    static long plainDate(CharSequence text) {
        return text.length() == DATE_LENGTH ? plainDays(text) : NOT_PLAIN;
    }

    /** The same for the microseconds of a timestamp. */
    static long plainTimestamp(CharSequence text) {
        long time = plainTime(text);
        long days = time == NOT_PLAIN ? NOT_PLAIN : plainDays(text);
        return days == NOT_PLAIN ? NOT_PLAIN : days * Gregorian.MICROS_PER_DAY + time;
    }

    /** {@code usual} is the zone of a text that names none. */
    static ZonedTimestamp parseZoned(String text, Zone usual) {
        int end = endOfTime(text);
        if (plainTime(text) != NOT_PLAIN && plainDays(text) != NOT_PLAIN) {
            Timestamp local = parseTimestamp(text);
            if (end == text.length()) {
                return usual.toInstant(local);
            }
            int hours = Integer.parseInt(text, end, text.length(), 10);
            if (Math.abs(hours) <= MOST_OFFSET_HOURS) {
                return new ZonedTimestamp(local.micros() - hours * MICROS_PER_HOUR);
            }
        }
        Moment moment = parse(text, "timestamp with time zone");
        return moment.zone().orElse(usual).toInstant(Gregorian.timestamp(moment.days(), moment.micros()));
    }

    /** Empty unless it is within a few days of either end of its type's range. */
    static Optional<Object> parseBesideRange(String text, Type type, Zone usual) {
        Moment moment = parse(text, type.sqlName());
        if (Math.min(Math.abs(moment.days() - Gregorian.FIRST_DAY), Math.abs(moment.days() - Gregorian.LAST_DAY))
                > DAYS_BESIDE_RANGE) {
            return Optional.empty();
        }
        var local = new Timestamp(moment.days() * Gregorian.MICROS_PER_DAY + moment.micros());
        return Optional.of(
                switch (type.kind()) {
                    case DATE -> new Date((int) moment.days());
                    case TIMESTAMPTZ -> moment.zone().orElse(usual).toInstant(local);
                    default -> local;
                });
    }

    static Time parseTime(String text) {
        return new Time(time(timeFields(text), text));
    }

    /** A zone whose offset depends on the day is refused. */
    static Time parseTimeIntoUtc(String text) {
        Matcher fields = timeFields(text);
        long micros = time(fields, text);
        Optional<Zone> zone = zone(fields, text);
        if (zone.isEmpty()) {
            return new Time(micros);
        }
        if (!zone.get().isFixed()) {
            throw ValueText.invalid(SqlState.INVALID_DATETIME_FORMAT, "time with time zone", text);
        }
        int offset = zone.get().offsetAt(new ZonedTimestamp(0));
        return new Time(Math.floorMod(micros - offset * MICROS_PER_SECOND, Gregorian.MICROS_PER_DAY));
    }

    private static Matcher timeFields(String text) {
        Matcher fields =
                TIME_ALONE.matcher(withColons(COMPACT_ALONE, text.trim().toLowerCase(Locale.ROOT)));
        if (!fields.matches() || !knowsZone(fields)) {
            throw ValueText.invalid(SqlState.INVALID_DATETIME_FORMAT, "time", text);
        }
        return fields;
    }

    static String format(Date date) {
        Gregorian.Day day = Gregorian.day(date.days());
        return withEra(appendDay(new StringBuilder(), day), day);
    }

    static String format(ZonedTimestamp instant, Zone zone) {
        return format(zone.toLocal(instant), offset(zone.offsetAt(instant)));
    }

    static String format(Timestamp timestamp) {
        return format(timestamp, "");
    }

    /** Such as +00 or -03:30. */
    static String offset(int seconds) {
        var out = new StringBuilder(seconds < 0 ? "-" : "+");
        appendTime(out, seconds * MICROS_PER_SECOND);
        return out.substring(0, out.length() - ":00".length() * (seconds % 60 != 0 ? 0 : seconds % 3600 != 0 ? 1 : 2));
    }

    private static String format(Timestamp timestamp, String offset) {
        Gregorian.Day day = Gregorian.day(Gregorian.daysOf(timestamp));
        StringBuilder out = appendDay(new StringBuilder(32), day).append(' ');
        appendTime(out, Gregorian.timeOf(timestamp));
        return withEra(out.append(offset), day);
    }

    /** Appends hours, minutes and seconds, without a sign. */
    static void appendTime(StringBuilder out, long micros) {
        pad(out, Math.abs(micros / MICROS_PER_HOUR), 2).append(':');
        pad(out, Math.abs(micros / MICROS_PER_MINUTE % 60), 2).append(':');
        pad(out, Math.abs(micros / MICROS_PER_SECOND % 60), 2);
        long fraction = Math.abs(micros % MICROS_PER_SECOND);
        if (fraction != 0) {
            int digits = FRACTION_DIGITS;
            for (; fraction % 10 == 0; fraction /= 10) {
                digits--;
            }
            pad(out.append('.'), fraction, digits);
        }
    }

    /** Takes the point and the digits after it, or null. */
    static long fractionMicros(String fraction) {
        return fraction == null ? 0 : (long) Math.rint(Double.parseDouble("0" + fraction) * MICROS_PER_SECOND);
    }

    private static StringBuilder appendDay(StringBuilder out, Gregorian.Day day) {
        pad(out, day.year() > 0 ? day.year() : 1 - day.year(), 4).append('-');
        pad(out, day.month(), 2).append('-');
        return pad(out, day.day(), 2);
    }

    private static String withEra(StringBuilder out, Gregorian.Day day) {
        return (day.year() > 0 ? out : out.append(" BC")).toString();
    }

    private static StringBuilder pad(StringBuilder out, long value, int width) {
        for (int digits = width - 1; digits > 0 && value < Numerics.powerOfTen(digits); digits--) {
            out.append('0');
        }
        return out.append(value);
    }

    private static long plainDays(CharSequence text) {
        int year = digits(text, 0, 4);
        int month = digits(text, 5, 7);
        int day = digits(text, 8, 10);
        boolean plain =
                year > 0 && text.charAt(4) == '-' && text.charAt(7) == '-' && Gregorian.exists(year, month, day);
        return plain ? Gregorian.days(year, month, day) : NOT_PLAIN;
    }

    private static long plainTime(CharSequence text) {
        int end = endOfTime(text);
        int decimals = end - SECONDS_END - 1;
        if (decimals < -1 || decimals > FRACTION_DIGITS || (decimals >= 0 && text.charAt(SECONDS_END) != '.')) {
            return NOT_PLAIN;
        }
        int hour = digits(text, 11, 13);
        int minute = digits(text, 14, 16);
        int second = digits(text, 17, 19);
        int fraction = digits(text, SECONDS_END + 1, end);
        char separator = text.charAt(DATE_LENGTH);
        boolean punctuated = (separator == ' ' || separator == 'T') && text.charAt(13) == ':' && text.charAt(16) == ':';
        if (!punctuated || (hour | minute | second | fraction) < 0 || hour > 23 || minute > 59 || second > 59) {
            return NOT_PLAIN;
        }
        return ((hour * 60L + minute) * 60 + second) * MICROS_PER_SECOND
                + fraction * Numerics.powerOfTen(FRACTION_DIGITS - decimals);
    }

    /** Leaves out a zone of whole hours, which is what JDBC mostly appends. */
    private static int endOfTime(CharSequence text) {
        int sign = text.length() - "+00".length();
        boolean zoned = sign >= SECONDS_END && (text.charAt(sign) == '+' || text.charAt(sign) == '-');
        return zoned && digits(text, sign + 1, text.length()) >= 0 ? sign : text.length();
    }

    /** Negative if there is anything but digits. */
    private static int digits(CharSequence text, int start, int end) {
        int value = 0;
        for (int i = start; i < end; i++) {
            int digit = text.charAt(i) - '0';
            if (digit < 0 || digit > 9) {
                return -1;
            }
            value = 10 * value + digit;
        }
        return value;
    }

    private static Pattern form(String date) {
        return Pattern.compile(date + TIME_AND_ZONE);
    }

    private static Moment parse(String text, String typeName) {
        String lower = text.trim().toLowerCase(Locale.ROOT);
        return read(withColons(COMPACT_AFTER_DATE, WEEKDAY.matcher(lower).replaceFirst("")), text)
                .or(() -> read(PrintedTimes.inUsualOrder(lower), text))
                .orElseGet(() -> named(lower, text, typeName));
    }

    private static Optional<Moment> read(String usual, String text) {
        for (Pattern form : FORMS) {
            Matcher fields = form.matcher(usual);
            if (fields.matches()
                    && month(fields.group("month")) >= 0
                    && knowsZone(fields)
                    && !takesTimeForZone(fields, usual)) {
                return Optional.of(new Moment(days(fields, text), time(fields, text), zone(fields, text)));
            }
        }
        return Optional.empty();
    }

    /** The ends of {@code 2024-03-05T14} and {@code 20240305-1430} have the forms of zones. */
    private static boolean takesTimeForZone(Matcher fields, String usual) {
        return TIME_AFTER_T
                        .matcher(Objects.requireNonNullElse(fields.group("zone"), ""))
                        .lookingAt()
                || (fields.group("hour") == null
                        && "-".equals(fields.group("sign"))
                        && Character.isDigit(usual.charAt(fields.start("sign") - 1)));
    }

    private static Moment named(String lower, String text, String typeName) {
        return switch (lower) {
            case "epoch" -> new Moment(0, 0, Optional.of(Zone.UTC));
            case "infinity", "-infinity", "now", "today", "tomorrow", "yesterday" ->
                throw new SqlException(
                        SqlState.FEATURE_NOT_SUPPORTED, "the " + typeName + " \"" + lower + "\" is not supported");
            default -> throw ValueText.invalid(SqlState.INVALID_DATETIME_FORMAT, typeName, text);
        };
    }

    private static String withColons(Pattern compact, String text) {
        return compact.matcher(text).replaceFirst(time -> time.group(4) == null ? "$1$2:$3" : "$1$2:$3:$4");
    }

    private static boolean knowsZone(Matcher fields) {
        return fields.group("zone") == null || Zone.find(fields.group("zone")).isPresent();
    }

    private static Optional<Zone> zone(Matcher fields, String text) {
        if (fields.group("sign") == null) {
            return Optional.ofNullable(fields.group("zone")).map(Zone::named);
        }
        if (number(fields, "hours") > MOST_OFFSET_HOURS
                || number(fields, "minutes") > 59
                || number(fields, "seconds") > 59) {
            throw new SqlException(
                    SqlState.INVALID_TIME_ZONE_OFFSET, "time zone displacement out of range: \"" + text + "\"");
        }
        int seconds = (number(fields, "hours") * 60 + number(fields, "minutes")) * 60 + number(fields, "seconds");
        return Optional.of(Zone.ofOffset(fields.group("sign").equals("-") ? -seconds : seconds));
    }

    private static long days(Matcher fields, String text) {
        int written = number(fields, "year");
        boolean beforeChrist = (fields.group("era") + fields.group("lateEra")).contains("bc");
        boolean abbreviated = !beforeChrist && fields.group("year").length() <= 2;
        int year = abbreviated ? written + (written < 70 ? 2000 : 1900) : beforeChrist ? 1 - written : written;
        int month = month(fields.group("month"));
        int day = number(fields, "day");
        if ((written == 0 && !abbreviated) || !Gregorian.exists(year, month, day)) {
            throw fieldOutOfRange(text);
        }
        return Gregorian.days(year, month, day);
    }

    private static long time(Matcher fields, String text) {
        int hour = number(fields, "hour");
        int minute = number(fields, "minute");
        int second = number(fields, "second");
        String half = fields.group("half");
        int hourOfDay = half == null ? hour : hour % 12 + (half.equals("pm") ? 12 : 0);
        long micros = ((hourOfDay * 60L + minute) * 60 + second) * MICROS_PER_SECOND
                + fractionMicros(fields.group("fraction"));
        if (minute > 59 || second > 60 || micros > Gregorian.MICROS_PER_DAY || (half != null && hour > 12)) {
            throw fieldOutOfRange(text);
        }
        return micros;
    }

    static boolean namesMonth(String word) {
        return !word.isEmpty() && Character.isLetter(word.charAt(0)) && month(word) > 0;
    }

    /** Negative for a word that names no month. */
    private static int month(String field) {
        if (Character.isDigit(field.charAt(0))) {
            return Integer.parseInt(field);
        }
        for (Month month : Month.values()) {
            String name = month.name().toLowerCase(Locale.ROOT);
            if (name.equals(field) || (name.startsWith(field) && (field.length() == 3 || field.equals("sept")))) {
                return month.getValue();
            }
        }
        return -1;
    }

    private static int number(Matcher fields, String name) {
        return fields.group(name) == null ? 0 : Integer.parseInt(fields.group(name));
    }

    private static SqlException fieldOutOfRange(String text) {
        return new SqlException(SqlState.DATETIME_OUT_OF_RANGE, "date/time field value out of range: \"" + text + "\"");
    }
}
