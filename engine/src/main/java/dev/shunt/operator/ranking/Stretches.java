package dev.shunt.operator.ranking;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** A set of positions within one partition, as ranges that do not touch. An empty end is that of the partition. */
final class Stretches {
    private final NavigableMap<byte[], byte[]> ends = new TreeMap<>(Arrays::compareUnsigned);

    /** Whether a position lies before the end of a range. */
    static boolean isBefore(byte[] position, byte[] end) {
        return end.length == 0 || Arrays.compareUnsigned(position, end) < 0;
    }

    static byte[] earlierEnd(byte[] one, byte[] other) {
        return one.length > 0 && isBefore(one, other) ? one : other;
    }

    static byte[] laterEnd(byte[] one, byte[] other) {
        return one.length > 0 && isBefore(one, other) ? other : one;
    }

    void add(byte[] from, byte[] until) {
        Map.Entry<byte[], byte[]> earlier = ends.floorEntry(from);
        byte[] start = earlier != null && reaches(earlier.getValue(), from) ? earlier.getKey() : from;
        byte[] end = until;
        for (var next = ends.ceilingEntry(start);
                next != null && reaches(end, next.getKey());
                next = ends.ceilingEntry(start)) {
            end = laterEnd(end, next.getValue());
            ends.remove(next.getKey());
        }
        ends.put(start, end);
    }

    private static boolean reaches(byte[] end, byte[] position) {
        return end.length == 0 || Arrays.compareUnsigned(position, end) <= 0;
    }

    void addAll(Stretches others) {
        others.forEach(this::add);
    }

    void forEach(BiConsumer<byte[], byte[]> action) {
        ends.forEach(action);
    }

    /** Takes out the first, or gives null. */
    Map.Entry<byte[], byte[]> poll() {
        return ends.pollFirstEntry();
    }
}
