package dev.shunt.loop;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * How soon a thread needs a core when it wakes. An epoch takes every core, and each hop of a read or a write would wait
 * for a shard's turn to end. Linux, since 6.12, lets a thread with short turns go first. Unlike a priority, that changes
 * nobody's share of the processor, so a busy machine cannot starve the shards. Only {@link #ELASTIC} work has a smaller share.
 * Elsewhere this does nothing.
 */
public enum Urgency {
    /** Somebody is waiting for the little that the thread has to do. */
    PROMPT(Duration.ofNanos(100_000), 0),
    /** Zero stands for the system's usual turn. */
    BULK(Duration.ZERO, 0),
    /** It takes the cores that epochs leave, and about a quarter of one that an epoch wants too. */
    ELASTIC(Duration.ZERO, 5);

    /** The C library has no function for sched_setattr. These are its numbers as a system call. */
    private static final Map<String, Long> SET_ATTRIBUTES = Map.of("amd64", 314L, "aarch64", 274L);

    private static final int ATTRIBUTES_BYTES = 48;
    private static final int NICENESS_OFFSET = 16;
    private static final int MOST_NICENESS = 19;
    private static final int TURN_OFFSET = 24;
    private static final long THIS_THREAD = 0;
    private static final Optional<MethodHandle> SYSTEM_CALL = findSystemCall();

    private static final Executor STARTER = newStarter();

    private final long turnNanos;

    private final int addedNiceness;

    Urgency(Duration turn, int addedNiceness) {
        this.addedNiceness = addedNiceness;
        turnNanos = turn.toNanos();
    }

    public ThreadFactory daemons(String namePrefix) {
        var numbers = new AtomicInteger();
        return task -> new PoolThread(namePrefix + numbers.getAndIncrement(), () -> {
            adopt();
            task.run();
        });
    }

    /**
     * A thread inherits the niceness of the one that starts it, and can never lower it. A pool grows on whichever thread gives it a task,
     * which may be an elastic one, so all are started by one that is not.
     */
    private static final class PoolThread extends Thread {
        PoolThread(String name, Runnable task) {
            super(task, name);
            setDaemon(true);
        }

        @Override
        public void start() {
            CompletableFuture.runAsync(super::start, STARTER).join();
        }
    }

    /** For the calling thread, and those that it starts from now on. A refusal costs only latency, and is ignored. */
    public void adopt() {
        SYSTEM_CALL.ifPresent(this::request);
    }

    private void request(MethodHandle systemCall) {
        long set = SET_ATTRIBUTES.get(System.getProperty("os.arch"));
        try (var arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            // The next system call reads them, so that a niceness which the operator chose is kept.
            if ((long) systemCall.invokeExact(set + 1, THIS_THREAD, attributes, (long) ATTRIBUTES_BYTES, 0L) == 0) {
                attributes.set(JAVA_LONG, TURN_OFFSET, turnNanos);
                attributes.set(
                        JAVA_INT,
                        NICENESS_OFFSET,
                        Math.min(MOST_NICENESS, attributes.get(JAVA_INT, NICENESS_OFFSET) + addedNiceness));
                var _ = (long) systemCall.invokeExact(set, THIS_THREAD, attributes, 0L, 0L);
            }
        } catch (Throwable impossible) {
            throw new AssertionError(impossible);
        }
    }

    private static Executor newStarter() {
        var starter = new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().name("thread-starter").daemon().factory());
        starter.prestartCoreThread();
        return starter;
    }

    @SuppressWarnings("restricted")
    private static Optional<MethodHandle> findSystemCall() {
        if (!System.getProperty("os.name").equals("Linux")
                || !SET_ATTRIBUTES.containsKey(System.getProperty("os.arch"))) {
            return Optional.empty();
        }
        var signature = FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG);
        Linker linker = Linker.nativeLinker();
        return linker.defaultLookup()
                .find("syscall")
                .map(address -> linker.downcallHandle(address, signature, Linker.Option.firstVariadicArg(1)));
    }
}
