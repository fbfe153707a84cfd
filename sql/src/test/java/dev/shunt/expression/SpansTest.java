package dev.shunt.expression;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.value.Date;
import dev.shunt.value.Timestamp;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SpansTest {
    /** Each list ascends. */
    static Stream<List<Object>> values() {
        return Stream.of(
                List.of(
                        Long.MIN_VALUE,
                        -(1L << 55) - 1,
                        -(1L << 55),
                        -1L,
                        0L,
                        1L,
                        1L << 55,
                        (1L << 55) + 256,
                        Long.MAX_VALUE),
                List.of(
                        Double.NEGATIVE_INFINITY,
                        -1e300,
                        -0.5,
                        -0.0,
                        0.0,
                        1e-300,
                        0.5,
                        1e300,
                        Double.POSITIVE_INFINITY,
                        Double.NaN),
                List.of(
                        new BigDecimal("-1e400"),
                        new BigDecimal("-0.01"),
                        BigDecimal.ZERO,
                        new BigDecimal("0.010"),
                        new BigDecimal("1e400")),
                List.of(
                        new Date(Integer.MIN_VALUE),
                        new Timestamp(-1),
                        new Date(0),
                        new Timestamp(1),
                        new Date(1),
                        new Date(Integer.MAX_VALUE)));
    }

    @ParameterizedTest
    @MethodSource("values")
    void aSpanMeetsThatOfEveryValueInItsRange(List<Object> values) {
        for (int point = 0; point < values.size(); point++) {
            long own = span(values.get(point), values.get(point));
            assertThat(own).isNotNegative();
            for (Object start : withNoBound(values.subList(0, point + 1))) {
                for (Object end : withNoBound(values.subList(point, values.size()))) {
                    assertThat(Spans.meet(own, span(start, end)))
                            .as("%s in %s to %s", values.get(point), start, end)
                            .isTrue();
                }
            }
        }
    }

    @Test
    void itReachesLessThanTwiceAsFar() {
        assertThat(Spans.meet(span(100L, 164L), span(228L, 228L))).isFalse();
        assertThat(Spans.meet(span(100L, 164L), span(99L, 99L))).isFalse();
    }

    @Test
    void storedSpansKeepTheirValues() {
        assertThat(span(5L, 7L)).isEqualTo(0x0500_0000_0000_0005L);
        assertThat(span(new Date(1), null)).isEqualTo(0x7100_0014_1DD7_6000L);
        assertThat(span(0.5, 0.5)).isEqualTo(0x0100_0000_0008_0000L);
    }

    private static List<Object> withNoBound(List<Object> bounds) {
        return Stream.concat(bounds.stream(), Stream.of((Object) null)).toList();
    }

    private static long span(Object start, Object end) {
        return (Long) Spans.evaluate(new Object[] {start, end});
    }
}
