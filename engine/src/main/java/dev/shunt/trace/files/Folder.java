package dev.shunt.trace.files;

import java.io.Closeable;
import java.io.IOException;
import java.util.SortedSet;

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

    /** @throws java.nio.file.NoSuchFileException if there is none */
    long size(String name) throws IOException;

    /**
     * @throws java.nio.file.NoSuchFileException if there is none
     * @throws java.io.EOFException if it is too short
     */
    byte[] read(String name, long offset, int length) throws IOException;

    /** Like {@link #read}, for the many small reads of a file of runs. The folder may keep the file open for them. */
    default void readBlock(String name, long offset, byte[] into, int at, int length) throws IOException {
        System.arraycopy(read(name, offset, length), 0, into, at, length);
    }

    /** Says that the first {@code count} of these blocks are about to be read, so that they can be fetched side by side. */
    default void willRead(String name, long[] offsets, int[] lengths, int count) {}

    /** Atomically replaces any file of the new name. */
    void rename(String from, String to) throws IOException;

    /** Does nothing if there is none. */
    void delete(String name) throws IOException;

    /** Flushes the bytes of a file that has been closed. */
    void sync(String name) throws IOException;

    void sync() throws IOException;

    /** Lets go of whatever it keeps open. */
    default void close() {}
}
