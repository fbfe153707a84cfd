package dev.shunt.value;

import static dev.shunt.testing.BrokenPromise.promised;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.testing.BrokenPromise;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One instant as git, date, C's ctime, a browser, Java and a web server print it. PostgreSQL reads them all. */
class PrintedTimesTest {
    private static final List<String> PRINTED = List.of(
            "Tue Mar 5 09:15:00 2024 +0100",
            "Tue Mar  5 09:15:00 CET 2024",
            "Tue Mar  5 08:15:00 2024",
            "3/5/2024, 8:15:00 AM",
            "Tuesday, March 5, 2024 at 8:15 AM",
            "05/Mar/2024:09:15:00 +0100");

    @Test
    @ExpectedToFail(
            value = "A time is read only after its year, and with a space or a T before it",
            withExceptions = BrokenPromise.class)
    void allAreRead() {
        var refused = new ArrayList<String>();
        for (String text : PRINTED) {
            try {
                assertThat(DateTimeText.format(DateTimeText.parseZoned(text, Zone.UTC), Zone.UTC))
                        .isEqualTo("2024-03-05 08:15:00+00");
            } catch (SqlException error) {
                assertThat(error.state()).isEqualTo(SqlState.INVALID_DATETIME_FORMAT);
                refused.add(text);
            }
        }

        promised(() -> assertThat(refused).isEmpty());
    }
}
