package dev.shunt.engine;

import dev.shunt.dataflow.RowChange;
import dev.shunt.testing.EngineRig;
import dev.shunt.testing.WindowRig;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;

/**
 * Inserts single rows at random places under LAG, over real storage, and prints what each costs. The
 * argument is an empty folder. It prints CPU time, which a busy machine distorts less than it does time.
 */
final class WindowBenchmark {
    private static final int INSERTS = 3000;

    /** As on a cluster, where a checkpoint comes after a few dozen epochs. */
    private static final int INSERTS_PER_CHECKPOINT = 20;

    /** The first only warms up. The last two have as much on disk, and so show what the partition's size costs. */
    private static final List<Case> CASES =
            List.of(new Case(10, 10), new Case(10, 10), new Case(1_000_000, 10), new Case(1_000_000, 1_000_000));

    private record Case(int rows, int partition) {}

    public static void main(String[] arguments) throws IOException {
        System.out.println(
                "rows | in each partition | entries of the window read and written | CPU microseconds of the epoch");
        for (Case each : CASES) {
            int rows = each.rows;
            try (var storage = new RigStorage.OnDisk(
                            Files.createTempDirectory(Path.of(arguments[0]), "rows"), 2, 1L << 30, 1L << 28);
                    var rig = new WindowRig(
                            EngineRig.seeded(1, storage.open(), 1),
                            "lag(v) OVER (PARTITION BY (id - 1) / %d ORDER BY id)".formatted(2 * each.partition),
                            rows)) {
                storage.checkpoint();
                var random = new Random(1);
                long entries = 0;
                long nanos = 0;
                for (int insert = 0; insert < INSERTS; insert++) {
                    RowChange row = rig.row(2L * random.nextInt(rows) + 1);
                    entries -= rig.entriesTouched();
                    nanos -= ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
                    rig.write(List.of(row));
                    nanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
                    entries += rig.entriesTouched();
                    rig.write(List.of(RowChange.delete(row.table(), row.key())));
                    if (insert % INSERTS_PER_CHECKPOINT == 0) {
                        storage.checkpoint();
                    }
                }
                System.out.printf(
                        "%,d | %,d | %.1f | %d%n",
                        rows, each.partition, (double) entries / INSERTS, nanos / INSERTS / 1000);
            }
        }
    }
}
