package dev.shunt.engine.exchange;

import dev.shunt.engine.row.KeyMap;
import dev.shunt.engine.store.Operator;
import dev.shunt.engine.store.Tally;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Unpacks tallies for one store, and adds up those of each entry. */
public final class Sums {
    private final Function<byte[], Tally> newTally;
    private final KeyMap<Tally> sums;

    public Sums(Operator operator, int expectedEntries) {
        this.newTally = operator::newTally;
        this.sums = new KeyMap<>(expectedEntries);
    }

    /** Takes over tallies that have distinct keys, before anything else is added. */
    public void startWith(List<Tally> tallies) {
        tallies.forEach(tally -> sums.putIfAbsent(tally.key(), tally));
    }

    public void add(Section section) {
        add(section.bytes(), section.reader());
    }

    /** Adds tallies that are packed as in a {@link Section}, and returns how many rows they stand for at least. */
    public long add(byte[] packed) {
        return add(packed, new ByteReader(packed));
    }

    private long add(byte[] bytes, ByteReader reader) {
        long rows = 0;
        while (reader.hasRemaining()) {
            int keyLength = reader.readVarInt();
            Tally sum = sums.computeIfAbsent(bytes, reader.position(), keyLength, newTally);
            reader.skip(keyLength);
            reader.readVarLong();
            rows += sum.addFrom(reader);
        }
        return rows;
    }

    /** All the sums, packed as in a {@link Section}. */
    public byte[] pack() {
        var packed = new ByteWriter();
        var scratch = new ByteWriter();
        for (Tally tally : tallies()) {
            Section.write(packed, Section.spell(tally, scratch), tally.key().length);
        }
        return packed.toByteArray();
    }

    public int entries() {
        return sums.values().size();
    }

    /** Leaves out those that cancel. */
    public List<Tally> tallies() {
        List<Tally> tallies = new ArrayList<>(sums.values());
        tallies.removeIf(Tally::isEmpty);
        return tallies;
    }
}
