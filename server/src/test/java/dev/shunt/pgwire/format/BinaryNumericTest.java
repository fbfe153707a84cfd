package dev.shunt.pgwire.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BinaryNumericTest {
    @ParameterizedTest
    @ValueSource(strings = {"0", "0.000", "-1", "10000", "12345.678", "-0.00001", "1e8", "9e131071", "1e-16383"})
    void aNumberComesBackAsItWas(String text) {
        var value = new BigDecimal(text);

        assertThat(sentAndRead(value)).isEqualTo(value.setScale(Math.max(0, value.scale())));
    }

    @ParameterizedTest
    @ValueSource(strings = {"1e131072", "-1e262144", "1e-16384"})
    void oneThatTheHeaderCannotDescribeIsRefused(String text) {
        assertThatThrownBy(() -> BinaryNumeric.encode(new BigDecimal(text)))
                .isInstanceOfSatisfying(
                        SqlException.class,
                        error -> assertThat(error.state()).isEqualTo(SqlState.NUMERIC_OUT_OF_RANGE));
    }

    /** A digit at a time, this takes minutes. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void theLongestNumbersAreConvertedInLessThanQuadraticTime() {
        var value = new BigDecimal(BigInteger.valueOf(7).pow(155_000));
        for (int count = 0; count < 100; count++) {
            assertThat(sentAndRead(value)).isEqualTo(value);
        }
    }

    private static BigDecimal sentAndRead(BigDecimal value) {
        return BinaryNumeric.decode(ByteBuffer.wrap(BinaryNumeric.encode(value)));
    }
}
