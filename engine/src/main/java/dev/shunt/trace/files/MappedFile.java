package dev.shunt.trace.files;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.concurrent.locks.StampedLock;
import java.util.function.BooleanSupplier;

/** A file that any threads read through memory. See journal/run-format.md for how that compares with {@code pread}. */
final class MappedFile {
    /** Touching a few blocks takes longer than this only if some had to come from the disk. */
    private static final long SLOW_NANOS = 60_000;

    private static final long SLOW_NANOS_PER_BLOCK = 5_000;

    /** For how many calls after such a one the system is asked to read ahead. That costs a microsecond a block if they are in memory. */
    private static final int COLD_CALLS = 16;

    /** A part that is longer than this is asked for as a whole, unless its end is in memory. */
    private static final int LONG_PART_BYTES = 16 << 10;

    /** No disk brings a page in sooner. */
    private static final long FAULT_NANOS = 20_000;

    /** {@link Mappings#sectorsRead} when the thread was last slow. */
    private static final ThreadLocal<Long> SECTORS_READ = ThreadLocal.withInitial(() -> 0L);

    private static final int CACHE_LINE_BYTES = 64;

    /** An ordinary cloud disk gives 125 MiB and 3,000 reads a second, so one of this size costs it no more than one of a page. */
    private static final int AROUND_BYTES = 40 << 10;

    /** For each thread. It keeps a disk busy, and a flush of the log has little to wait behind. */
    private static final int AROUND_AT_ONCE = 8;

    private static final int MANY_LOOKUPS = 256;
    private static final int SECTOR_BYTES = 512;

    private final MemorySegment bytes;
    private final BooleanSupplier readsAround;

    /** Closing waits for the readers, and keeps later ones out. */
    private final StampedLock lock = new StampedLock();

    /** Threads may lose each other's writes to these. */
    private int coldCalls;

    private int touched;

    private long lookups;

    /** @param readsAround whether the file is being brought into memory, so that a block's neighbours will be needed too */
    MappedFile(Path path, BooleanSupplier readsAround) throws IOException {
        this.readsAround = readsAround;
        bytes = Mappings.map(path);
        Mappings.readOnlyWhatIsAsked(bytes);
    }

    /** As it was when it was mapped. */
    long size() {
        return bytes.byteSize();
    }

    /** Returns false if this has been closed. */
    boolean tryRead(long[] offsets, int[] lengths, int count, byte[] into, int at) throws IOException {
        if (endOf(offsets, lengths, count) > size()) {
            throw new EOFException();
        }
        long stamp = lock.tryReadLock();
        if (stamp == 0) {
            return false;
        }
        try {
            fetch(offsets, lengths, count);
            for (int block = 0, next = at; block < count; next += lengths[block++]) {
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

    static long endOf(long[] offsets, int[] lengths, int count) {
        long end = 0;
        for (int part = 0; part < count; part++) {
            end = Math.max(end, offsets[part] + lengths[part]);
        }
        return end;
    }

    boolean isCold() {
        return coldCalls > 0 || readsAround.getAsBoolean();
    }

    /** About how many short parts have been read. Scans and merges read long ones. */
    long lookups() {
        return lookups;
    }

    /** It does nothing if this has been closed, or is too short. */
    void willRead(long[] offsets, int[] lengths, int count) {
        long stamp = endOf(offsets, lengths, count) > size() ? 0 : lock.tryReadLock();
        if (stamp != 0) {
            try {
                for (int part = 0; part < count; part++) {
                    if (lengths[part] > LONG_PART_BYTES || !readsAround.getAsBoolean()) {
                        Mappings.readAhead(bytes.address() + offsets[part], lengths[part]);
                    }
                }
            } finally {
                lock.unlockRead(stamp);
            }
        }
    }

    /** Java has no prefetch, but loads that nothing waits for do as well. */
    private void fetch(long[] offsets, int[] lengths, int count) {
        int shortParts = 0;
        for (int part = 0; part < count; part++) {
            shortParts += lengths[part] > LONG_PART_BYTES ? 0 : 1;
        }
        if (lookups % MANY_LOOKUPS + shortParts >= MANY_LOOKUPS) {
            ColdReads.OF_NODE.manyWereLookedUp();
        }
        lookups += shortParts;
        if (readsAround.getAsBoolean()) {
            ColdReads.OF_NODE.lookupsBegin();
            try {
                fetchAround(offsets, lengths, count);
            } finally {
                ColdReads.OF_NODE.lookupsEnd(SECTOR_BYTES * newSectors());
            }
        } else {
            fetchExactly(offsets, lengths, count);
        }
    }

    private void fetchExactly(long[] offsets, int[] lengths, int count) {
        boolean cold = coldCalls > 0;
        boolean asked = false;
        for (int part = 0; part < count; part++) {
            if (cold || (lengths[part] > LONG_PART_BYTES && isSlowToTouch(offsets[part] + lengths[part] - 1))) {
                asked = true;
                Mappings.readAhead(bytes.address() + offsets[part], lengths[part]);
            }
        }
        long start = System.nanoTime();
        touch(offsets, lengths, count);
        boolean slow = System.nanoTime() - start > SLOW_NANOS + SLOW_NANOS_PER_BLOCK * count;
        if ((slow || asked) && newSectors() != 0) {
            coldCalls = COLD_CALLS;
            ColdReads.OF_NODE.lookupsMissed();
        } else if (coldCalls > 0) {
            coldCalls--;
        }
    }

    private void fetchAround(long[] offsets, int[] lengths, int count) {
        for (int part = 0; part < count + AROUND_AT_ONCE; part++) {
            int awaited = part - AROUND_AT_ONCE;
            if (awaited >= 0) {
                keep(bytes.get(ValueLayout.JAVA_BYTE, offsets[awaited] + lengths[awaited] - 1));
            }
            if (part < count) {
                long start = offsets[part] - offsets[part] % AROUND_BYTES;
                long end = Math.ceilDiv(offsets[part] + lengths[part], AROUND_BYTES) * AROUND_BYTES;
                Mappings.readAhead(bytes.address() + start, Math.min(end, size()) - start);
            }
        }
    }

    private boolean isSlowToTouch(long offset) {
        long start = System.nanoTime();
        keep(bytes.get(ValueLayout.JAVA_BYTE, offset));
        return System.nanoTime() - start > FAULT_NANOS;
    }

    /** Since it was last asked, or -1 if that is not known. A thread is slow too when it has to wait for a core, or for pages to be mapped. */
    private static long newSectors() {
        long sectors = Mappings.sectorsRead();
        long grown = sectors - SECTORS_READ.get();
        SECTORS_READ.set(Math.max(0, sectors));
        return grown;
    }

    private void touch(long[] offsets, int[] lengths, int count) {
        int sum = 0;
        for (int block = 0; block < count; block++) {
            for (int at = 0; at < Math.min(lengths[block], 4096); at += CACHE_LINE_BYTES) {
                sum += bytes.get(ValueLayout.JAVA_BYTE, offsets[block] + at);
            }
            sum += bytes.get(ValueLayout.JAVA_BYTE, offsets[block] + lengths[block] - 1);
        }
        keep(sum);
    }

    /** Keeps the compiler from dropping the loads. It seldom writes, as the threads that read this file would all miss their caches. */
    private void keep(int sum) {
        if (sum == touched) {
            touched++;
        }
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
