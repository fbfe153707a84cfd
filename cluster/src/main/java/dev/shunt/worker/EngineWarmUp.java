package dev.shunt.worker;

import dev.shunt.codec.Codec;
import dev.shunt.loop.Urgency;
import dev.shunt.memory.NodeShare;
import dev.shunt.rehearsal.EngineExercise;
import dev.shunt.rehearsal.Practice;
import dev.shunt.storage.StateSnapshot;
import dev.shunt.topology.ShardId;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs epochs of the live graph on a thread of its own. However that ends, the code is then as warm as it will get.
 * See journal/planned-handovers.md.
 */
public final class EngineWarmUp implements ColdStart {
    private static final Logger LOG = LoggerFactory.getLogger(EngineWarmUp.class);

    /** Longer practice gains little. */
    private static final Duration LONGEST = Duration.ofSeconds(15);

    /** With fewer, made-up rows reach more code. */
    private static final int LEAST_ROWS = 2_000;

    /** Some tens of thousands of rows, of which the graph may make a hundred times the bytes. */
    private static final long ROW_BYTES = Math.min(2 << 20, NodeShare.EPOCH.limitBytes() / 200);

    private static final long MOST_STORED_BYTES = NodeShare.EPOCH.limitBytes() / 2;

    /** Each row is written about so often. */
    private static final int PASSES = 3;

    private final Supplier<Map<ShardId, StateSnapshot>> replicas;
    private final FutureTask<Void> task = new FutureTask<>(this::run, null);

    /** Null until it has begun. */
    private byte[] exercise;

    /** @param replicas opens them for reading, however old they are */
    public EngineWarmUp(Supplier<Map<ShardId, StateSnapshot>> replicas) {
        this.replicas = replicas;
    }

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
            EngineExercise graph = Codec.decodeCompressed(exercise, EngineExercise.class);
            try (Practice practice = practiceOf(graph)) {
                boolean hasRows = practice.rowCount() >= LEAST_ROWS;
                LOG.info(
                        "warmed up on {} changes of {} rows in {} ms",
                        hasRows ? run(practice, began) : graph.run(),
                        hasRows ? "its own" : "made-up",
                        Duration.ofNanos(System.nanoTime() - began).toMillis());
            }
        } catch (RuntimeException failure) {
            LOG.info(
                    "the warm-up ended early: {}",
                    task.isCancelled() ? "this node leads shards now" : failure.toString());
        }
    }

    private Practice practiceOf(EngineExercise graph) {
        Map<ShardId, StateSnapshot> open = replicas.get();
        try {
            return new Practice(graph, open, ROW_BYTES);
        } finally {
            open.values().forEach(StateSnapshot::close);
        }
    }

    private static int run(Practice practice, long began) {
        int changes = 0;
        while (changes < PASSES * practice.rowCount()
                && practice.bytesAfterNextEpoch() < MOST_STORED_BYTES
                && System.nanoTime() - began < LONGEST.toNanos()) {
            changes += practice.runEpoch();
        }
        return changes;
    }
}
