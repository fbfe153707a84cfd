package dev.shunt.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.expression.builtin.Jsons;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each of these takes well under a second. Quadratic work would take many minutes, and could not be cancelled. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LongValuesTest {
    private static final String DIGITS = "1".repeat(8_000_000);

    @Test
    void aLongNumberIsRefusedWithoutBeingMade() {
        assertFails(() -> NumberText.parseNumeric(DIGITS + "x"), SqlState.INVALID_TEXT_REPRESENTATION);
        assertFails(() -> NumberText.parseNumeric(DIGITS), SqlState.NUMERIC_OUT_OF_RANGE);
        assertFails(() -> NumberText.parseInteger(DIGITS, Type.BIGINT), SqlState.NUMERIC_OUT_OF_RANGE);
        assertFails(() -> NumberText.parseDouble(DIGITS + "e-9000000"), SqlState.NUMERIC_OUT_OF_RANGE);
    }

    @Test
    void leadingZerosDoNotCount() {
        String seven = "0".repeat(1_000_000) + "7";
        assertThat(NumberText.parseInteger(seven, Type.INT)).isEqualTo(7);
        assertThat(NumberText.parseNumeric(seven)).isEqualTo("7");
    }

    @Test
    void repeatedSquaringOverflows() {
        assertThatThrownBy(() -> {
                    var value = new BigDecimal(99);
                    for (int round = 0; round < 28; round++) {
                        value = Numerics.multiply(value, value);
                    }
                })
                .hasMessageContaining("overflows");
    }

    @Test
    void manyKeysAreTakenOutOfALongArray() {
        var json = new Jsonb(Collections.nCopies(1_000_000, "a"));
        assertThat(Jsons.without(json, new ArrayValue(new ArrayList<>(Collections.nCopies(1_000_000, "b"))))
                        .node())
                .isEqualTo(json.node());
    }

    private static void assertFails(Runnable parse, SqlState state) {
        assertThatThrownBy(parse::run)
                .isInstanceOfSatisfying(
                        SqlException.class, error -> assertThat(error.state()).isEqualTo(state));
    }
}
