package dev.shunt.storage;

import java.util.Set;

/**
 * A shard as its leader works on it: the last checkpoint on disk, under the changes since in memory. Reads see all
 * earlier writes. One thread uses it at a time. Closing it forgets whatever no checkpoint holds.
 */
public interface ShardState extends StateReader, AutoCloseable {
    /** The spaces that were created or forked, and not dropped. */
    Set<Integer> spaces();

    void create(int space);

    /** Creates a space with the contents of {@code origin}, without copying them. Both can then be written. */
    void fork(int space, int origin);

    void drop(int space);

    /** Takes over both arrays. The value may be empty. */
    void put(int space, byte[] key, byte[] value);

    void delete(int space, byte[] key);

    /** How many entries of this space were read and written since the state was opened. */
    Usage usage(int space);

    /** Ends an epoch, does a bounded piece of folding forks away, and returns the state as it now stands. */
    StateSnapshot seal();

    @Override
    void close();

    record Usage(long read, long written) {}
}
