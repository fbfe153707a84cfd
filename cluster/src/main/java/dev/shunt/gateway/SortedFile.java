package dev.shunt.gateway;

import dev.shunt.batch.Positions;
import dev.shunt.replica.files.Scratch;
import dev.shunt.trace.files.CheckedFiles;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * Entries in the order of their keys, as a B-tree that is written once, from its leaves up. It keeps one page of each level on the
 * heap, however large it is. For one thread at a time.
 */
final class SortedFile implements Closeable {
    private static final int PAGE_BYTES = 4096;

    private final RandomAccessFile file;

    /** The page of each level that was read last, the leaves first. */
    private final List<Page> path = new ArrayList<>();

    private final byte[] root;

    /** Gives null at the end. */
    interface Entries {
        Map.Entry<byte[], byte[]> next() throws IOException;
    }

    /** There must be an entry. The file has no name once it is open, so that not even a crash leaves it behind. */
    SortedFile(Scratch scratch, Entries entries) throws IOException {
        try (Scratch.Place place = scratch.newPlace()) {
            file = new RandomAccessFile(place.path().toFile(), "rw");
        }
        try {
            var leaves = new Level();
            for (Map.Entry<byte[], byte[]> entry = entries.next(); entry != null; entry = entries.next()) {
                leaves.add(entry.getKey(), entry.getValue());
            }
            root = leaves.finish();
        } catch (IOException e) {
            file.close();
            throw e;
        }
    }

    /** The first entry whose key is not less than this one, or null. */
    Map.Entry<byte[], byte[]> ceiling(byte[] key) throws IOException {
        Map.Entry<byte[], byte[]> entry = Map.entry(key, root);
        for (int level = path.size() - 1; level >= 0 && entry != null; level--) {
            if (!Arrays.equals(path.get(level).address, entry.getValue())) {
                path.set(level, read(entry.getValue()));
            }
            entry = path.get(level).ceiling(key);
        }
        return entry;
    }

    /** Ascends from the first entry. */
    Entries entries() {
        return new Entries() {
            private Page leaf = Page.NONE;
            private int next;
            private byte[] from = {};

            @Override
            public Map.Entry<byte[], byte[]> next() throws IOException {
                if (next == leaf.count) {
                    if (ceiling(from) == null) {
                        return null;
                    }
                    leaf = path.getFirst();
                    next = 0;
                    byte[] last = leaf.entry(leaf.count - 1).getKey();
                    from = Arrays.copyOf(last, last.length + 1);
                }
                return leaf.entry(next++);
            }
        };
    }

    private Page read(byte[] address) throws IOException {
        var in = new ByteReader(address);
        file.seek(in.readVarLong());
        var bytes = new byte[in.readVarInt()];
        file.readFully(bytes);
        if (CheckedFiles.checksum(bytes, 0, bytes.length) != in.readInt()) {
            throw new IOException("a page fails its checksum");
        }
        return new Page(address, bytes, in.readVarInt());
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    /** Keys and values in turn, and then where each of them ends. An inner page has each child's last key and address. */
    private record Page(byte[] address, byte[] bytes, int count) {
        static final Page NONE = new Page(new byte[0], new byte[0], 0);

        private int start(int item) {
            return item == 0
                    ? 0
                    : new ByteReader(bytes, bytes.length - Integer.BYTES * (2 * count - item + 1)).readInt();
        }

        Map.Entry<byte[], byte[]> ceiling(byte[] key) {
            int found = Positions.first(
                    0,
                    count,
                    index -> Arrays.compareUnsigned(bytes, start(2 * index), start(2 * index + 1), key, 0, key.length)
                            >= 0);
            return found == count ? null : entry(found);
        }

        Map.Entry<byte[], byte[]> entry(int index) {
            return Map.entry(item(2 * index), item(2 * index + 1));
        }

        private byte[] item(int item) {
            return Arrays.copyOfRange(bytes, start(item), start(item + 1));
        }
    }

    /** The page of one level that is being filled. */
    private final class Level {
        private final ByteWriter items = new ByteWriter();
        private final ByteWriter ends = new ByteWriter();
        private byte[] lastKey;
        private int count;
        private Level parent;

        Level() {
            path.add(Page.NONE);
        }

        void add(byte[] key, byte[] value) throws IOException {
            // With fewer than two in a page, long keys would never come to a root.
            if (count >= 2 && items.size() + ends.size() >= PAGE_BYTES) {
                parent = parent == null ? new Level() : parent;
                parent.add(lastKey, write());
            }
            items.writeBytes(key);
            ends.writeInt(items.size());
            items.writeBytes(value);
            ends.writeInt(items.size());
            lastKey = key;
            count++;
        }

        /** Gives the root's address. */
        byte[] finish() throws IOException {
            if (parent == null) {
                return write();
            }
            parent.add(lastKey, write());
            return parent.finish();
        }

        private byte[] write() throws IOException {
            items.writeBytes(ends.array(), 0, ends.size());
            var address = new ByteWriter();
            address.writeVarLong(file.getFilePointer());
            address.writeVarLong(items.size());
            address.writeInt(CheckedFiles.checksum(items.array(), 0, items.size()));
            address.writeVarLong(count);
            file.write(items.array(), 0, items.size());
            items.reset();
            ends.reset();
            count = 0;
            return address.toByteArray();
        }
    }
}
