package dev.shunt.engine.exchange;

import dev.shunt.engine.row.KeyMap;
import dev.shunt.engine.segment.SegmentCursor;
import dev.shunt.engine.store.Operator;
import dev.shunt.engine.store.PartialAggregate;
import dev.shunt.operator.PartShape;
import dev.shunt.value.ByteReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Unpacks partial aggregates for one store, and adds up those of each entry. */
public final class Sums {
    private final Function<byte[], PartialAggregate> newPartial;
    private final Operator operator;
    private final KeyMap<PartialAggregate> sums;

    public Sums(Operator operator, int expectedEntries) {
        this.operator = operator;
        this.newPartial = operator::newPartial;
        this.sums = new KeyMap<>(expectedEntries);
    }

    /** Takes over partial aggregates that have distinct keys, before anything else is added. */
    public void startWith(List<PartialAggregate> partials) {
        partials.forEach(partial -> sums.putIfAbsent(partial.key(), partial));
    }

    public void add(Section section) {
        add(section.bytes(), section.reader());
    }

    /** Adds partial aggregates that are packed as in a {@link Section}, and returns how many rows they stand for at least. */
    public long add(byte[] packed) {
        return add(packed, new ByteReader(packed));
    }

    private long add(byte[] bytes, ByteReader reader) {
        long rows = 0;
        while (reader.hasRemaining()) {
            int keyLength = reader.readVarInt();
            PartialAggregate sum = sums.computeIfAbsent(bytes, reader.position(), keyLength, newPartial);
            reader.skip(keyLength);
            reader.readVarLong();
            rows += sum.addFrom(reader);
        }
        return rows;
    }

    /** Adds the row of a built segment on which a cursor stands. */
    public void add(PartShape shape, SegmentCursor row) {
        operator.addRow(shape, row, sums);
    }

    /** Tells the store of the row that a later epoch will add first. */
    public void announce(SegmentCursor row) {
        operator.announceRow(row, sums);
    }

    public int entries() {
        return sums.values().size();
    }

    /** Leaves out those that cancel. */
    public List<PartialAggregate> partials() {
        List<PartialAggregate> partials = new ArrayList<>(sums.values());
        partials.removeIf(PartialAggregate::isEmpty);
        return partials;
    }
}
