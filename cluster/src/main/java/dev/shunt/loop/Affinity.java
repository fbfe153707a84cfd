package dev.shunt.loop;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.BitSet;
import java.util.Optional;

/** The cores on which the calling thread may run, among those of its process. It does nothing but on Linux, and a refusal is ignored. */
final class Affinity {
    private static final int MOST_CORES = 1024;
    private static final int THIS_THREAD = 0;
    private static final int FIRST_THREAD = (int) ProcessHandle.current().pid();
    private static final Optional<MethodHandle> GET = function("sched_getaffinity");
    private static final Optional<MethodHandle> SET = function("sched_setaffinity");

    private final MemorySegment mask = Arena.ofAuto().allocate(JAVA_LONG, MOST_CORES / Long.SIZE);

    /** The cores are dealt out to the shares in turn. */
    void keepToShare(int share, int shares) {
        if (call(GET, FIRST_THREAD)) {
            BitSet cores = BitSet.valueOf(mask.toArray(JAVA_LONG));
            int dealt = Math.min(shares, cores.cardinality());
            for (int core = cores.nextSetBit(0), turn = 0; core >= 0; core = cores.nextSetBit(core + 1), turn++) {
                cores.set(core, turn % dealt == share % dealt);
            }
            mask.fill((byte) 0).copyFrom(MemorySegment.ofArray(cores.toLongArray()));
            call(SET, THIS_THREAD);
        }
    }

    void release() {
        if (call(GET, FIRST_THREAD)) {
            call(SET, THIS_THREAD);
        }
    }

    private boolean call(Optional<MethodHandle> function, int thread) {
        try {
            return function.isPresent() && (int) function.get().invokeExact(thread, mask.byteSize(), mask) == 0;
        } catch (Throwable impossible) {
            throw new AssertionError(impossible);
        }
    }

    @SuppressWarnings("restricted")
    private static Optional<MethodHandle> function(String name) {
        Linker linker = Linker.nativeLinker();
        return linker.defaultLookup()
                .find(name)
                .map(address ->
                        linker.downcallHandle(address, FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS)));
    }
}
