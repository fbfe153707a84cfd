package dev.shunt.value;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Puts the fields of a time, as git, a browser or a web server prints it, in the order that {@link DateTimeText} reads. It judges none of them. */
final class PrintedTimes {
    /** The colon is that of a web server's {@code 05/Mar/2024:09:15:00}. */
    private static final Pattern BETWEEN_FIELDS =
            Pattern.compile("[\\s\\h,;@()\\[\\]\"']+|(?<=\\d)_(?=\\d)|(?<=/\\d{4}):|(?<=\\s)t(?=\\d+:)");

    private static final Pattern WITHIN_DATE = Pattern.compile("[-/.]|(?<=\\d)(?=[a-z])|(?<=[a-z])(?=\\d)");
    private static final Pattern NOISE = Pattern.compile("at|on|t|" + DateTimeText.WEEKDAYS);
    private static final Pattern OF_TIME = Pattern.compile("\\d+:\\d.*|[ap]m");

    /** {@code 2024-03-05t14}, {@code 2024-03-05-14:30:00} or {@code 20240305-1430}. The end of {@code 2024-03-05-05:00} may as well be a zone. */
    private static final Pattern JOINED_TIME =
            Pattern.compile("(?:t(?=\\d\\d$)|-(?=\\d\\d:\\d\\d:)|(?<=^\\d{8})-)(\\d\\d):?(\\d\\d)?(:\\d\\d)?$");

    private static final int MOST_FIELDS = 25;

    private PrintedTimes() {}

    /** {@code tue mar 5 09:15:00 cet 2024} becomes {@code mar-5-2024 09:15:00 cet}. */
    static String inUsualOrder(String lowerCase) {
        var date = new ArrayList<String>();
        var time = new ArrayList<String>();
        var zoneAndEra = new ArrayList<String>();
        for (String field : BETWEEN_FIELDS.split(withTimeApart(lowerCase), MOST_FIELDS)) {
            if (field.isEmpty() || NOISE.matcher(field).matches()) {
                continue;
            }
            List<String> parts = List.of(WITHIN_DATE.split(field, MOST_FIELDS));
            if (OF_TIME.matcher(field).matches()) {
                time.add(field);
            } else if (Character.isDigit(field.charAt(0)) || DateTimeText.namesMonth(parts.getFirst())) {
                date.addAll(parts);
            } else {
                zoneAndEra.add(field);
            }
        }
        // In "mar 5 at 143015" that is no year.
        if (date.size() > 1 && date.getLast().length() > 4) {
            return lowerCase;
        }
        return (String.join("-", date) + " " + String.join(" ", time) + " " + String.join(" ", zoneAndEra)).strip();
    }

    private static String withTimeApart(String text) {
        Matcher time = JOINED_TIME.matcher(text);
        return time.find() && text.lastIndexOf(':', time.start()) < 0
                ? time.replaceFirst(time.group(2) == null ? " $1:00" : " $1:$2$3")
                : text;
    }
}
