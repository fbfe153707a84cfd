package dev.shunt.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.testing.Postgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One instant as git, date, C's ctime, a browser, Java and a web server print it. PostgreSQL reads them all. */
class PrintedTimesTest {
    private static final List<String> PRINTED = List.of(
            "Tue Mar 5 09:15:00 2024 +0100",
            "Tue Mar  5 09:15:00 CET 2024",
            "Tue Mar  5 08:15:00 2024",
            "3/5/2024, 8:15:00 AM",
            "Tuesday, March 5, 2024 at 8:15 AM",
            "05/Mar/2024:09:15:00 +0100");

    private static final Type INSTANT = Type.of(Type.Kind.TIMESTAMPTZ);

    @Test
    void allAreRead() {
        assertThat(PRINTED)
                .map(text -> ValueText.format(ValueText.parse(text, INSTANT)))
                .containsOnly("2024-03-05 08:15:00+00");
    }

    @Test
    void eachTypeReadsThemAsPostgresDoes() throws SQLException, IOException {
        try (Connection postgres = Postgres.shared().freshDatabase()) {
            Postgres.execute(postgres, "SET TIME ZONE 'UTC'");
            for (String text : Files.readAllLines(Path.of("sql/src/test/resources/expressions/printed-times.txt"))) {
                assertAgrees(postgres, text, Type.DATE);
                assertAgrees(postgres, text, Type.TIMESTAMP);
                assertAgrees(postgres, text, INSTANT);
                assertAgrees(postgres, "{\"" + text.replace("\"", "") + "\"}", Type.of(Type.Kind.TIMESTAMPTZ_ARRAY));
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"2024-03-05T14, 14:00:00", "2024-03-05-14:30:05, 14:30:05", "20240305-1430, 14:30:00"})
    void aTimeOfDayIsNoZone(String text, String time) {
        assertThat(ValueText.format(ValueText.parse(text, Type.TIMESTAMP))).isEqualTo("2024-03-05 " + time);
    }

    /** PostgreSQL takes the last for an offset of 100 hours. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                ".",
                "Mar 5 09:15:00",
                "Mar 5 at 143015",
                "2024-03-05-05:00",
                "2024-03-05 14",
                "2024-03-05_1430",
                "2024-03-05 9 AM",
                "2024-03-05 09:15:00,123",
                "2024-03-05 09:15 10:15",
                "March 5th, 2024",
                "2024-03-05 09:15:00 +0100 PST",
                "2024-03-05, 2024-03-06",
                "Tue Mar 05 2024 09:15:00 GMT+0100"
            })
    void nothingIsGuessed(String text) {
        assertThatThrownBy(() -> ValueText.parse(text, INSTANT))
                .isInstanceOf(SqlException.class)
                .hasMessage("invalid input syntax for type timestamp with time zone: \"%s\"", text);
    }

    private static void assertAgrees(Connection postgres, String text, Type type) throws SQLException {
        try (PreparedStatement statement = postgres.prepareStatement("SELECT ?::text::" + type.sqlName() + "::text")) {
            statement.setString(1, text);
            try (ResultSet answer = statement.executeQuery()) {
                assertThat(answer.next()).isTrue();
                assertThat(ValueText.format(ValueText.parse(text, type)))
                        .as(text)
                        .isEqualTo(answer.getString(1));
            }
        }
    }
}
