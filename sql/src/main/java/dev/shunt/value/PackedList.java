package dev.shunt.value;

import java.util.AbstractList;
import java.util.Iterator;
import java.util.List;
import java.util.RandomAccess;
import java.util.Spliterator;

/** The elements of a {@link Packed} array. */
final class PackedList extends AbstractList<Object> implements RandomAccess {
    private final Packed<List<Object>> packed;

    PackedList(Packed<List<Object>> packed) {
        this.packed = packed;
    }

    byte[] bytes() {
        return packed.bytes();
    }

    @Override
    public Object get(int index) {
        return packed.unpacked().get(index);
    }

    @Override
    public int size() {
        return packed.unpacked().size();
    }

    @Override
    public Iterator<Object> iterator() {
        return packed.unpacked().iterator();
    }

    @Override
    public Spliterator<Object> spliterator() {
        return packed.unpacked().spliterator();
    }
}
