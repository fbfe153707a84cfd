package dev.shunt.storage.state;

import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.ShardState;
import dev.shunt.storage.StateReader;
import dev.shunt.storage.StateSnapshot;
import dev.shunt.storage.disk.DiskVersion;
import dev.shunt.storage.memory.BlockCache;
import dev.shunt.storage.memory.ShardCache;
import dev.shunt.storage.memory.ShardMemory;
import dev.shunt.storage.run.KeyRange;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;

/**
 * A led shard. While one thread works on it as a {@link ShardState}, any other may call {@link #cut}, {@link #installed}
 * and {@link #close}.
 */
public final class LeaderState implements ShardState {
    private final History history;
    private final ShardCache cache;
    private final OpenLayers layers;
    private final Spaces spaces;
    private final BlockCache.Scope blocks;

    /** The spaces that have had an entry in the cache of blocks, and those of them that were dropped since the last seal. */
    private final Set<Integer> cachedSpaces = new HashSet<>();

    private final Set<Integer> droppedSpaces = new HashSet<>();

    /** Takes over the caller's hold on the version. */
    public LeaderState(DiskVersion disk, ShardMemory budget) {
        MirrorKeeper mirrors = new MirrorKeeper(budget.mirrors());
        blocks = budget.blocks().openScope();
        history = new History(disk, new RunLedger(budget), mirrors, blocks);
        cache = budget.openShardCache();
        layers = new OpenLayers(history, cache, mirrors);
        spaces = new Spaces(layers, disk.manifest().layout());
    }

    @Override
    public byte[] get(int space, byte[] key) {
        return openSpaces().get(space).get(key);
    }

    @Override
    public <T> T getImmutable(int space, long number, Function<byte[], T> decoder) {
        Branch branch = openSpaces().get(space);
        branch.countReads(1);
        return blocks.get(
                space,
                number,
                () -> {
                    cachedSpaces.add(space);
                    return branch.getWithoutCaching(StateReader.keyOf(number));
                },
                decoder);
    }

    @Override
    public byte[][] getAll(int space, List<byte[]> keys) {
        Branch branch = openSpaces().get(space);
        branch.countReads(keys.size());
        return Overlays.getAll(branch.chain(), keys);
    }

    @Override
    public Entries scan(int space, byte[] prefix, byte[] from) {
        Branch branch = openSpaces().get(space);
        return new LiveEntries(Overlays.cursor(branch.chain(), new KeyRange(prefix, from)), () -> branch.countReads(1));
    }

    @Override
    public Set<Integer> spaces() {
        return openSpaces().numbers();
    }

    @Override
    public void create(int space) {
        openSpaces().add(space, null);
    }

    @Override
    public void fork(int space, int origin) {
        openSpaces().add(space, spaces.get(origin));
    }

    @Override
    public void drop(int space) {
        openSpaces().drop(space);
        if (cachedSpaces.remove(space)) {
            droppedSpaces.add(space);
        }
    }

    @Override
    public void put(int space, byte[] key, byte[] value) {
        openSpaces().get(space).write(key, Objects.requireNonNull(value));
    }

    @Override
    public void delete(int space, byte[] key) {
        openSpaces().get(space).write(key, null);
        if (key.length == Long.BYTES && cachedSpaces.contains(space)) {
            blocks.forget(space, ByteBuffer.wrap(key).getLong());
        }
    }

    @Override
    public Usage usage(int space) {
        return openSpaces().get(space).usage();
    }

    @Override
    public StateSnapshot seal() {
        openSpaces().fold();
        if (!droppedSpaces.isEmpty()) {
            blocks.forgetAll(droppedSpaces::contains);
            droppedSpaces.clear();
        }
        return layers.seal(spaces.layout());
    }

    /** The changes from the parent up to the last seal. Asked again for the same checkpoint, it gives the same. */
    public Cut cut(CheckpointId parent, CheckpointId checkpoint) {
        return history.cut(parent, checkpoint);
    }

    /** Frees the runs that a newer version of the disk holds, and takes over the caller's hold on it. One at a time. */
    public void installed(DiskVersion disk) {
        history.installed(disk);
    }

    public boolean isOpen() {
        return history.isOpen();
    }

    private Spaces openSpaces() {
        history.checkOpen();
        return spaces;
    }

    @Override
    public void close() {
        history.close();
        cache.close();
        blocks.forgetAll(_ -> true);
    }
}
