package dev.shunt.simulation;

import dev.shunt.load.KeyHashes;
import java.util.HashSet;
import java.util.Set;

final class MemoryKeyHashes implements KeyHashes {
    private final Set<Long> added = new HashSet<>();
    /** Null while it must not be asked. */
    private Set<Long> sorted;

    @Override
    public void add(long hash) {
        added.add(hash);
    }

    @Override
    public void sort() {
        sorted = added;
    }

    @Override
    public boolean contains(long hash) {
        return sorted.contains(hash);
    }

    @Override
    public void close() {
        sorted = null;
    }
}
