package dev.shunt.value;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A value that stays in its stored bytes must behave as the one that was parsed. */
class JsonbTest {
    private static final String LONG_KEY = "k".repeat(300);

    static List<String> documents() {
        return List.of(
                "null",
                "1.50",
                "\"a\"",
                "false",
                "[]",
                "{}",
                "[\"a\", {\"a\": 1}]",
                "{\"\": 0, \"a\": null, \"b\": [1, {\"a\": 2}, [], null], \"é\": {\"a\": {}}, \"ab\": 1e40, \"%s\": true}"
                        .formatted(LONG_KEY));
    }

    @ParameterizedTest
    @MethodSource("documents")
    void itHasTheSameMembers(String text) {
        Jsonb parsed = JsonText.parse(text);
        for (String key : List.of("", "a", "b", "é", "e", "ab", "abc", LONG_KEY)) {
            assertThat(String.valueOf(stored(parsed).member(key)))
                    .as(key)
                    .isEqualTo(String.valueOf(parsed.member(key)));
            assertThat(stored(parsed).member(key)).as(key).isEqualTo(parsed.member(key));
        }
    }

    @ParameterizedTest
    @MethodSource("documents")
    void itEqualsThatOneAndNoOther(String text) {
        Jsonb parsed = JsonText.parse(text);
        assertThat(stored(parsed)).isEqualTo(parsed).hasSameHashCodeAs(parsed).hasToString(parsed.toString());
        assertThat(documents().stream().filter(other -> JsonText.parse(other).equals(stored(parsed))))
                .containsExactly(text);
    }

    private static Jsonb stored(Jsonb json) {
        return (Jsonb) RowCodec.decode(RowCodec.encode(new Object[] {json}))[0];
    }
}
