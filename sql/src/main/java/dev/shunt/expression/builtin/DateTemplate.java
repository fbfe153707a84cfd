package dev.shunt.expression.builtin;

import dev.shunt.value.Date;
import dev.shunt.value.Gregorian;
import dev.shunt.value.Numerics;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Supervision;
import dev.shunt.value.Timestamp;
import dev.shunt.value.Zone;
import dev.shunt.value.ZonedTimestamp;
import java.time.DayOfWeek;
import java.time.Month;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A pattern of {@code to_date} and {@code to_timestamp}, with the common fields. Any other letter outside quotes is refused. */
public final class DateTemplate {
    private static final Pattern PART = Pattern.compile(
            "\\G(?:\"(?<quoted>[^\"\\\\]*)\"|(?<separator>[^A-Za-z0-9\"\\\\])|T(?![ZHM])|Z"
                    + "|(?<compact>FM|fm)?(?<field>(?i:YYYY|YY|MONTH|MON|MM|DDD|DD|DAY|DY|HH24|HH12|HH|MI|SS(?!S)|MS|US|AM|PM|TZH|TZM)))");
    private static final Pattern NUMBER = Pattern.compile("[+-]?\\d{1,9}");
    private static final Map<String, Integer> WIDTHS = Map.of("YYYY", 4, "DDD", 3, "MS", 3, "US", 6);
    private static final Map<String, List<String>> NAMES = Map.of(
            "MONTH", names(Month.values(), Integer.MAX_VALUE),
            "MON", names(Month.values(), 3),
            "DAY", names(DayOfWeek.values(), Integer.MAX_VALUE),
            "DY", names(DayOfWeek.values(), 3),
            "AM", List.of("AM", "PM"),
            "PM", List.of("AM", "PM"));

    /** A field, or with an empty name one character: a separator, or any other. */
    private record Part(String field, boolean separator, boolean compact) {
        boolean isNumber() {
            return !field.isEmpty() && !NAMES.containsKey(field);
        }
    }

    private final List<Part> parts = new ArrayList<>();

    public DateTemplate(String pattern) {
        DatePattern.reserveParts(pattern);
        Matcher part = PART.matcher(pattern);
        int end = 0;
        while (part.find()) {
            Supervision.check();
            end = part.end();
            if (part.group("field") != null) {
                parts.add(new Part(Texts.upper(part.group("field")), false, part.group("compact") != null));
            } else {
                int count =
                        part.group("quoted") == null ? 1 : part.group("quoted").length();
                parts.addAll(Collections.nCopies(count, new Part("", part.group("separator") != null, false)));
            }
        }
        if (end < pattern.length()) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "to_date and to_timestamp do not support the pattern \"" + pattern.substring(end) + "\"");
        }
    }

    /** Whether the release before may have ignored the zone. */
    public static boolean wasMisread(String pattern) {
        String upper = Texts.upper(pattern);
        return upper.contains("TZM") && !upper.contains("TZH:TZM") && !upper.contains("TZHTZM");
    }

    public Date date(String text) {
        return new Date(Gregorian.daysOf(new Reading(text).local()));
    }

    public ZonedTimestamp instant(String text, Zone usual) {
        var reading = new Reading(text);
        return reading.zone().orElse(usual).toInstant(reading.local());
    }

    private static List<String> names(Enum<?>[] constants, int length) {
        return Stream.of(constants)
                .map(constant -> Texts.left(constant.name(), length))
                .toList();
    }

    /** The fields of one text. Those that it ends before are as in 0001-01-01 00:00 BC. */
    private final class Reading {
        private final String text;
        private final Map<String, Integer> fields = new HashMap<>();
        private int at;

        /** How many more blanks were stepped over than the pattern has. Each stands in for a character of the pattern. */
        private int spare;

        Reading(String text) {
            this.text = text;
            for (int index = 0; index < parts.size() && at < text.length(); index++) {
                Part part = parts.get(index);
                if (part.field.isEmpty()) {
                    if (index == 0) {
                        skipBlanks();
                    }
                    stepOver(part);
                } else {
                    skipBlanks();
                    read(
                            part,
                            !part.compact
                                    && index + 1 < parts.size()
                                    && parts.get(index + 1).isNumber());
                    spare = 0;
                    skipBlanks();
                }
            }
        }

        Timestamp local() {
            int year = field("YYYY");
            int month = Math.max(1, field("MM"));
            int day = Math.max(1, field("DD"));
            int hour = field("HH24");
            boolean twelveHours = fields.containsKey("HH12") || fields.containsKey("AM");
            if (twelveHours) {
                hour += field("HH12");
                if (hour < 1 || hour > 12) {
                    throw invalid("the hour is invalid for the 12-hour clock");
                }
                hour = hour % 12 + 12 * field("AM");
            }
            year = year < 0 ? year + 1 : year;
            if (field("DDD") > 0 && field("DDD") <= 337 + Gregorian.monthLength(year, 2)) {
                // As in PostgreSQL, the day of the year decides a month or a day that is missing or is the first.
                Gregorian.Day counted = Gregorian.day(Gregorian.days(year, 1, 1) + field("DDD") - 1);
                month = month == 1 ? counted.month() : month;
                day = day == 1 ? counted.day() : day;
            }
            int micros = field("MS") * 1000 + field("US");
            if (!Gregorian.exists(year, month, day)
                    || hour > 23
                    || field("MI") > 59
                    || field("SS") > 59
                    || micros > 999_999
                    || field("DDD") > 337 + Gregorian.monthLength(year, 2)
                    || Stream.of("MM", "DD", "DDD", "HH24", "MI", "SS", "MS", "US")
                            .anyMatch(name -> field(name) < 0)) {
                throw new SqlException(
                        SqlState.DATETIME_OUT_OF_RANGE, "date/time field value out of range: \"" + text + "\"");
            }
            return Gregorian.timestamp(
                    Gregorian.days(year, month, day),
                    ((hour * 60L + field("MI")) * 60 + field("SS")) * Gregorian.MICROS_PER_SECOND + micros);
        }

        Optional<Zone> zone() {
            return fields.containsKey("sign") || fields.containsKey("TZM")
                    ? Optional.of(
                            Zone.ofOffset(fields.getOrDefault("sign", 1) * (field("TZH") * 60 + field("TZM")) * 60))
                    : Optional.empty();
        }

        private int field(String name) {
            return fields.getOrDefault(name, 0);
        }

        private void skipBlanks() {
            for (; at < text.length() && Character.isWhitespace(text.charAt(at)); at++) {
                spare++;
            }
        }

        private void stepOver(Part part) {
            boolean takes =
                    part.separator ? at < text.length() && !Character.isLetterOrDigit(text.charAt(at)) : spare <= 0;
            spare -= takes ? 0 : 1;
            at += takes ? 1 : 0;
        }

        /** A number that another follows at once has a fixed width. */
        private void read(Part part, boolean fixedWidth) {
            if (!part.isNumber()) {
                int index = name(part.field);
                switch (part.field) {
                    case "MONTH", "MON" -> set("MM", index + 1);
                    case "AM", "PM" -> set("AM", index);
                    default -> {}
                }
                return;
            }
            if (part.field.equals("TZH")) {
                // A separator before it may have taken the sign.
                boolean signed = at < text.length() && "+-".indexOf(text.charAt(at)) >= 0;
                at += signed ? 1 : 0;
                set("sign", at > 0 && text.charAt(at - 1) == '-' && (signed || spare >= 0) ? -1 : 1);
            }
            int width = WIDTHS.getOrDefault(part.field, 2);
            Matcher digits =
                    NUMBER.matcher(text).region(at, fixedWidth ? Math.min(text.length(), at + width) : text.length());
            if (!digits.lookingAt() || (fixedWidth && digits.end() - at < width)) {
                throw invalid("invalid value for \"" + part.field + "\"");
            }
            int length = digits.end() - at;
            int value = Integer.parseInt(digits.group());
            at = digits.end();
            switch (part.field) {
                case "YY" ->
                    set(
                            "YYYY",
                            length >= 4 || value >= 1000
                                    ? value
                                    : value
                                            + (value < 70 || (value >= 100 && value < 520)
                                                    ? 2000
                                                    : value < 100 ? 1900 : 1000));
                case "MS", "US" -> set(part.field, value * (int) Numerics.powerOfTen(Math.max(0, width - length)));
                case "HH" -> set("HH12", value);
                default -> set(part.field, value);
            }
        }

        private int name(String field) {
            List<String> names = NAMES.get(field);
            for (int index = 0; index < names.size(); index++) {
                if (text.regionMatches(
                        true, at, names.get(index), 0, names.get(index).length())) {
                    at += names.get(index).length();
                    return index;
                }
            }
            throw invalid("invalid value for \"" + field + "\"");
        }

        private void set(String name, int value) {
            if (field(name) != 0 && field(name) != value) {
                throw invalid("conflicting values for \"" + name + "\"");
            }
            fields.put(name, value);
        }

        private SqlException invalid(String problem) {
            return new SqlException(SqlState.INVALID_DATETIME_FORMAT, problem + " in \"" + text + "\"");
        }
    }
}
