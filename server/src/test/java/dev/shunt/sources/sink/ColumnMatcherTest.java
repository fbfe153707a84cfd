package dev.shunt.sources.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ColumnMatcherTest {
    @Test
    void anExactNameWinsOverOneThatDiffersInCase() {
        assertThat(match("ab AB c", "AB ab C").fields(List.of(0, 1, 2))).containsExactly("ab", "AB", "C");
        assertThat(match("ab", "Ab ab").field(0)).isEqualTo("ab");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ab    | Ab aB | could come from Ab or aB
            Ab aB | ab    | would both come from ab
            ab AB | ab    | has no AB for column AB
            a b   | a c   | has no b for column b
            """)
    void aChoiceOrALackStopsTheSource(String columns, String fields, String why) {
        assertThatThrownBy(() -> match(columns, fields))
                .isInstanceOf(Halt.class)
                .hasMessageContaining(why);
    }

    private static ColumnMatcher.Match match(String columns, String fields) {
        return new ColumnMatcher("t", List.of(columns.split(" "))).require(List.of(fields.split(" ")), "the origin");
    }
}
