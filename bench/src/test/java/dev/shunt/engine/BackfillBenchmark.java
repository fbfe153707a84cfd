package dev.shunt.engine;

import com.sun.management.ThreadMXBean;
import dev.shunt.change.PlanOptions;
import dev.shunt.engine.build.BuildStatus;
import dev.shunt.estimate.EstimateRig;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.planner.Precautions;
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
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.stream.Gatherers;

/**
 * Builds a workload's graph and applies its changes, on 30 shards of five nodes over real storage in one JVM, with a few writes at
 * each stage. It prints the CPU time of the engines' threads, which a busy machine distorts less than it does time. The arguments are
 * the workload's folder, its rows, an empty folder, and how many rounds to run. The first round is that of a cold JVM.
 */
final class BackfillBenchmark {
    private static final PlanOptions OPTIONS = new PlanOptions(false, false, true, Optional.empty());
    private static final int SHARDS = Integer.getInteger("shards", 30);
    private static final int NODES = 5;
    private static final int LOADED_EACH_EPOCH = 200_000;
    private static final int WRITES_EACH_EPOCH = 100;
    private static final ThreadMXBean METER = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    private final List<Thread> threads = new CopyOnWriteArrayList<>();
    private final Planner planner = new Planner();
    private Plan plan;

    public static void main(String[] arguments) throws IOException {
        Workload workload = Workload.read(Path.of(arguments[0]), Long.parseLong(arguments[1]), 1);
        new BackfillBenchmark().run(workload, Path.of(arguments[2]), Integer.parseInt(arguments[3]));
    }

    private void run(Workload workload, Path folder, int rounds) {
        try (ExecutorService pool =
                        Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors(), this::newThread);
                var storage = new RigStorage.OnDisk(folder, SHARDS, 4L << 30);
                EngineRig rig = EngineRig.pooled(NODES, storage.open(), pool)) {
            Plan tables = planner.plan(GraphVersion.EMPTY, workload.baseTables(), OPTIONS, 1);
            var writes = new DrawnWrites(workload, tables.next().catalog());
            writes.firstRows().gather(Gatherers.windowFixed(LOADED_EACH_EPOCH)).forEach(rows -> {
                rig.write(tables.next().dataflow(), rows);
                storage.checkpoint();
            });
            plan = tables;
            for (int round = 0; round < rounds; round++) {
                rig.write(tables.next().dataflow(), List.of());
                plan = planner.plan(tables.next(), workload.graph(), OPTIONS, plan.nextFreeNumber());
                apply("first build", rig, storage, writes);
                double seconds = 0;
                for (Workload.Change change : workload.changes()) {
                    leaveSmallRuns(rig, storage, writes);
                    Plan live = plan;
                    Function<Precautions, Plan> planning = precautions -> planner.taking(precautions)
                            .plan(live.next(), change.graph(), OPTIONS, live.nextFreeNumber());
                    plan = EstimateRig.withForksChosen(rig, live.next(), planning.apply(Precautions.NONE), planning);
                    seconds += apply(change.name(), rig, storage, writes);
                }
                System.out.printf("%-40s%6.2f s%n", "all changes", seconds);
            }
        }
    }

    /** Under traffic a scan never meets just one run. */
    private void leaveSmallRuns(EngineRig rig, RigStorage storage, DrawnWrites writes) {
        for (int epoch = 0; epoch < 4; epoch++) {
            rig.write(plan.next().dataflow(), writes.traffic(4000));
            if (epoch == 1) {
                storage.checkpoint();
            }
        }
    }

    /** Returns the CPU seconds. */
    private double apply(String name, EngineRig rig, RigStorage storage, DrawnWrites writes) {
        long nanos = ofAllThreads(METER::getThreadCpuTime);
        long bytes = ofAllThreads(METER::getThreadAllocatedBytes);
        long read = rig.rowsRead();
        long written = 0;
        int epochs = 0;
        for (boolean filled = false; !filled; epochs++) {
            EpochOutcome outcome = rig.epoch(
                    plan.transition(), writes.traffic(epochs % 4 == 0 ? WRITES_EACH_EPOCH : 0), Long.MAX_VALUE);
            filled = outcome.filled();
            written += outcome.rowsWrittenByStore().values().stream()
                    .mapToLong(Long::longValue)
                    .sum();
            for (BuildStatus status = rig.status();
                    status.computing() && status.waiting() == 0;
                    status = rig.status()) {
                rig.finishComputing();
            }
        }
        double seconds = (ofAllThreads(METER::getThreadCpuTime) - nanos) / 1e9;
        System.out.printf(
                "%-40s%6.2f s, %5.1fM rows read, %5.1fM written, %5.1f GB allocated, %2d epochs%n",
                name,
                seconds,
                (rig.rowsRead() - read) / 1e6,
                written / 1e6,
                (ofAllThreads(METER::getThreadAllocatedBytes) - bytes) / 1e9,
                epochs);
        rig.write(plan.next().dataflow(), List.of());
        storage.checkpoint();
        return seconds;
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
