package dev.shunt.simulation.disk;

import dev.shunt.simulation.world.World;
import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.ShardState;
import dev.shunt.storage.StateSnapshot;
import dev.shunt.storage.StorageException;
import dev.shunt.storage.memory.MemoryState;
import dev.shunt.topology.ShardId;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** A led shard, which counts what it holds in memory, and fails as the real one does once it is taken away. */
final class LedState implements ShardState {
    private final World world;
    private final ShardId shard;
    private final Image start;
    private final MemoryState state;
    private final NavigableMap<Long, Long> writesAtCut = new TreeMap<>();
    private long writes;
    private int openSnapshots;
    private boolean closed;
    private boolean replaced;

    LedState(World world, ShardId shard, Image start) {
        this.world = world;
        this.shard = shard;
        this.start = start;
        state = start.contents().copy();
        writesAtCut.put(0L, 0L);
    }

    Image cut(CheckpointId parent, CheckpointId checkpoint) {
        writesAtCut.put(checkpoint.number(), writes);
        return new Image(checkpoint, parent, open().copy());
    }

    long writesSince(CheckpointId installed) {
        return closed ? 0 : writes - writesAtCut.floorEntry(installed.number()).getValue();
    }

    int openSnapshots() {
        return openSnapshots;
    }

    boolean isOpen() {
        return !closed;
    }

    /** The replica under it is gone, so its snapshots end too. */
    void replace() {
        closed = true;
        replaced = true;
    }

    @Override
    public Set<Integer> spaces() {
        return open().spaces();
    }

    @Override
    public void create(int space) {
        open().create(space);
    }

    @Override
    public void fork(int space, int origin) {
        open().fork(space, origin);
    }

    @Override
    public void drop(int space) {
        open().drop(space);
    }

    @Override
    public void put(int space, byte[] key, byte[] value) {
        world.tell(observer -> observer.writing(space, key));
        open().put(space, key, value);
        writes++;
    }

    @Override
    public void delete(int space, byte[] key) {
        open().delete(space, key);
        writes++;
    }

    @Override
    public Usage usage(int space) {
        return open().usage(space);
    }

    @Override
    public byte[] get(int space, byte[] key) {
        return open().get(space, key);
    }

    @Override
    public byte[][] getAll(int space, List<byte[]> keys) {
        return open().getAll(space, keys);
    }

    @Override
    public Entries scan(int space, byte[] prefix, byte[] from) {
        return open().scan(space, prefix, from);
    }

    @Override
    public StateSnapshot seal() {
        StateSnapshot snapshot = open().seal();
        if (!start.id().equals(CheckpointId.ORIGIN)) {
            world.tell(observer -> observer.sealed(shard, start.contents(), snapshot));
        }
        openSnapshots++;
        return new Sealed(snapshot);
    }

    @Override
    public void close() {
        closed = true;
    }

    private MemoryState open() {
        if (closed) {
            throw new StorageException("the state is closed");
        }
        return state;
    }

    private final class Sealed implements StateSnapshot {
        private final StateSnapshot snapshot;

        Sealed(StateSnapshot snapshot) {
            this.snapshot = snapshot;
        }

        @Override
        public long approximateBytes(int space, byte[] from, byte[] until) {
            return intact().approximateBytes(space, from, until);
        }

        @Override
        public byte[] get(int space, byte[] key) {
            return intact().get(space, key);
        }

        @Override
        public byte[][] getAll(int space, List<byte[]> keys) {
            return intact().getAll(space, keys);
        }

        @Override
        public Entries scan(int space, byte[] prefix, byte[] from) {
            return intact().scan(space, prefix, from);
        }

        @Override
        public void close() {
            openSnapshots--;
            snapshot.close();
        }

        private StateSnapshot intact() {
            if (replaced) {
                throw new StorageException("the replica was replaced");
            }
            return snapshot;
        }
    }
}
