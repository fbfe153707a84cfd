package dev.shunt.worker;

import dev.shunt.codec.Codec;
import dev.shunt.loop.Urgency;
import dev.shunt.rehearsal.EngineExercise;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadFactory;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the exercise on one thread, and reads the replicas' files on another. However those end, the node is then as warm as it will get. */
public final class EngineWarmUp implements ColdStart {
    private static final Logger LOG = LoggerFactory.getLogger(EngineWarmUp.class);

    /** The coordinator waits for ten seconds. */
    private static final Duration LONGEST_READING = Duration.ofSeconds(9);

    private final List<FutureTask<Void>> tasks;

    /** Null until it has begun. */
    private byte[] exercise;

    /** {@code warmCache} is given how long it may take, and returns the bytes that it read. */
    public EngineWarmUp(ToLongFunction<Duration> warmCache) {
        tasks = List.of(
                new FutureTask<>(this::run, null),
                new FutureTask<>(
                        () -> LOG.info(
                                "read {} MB of replicas into memory", warmCache.applyAsLong(LONGEST_READING) >> 20),
                        null));
    }

    @Override
    public boolean isOver() {
        return tasks.stream().allMatch(FutureTask::isDone);
    }

    @Override
    public void warmUp(byte[] offered) {
        if (exercise == null) {
            exercise = offered;
            ThreadFactory threads = Urgency.BULK.daemons("engine-warm-up-");
            tasks.forEach(task -> threads.newThread(task).start());
        }
    }

    @Override
    public void end() {
        tasks.forEach(task -> task.cancel(true));
    }

    private void run() {
        long began = System.nanoTime();
        try {
            int changes = Codec.decodeCompressed(exercise, EngineExercise.class).run();
            LOG.info(
                    "warmed up on {} made-up changes in {} ms",
                    changes,
                    Duration.ofNanos(System.nanoTime() - began).toMillis());
        } catch (RuntimeException failure) {
            LOG.info(
                    "the warm-up ended early: {}",
                    tasks.getFirst().isCancelled() ? "this node leads shards now" : failure.toString());
        }
    }
}
