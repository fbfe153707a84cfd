package dev.shunt.session.transaction;

import dev.shunt.database.ScratchMap;
import dev.shunt.dataflow.RowChange;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A transaction's changes to one table, by key. Every version is kept, numbered by its place among the transaction's
 * changes, so that a cursor left open does not see what later statements write. A {@code horizon} is the number of the
 * first change that is not to be seen.
 */
public final class OwnRows {
    /** An entry's key is the row's and then the place, inverted so that the newest version comes first. */
    private final ScratchMap versions;

    OwnRows(ScratchMap versions) {
        this.versions = versions;
    }

    /** The key's newest row, which is empty if it was deleted, or null if the key has not been changed. */
    public byte[] latest(byte[] key, long horizon) {
        Map.Entry<byte[], byte[]> version = versions.ceiling(entryKey(key, horizon - 1));
        return version != null && Arrays.equals(rowKey(version), key) ? version.getValue() : null;
    }

    /** Whether the key has been written or deleted more than so many times. */
    public boolean isChangedMoreThan(byte[] key, int times) {
        return Stream.iterate(
                        versions.ceiling(entryKey(key, Long.MAX_VALUE)),
                        version -> version != null && Arrays.equals(rowKey(version), key),
                        version -> versions.ceiling(Arrays.copyOf(version.getKey(), version.getKey().length + 1)))
                .skip(times)
                .findFirst()
                .isPresent();
    }

    /** The keys and rows that were written and not deleted again. */
    public Stream<Map.Entry<byte[], byte[]>> rows(byte[] keyPrefix, long horizon) {
        return Stream.iterate(
                        versions.ceiling(keyPrefix),
                        version -> version != null && startsWith(version.getKey(), keyPrefix),
                        version -> versions.ceiling(pastAllVersions(rowKey(version))))
                .map(OwnRows::rowKey)
                .flatMap(key -> Stream.ofNullable(latest(key, horizon))
                        .filter(row -> row.length > 0)
                        .map(row -> Map.entry(key, row)));
    }

    void put(long place, RowChange change) {
        versions.put(entryKey(change.key(), place), change.row());
    }

    void close() {
        versions.close();
    }

    /** No key of a table begins with another, so the versions of each lie together. */
    private static byte[] entryKey(byte[] key, long place) {
        return ByteBuffer.allocate(key.length + Long.BYTES)
                .put(key)
                .putLong(Long.MAX_VALUE - place)
                .array();
    }

    private static byte[] pastAllVersions(byte[] key) {
        return entryKey(key, -1);
    }

    private static byte[] rowKey(Map.Entry<byte[], byte[]> version) {
        return Arrays.copyOf(version.getKey(), version.getKey().length - Long.BYTES);
    }

    static boolean startsWith(byte[] key, byte[] prefix) {
        return key.length >= prefix.length && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
    }
}
