package dev.shunt.protocol;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Values that are dear to make, up to some bytes of them. When it is full it forgets all, so that a hit needs no lock. */
final class BoundedCache<K, V> {
    private final long mostBytes;
    private final Map<K, V> known = new ConcurrentHashMap<>();
    private long bytes;

    BoundedCache(long mostBytes) {
        this.mostBytes = mostBytes;
    }

    /** Null if it is not known. */
    V get(K key) {
        return known.get(key);
    }

    synchronized void put(K key, V value, int size) {
        if (size > mostBytes / 4) {
            return;
        }
        if (bytes + size > mostBytes) {
            known.clear();
            bytes = 0;
        }
        bytes += known.put(key, value) == null ? size : 0;
    }
}
