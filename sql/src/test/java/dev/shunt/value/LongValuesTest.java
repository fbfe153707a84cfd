package dev.shunt.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.expression.builtin.Casts;
import dev.shunt.expression.builtin.Jsons;
import dev.shunt.expression.builtin.SqlArrays;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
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

    @Test
    void numbersThatPrintFarLongerThanTheyAreStoredAreRefusedFirst() {
        List<Object> tiny = Collections.nCopies(1_100, new BigDecimal("1e-16000"));
        var documents = new ArrayValue(Collections.nCopies(1_100, new Jsonb(tiny.getFirst())));

        assertFails(() -> ValueText.format(new Jsonb(tiny)), SqlState.LIMIT_EXCEEDED);
        assertFails(() -> ValueText.format(new Jsonb(Map.of("in", tiny))), SqlState.LIMIT_EXCEEDED);
        assertFails(() -> ValueText.format(new ArrayValue(tiny)), SqlState.LIMIT_EXCEEDED);
        assertFails(() -> ValueText.format(documents), SqlState.LIMIT_EXCEEDED);
        assertThat(ValueText.format(new ArrayValue(tiny.subList(0, 100)))).hasSize(100 * 16_003 + 1);
    }

    @Test
    void elementsThatSwellAreCountedAsTheyAreMade() {
        var tiny = new ArrayValue(Collections.nCopies(500, new BigDecimal("1e-16000")));
        var ones = new ArrayValue(Collections.nCopies(5_000, "1"));

        assertOutgrowsAMegabyte(() -> Casts.cast(tiny, Type.TEXT.array()));
        assertOutgrowsAMegabyte(() -> Casts.cast(ones, new Type(Type.Kind.NUMERIC, 1000, 990).array()));
        assertOutgrowsAMegabyte(
                () -> Casts.cast("{" + "1,".repeat(5_000) + "1}", new Type(Type.Kind.NUMERIC, 1000, 990).array()));
        assertOutgrowsAMegabyte(() -> JsonText.parse("[" + "1e16000,".repeat(500) + "1]"));
        assertOutgrowsAMegabyte(() -> SqlArrays.join(tiny, ",", null));
    }

    private static void assertOutgrowsAMegabyte(Supplier<Object> work) {
        var supervisor = new Supervision.Supervisor() {
            private long reserved;

            @Override
            public void check() {}

            @Override
            public void reserve(long bytes) {
                reserved += bytes;
                if (reserved > 1 << 20) {
                    throw new Supervision.Abort(new SqlException(SqlState.OUT_OF_MEMORY, "too much"));
                }
            }

            @Override
            public void release() {}
        };
        assertFails(() -> Supervision.call(supervisor, work), SqlState.OUT_OF_MEMORY);
    }

    private static void assertFails(Runnable parse, SqlState state) {
        assertThatThrownBy(parse::run)
                .isInstanceOfSatisfying(
                        SqlException.class, error -> assertThat(error.state()).isEqualTo(state));
    }
}
