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
 * Inserts single rows at random places into one partition under LAG, over real storage, and prints what each costs. The
 * argument is an empty folder. It prints CPU time, which a busy machine distorts less than it does time.
 */
final class WindowBenchmark {
    private static final int INSERTS = 3000;

    public static void main(String[] arguments) throws IOException {
        System.out.println(
                "rows in the partition | entries of the window read and written | CPU microseconds of the epoch");
        for (int rows : List.of(10, 10, 1000, 1_000_000)) {
            try (var storage = new RigStorage.OnDisk(
                            Files.createTempDirectory(Path.of(arguments[0]), "rows"), 2, 1L << 30, 1L << 28);
                    var rig =
                            new WindowRig(EngineRig.seeded(1, storage.open(), 1), "lag(v) OVER (ORDER BY id)", rows)) {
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
                }
                System.out.printf("%,d | %.1f | %d%n", rows, (double) entries / INSERTS, nanos / INSERTS / 1000);
            }
        }
    }
}
