package dev.shunt.trace.files;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.charset.Charset;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Maps files through the C library. The JDK unmaps a file only after a handshake with every thread, which takes milliseconds and throws
 * compiled code away, and each checkpoint ends a file or two of every shard. It also offers {@code madvise} only together with waiting for the pages.
 */
@SuppressWarnings("restricted")
final class Mappings {
    private static final int READ_ONLY = 0;
    private static final int FROM_END = 2;
    private static final int READABLE = 1;
    private static final int SHARED = 1;
    private static final int RANDOM = 1;
    private static final int WILL_NEED = 3;
    private static final int DONT_NEED = 4;
    private static final int NO_SUCH_FILE = 2;
    private static final int THIS_THREAD = 1;

    /** Those of a {@code struct rusage}, and the place of {@code ru_inblock} among them. */
    private static final int LONGS_OF_USAGE = 18;

    private static final int BLOCKS_READ = 11;

    /** Linux cuts advice off at the disk's own read-ahead, which is this unless it has been set. */
    private static final int MOST_ADVISED_BYTES = 128 << 10;

    private static final Linker.Option ERRNO = Linker.Option.captureCallState("errno");
    private static final MemoryLayout STATE = Linker.Option.captureStateLayout();
    private static final Charset OF_PATHS = Charset.forName(System.getProperty("sun.jnu.encoding"));

    private static final MethodHandle OPEN =
            function("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), ERRNO);
    private static final MethodHandle SEEK =
            function("lseek", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT), ERRNO);
    private static final MethodHandle MAP = function(
            "mmap",
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG),
            ERRNO);
    private static final MethodHandle CLOSE = function("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    private static final MethodHandle UNMAP = function("munmap", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG));
    private static final MethodHandle ADVISE =
            function("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    private static final MethodHandle IN_CORE =
            function("mincore", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, ADDRESS));

    /** Not every system has it. */
    private static final Optional<MethodHandle> ADVISE_FILE = Linker.nativeLinker()
            .defaultLookup()
            .find("posix_fadvise")
            .map(address -> Linker.nativeLinker()
                    .downcallHandle(
                            address, FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT)));

    private static final MethodHandle USAGE = function("getrusage", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS));
    private static final MethodHandle PAGE_SIZE = function("getpagesize", FunctionDescriptor.of(JAVA_INT));
    private static final MethodHandle DESCRIBE = function("strerror", FunctionDescriptor.of(ADDRESS, JAVA_INT));

    private interface Call {
        long run() throws Throwable;
    }

    private Mappings() {}

    /** All of a file. The caller must see to it that nothing reads the result once it is unmapped, as that would end the process. */
    static MemorySegment map(Path path) throws IOException {
        try (var arena = Arena.ofConfined()) {
            MemorySegment state = arena.allocate(STATE);
            MemorySegment name = arena.allocateFrom(JAVA_BYTE, (path + "\0").getBytes(OF_PATHS));
            int file = (int) checked(path, state, () -> (int) OPEN.invokeExact(state, name, READ_ONLY));
            try {
                long size = checked(path, state, () -> (long) SEEK.invokeExact(state, file, 0L, FROM_END));
                return size == 0
                        ? MemorySegment.NULL
                        : MemorySegment.ofAddress(checked(path, state, () ->
                                        (long) MAP.invokeExact(state, 0L, size, READABLE, SHARED, file, 0L)))
                                .reinterpret(size);
            } finally {
                call(() -> (int) CLOSE.invokeExact(file));
            }
        }
    }

    static void unmap(MemorySegment mapped) {
        if (mapped.byteSize() > 0) {
            call(() -> (int) UNMAP.invokeExact(mapped.address(), mapped.byteSize()));
        }
    }

    /** From now on a fault reads one page. It would read up to megabytes around that, and push as much out of memory. */
    static void readOnlyWhatIsAsked(MemorySegment mapped) {
        call(() -> (int) ADVISE.invokeExact(mapped.address(), mapped.byteSize(), RANDOM));
    }

    /** Starts reading some mapped bytes from the disk. */
    static void readAhead(long address, long length) {
        long end = address + length;
        for (long next = address & -call(() -> (int) PAGE_SIZE.invokeExact()); next < end; next += MOST_ADVISED_BYTES) {
            long page = next;
            call(() -> (int) ADVISE.invokeExact(page, Math.min(end - page, MOST_ADVISED_BYTES), WILL_NEED));
        }
    }

    /** Drops such pages from the system's cache as are flushed, and that nobody has touched through a mapping. It never fails. */
    static void dropFromCache(Path path, long offset, long length) {
        ADVISE_FILE.ifPresent(advise -> {
            try (var arena = Arena.ofConfined()) {
                MemorySegment state = arena.allocate(STATE);
                MemorySegment name = arena.allocateFrom(JAVA_BYTE, (path + "\0").getBytes(OF_PATHS));
                int file = (int) call(() -> (int) OPEN.invokeExact(state, name, READ_ONLY));
                if (file != -1) {
                    call(() -> (int) advise.invokeExact(file, offset, length, DONT_NEED));
                    call(() -> (int) CLOSE.invokeExact(file));
                }
            }
        });
    }

    /** Those of some mapped bytes, from the start of a page, that are not in memory. All, if the system does not tell. */
    static long missingBytes(MemorySegment mapped) {
        long page = call(() -> (int) PAGE_SIZE.invokeExact());
        try (var arena = Arena.ofConfined()) {
            MemorySegment pages = arena.allocate(Math.ceilDiv(mapped.byteSize(), page));
            call(() -> (int) IN_CORE.invokeExact(mapped.address(), mapped.byteSize(), pages));
            long missing = 0;
            for (long each = 0; each < pages.byteSize(); each++) {
                missing += (pages.get(JAVA_BYTE, each) & 1) == 0 ? Math.min(page, mapped.byteSize() - each * page) : 0;
            }
            return missing;
        }
    }

    /** How many sectors this thread has had read from any disk, or -1 on a system that does not tell. */
    static long sectorsRead() {
        try (var arena = Arena.ofConfined()) {
            MemorySegment usage = arena.allocate(JAVA_LONG, LONGS_OF_USAGE);
            return call(() -> (int) USAGE.invokeExact(THIS_THREAD, usage)) == 0
                    ? usage.getAtIndex(JAVA_LONG, BLOCKS_READ)
                    : -1;
        }
    }

    private static long checked(Path path, MemorySegment state, Call call) throws IOException {
        long result = call(call);
        if (result != -1) {
            return result;
        }
        int error = state.get(JAVA_INT, STATE.byteOffset(MemoryLayout.PathElement.groupElement("errno")));
        long text = call(() -> ((MemorySegment) DESCRIBE.invokeExact(error)).address());
        throw error == NO_SUCH_FILE
                ? new NoSuchFileException(path.toString())
                : new FileSystemException(
                        path.toString(),
                        null,
                        MemorySegment.ofAddress(text)
                                .reinterpret(Integer.MAX_VALUE)
                                .getString(0));
    }

    private static long call(Call call) {
        try {
            return call.run();
        } catch (RuntimeException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new IllegalStateException("A C function throws nothing", e);
        }
    }

    private static MethodHandle function(String name, FunctionDescriptor signature, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
    }
}
