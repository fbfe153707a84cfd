package dev.shunt.engine;

import dev.shunt.engine.row.Keys;
import java.math.BigInteger;
import java.util.Arrays;

/**
 * Positions in a table or in groups, where a row's position is its key.
 *
 * @param from the least, which starts with {@code prefix}
 * @param until the first that is too great, or null for the end of those with the prefix
 */
@SuppressWarnings("ArrayRecordComponent")
public record KeyRange(byte[] prefix, byte[] from, byte[] until) {
    public boolean endsBefore(byte[] position) {
        return until != null && Arrays.compareUnsigned(position, until) >= 0;
    }

    /** Halfway from a key in the range to the range's end, with bytes read as the digits of a fraction. */
    byte[] middleAfter(byte[] key) {
        byte[] end = until == null ? Keys.beyond(prefix) : until;
        int length = Math.max(key.length, end == null ? 0 : end.length) + 1;
        BigInteger high = end == null
                ? BigInteger.ONE.shiftLeft(Byte.SIZE * length)
                : new BigInteger(1, Arrays.copyOf(end, length));
        BigInteger middle =
                new BigInteger(1, Arrays.copyOf(key, length)).add(high).shiftRight(1);
        // A leading one keeps the leading zeros.
        byte[] digits = middle.setBit(Byte.SIZE * length).toByteArray();
        int used = digits.length;
        while (used > 1 + prefix.length && digits[used - 1] == 0) {
            used--;
        }
        return Arrays.copyOfRange(digits, 1, used);
    }
}
