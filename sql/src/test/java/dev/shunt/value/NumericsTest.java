package dev.shunt.value;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Random;
import org.junit.jupiter.api.Test;

class NumericsTest {
    @Test
    void roundsTwiceWhereThatShows() {
        // The quotient is just under a half, but is a half at the twenty decimals that division keeps.
        var dividend = new BigDecimal("4999999999999999999999");
        var divisor = new BigDecimal("9999999999999999999999");
        assertThat(Numerics.divideAndRound(dividend, divisor, 0)).isEqualTo(BigDecimal.ONE);
    }

    @Test
    void dividingAndRoundingAtOnceEqualsDoingOneAfterTheOther() {
        var random = new Random(1);
        for (int i = 0; i < 300_000; i++) {
            BigDecimal divisor = number(random).abs().add(BigDecimal.ONE).movePointLeft(random.nextInt(4));
            int scale = random.nextInt(-1, 18);
            BigDecimal half = BigDecimal.valueOf(10L * random.nextInt(-99, 99) + 5, Math.max(scale, 0) + 1);
            BigDecimal nearHalf = half.multiply(divisor).setScale(random.nextInt(6), RoundingMode.DOWN);
            BigDecimal dividend = random.nextBoolean() ? number(random) : nearHalf;
            assertThat(Numerics.divideAndRound(dividend, divisor, scale))
                    .as("round(%s / %s, %d)", dividend, divisor, scale)
                    .isEqualTo(Numerics.round(Numerics.divide(dividend, divisor), scale));
        }
    }

    private static BigDecimal number(Random random) {
        return BigDecimal.valueOf(random.nextLong() >> random.nextInt(Long.SIZE), random.nextInt(5));
    }
}
