package dev.shunt.differential;

import static java.util.stream.Collectors.joining;

import dev.shunt.differential.model.Dice;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.sql.SQLException;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Runs a trial for each of a range of seeds, and fails with the shortest reports. The system properties
 * {@code fuzz.first}, {@code fuzz.seeds} and {@code fuzz.threads} repeat one seed or make the run long.
 */
final class Seeds {
    private static final int REPORTS_SHOWN = Integer.getInteger("fuzz.reports", 3);

    interface Trial {
        void run(Dice dice, Oracle oracle) throws Exception;
    }

    private Seeds() {}

    static void run(int usualCount, Trial trial) throws Exception {
        run(usualCount, Integer.getInteger("fuzz.threads", 2), trial);
    }

    static void run(int usualCount, int threads, Trial trial) throws Exception {
        long first = Long.getLong("fuzz.first", 1);
        long count = Long.getLong("fuzz.seeds", usualCount);
        var next = new AtomicLong(first);
        var reports = new ConcurrentSkipListMap<Long, String>();
        Callable<Void> worker = () -> {
            work(trial, next, first + count, reports);
            return null;
        };
        try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
            for (Future<Void> done : pool.invokeAll(Collections.nCopies(threads, worker))) {
                done.get();
            }
        }
        if (!reports.isEmpty()) {
            throw new AssertionError("%d of %d seeds failed, first %s%n%s"
                    .formatted(
                            reports.size(),
                            count,
                            reports.keySet().stream().limit(20).toList(),
                            reports.values().stream()
                                    .sorted(Comparator.comparingInt(String::length))
                                    .limit(REPORTS_SHOWN)
                                    .collect(joining("\n"))));
        }
    }

    private static void work(Trial trial, AtomicLong next, long end, Map<Long, String> reports) throws SQLException {
        try (var oracle = new Oracle()) {
            for (long seed = next.getAndIncrement(); seed < end; seed = next.getAndIncrement()) {
                oracle.clear();
                try {
                    trial.run(new Dice(seed), oracle);
                } catch (Exception | AssertionError | StackOverflowError e) {
                    reports.put(
                            seed, "=== Repeat with -Dfuzz.first=%d -Dfuzz.seeds=1%n%s".formatted(seed, describe(e)));
                }
            }
        }
    }

    private static String describe(Throwable failure) {
        if (failure instanceof Mismatch) {
            return failure.getMessage();
        }
        var trace = new StringWriter();
        failure.printStackTrace(new PrintWriter(trace));
        return trace.toString();
    }
}
