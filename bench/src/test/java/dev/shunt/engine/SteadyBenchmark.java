package dev.shunt.engine;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.ThreadMXBean;
import dev.shunt.change.PlanOptions;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.guard.NodeLimit;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.testing.EngineRig;
import dev.shunt.workload.DrawnWrites;
import dev.shunt.workload.Workload;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongUnaryOperator;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Runs epochs of a workload's traffic through its graph, on 30 shards of five nodes over real storage in one JVM. It prints the CPU
 * time of the shards' threads, which a busy machine distorts less than it does time. The arguments are the workload's
 * folder, its rows, an empty folder, and the writes of an epoch. {@code -Dcensus=true} also lists the dearest stores.
 */
final class SteadyBenchmark {
    private static final PlanOptions OPTIONS = new PlanOptions(false, false, true, Optional.empty());
    private static final int SHARDS = Integer.getInteger("shards", 30);
    private static final int NODES = Integer.getInteger("nodes", 5);
    private static final int THREADS = Math.min(6, Runtime.getRuntime().availableProcessors());
    private static final int LOADED_EACH_EPOCH = 200_000;
    private static final int EPOCHS_EACH_CHECKPOINT = 12;
    private static final int ROUNDS = Integer.getInteger("rounds", 5);

    private static final ThreadMXBean METER = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    private final List<Thread> threads = new CopyOnWriteArrayList<>();

    public static void main(String[] arguments) throws IOException {
        Workload workload = Workload.read(Path.of(arguments[0]), Long.parseLong(arguments[1]), 1);
        new SteadyBenchmark().run(workload, Path.of(arguments[2]), Integer.parseInt(arguments[3]));
    }

    private void run(Workload workload, Path folder, int writesEachEpoch) {
        try (ExecutorService pool = Executors.newFixedThreadPool(THREADS, this::newThread);
                var storage = new RigStorage.OnDisk(folder, SHARDS, 4L << 30);
                EngineRig rig = EngineRig.pooled(NODES, storage.open(), pool)) {
            var census = new Census();
            if (Boolean.getBoolean("census")) {
                rig.within(NodeLimit.NONE.leaving(census));
            }
            Plan tables = new Planner().plan(GraphVersion.EMPTY, workload.baseTables(), OPTIONS, 1);
            var writes = new DrawnWrites(workload, tables.next().catalog());
            writes.firstRows()
                    .gather(Gatherers.windowFixed(LOADED_EACH_EPOCH))
                    .forEach(rows -> rig.write(tables.next().dataflow(), rows));
            Plan views = new Planner().plan(tables.next(), workload.graph(), OPTIONS, tables.nextFreeNumber());
            rig.fill(views.transition(), LOADED_EACH_EPOCH);
            storage.checkpoint();
            var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
            Dataflow dataflow = views.next().dataflow();
            var writtenBefore = new HashMap<StoreId, Long>();
            long writesOfARound = (long) EPOCHS_EACH_CHECKPOINT * writesEachEpoch;
            rig.write(dataflow, List.of());
            for (int round = 0; round < ROUNDS; round++) {
                census.clear();
                dataflow.stores().forEach(store -> writtenBefore.put(store.id(), rig.written(store.id())));
                List<List<RowChange>> epochs = Stream.generate(() -> writes.traffic(writesEachEpoch))
                        .limit(EPOCHS_EACH_CHECKPOINT)
                        .toList();
                long before = system.getProcessCpuTime();
                measure(rig, dataflow, epochs, writesOfARound);
                storage.checkpoint();
                System.out.printf(
                        "; the whole process, with the checkpoint: %.1f us%n",
                        (system.getProcessCpuTime() - before) / 1e3 / writesOfARound);
            }
            census.print(dataflow, store -> rig.written(store) - writtenBefore.get(store), writesOfARound);
        }
    }

    private void measure(EngineRig rig, Dataflow dataflow, List<List<RowChange>> epochs, long writes) {
        long nanos = ofAllThreads(METER::getThreadCpuTime);
        long bytes = ofAllThreads(METER::getThreadAllocatedBytes);
        long read = rig.rowsRead();
        long changed = epochs.stream()
                .mapToLong(epoch -> rig.write(dataflow, epoch).rowsChanged())
                .sum();
        System.out.printf(
                "a write: %.1f us of the shards' threads, %,d bytes allocated, %.1f rows changed, %.1f read",
                (ofAllThreads(METER::getThreadCpuTime) - nanos) / 1e3 / writes,
                (ofAllThreads(METER::getThreadAllocatedBytes) - bytes) / writes,
                (double) changed / writes,
                (double) (rig.rowsRead() - read) / writes);
    }

    private Thread newThread(Runnable work) {
        var thread = new Thread(work, "shards");
        threads.add(thread);
        return thread;
    }

    private long ofAllThreads(LongUnaryOperator measure) {
        return threads.stream().mapToLong(Thread::threadId).map(measure).sum();
    }
}
