package dev.shunt.engine.store;

import dev.shunt.engine.guard.EpochGuard;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.LongValues;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** The sum of what an epoch's rows add to one entry of a store. */
public abstract sealed class PartialAggregate permits RowPartial, GroupPartial {
    static final Comparator<PartialAggregate> KEY_ORDER =
            (first, second) -> Arrays.compareUnsigned(first.key, second.key);

    private final byte[] key;

    PartialAggregate(byte[] key) {
        EpochGuard.keep(LongValues.beyondOrdinary(key.length));
        this.key = key;
    }

    static List<byte[]> keys(List<? extends PartialAggregate> partials) {
        byte[][] keys = new byte[partials.size()][];
        for (int index = 0; index < keys.length; index++) {
            keys[index] = partials.get(index).key();
        }
        return Arrays.asList(keys);
    }

    /** The entry's key, which starts with the store's partition columns. */
    public final byte[] key() {
        return key;
    }

    /** Whether the rows cancelled out. */
    public abstract boolean isEmpty();

    /** Writes all but the key. */
    public abstract void writeTo(ByteWriter writer);

    /** Adds what another partial aggregate of the same entry wrote, and returns how many rows that stands for at least. */
    public abstract int addFrom(ByteReader reader);
}
