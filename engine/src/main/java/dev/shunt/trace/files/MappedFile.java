package dev.shunt.trace.files;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.concurrent.locks.StampedLock;

/** A file that any threads read through memory. See journal/run-format.md for how that compares with {@code pread}. */
final class MappedFile {
    /** Touching a few blocks takes longer than this only if some had to come from the disk. */
    private static final long SLOW_NANOS = 60_000;

    private static final long SLOW_NANOS_PER_BLOCK = 5_000;

    /** For how many calls after such a one the system is asked to read ahead. That costs a microsecond a block if they are in memory. */
    private static final int COLD_CALLS = 16;

    /** A scan takes one block at a time. At each multiple of this it sees whether the file is in memory, and if not, has the next few strides read. */
    private static final int STRIDE_BYTES = 64 << 10;

    private static final int SCAN_AHEAD_BYTES = 4 * STRIDE_BYTES;

    /** No disk brings a page in sooner. */
    private static final long FAULT_NANOS = 20_000;

    /** A part that is longer than this is always asked for as a whole. */
    private static final int LONG_PART_BYTES = 16 << 10;

    private static final int CACHE_LINE_BYTES = 64;

    private final MemorySegment bytes;

    /** Closing waits for the readers, and keeps later ones out. */
    private final StampedLock lock = new StampedLock();

    /** Threads may lose each other's writes to these. */
    private int coldCalls;

    private int touched;

    MappedFile(Path path) throws IOException {
        bytes = Mappings.map(path);
        Mappings.readOnlyWhatIsAsked(bytes);
    }

    /** As it was when it was mapped. */
    long size() {
        return bytes.byteSize();
    }

    /** Returns false if this has been closed. */
    boolean tryRead(long[] offsets, int[] lengths, int count, byte[] into, int at) throws IOException {
        if (offsets[count - 1] + lengths[count - 1] > size()) {
            throw new EOFException();
        }
        long stamp = lock.tryReadLock();
        if (stamp == 0) {
            return false;
        }
        try {
            if (count > 1) {
                fetch(offsets, lengths, count);
            } else {
                scanAhead(offsets[0], lengths[0]);
            }
            for (int block = 0, next = at; block < count; next += lengths[block++]) {
                if (lengths[block] > LONG_PART_BYTES) {
                    Mappings.readAhead(bytes.address() + offsets[block], lengths[block]);
                }
                MemorySegment.copy(bytes, ValueLayout.JAVA_BYTE, offsets[block], into, next, lengths[block]);
            }
            deliverFault();
            return true;
        } catch (InternalError _) {
            throw new UnreadablePage();
        } finally {
            lock.unlockRead(stamp);
        }
    }

    private void scanAhead(long offset, int length) {
        long stride = (offset + length - 1) & -STRIDE_BYTES;
        if (stride >= offset) {
            long start = System.nanoTime();
            touched += bytes.get(ValueLayout.JAVA_BYTE, stride);
            if (System.nanoTime() - start > FAULT_NANOS) {
                Mappings.readAhead(bytes.address() + stride, (int) Math.min(SCAN_AHEAD_BYTES, size() - stride));
            }
        }
    }

    /** Java has no prefetch, but loads that nothing waits for do as well. */
    private void fetch(long[] offsets, int[] lengths, int count) {

        boolean cold = coldCalls > 0;
        for (int block = 0; cold && block < count; block++) {
            Mappings.readAhead(bytes.address() + offsets[block], lengths[block]);
        }

        long start = System.nanoTime();
        touch(offsets, lengths, count);
        if (System.nanoTime() - start > SLOW_NANOS + SLOW_NANOS_PER_BLOCK * count) {
            coldCalls = COLD_CALLS;
        } else if (cold) {
            coldCalls--;
        }
    }

    private void touch(long[] offsets, int[] lengths, int count) {
        int sum = touched;
        for (int block = 0; block < count; block++) {
            for (int at = 0; at < Math.min(lengths[block], 4096); at += CACHE_LINE_BYTES) {
                sum += bytes.get(ValueLayout.JAVA_BYTE, offsets[block] + at);
            }
            sum += bytes.get(ValueLayout.JAVA_BYTE, offsets[block] + lengths[block] - 1);
        }
        touched = sum;
    }

    /**
     * A page that cannot be read, as the disk fails or the file has shrunk, becomes an InternalError. Compiled code gets that only at
     * the thread's next safepoint, wherever that is. Returning from a native method is one, and this is the cheapest such method.
     */
    @SuppressWarnings("ReturnValueIgnored")
    private void deliverFault() {
        var _ = Thread.holdsLock(this);
    }

    /** Gives back the disk space of a deleted file at once. It is called only once. */
    void close() {
        var _ = lock.writeLock();
        Mappings.unmap(bytes);
    }

    /** A part of a file could not be brought into memory. */
    static final class UnreadablePage extends IOException {
        private static final long serialVersionUID = 1;
    }
}
