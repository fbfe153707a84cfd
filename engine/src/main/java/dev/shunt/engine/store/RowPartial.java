package dev.shunt.engine.store;

import dev.shunt.engine.row.KeyMap;
import dev.shunt.engine.segment.SegmentCursor;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;

/** Copies of one exact row, which its key holds. */
final class RowPartial extends PartialAggregate {
    private long count;

    private boolean awaited;
    private boolean announced;

    /** The row, if it was fed on this shard, so that it need not be decoded again. */
    private Object[] row;

    RowPartial(byte[] key) {
        super(key);
    }

    /** Finds or adds the one for a segment's row. */
    static RowPartial of(SegmentCursor row, KeyMap<PartialAggregate> partials) {
        byte[] position = row.position();
        return (RowPartial) partials.computeIfAbsent(position, 0, position.length, RowPartial::new);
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

    /** The store must see it even if its copies cancel, as it may have left work until this row comes. */
    void markAwaited() {
        awaited = true;
    }

    /** A backfill's next piece begins with this row. */
    void announce() {
        announced = true;
    }

    boolean isAnnounced() {
        return announced;
    }

    @Override
    public boolean isEmpty() {
        return count == 0 && !awaited && !announced;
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
