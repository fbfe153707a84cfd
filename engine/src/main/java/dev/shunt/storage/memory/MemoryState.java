package dev.shunt.storage.memory;

import dev.shunt.storage.ShardState;
import dev.shunt.storage.StateSnapshot;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** A shard's state on the heap, for rehearsals and tests. It is quick to make, and throws at every misuse that the interface forbids. */
public final class MemoryState implements ShardState {
    private final Map<Integer, Space> spaces = new TreeMap<>();
    private final Map<Integer, AtomicLong> reads = new HashMap<>();
    private final Map<Integer, Long> writes = new HashMap<>();

    /** An independent state with the same contents, as a restart from a checkpoint would give. */
    public MemoryState copy() {
        MemoryState copy = new MemoryState();
        spaces.forEach((number, space) -> copy.spaces.put(number, space.copy()));
        return copy;
    }

    public int size(int space) {
        return find(spaces, space).entries.size();
    }

    @Override
    public Set<Integer> spaces() {
        return Set.copyOf(spaces.keySet());
    }

    @Override
    public void create(int space) {
        add(space, new Space(new TreeMap<>(Arrays::compareUnsigned)));
    }

    @Override
    public void fork(int space, int origin) {
        add(space, find(spaces, origin).copy());
    }

    private void add(int number, Space space) {
        if (spaces.putIfAbsent(number, space) != null) {
            throw new IllegalStateException("Space " + number + " exists");
        }
    }

    @Override
    public void drop(int space) {
        find(spaces, space);
        spaces.remove(space);
    }

    @Override
    public void put(int space, byte[] key, byte[] value) {
        writable(space).put(key, value);
    }

    @Override
    public void delete(int space, byte[] key) {
        writable(space).remove(key);
    }

    private NavigableMap<byte[], byte[]> writable(int number) {
        Space space = find(spaces, number);
        if (space.openScans > 0) {
            throw new IllegalStateException("Space " + number + " is written while a scan is open");
        }
        if (space.snapshots.get() > 0) {
            space = space.copy();
            spaces.put(number, space);
        }
        writes.merge(number, 1L, Long::sum);
        return space.entries;
    }

    @Override
    public byte[] get(int space, byte[] key) {
        readsOf(space).incrementAndGet();
        return find(spaces, space).entries.get(key);
    }

    @Override
    public byte[][] getAll(int space, List<byte[]> keys) {
        return keys.stream().map(key -> get(space, key)).toArray(byte[][]::new);
    }

    @Override
    public Entries scan(int number, byte[] prefix, byte[] from) {
        Space space = find(spaces, number);
        space.openScans++;
        return new Scan(space, prefix, from, readsOf(number), () -> space.openScans--);
    }

    private AtomicLong readsOf(int space) {
        return reads.computeIfAbsent(space, _ -> new AtomicLong());
    }

    @Override
    public Usage usage(int space) {
        return new Usage(readsOf(space).get(), writes.getOrDefault(space, 0L));
    }

    @Override
    public StateSnapshot seal() {
        if (spaces.values().stream().anyMatch(space -> space.openScans != 0)) {
            throw new IllegalStateException("A scan was left open");
        }
        return new Sealed(new HashMap<>(spaces));
    }

    @Override
    public void close() {
        spaces.clear();
    }

    private static Space find(Map<Integer, Space> spaces, int number) {
        Space space = spaces.get(number);
        if (space == null) {
            throw new IllegalStateException("There is no space " + number);
        }
        return space;
    }

    private static final class Space {
        private final NavigableMap<byte[], byte[]> entries;
        private final AtomicInteger snapshots = new AtomicInteger();
        private int openScans;

        Space(NavigableMap<byte[], byte[]> entries) {
            this.entries = entries;
        }

        Space copy() {
            return new Space(new TreeMap<>(entries));
        }
    }

    private static final class Sealed implements StateSnapshot {
        private final Map<Integer, Space> spaces;

        Sealed(Map<Integer, Space> spaces) {
            this.spaces = spaces;
            spaces.values().forEach(space -> space.snapshots.incrementAndGet());
        }

        @Override
        public long approximateBytes(int space, byte[] from, byte[] until) {
            NavigableMap<byte[], byte[]> entries = find(spaces, space).entries;
            return (until == null ? entries.tailMap(from) : entries.subMap(from, until))
                    .entrySet().stream()
                            .mapToLong(entry -> entry.getKey().length + entry.getValue().length)
                            .sum();
        }

        @Override
        public byte[] get(int space, byte[] key) {
            return find(spaces, space).entries.get(key);
        }

        @Override
        public byte[][] getAll(int space, List<byte[]> keys) {
            return keys.stream().map(key -> get(space, key)).toArray(byte[][]::new);
        }

        @Override
        public Entries scan(int space, byte[] prefix, byte[] from) {
            return new Scan(find(spaces, space), prefix, from, new AtomicLong(), () -> {});
        }

        @Override
        public void close() {
            spaces.values().forEach(space -> space.snapshots.decrementAndGet());
            spaces.clear();
        }
    }

    private static final class Scan implements Entries {
        private final Iterator<Map.Entry<byte[], byte[]>> iterator;
        private final byte[] prefix;
        private final AtomicLong reads;
        private Runnable onClose;
        private Map.Entry<byte[], byte[]> entry;

        Scan(Space space, byte[] prefix, byte[] from, AtomicLong reads, Runnable onClose) {
            byte[] first = Arrays.compareUnsigned(prefix, from) > 0 ? prefix : from;
            this.iterator = space.entries.tailMap(first).entrySet().iterator();
            this.prefix = prefix;
            this.reads = reads;
            this.onClose = onClose;
        }

        @Override
        public boolean next() {
            entry = iterator.hasNext() ? iterator.next() : null;
            if (entry == null
                    || key().length < prefix.length
                    || !Arrays.equals(key(), 0, prefix.length, prefix, 0, prefix.length)) {
                entry = null;
                return false;
            }
            reads.incrementAndGet();
            return true;
        }

        @Override
        public byte[] key() {
            return entry.getKey();
        }

        @Override
        public byte[] value() {
            return entry.getValue();
        }

        @Override
        public void close() {
            onClose.run();
            onClose = () -> {};
        }
    }
}
