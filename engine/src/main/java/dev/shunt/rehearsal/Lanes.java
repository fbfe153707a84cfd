package dev.shunt.rehearsal;

import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;

/** Makes numbered runs on several threads. They start in order, so every run is made that one thread would make. */
record Lanes(int count) {
    private static final long HEAP_FOR_A_LANE = 512L << 20;
    private static final int MOST = 4;

    static final Lanes OF_THIS_PROCESS = new Lanes(Math.clamp(
            Math.min(
                    Runtime.getRuntime().availableProcessors() / 2,
                    Runtime.getRuntime().maxMemory() / HEAP_FOR_A_LANE),
            1,
            MOST));

    /** The finding of the first run that has one. No run starts after a finding, or once {@code wanted} is false. */
    <T> Optional<T> firstFinding(int runs, BooleanSupplier wanted, IntFunction<Optional<T>> run) {
        var next = new AtomicInteger();
        var findings = new ConcurrentSkipListMap<Integer, T>();
        Callable<Object> lane = Executors.callable(() -> {
            while (findings.isEmpty() && wanted.getAsBoolean()) {
                int number = next.getAndIncrement();
                if (number >= runs) {
                    return;
                }
                run.apply(number).ifPresent(finding -> findings.put(number, finding));
            }
        });
        try (ExecutorService threads = Executors.newThreadPerTaskExecutor(
                Thread.ofPlatform().name("rehearsal").daemon().factory())) {
            for (Future<Object> ended : threads.invokeAll(Collections.nCopies(Math.min(count, runs), lane))) {
                ended.get();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CancellationException();
        } catch (ExecutionException failure) {
            if (findings.isEmpty()) {
                throw new CompletionException(failure.getCause());
            }
        }
        return Optional.ofNullable(findings.firstEntry()).map(Map.Entry::getValue);
    }
}
