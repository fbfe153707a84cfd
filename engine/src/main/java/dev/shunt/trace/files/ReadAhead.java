package dev.shunt.trace.files;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** Calls {@code madvise(MADV_WILLNEED)}, which the JDK offers only together with waiting for the pages. */
final class ReadAhead {
    private static final int WILL_NEED = 3;
    private static final MethodHandle ADVISE =
            function("madvise", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));
    private static final MethodHandle PAGE_SIZE = function("getpagesize", FunctionDescriptor.of(JAVA_INT));

    private ReadAhead() {}

    /** Starts reading some mapped bytes from the disk. It is only advice, and harmless even if they are no longer mapped. */
    static void request(long address, int length) {
        try {
            long page = address & -(int) PAGE_SIZE.invokeExact();
            ADVISE.invokeExact(page, address + length - page, WILL_NEED);
        } catch (RuntimeException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new IllegalStateException("A C function throws nothing", e);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle function(String name, FunctionDescriptor signature) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
    }
}
