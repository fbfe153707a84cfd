package dev.shunt.engine.store;

import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;

/** Copies of one exact row, which its key holds. */
final class RowTally extends Tally {
    private long count;

    RowTally(byte[] key) {
        super(key);
    }

    static RowTally read(byte[] key, ByteReader reader) {
        RowTally tally = new RowTally(key);
        tally.add(reader.readSignedVarLong());
        return tally;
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
    public void absorb(Tally other) {
        count += ((RowTally) other).count;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeSignedVarLong(count);
    }
}
