package dev.shunt.expression;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.expression.builtin.DatePattern;
import dev.shunt.expression.builtin.DateTemplate;
import dev.shunt.expression.builtin.LikePattern;
import dev.shunt.expression.builtin.NumberPattern;
import dev.shunt.value.Supervision;
import org.junit.jupiter.api.Test;

class LongPatternsTest {
    private static final String PATTERN = "DD ".repeat(50_000);

    @Test
    void theElementsOfAPatternOfLikeAreCounted() {
        assertThat(Supervision.callWithin(1 << 20, () -> new LikePattern(PATTERN)))
                .isNull();
        assertThat(Supervision.callWithin(32 << 20, () -> new LikePattern(PATTERN)))
                .isNotNull();
    }

    @Test
    void thePartsOfAPatternOfToCharAreCounted() {
        assertThat(Supervision.callWithin(1 << 20, () -> new DatePattern(PATTERN)))
                .isNull();
        assertThat(Supervision.callWithin(32 << 20, () -> new DatePattern(PATTERN)))
                .isNotNull();
    }

    @Test
    void thePartsOfAPatternOfToDateAreCounted() {
        assertThat(Supervision.callWithin(1 << 20, () -> new DateTemplate(PATTERN)))
                .isNull();
        assertThat(Supervision.callWithin(32 << 20, () -> new DateTemplate(PATTERN)))
                .isNotNull();
    }

    @Test
    void aPatternOfANumberCountsItsParts() {
        assertThat(Supervision.callWithin(1 << 20, () -> new NumberPattern("x".repeat(100_000))))
                .isNull();
    }
}
