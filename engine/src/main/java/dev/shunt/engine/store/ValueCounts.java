package dev.shunt.engine.store;

import dev.shunt.engine.guard.EpochGuard;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.LongForm;
import dev.shunt.value.LongValues;
import dev.shunt.value.RowCodec;
import dev.shunt.value.Values;
import java.util.Arrays;

/**
 * A multiset of values with signed counts. Once tidied, it holds each value once, the most extreme first. The values
 * are longs for as long as they share a form.
 */
final class ValueCounts {
    private static final int FIRST_CAPACITY = 4;

    /** Until it is this large, a full multiset grows without first merging equal values. */
    private static final int FEWEST_MERGED = 256;

    private static final int FEWEST_PRESORTED = 2 * Extremes.INLINE_VALUES;

    /** As an object, and packed or stored. */
    private static final int COPIES_OF_A_VALUE = 2;

    private final boolean greatestFirst;

    /** Null before the first value, and once there are {@link #objects}. */
    private LongForm form;

    private long[] longs;
    private Object[] objects;
    private long[] counts;
    private int size;
    private boolean tidy = true;

    ValueCounts(boolean greatestFirst) {
        this(greatestFirst, FIRST_CAPACITY);
    }

    private ValueCounts(boolean greatestFirst, int capacity) {
        this.greatestFirst = greatestFirst;
        this.longs = new long[capacity];
        this.counts = new long[capacity];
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
        return objects == null ? form.toValue(longs[index]) : objects[index];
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

    private int compareAt(int first, int second) {
        if (objects != null) {
            return compare(objects[first], objects[second]);
        }
        return greatestFirst ? Long.compare(longs[second], longs[first]) : Long.compare(longs[first], longs[second]);
    }

    void add(Object value, long count) {
        LongForm its = objects == null ? LongForm.of(value) : null;
        if (its != null && (its == form || size == 0)) {
            add(its, its.toLong(value), count);
        } else {
            addObject(value, count);
        }
    }

    private void addObject(Object value, long count) {
        if (objects == null) {
            var boxed = new Object[counts.length];
            for (int index = 0; index < size; index++) {
                boxed[index] = value(index);
            }
            objects = boxed;
            form = null;
        }
        // An update that meets many rows of one group gives it the same two values in turn.
        if ((size < 1 || objects[size - 1] != value) && (size < 2 || objects[size - 2] != value)) {
            EpochGuard.keep(COPIES_OF_A_VALUE * LongValues.bytesOf(value));
        }
        makeRoom();
        objects[size] = value;
        append(count);
    }

    private void add(LongForm its, long bits, long count) {
        if (its == form || (size == 0 && objects == null)) {
            form = its;
            makeRoom();
            longs[size] = bits;
            append(count);
        } else {
            addObject(its.toValue(bits), count);
        }
    }

    /** Adds the first so many of another's values. */
    void addFirst(ValueCounts other, int end) {
        if (size + end > counts.length) {
            resize(size + end);
        }
        for (int index = 0; index < end; index++) {
            if (other.objects == null) {
                add(other.form, other.longs[index], other.counts[index]);
            } else {
                add(other.objects[index], other.counts[index]);
            }
        }
    }

    /** Returns how many values it read. */
    int addFrom(ByteReader reader) {
        int written = reader.readVarInt();
        for (int read = 0; read < written; read++) {
            LongForm its = RowCodec.nextForm(reader);
            if (its == null) {
                add(RowCodec.read(reader), reader.readSignedVarLong());
            } else {
                add(its, RowCodec.readLong(reader), reader.readSignedVarLong());
            }
        }
        return written;
    }

    private void makeRoom() {
        if (size == counts.length) {
            if (size >= FEWEST_MERGED) {
                tidy();
            }
            if (2 * size > counts.length) {
                resize((size < FEWEST_MERGED ? 4 : 2) * counts.length);
            }
        }
    }

    private void resize(int capacity) {
        counts = Arrays.copyOf(counts, capacity);
        if (objects == null) {
            longs = Arrays.copyOf(longs, capacity);
        } else {
            objects = Arrays.copyOf(objects, capacity);
        }
    }

    private void append(long count) {
        tidy = tidy && (size == 0 || compareAt(size - 1, size) < 0);
        counts[size++] = count;
    }

    /** Goes through a tidy multiset. */
    SortedValues inOrder() {
        return new SortedValues() {
            private int next;

            @Override
            public boolean hasValue() {
                return next < size;
            }

            @Override
            public Object value() {
                return ValueCounts.this.value(next);
            }

            @Override
            public long take() {
                return counts[next++];
            }
        };
    }

    /** Keeps only the first values of a tidy multiset. */
    void truncate(int kept) {
        size = kept;
    }

    void tidy() {
        if (tidy) {
            return;
        }
        if (size < FEWEST_PRESORTED) {
            // Mostly a record's values, which are in order, and one or two more.
            for (int next = 1; next < size; next++) {
                for (int place = next; place > 0 && compareAt(place - 1, place) > 0; place--) {
                    swap(place - 1, place);
                }
            }
        } else if (!presort()) {
            it.unimi.dsi.fastutil.Arrays.mergeSort(0, size, this::compareAt, this::swap);
        }
        int kept = 0;
        for (int index = 0; index < size; index++) {
            if (kept > 0 && compareAt(kept - 1, index) == 0) {
                counts[kept - 1] = Math.addExact(counts[kept - 1], counts[index]);
                kept -= counts[kept - 1] == 0 ? 1 : 0;
            } else if (kept++ != index) {
                swap(kept - 1, index);
            }
        }
        size = kept;
        tidy = true;
    }

    /** Sorts primitives that hold a magnitude above an index, and returns whether they were exact. */
    private boolean presort() {
        int indexBits = Integer.SIZE - Integer.numberOfLeadingZeros(size);
        long indexMask = (1L << indexBits) - 1;
        boolean exact = objects == null;
        for (int index = 0; index < size && exact; index++) {
            exact = longs[index] << indexBits >> indexBits == longs[index];
        }
        long[] order = new long[size];
        for (int index = 0; index < size; index++) {
            long ascending = exact ? longs[index] << indexBits : magnitude(index);
            order[index] = ((greatestFirst ? ~ascending : ascending) & ~indexMask) | index;
        }
        Arrays.sort(order);
        long[] oldCounts = Arrays.copyOf(counts, size);
        long[] oldLongs = objects == null ? Arrays.copyOf(longs, size) : null;
        Object[] oldObjects = objects == null ? null : Arrays.copyOf(objects, size);
        for (int index = 0; index < size; index++) {
            int from = (int) (order[index] & indexMask);
            counts[index] = oldCounts[from];
            if (objects == null) {
                longs[index] = oldLongs[from];
            } else {
                objects[index] = oldObjects[from];
            }
        }
        return exact;
    }

    private long magnitude(int index) {
        if (objects == null) {
            return longs[index];
        }
        return objects[index] instanceof Number number ? LongForm.DOUBLE.toLong(number.doubleValue()) : 0;
    }

    private void swap(int first, int second) {
        if (objects == null) {
            swap(longs, first, second);
        } else {
            Object value = objects[first];
            objects[first] = objects[second];
            objects[second] = value;
        }
        swap(counts, first, second);
    }

    private static void swap(long[] array, int first, int second) {
        long element = array[first];
        array[first] = array[second];
        array[second] = element;
    }

    void writeTo(ByteWriter writer) {
        tidy();
        writeTo(writer, 0, size);
    }

    /** Writes a part of a tidy multiset. */
    void writeTo(ByteWriter writer, int first, int end) {
        writer.writeVarLong(end - first);
        for (int index = first; index < end; index++) {
            if (objects == null) {
                RowCodec.write(writer, form, longs[index]);
            } else {
                RowCodec.write(writer, objects[index]);
            }
            writer.writeSignedVarLong(counts[index]);
        }
    }

    static ValueCounts read(ByteReader reader, boolean greatestFirst) {
        ValueCounts read = new ValueCounts(greatestFirst, Extremes.INLINE_VALUES + FIRST_CAPACITY);
        read.addFrom(reader);
        return read;
    }
}
