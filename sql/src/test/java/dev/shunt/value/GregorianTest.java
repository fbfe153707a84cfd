package dev.shunt.value;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import org.junit.jupiter.api.Test;

class GregorianTest {
    @Test
    void agreesWithJavaTimeOverTheWholeRange() {
        for (long days = Gregorian.FIRST_DAY; days <= Gregorian.LAST_DAY; days += Math.abs(days) < 50_000 ? 1 : 997) {
            LocalDate date = LocalDate.ofEpochDay(days);
            assertThat(Gregorian.day(days))
                    .isEqualTo(new Gregorian.Day(date.getYear(), date.getMonthValue(), date.getDayOfMonth()));
            assertThat(Gregorian.days(date.getYear(), date.getMonthValue(), date.getDayOfMonth()))
                    .isEqualTo(days);
            assertThat(Gregorian.weekday(days)).isEqualTo(date.getDayOfWeek().getValue());
            assertThat(Gregorian.monthLength(date.getYear(), date.getMonthValue()))
                    .isEqualTo(date.lengthOfMonth());
        }
    }
}
