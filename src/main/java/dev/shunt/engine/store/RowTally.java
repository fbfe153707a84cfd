package dev.shunt.engine.store;

import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;

/** Copies of one exact row, which its key holds. */
final class RowTally extends Tally {
    private long count;

    RowTally(byte[] key) {
        super(key);
    }

    long count() {
        return count;
    }

    void add(long copies) {
        count += copies;
    }

    @Override
    public boolean isEmpty() {
        return count == 0;
    }

    @Override
    public int addFrom(ByteReader reader) {
        count += reader.readSignedVarLong();
        return 1;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeSignedVarLong(count);
    }
}
