package dev.shunt.trace.files;

import java.io.Closeable;
import java.io.IOException;
import java.util.Map;
import java.util.SortedSet;
import java.util.function.IntConsumer;

/**
 * The files of one replica. A power cut may undo whatever was not flushed: a file's bytes until {@link Output#sync}, and the making,
 * renaming or deleting of a name until {@link #sync}.
 */
public interface Folder {
    interface Output extends Closeable {
        void append(byte[] bytes, int offset, int length) throws IOException;

        void sync() throws IOException;
    }

    SortedSet<String> names() throws IOException;

    /** Replaces any file of this name. */
    Output create(String name) throws IOException;

    /** The same for a file that will mostly be deleted before it need reach the disk. */
    default Output createTemporary(String name) throws IOException {
        return create(name);
    }

    /** @throws java.nio.file.NoSuchFileException if there is none */
    long size(String name) throws IOException;

    /**
     * @throws java.nio.file.NoSuchFileException if there is none
     * @throws java.io.EOFException if it is too short
     */
    byte[] read(String name, long offset, int length) throws IOException;

    /**
     * Like {@link #read}, for the many small reads of a file of runs. It puts the first {@code count} blocks one after another.
     * The folder may keep the file open for them.
     */
    default void readBlocks(String name, long[] offsets, int[] lengths, int count, byte[] into, int at)
            throws IOException {
        for (int block = 0, next = at; block < count; next += lengths[block++]) {
            System.arraycopy(read(name, offsets[block], lengths[block]), 0, into, next, lengths[block]);
        }
    }

    /** Starts to bring such blocks from the disk, if some of the file's have been read before. It neither waits nor fails. */
    default void willRead(String name, long[] offsets, int[] lengths, int count) {}

    /** Whether reads of a file's blocks have lately had to wait for the disk. */
    default boolean isCold(String name) {
        return false;
    }

    /**
     * Like {@link #read}, for a copy of a whole replica, which would else push the leaders' pages out of memory. The offset is a page's.
     *
     * @param beforeTheDisk is told the bytes that are not in memory, and may wait
     */
    default byte[] readInPassing(String name, long offset, int length, IntConsumer beforeTheDisk) throws IOException {
        return read(name, offset, length);
    }

    /** Lets the memory go that holds the flushed part of a file, if there is one. */
    default void dropFromCache(String name) {}

    /** Until the result is closed, a block that has to come from the disk brings its neighbours along. */
    default ColdReads.Period readAround() {
        return () -> {};
    }

    /** About how many blocks have been looked up in each open file, ever. */
    default Map<String, Long> lookups() {
        return Map.of();
    }

    /** Atomically replaces any file of the new name. */
    void rename(String from, String to) throws IOException;

    /** Does nothing if there is none. */
    void delete(String name) throws IOException;

    /** Flushes the bytes of a file that has been closed. */
    void sync(String name) throws IOException;

    void sync() throws IOException;

    /** For work that becomes due now, and can be put off: what it is to run before each write. That waits while the disk holds writers up, but not for ever. */
    default Runnable deferral() {
        return () -> {};
    }

    /** Lets go of whatever it keeps open. */
    default void close() {}
}
