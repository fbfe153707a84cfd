package dev.shunt.worker;

import dev.shunt.codec.Codec;
import dev.shunt.loop.Urgency;
import dev.shunt.rehearsal.EngineExercise;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the exercise on a thread of its own. However that ends, the node is then as warm as it will get. */
public final class EngineWarmUp implements ColdStart {
    private static final Logger LOG = LoggerFactory.getLogger(EngineWarmUp.class);

    private final FutureTask<Void> task = new FutureTask<>(this::run, null);

    /** Null until it has begun. */
    private byte[] exercise;

    @Override
    public boolean isOver() {
        return task.isDone();
    }

    @Override
    public void warmUp(byte[] offered) {
        if (exercise == null) {
            exercise = offered;
            Urgency.BULK.daemons("engine-warm-up-").newThread(task).start();
        }
    }

    @Override
    public void end() {
        task.cancel(true);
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
                    task.isCancelled() ? "this node leads shards now" : failure.toString());
        }
    }
}
