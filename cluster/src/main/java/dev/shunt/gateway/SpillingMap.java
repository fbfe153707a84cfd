package dev.shunt.gateway;

import dev.shunt.database.ScratchMap;
import dev.shunt.memory.NodeShare;
import dev.shunt.replica.files.Scratch;
import dev.shunt.trace.files.CheckedFiles;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;

/** A tree in the heap, which goes to a sorted file whenever it is full. Four files of one tier are merged into one of the next. */
final class SpillingMap implements ScratchMap {
    private static final int ENTRY_OVERHEAD_BYTES = 72;
    private static final int TREE_BYTES = 8 << 20;
    private static final int FILES_EACH_TIER = 4;

    /** It spares most lookups of new keys their reads, up to some millions of keys. */
    private static final int FILTER_BYTES = 2 << 20;

    /** A tree is full at this size while all together are past their share. A source has one for each table that it replaces. */
    private static final int CROWDED_TREE_BYTES = 512 << 10;

    private static final AtomicLong BYTES_OF_ALL = new AtomicLong();

    private final Scratch scratch;
    private final LongConsumer memory;
    private final NavigableMap<byte[], byte[]> recent = new TreeMap<>(Arrays::compareUnsigned);

    /** The newest first. */
    private final List<SortedFile> files = new ArrayList<>();

    /** A Bloom filter of the keys in the files, or null while there are none. */
    private long[] filter;

    private long spills;
    private long recentBytes;
    private long chargedBytes;
    private boolean closed;

    SpillingMap(Scratch scratch, LongConsumer memory) {
        this.scratch = scratch;
        this.memory = memory;
    }

    @Override
    public synchronized void put(byte[] key, byte[] value) {
        checkOpen();
        recent.put(key, value);
        long bytes = (long) key.length + value.length + ENTRY_OVERHEAD_BYTES;
        recentBytes += bytes;
        long ofAll = BYTES_OF_ALL.addAndGet(bytes);
        boolean isFull = recentBytes >= TREE_BYTES
                || (recentBytes >= CROWDED_TREE_BYTES && ofAll > NodeShare.SCRATCH_MAPS.allowedBytes());
        long needed = Math.min(recentBytes, TREE_BYTES) + (isFull || filter != null ? filterBytes() : 0);
        if (needed > chargedBytes) {
            charge(needed - chargedBytes);
        }
        try {
            if (isFull) {
                spill();
            }
        } catch (IOException e) {
            throw Scratch.noRoom(e);
        }
    }

    /** In proportion to the first tree that is spilled. */
    private int filterBytes() {
        return filter == null
                ? FILTER_BYTES
                        / (TREE_BYTES / Integer.highestOneBit(Math.clamp(recentBytes, CROWDED_TREE_BYTES, TREE_BYTES)))
                : Long.BYTES * filter.length;
    }

    private void forgetRecent() {
        recent.clear();
        BYTES_OF_ALL.addAndGet(-recentBytes);
        recentBytes = 0;
    }

    private void spill() throws IOException {
        filter = filter == null ? new long[filterBytes() / Long.BYTES] : filter;
        for (byte[] key : recent.keySet()) {
            long hash = hash(key);
            filter[wordOf(hash)] |= bitsOf(hash);
        }
        Iterator<Map.Entry<byte[], byte[]>> entries = recent.entrySet().iterator();
        files.addFirst(new SortedFile(scratch, () -> entries.hasNext() ? entries.next() : null));
        forgetRecent();
        for (long count = ++spills; count % FILES_EACH_TIER == 0; count /= FILES_EACH_TIER) {
            var merged = new SortedFile(scratch, merge(files.subList(0, FILES_EACH_TIER)));
            closeNewest(FILES_EACH_TIER);
            files.addFirst(merged);
        }
    }

    private static SortedFile.Entries merge(List<SortedFile> newestFirst) throws IOException {
        List<SortedFile.Entries> inputs =
                newestFirst.stream().map(SortedFile::entries).toList();
        var heads = new ArrayList<Map.Entry<byte[], byte[]>>();
        for (SortedFile.Entries input : inputs) {
            heads.add(input.next());
        }
        return () -> {
            Map.Entry<byte[], byte[]> least = null;
            for (Map.Entry<byte[], byte[]> head : heads) {
                least = lesser(least, head);
            }
            for (int input = 0; input < heads.size(); input++) {
                if (heads.get(input) != null && Arrays.equals(heads.get(input).getKey(), least.getKey())) {
                    heads.set(input, inputs.get(input).next());
                }
            }
            return least;
        };
    }

    /** Either may be null. Of equal keys it gives the newer. */
    private static Map.Entry<byte[], byte[]> lesser(Map.Entry<byte[], byte[]> newer, Map.Entry<byte[], byte[]> older) {
        return newer == null || (older != null && Arrays.compareUnsigned(older.getKey(), newer.getKey()) < 0)
                ? older
                : newer;
    }

    private static long hash(byte[] key) {
        return HashCommon.murmurHash3((long) CheckedFiles.checksum(key, 0, key.length));
    }

    private int wordOf(long hash) {
        return (int) (hash >>> Integer.SIZE) & (filter.length - 1);
    }

    private static long bitsOf(long hash) {
        return (1L << hash) | (1L << (hash >>> 6)) | (1L << (hash >>> 12));
    }

    @Override
    public synchronized byte[] get(byte[] key) {
        checkOpen();
        byte[] value = recent.get(key);
        if (value != null || filter == null) {
            return value;
        }
        long hash = hash(key);
        Map.Entry<byte[], byte[]> found = (~filter[wordOf(hash)] & bitsOf(hash)) == 0 ? ceiling(key) : null;
        return found != null && Arrays.equals(found.getKey(), key) ? found.getValue() : null;
    }

    @Override
    public synchronized Map.Entry<byte[], byte[]> ceiling(byte[] key) {
        checkOpen();
        Map.Entry<byte[], byte[]> least = recent.ceilingEntry(key);
        try {
            for (SortedFile file : files) {
                least = lesser(least, file.ceiling(key));
            }
        } catch (IOException e) {
            throw Scratch.noRoom(e);
        }
        return least;
    }

    @Override
    public synchronized void forEach(BiConsumer<byte[], byte[]> action) {
        checkOpen();
        if (files.isEmpty()) {
            recent.forEach(action);
            return;
        }
        try {
            if (!recent.isEmpty()) {
                spill();
            }
            SortedFile.Entries all = merge(files);
            for (var entry = all.next(); entry != null; entry = all.next()) {
                action.accept(entry.getKey(), entry.getValue());
            }
        } catch (IOException e) {
            throw Scratch.noRoom(e);
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        forgetRecent();
        charge(-chargedBytes);
        try {
            closeNewest(files.size());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void closeNewest(int count) throws IOException {
        for (int left = count; left > 0; left--) {
            files.removeFirst().close();
        }
    }

    private void charge(long bytes) {
        chargedBytes += bytes;
        memory.accept(bytes);
    }

    private void checkOpen() {
        if (closed) {
            throw new IllegalStateException("The transaction has ended");
        }
    }
}
