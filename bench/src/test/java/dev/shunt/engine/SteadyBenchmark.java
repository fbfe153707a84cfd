package dev.shunt.engine;

import com.sun.management.OperatingSystemMXBean;
import dev.shunt.change.PlanOptions;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.storage.ShardState;
import dev.shunt.testing.EngineRig;
import dev.shunt.workload.DrawnWrites;
import dev.shunt.workload.Workload;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Gatherers;

/**
 * Runs epochs of a workload's traffic through its graph, on 30 shards over real storage in one JVM. It prints the CPU
 * time of the shards' threads, which a busy machine distorts less than it does time. The arguments are the workload's
 * folder, its rows, an empty folder, and the writes of an epoch.
 */
final class SteadyBenchmark {
    private static final PlanOptions OPTIONS = new PlanOptions(false, false, true, Optional.empty());
    private static final int SHARDS = 30;
    private static final int THREADS = 6;
    private static final int LOADED_EACH_EPOCH = 200_000;
    private static final int EPOCHS_EACH_CHECKPOINT = 12;
    private static final int ROUNDS = Integer.getInteger("rounds", 5);

    private final List<Thread> threads = new CopyOnWriteArrayList<>();

    public static void main(String[] arguments) throws IOException {
        Workload workload = Workload.read(Path.of(arguments[0]), Long.parseLong(arguments[1]), 1);
        new SteadyBenchmark().run(workload, Path.of(arguments[2]), Integer.parseInt(arguments[3]));
    }

    private void run(Workload workload, Path folder, int writesEachEpoch) {
        try (ExecutorService pool = Executors.newFixedThreadPool(THREADS, this::newThread);
                var storage = new RigStorage.OnDisk(folder, SHARDS, 4L << 30, 1L << 30);
                EngineRig rig = EngineRig.pooled(1, storage.open(), pool)) {
            Plan tables = new Planner().plan(GraphVersion.EMPTY, workload.baseTables(), OPTIONS, 1);
            var writes = new DrawnWrites(workload, tables.next().catalog());
            writes.firstRows()
                    .gather(Gatherers.windowFixed(LOADED_EACH_EPOCH))
                    .forEach(rows -> rig.write(tables.next().dataflow(), rows));
            Plan views = new Planner().plan(tables.next(), workload.graph(), OPTIONS, tables.nextFreeNumber());
            rig.fill(views.transition(), LOADED_EACH_EPOCH);
            storage.checkpoint();
            var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
            for (int round = 0; round < ROUNDS; round++) {
                measure(rig, views.next().dataflow(), writes, writesEachEpoch);
                long before = system.getProcessCpuTime();
                storage.checkpoint();
                System.out.printf("; their checkpoint: %,d ms%n", (system.getProcessCpuTime() - before) / 1_000_000);
            }
        }
    }

    private void measure(EngineRig rig, Dataflow dataflow, DrawnWrites writes, int writesEachEpoch) {
        long nanos = cpuNanos();
        ShardState.Usage before = rig.usage();
        long rows = 0;
        for (int epoch = 0; epoch < EPOCHS_EACH_CHECKPOINT; epoch++) {
            rows += rig.write(dataflow, writes.traffic(writesEachEpoch)).rowsChanged();
        }
        System.out.printf(
                "an epoch: %,d ms of CPU, %,d rows changed, %,d entries read, %,d written",
                (cpuNanos() - nanos) / 1_000_000 / EPOCHS_EACH_CHECKPOINT,
                rows / EPOCHS_EACH_CHECKPOINT,
                (rig.usage().read() - before.read()) / EPOCHS_EACH_CHECKPOINT,
                (rig.usage().written() - before.written()) / EPOCHS_EACH_CHECKPOINT);
    }

    private Thread newThread(Runnable work) {
        var thread = new Thread(work, "shards");
        threads.add(thread);
        return thread;
    }

    private long cpuNanos() {
        return threads.stream()
                .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
                .sum();
    }
}
