package dev.shunt.engine.store;

import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;

/** Copies of one exact row, which its key holds. */
final class RowPartial extends PartialAggregate {
    private long count;

    /** The row, if it was fed on this shard, so that it need not be decoded again. */
    private Object[] row;

    RowPartial(byte[] key) {
        super(key);
    }

    long count() {
        return count;
    }

    /** Null if only the key has it. */
    Object[] row() {
        return row;
    }

    void add(long copies) {
        count = Math.addExact(count, copies);
    }

    void add(Object[] fed, long copies) {
        row = fed;
        add(copies);
    }

    @Override
    public boolean isEmpty() {
        return count == 0;
    }

    @Override
    public int addFrom(ByteReader reader) {
        add(reader.readSignedVarLong());
        return 1;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeSignedVarLong(count);
    }
}
