package dev.shunt.pgwire.format;

import dev.shunt.value.Numerics;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Supervision;
import dev.shunt.value.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;

/** NUMERIC in binary: a count of base-10,000 digits, the power of the first, a sign, the scale, then the digits. */
final class BinaryNumeric {
    private static final int BASE = 10_000;
    private static final BigInteger BIG_BASE = BigInteger.valueOf(BASE);
    private static final int DECIMALS_PER_DIGIT = 4;
    private static final int HEADER_BYTES = 8;
    private static final int NEGATIVE = 0x4000;

    private BinaryNumeric() {}

    static byte[] encode(BigDecimal value) {
        int scale = Math.max(value.scale(), 0);
        // A sum or a product may have more digits than any column, and than the header can count.
        if (scale > Numerics.MAX_SCALE || (long) value.precision() - value.scale() > Numerics.MAX_INTEGER_DIGITS) {
            throw new SqlException(
                    SqlState.NUMERIC_OUT_OF_RANGE, "value overflows the binary format of numeric; ask for it as text");
        }
        int fractionDigits = Math.ceilDiv(scale, DECIMALS_PER_DIGIT);
        String decimals = value.signum() == 0
                ? ""
                : value.abs()
                        .movePointRight(fractionDigits * DECIMALS_PER_DIGIT)
                        .toBigIntegerExact()
                        .toString();
        var digits = new short[Math.ceilDiv(decimals.length(), DECIMALS_PER_DIGIT)];
        int count = 0;
        for (int index = 0; index < digits.length; index++) {
            int end = decimals.length() - DECIMALS_PER_DIGIT * (digits.length - 1 - index);
            digits[index] = Short.parseShort(decimals.substring(Math.max(0, end - DECIMALS_PER_DIGIT), end));
            count = digits[index] == 0 ? count : index + 1;
        }
        ByteBuffer bytes = ByteBuffer.allocate(HEADER_BYTES + Short.BYTES * count)
                .putShort((short) count)
                .putShort((short) (count == 0 ? 0 : digits.length - fractionDigits - 1))
                .putShort((short) (value.signum() < 0 ? NEGATIVE : 0))
                .putShort((short) scale);
        bytes.asShortBuffer().put(digits, 0, count);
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
        require(bytes.remaining() == Short.BYTES * count && scale >= 0 && scale <= Numerics.MAX_SCALE);
        // Ten bytes can stand for 131,072 decimals.
        Supervision.reserveText((long) DECIMALS_PER_DIGIT * Math.max(weight, 0) + scale);
        BigInteger digits = readDigits(bytes, count);
        return new BigDecimal(sign == NEGATIVE ? digits.negate() : digits, (count - 1 - weight) * DECIMALS_PER_DIGIT)
                .setScale(scale, RoundingMode.DOWN);
    }

    /** By halves, as one digit at a time takes quadratic time. */
    private static BigInteger readDigits(ByteBuffer bytes, int count) {
        if (count > 1) {
            Supervision.check();
            BigInteger high = readDigits(bytes, count - count / 2);
            return high.multiply(BIG_BASE.pow(count / 2)).add(readDigits(bytes, count / 2));
        }
        int digit = count == 0 ? 0 : bytes.getShort();
        require(digit >= 0 && digit < BASE);
        return BigInteger.valueOf(digit);
    }

    private static void require(boolean wellFormed) {
        if (!wellFormed) {
            throw WireValues.malformed(WireType.of(Type.NUMERIC));
        }
    }
}
