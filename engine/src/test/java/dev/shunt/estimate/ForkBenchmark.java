package dev.shunt.estimate;

import com.sun.management.OperatingSystemMXBean;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Precautions;
import dev.shunt.planner.reuse.Shortcut;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Finds where forking and building anew cross, and prints what the sample chooses. It is not part of the usual tests: run it with {@code
 * mvn test -Dtest=ForkBenchmark}.
 */
class ForkBenchmark {
    private static final int ROWS = Integer.getInteger("rows", 400_000);
    private static final OperatingSystemMXBean SYSTEM =
            (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();

    @Test
    void forkOrBuild() {
        for (ForkCase edit : ForkCase.values()) {
            for (int percent : List.of(1, 1, 10, 25, 50, 100)) {
                System.out.printf(
                        "%-18s %3d%%: fork %s; anew %s%n",
                        edit, percent, measure(edit, percent, true), measure(edit, percent, false));
            }
        }
    }

    private static String measure(ForkCase edit, int percent, boolean forks) {
        try (EstimateRig rig = edit.loaded(ROWS)) {
            rig.glanceOnly();
            Plan plan =
                    rig.plan(edit.after(percent), forks ? Precautions.NONE : Precautions.avoiding(Shortcut.values()));
            int anew = rig.forkChoice(plan).builtAnew().size();
            System.gc();
            long read = rig.engine().rowsRead();
            long start = SYSTEM.getProcessCpuTime();
            long written = rig.migrate(plan).rowsWrittenByStore().values().stream()
                    .mapToLong(Long::longValue)
                    .sum();
            return "%,10d read %,10d written %5.2f s%s"
                    .formatted(
                            rig.engine().rowsRead() - read,
                            written,
                            (SYSTEM.getProcessCpuTime() - start) / 1e9,
                            forks
                                    ? " (%d of %d forks declined)"
                                            .formatted(anew, plan.transition().forks())
                                    : "");
        }
    }
}
