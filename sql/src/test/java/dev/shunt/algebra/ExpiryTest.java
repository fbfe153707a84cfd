package dev.shunt.algebra;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.expression.Clock;
import dev.shunt.value.Interval;
import dev.shunt.value.Timestamp;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import dev.shunt.value.Zone;
import dev.shunt.value.ZonedTimestamp;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExpiryTest {
    private static final long MINUTE = 60_000_000;

    @ParameterizedTest
    @CsvSource({
        "America/New_York,2027-11-07T06:00:00Z",
        "America/New_York,2027-03-14T07:00:00Z",
        "Australia/Lord_Howe,2027-04-03T15:00:00Z",
        "America/Santiago,2027-04-04T03:00:00Z",
        "America/Nuuk,2027-03-28T01:00:00Z",
        "Asia/Kolkata,2027-03-28T01:00:00Z"
    })
    void theCutoffIsTheFirstLocalTimeThatIsNotDue(String zone, Instant change) {
        Expiry expiry = keeping("10 minutes", zone);
        for (int minutes = -150; minutes <= 150; minutes += 5) {
            Instant now = change.plus(Duration.ofMinutes(minutes));
            long due = ((ZonedTimestamp) Clock.constant(now).value()).micros() - 10 * MINUTE;
            long firstKept = LongStream.iterate(due - 24 * 60 * MINUTE, local -> local + MINUTE)
                    .filter(local ->
                            Zone.named(zone).toInstant(new Timestamp(local)).micros() >= due)
                    .findFirst()
                    .orElseThrow();

            assertThat(expiry.cutoffAt(now, Type.TIMESTAMP)).as("at %s", now).isEqualTo(firstKept);
            assertThat(expiry.cutoffAt(now, Type.DATE)).isEqualTo(firstKept - firstKept % (24 * 60 * MINUTE));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "Europe/Paris,24 hours,1 day,true",
        "Europe/Paris,1 day,24 hours,true",
        "Europe/Paris,1 day,25 hours,false",
        "Europe/Paris,23 hours,1 day,false",
        "Europe/Paris,1 month,31 days,false",
        "Europe/Paris,1 day 1 minute,1 day 2 minutes,false",
        "Asia/Tokyo,24 hours,1 day,false"
    })
    void aDayMayHaveAnHourMoreOrLess(String zone, String before, String after, boolean mayBeShorter) {
        assertThat(keeping(after, zone).mayBeShorterThan(keeping(before, zone))).isEqualTo(mayBeShorter);
    }

    private static Expiry keeping(String period, String zone) {
        return new Expiry(0, (Interval) ValueText.parse(period, Type.INTERVAL), zone, List.of());
    }
}
