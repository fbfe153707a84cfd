package dev.shunt.pgwire.format;

import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.ArrayList;

/** NUMERIC in binary: a count of base-10,000 digits, the power of the first, a sign, the scale, then the digits. */
final class BinaryNumeric {
    private static final int BASE = 10_000;
    private static final BigInteger BIG_BASE = BigInteger.valueOf(BASE);
    private static final int DECIMALS_PER_DIGIT = 4;
    private static final int HEADER_BYTES = 8;
    private static final int NEGATIVE = 0x4000;
    private static final int MAX_SCALE = 0x3fff;

    private BinaryNumeric() {}

    static byte[] encode(BigDecimal value) {
        int scale = Math.max(value.scale(), 0);
        int fractionDigits = Math.ceilDiv(scale, DECIMALS_PER_DIGIT);
        BigInteger rest =
                value.abs().movePointRight(fractionDigits * DECIMALS_PER_DIGIT).toBigIntegerExact();
        var lowestFirst = new ArrayList<Short>();
        int allDigits = 0;
        for (; rest.signum() != 0; allDigits++) {
            BigInteger[] parts = rest.divideAndRemainder(BIG_BASE);
            if (!lowestFirst.isEmpty() || parts[1].signum() != 0) {
                lowestFirst.add(parts[1].shortValue());
            }
            rest = parts[0];
        }
        ByteBuffer bytes = ByteBuffer.allocate(HEADER_BYTES + Short.BYTES * lowestFirst.size())
                .putShort((short) lowestFirst.size())
                .putShort((short) (allDigits == 0 ? 0 : allDigits - fractionDigits - 1))
                .putShort((short) (value.signum() < 0 ? NEGATIVE : 0))
                .putShort((short) scale);
        lowestFirst.reversed().forEach(bytes::putShort);
        return bytes.array();
    }

    static BigDecimal decode(ByteBuffer bytes) {
        require(bytes.remaining() >= HEADER_BYTES);
        int count = Short.toUnsignedInt(bytes.getShort());
        int weight = bytes.getShort();
        int sign = bytes.getShort();
        int scale = bytes.getShort();
        if (sign != 0 && sign != NEGATIVE) {
            throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "a NUMERIC cannot be NaN or infinite");
        }
        require(bytes.remaining() == Short.BYTES * count && scale >= 0 && scale <= MAX_SCALE);
        BigInteger digits = BigInteger.ZERO;
        while (bytes.hasRemaining()) {
            int digit = bytes.getShort();
            require(digit >= 0 && digit < BASE);
            digits = digits.multiply(BIG_BASE).add(BigInteger.valueOf(digit));
        }
        return new BigDecimal(sign == NEGATIVE ? digits.negate() : digits, (count - 1 - weight) * DECIMALS_PER_DIGIT)
                .setScale(scale, RoundingMode.DOWN);
    }

    private static void require(boolean wellFormed) {
        if (!wellFormed) {
            throw WireValues.malformed(WireType.of(Type.NUMERIC));
        }
    }
}
