package dev.shunt.engine.store;

import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.Date;
import dev.shunt.value.RowCodec;
import dev.shunt.value.Timestamp;
import dev.shunt.value.Values;
import java.util.Arrays;

/** A multiset of values with signed counts. Once tidied, it holds each value once, the most extreme first. */
final class ValueCounts {
    private static final int FIRST_CAPACITY = 2;

    /** Until it is this large, a full multiset grows without first merging equal values. */
    private static final int FEWEST_MERGED = 256;

    private static final int FEWEST_PRESORTED = 8;

    private final boolean greatestFirst;
    private Object[] values = new Object[FIRST_CAPACITY];
    private long[] counts = new long[FIRST_CAPACITY];
    private int size;
    private boolean tidy = true;

    ValueCounts(boolean greatestFirst) {
        this.greatestFirst = greatestFirst;
    }

    boolean greatestFirst() {
        return greatestFirst;
    }

    int size() {
        return size;
    }

    boolean isEmpty() {
        tidy();
        return size == 0;
    }

    Object value(int index) {
        return values[index];
    }

    long count(int index) {
        return counts[index];
    }

    /** Equal values that are written differently, such as 1.0 and 1.00, are told apart by their bytes. */
    int compare(Object first, Object second) {
        int order = greatestFirst ? Values.compare(second, first) : Values.compare(first, second);
        if (order != 0 || first.equals(second)) {
            return order;
        }
        return Arrays.compareUnsigned(RowCodec.encode(new Object[] {first}), RowCodec.encode(new Object[] {second}));
    }

    void add(Object value, long count) {
        if (size == values.length) {
            if (size >= FEWEST_MERGED) {
                tidy();
            }
            if (2 * size > values.length) {
                values = Arrays.copyOf(values, 2 * values.length);
                counts = Arrays.copyOf(counts, values.length);
            }
        }
        tidy = tidy && (size == 0 || compare(values[size - 1], value) < 0);
        values[size] = value;
        counts[size++] = count;
    }

    /** Returns how many values it read. */
    int addFrom(ByteReader reader) {
        int written = reader.readVarInt();
        for (int read = 0; read < written; read++) {
            add(RowCodec.read(reader), reader.readSignedVarLong());
        }
        return written;
    }

    /** Keeps only the first values of a tidy multiset. */
    void truncate(int kept) {
        size = kept;
    }

    void tidy() {
        if (tidy) {
            return;
        }
        if (size >= FEWEST_PRESORTED) {
            presort();
        }
        it.unimi.dsi.fastutil.Arrays.mergeSort(0, size, (a, b) -> compare(values[a], values[b]), this::swap);
        int kept = 0;
        for (int index = 0; index < size; index++) {
            if (kept > 0 && values[kept - 1].equals(values[index])) {
                counts[kept - 1] += counts[index];
                kept -= counts[kept - 1] == 0 ? 1 : 0;
            } else {
                values[kept] = values[index];
                counts[kept++] = counts[index];
            }
        }
        size = kept;
        tidy = true;
    }

    /** Sorts by a rough magnitude, as primitives, which leaves the exact sort little more than to check the order. */
    private void presort() {
        long indexMask = -1L >>> Long.numberOfLeadingZeros(size);
        long[] order = new long[size];
        for (int index = 0; index < size; index++) {
            long bits = Double.doubleToLongBits(magnitude(values[index]));
            long ascending = bits < 0 ? bits ^ Long.MAX_VALUE : bits;
            order[index] = ((greatestFirst ? ~ascending : ascending) & ~indexMask) | index;
        }
        Arrays.sort(order);
        Object[] oldValues = Arrays.copyOf(values, size);
        long[] oldCounts = Arrays.copyOf(counts, size);
        for (int index = 0; index < size; index++) {
            int from = (int) (order[index] & indexMask);
            values[index] = oldValues[from];
            counts[index] = oldCounts[from];
        }
    }

    private static double magnitude(Object value) {
        return switch (value) {
            case Number number -> number.doubleValue();
            case Timestamp timestamp -> (double) timestamp.micros();
            case Date date -> date.days();
            default -> 0;
        };
    }

    private void swap(int first, int second) {
        Object value = values[first];
        values[first] = values[second];
        values[second] = value;
        long count = counts[first];
        counts[first] = counts[second];
        counts[second] = count;
    }

    void writeTo(ByteWriter writer) {
        tidy();
        writeTo(writer, 0, size);
    }

    /** Writes a part of a tidy multiset. */
    void writeTo(ByteWriter writer, int first, int end) {
        writer.writeVarLong(end - first);
        for (int index = first; index < end; index++) {
            RowCodec.write(writer, values[index]);
            writer.writeSignedVarLong(counts[index]);
        }
    }

    static ValueCounts read(ByteReader reader, boolean greatestFirst) {
        ValueCounts read = new ValueCounts(greatestFirst);
        read.size = reader.readVarInt();
        read.values = new Object[read.size + FIRST_CAPACITY];
        read.counts = new long[read.size + FIRST_CAPACITY];
        for (int index = 0; index < read.size; index++) {
            read.values[index] = RowCodec.read(reader);
            read.counts[index] = reader.readSignedVarLong();
        }
        return read;
    }
}
