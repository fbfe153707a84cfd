package dev.shunt.pgwire.format;

import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Timestamp;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Shunt has no TIMESTAMPTZ, so a parameter of that type becomes the local time in the connection's time zone. */
final class ZonedTimes {
    private static final Pattern WITH_OFFSET = Pattern.compile("(.*:[\\d.]+) ?(Z|[+-]\\d\\d[:\\d]*)");
    private static final Pattern POSIX_ZONE = Pattern.compile("(?:GMT|UTC)([+-].+)");

    private ZonedTimes() {}

    static Timestamp parse(String text, String timeZone) {
        Matcher parts = WITH_OFFSET.matcher(text);
        if (!parts.matches()) {
            return (Timestamp) ValueText.parse(text, Type.TIMESTAMP);
        }
        var local = (Timestamp) ValueText.parse(parts.group(1), Type.TIMESTAMP);
        try {
            return fromUtc(plusSeconds(local, -ZoneOffset.of(parts.group(2)).getTotalSeconds()), timeZone);
        } catch (DateTimeException _) {
            throw new SqlException(SqlState.INVALID_DATETIME_FORMAT, "invalid time zone offset in \"" + text + '"');
        }
    }

    static Timestamp fromUtc(Timestamp utc, String timeZone) {
        try {
            // PostgreSQL reads GMT+2 as POSIX does: two hours west.
            Matcher posix = POSIX_ZONE.matcher(timeZone);
            int seconds = posix.matches()
                    ? -ZoneOffset.of(posix.group(1)).getTotalSeconds()
                    : ZoneId.of(timeZone)
                            .getRules()
                            .getOffset(Instant.ofEpochMilli(Math.floorDiv(utc.micros(), 1000)))
                            .getTotalSeconds();
            return plusSeconds(utc, seconds);
        } catch (DateTimeException _) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "time zone \"" + timeZone + "\" not recognized");
        }
    }

    private static Timestamp plusSeconds(Timestamp time, int seconds) {
        return new Timestamp(time.micros() + TimeUnit.SECONDS.toMicros(seconds));
    }
}
