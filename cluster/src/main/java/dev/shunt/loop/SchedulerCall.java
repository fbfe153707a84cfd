package dev.shunt.loop;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.util.Optional;
import java.util.Set;

/** Linux's system calls for scheduling the calling thread. They go by number, as the C library lacks some. */
enum SchedulerCall {
    SET_ATTRIBUTES(314, 274),
    GET_ATTRIBUTES(315, 275),
    SET_AFFINITY(203, 122),
    GET_AFFINITY(204, 123);

    private static final long THIS_THREAD = 0;
    private static final Optional<MethodHandle> SYSTEM_CALL = findSystemCall();

    private final long number;

    SchedulerCall(long onAmd64, long onAarch64) {
        number = System.getProperty("os.arch").equals("amd64") ? onAmd64 : onAarch64;
    }

    /** Takes the arguments after the thread's id. False if it was refused, as it always is on other systems. */
    boolean make(long first, long second) {
        if (SYSTEM_CALL.isEmpty()) {
            return false;
        }
        try {
            return (long) SYSTEM_CALL.get().invokeExact(number, THIS_THREAD, first, second, 0L) >= 0;
        } catch (Throwable impossible) {
            throw new AssertionError(impossible);
        }
    }

    @SuppressWarnings("restricted")
    private static Optional<MethodHandle> findSystemCall() {
        if (!System.getProperty("os.name").equals("Linux")
                || !Set.of("amd64", "aarch64").contains(System.getProperty("os.arch"))) {
            return Optional.empty();
        }
        var signature = FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG);
        Linker linker = Linker.nativeLinker();
        return linker.defaultLookup()
                .find("syscall")
                .map(address -> linker.downcallHandle(address, signature, Linker.Option.firstVariadicArg(1)));
    }
}
