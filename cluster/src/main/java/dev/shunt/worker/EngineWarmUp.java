package dev.shunt.worker;

import dev.shunt.codec.Codec;
import dev.shunt.loop.Urgency;
import dev.shunt.memory.NodeShare;
import dev.shunt.rehearsal.EngineExercise;
import dev.shunt.rehearsal.Practice;
import dev.shunt.storage.StateSnapshot;
import dev.shunt.topology.ShardId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadFactory;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs epochs of the live graph on one thread, and reads the replicas' files on another. However those end, the node is then as warm as it
 * will get. See journal/planned-handovers.md.
 */
public final class EngineWarmUp implements ColdStart {
    private static final Logger LOG = LoggerFactory.getLogger(EngineWarmUp.class);

    /** The coordinator waits for twenty seconds. */
    private static final Duration LONGEST = Duration.ofSeconds(15);

    /** With fewer, made-up rows reach more code. */
    private static final int LEAST_ROWS = 2_000;

    /** Some tens of thousands of rows, of which the graph may make a hundred times the bytes. */
    private static final long ROW_BYTES = Math.min(2 << 20, NodeShare.EPOCH.limitBytes() / 200);

    private static final long MOST_STORED_BYTES = NodeShare.EPOCH.limitBytes() / 2;

    /** Each row is written about so often. */
    private static final int PASSES = 3;

    private final Supplier<Map<ShardId, StateSnapshot>> replicas;
    private final List<FutureTask<Void>> tasks;

    /** Null until it has begun. */
    private byte[] exercise;

    /**
     * @param warmCache is given how long it may take, and returns the bytes that it read
     * @param replicas opens them for reading, however old they are
     */
    public EngineWarmUp(ToLongFunction<Duration> warmCache, Supplier<Map<ShardId, StateSnapshot>> replicas) {
        this.replicas = replicas;
        tasks = List.of(
                new FutureTask<>(this::run, null),
                new FutureTask<>(
                        () -> LOG.info("read {} MB of replicas into memory", warmCache.applyAsLong(LONGEST) >> 20),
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
                    tasks.getFirst().isCancelled() ? "this node leads shards now" : failure.toString());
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
