package dev.shunt.value;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;

/** An array of one dimension, whose first element has the number 1. The list may hold nulls, and never changes. */
public record ArrayValue(List<Object> elements) implements Datum {
    public static final ArrayValue EMPTY = new ArrayValue(List.of());

    private static final int VERY_LONG_BYTES = 256 << 10;
    private static final int VERY_MANY_ELEMENTS = 8 << 10;

    public static ArrayValue of(Stream<?> elements) {
        return new ArrayValue(Arrays.asList(elements.toArray()));
    }

    /** Counts what the elements grow by. Many of them add up, however small each is. */
    public static <T> ArrayValue converted(List<T> elements, Function<T, Object> convert) {
        return of(elements.stream().map(element -> {
            Object converted = convert.apply(element);
            long growth = LongValues.heapBytes(converted) - LongValues.heapBytes(element);
            if (growth > 0) {
                Supervision.reserve(growth);
            }
            return converted;
        }));
    }

    static ArrayValue read(ByteReader in) {
        Function<ByteReader, List<Object>> decoder = bytes -> readElements(bytes, RowCodec::read);
        return new ArrayValue(Packed.isWorthIt(in) ? new PackedList(new Packed<>(in, decoder)) : decoder.apply(in));
    }

    static ArrayValue readKey(ByteReader in) {
        return new ArrayValue(readElements(in, KeyCodec::read));
    }

    private static List<Object> readElements(ByteReader in, Function<ByteReader, Object> element) {
        var elements = new ArrayList<>();
        while (in.hasRemaining()) {
            elements.add(element.apply(in));
        }
        return elements;
    }

    public int size() {
        return elements.size();
    }

    /** Counts from 1, and gives NULL outside the array. */
    public Object get(long number) {
        return number >= 1 && number <= size() ? elements.get((int) number - 1) : null;
    }

    @Override
    public DatumCodec codec() {
        return DatumCodec.ARRAY;
    }

    @Override
    public String text(Zone zone) {
        return ArrayText.format(this, zone);
    }

    @Override
    public void write(ByteWriter out) {
        if (elements instanceof PackedList packed) {
            out.writeBytes(packed.bytes());
        } else {
            elements.forEach(element -> RowCodec.write(out, element));
        }
    }

    @Override
    public void writeKey(ByteWriter out) {
        elements.forEach(element -> KeyCodec.write(out, element));
    }

    /** As a large group gathers. It is worth keeping in its bytes, and not working through again. */
    public boolean isVeryLong() {
        return elements instanceof PackedList packed
                ? packed.bytes().length >= VERY_LONG_BYTES
                : size() >= VERY_MANY_ELEMENTS;
    }

    /** As their keys compare. Two long arrays often differ in one element, and only that is encoded. */
    @Override
    public int compareWith(Datum other) {
        List<Object> others = ((ArrayValue) other).elements;
        if (elements instanceof PackedList own
                && others instanceof PackedList its
                && Arrays.equals(own.bytes(), its.bytes())) {
            return 0;
        }
        Iterator<Object> left = elements.iterator();
        Iterator<Object> right = others.iterator();
        while (left.hasNext() && right.hasNext()) {
            int order = compare(left.next(), right.next());
            if (order != 0) {
                return order;
            }
        }
        return Boolean.compare(left.hasNext(), right.hasNext());
    }

    private static int compare(Object one, Object other) {
        if (one instanceof ArrayValue array && other instanceof ArrayValue otherArray) {
            return array.compareWith(otherArray);
        }
        return Objects.equals(one, other)
                ? 0
                : Arrays.compareUnsigned(KeyCodec.encode(new Object[] {one}), KeyCodec.encode(new Object[] {other}));
    }

    /** Unlike a list's own text, this differs for arrays that differ. The planner tells constants apart by it. */
    @Override
    public String toString() {
        return text(Zone.UTC);
    }
}
