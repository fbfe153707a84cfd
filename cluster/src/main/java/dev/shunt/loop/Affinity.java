package dev.shunt.loop;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;

/** The cores on which the calling thread may run. A refusal costs only speed, and is ignored. */
final class Affinity {
    private static final int MASK_WORDS = 16;

    /** Those that the process was given. None if the system does not tell. */
    private static final int[] CORES = current().stream().toArray();

    /** So that the nodes on one machine do not all crowd the same cores. */
    private static final long ROTATION = ProcessHandle.current().pid();

    private Affinity() {}

    /** Deals the process's cores into so many parts, and keeps the thread to one of them. */
    static void confine(int part, int parts) {
        var cores = new BitSet();
        for (int index = part; index < CORES.length; index += parts) {
            cores.set(CORES[(int) ((index + ROTATION) % CORES.length)]);
        }
        try (var arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocateFrom(JAVA_LONG, Arrays.copyOf(cores.toLongArray(), MASK_WORDS));
            var _ = !cores.isEmpty() && SchedulerCall.SET_AFFINITY.make(mask.byteSize(), mask.address());
        }
    }

    /** A thread starts with the cores of the one that started it. This gives it all of the process's. */
    static void release() {
        confine(0, 1);
    }

    static BitSet current() {
        try (var arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocate(JAVA_LONG, MASK_WORDS);
            return SchedulerCall.GET_AFFINITY.make(mask.byteSize(), mask.address())
                    ? BitSet.valueOf(mask.toArray(JAVA_LONG))
                    : new BitSet();
        }
    }
}
