package dev.shunt.estimate;

import dev.shunt.change.Estimate;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import java.util.List;

/**
 * How fast this cluster migrates: a first guess, corrected by the migrations that it has finished.
 *
 * @param stepsPerSecond of one shard, while all are at work
 * @param overheadSeconds what even the smallest fill takes: an epoch, a checkpoint and the swap
 * @param coldSeconds the most that is still to be lost to code that has not been compiled yet
 * @param doubt the factor by which a migration may plausibly take longer than expected
 * @param diskDoubt the same for the disk that it takes
 * @param shownSteps of one shard, in the largest migration that was learnt from
 */
public record Speed(
        double stepsPerSecond,
        double overheadSeconds,
        double coldSeconds,
        double doubt,
        double diskDoubt,
        double shownSteps) {
    static final Speed FIRST_GUESS = new Speed(500_000_000, 0.4, 4, 6, Footprint.LEAST_DISK_DOUBT, 0);

    static final double LEAST_DOUBT = 3;

    /** While it is cold, work takes this many times its own time on top. */
    private static final double COLD_PER_WORK = 1.5;

    /** Expressions that are timed on cold code seem five to ten times as slow as they soon are. */
    private static final double COLD_PART_OF_TIMING = 0.8;

    /** A row that takes longer has loops, which are compiled while it is being timed. */
    private static final double MOST_COLD_STEPS_OF_A_ROW = 5_000;

    /** Each migration counts this much less than the one after it. */
    private static final double FADING = 0.8;

    /** The first guess counts as much as a migration with this many seconds of work. */
    private static final double WEIGHT_OF_GUESS = 0.5;

    /** No one migration counts for more, since the model's error differs from one plan to the next. */
    private static final double MOST_WEIGHT = 3;

    /** A migration may have waited for something else, so one that overran by far must not bar all windows. */
    private static final double MOST_DOUBT = 30;

    /** The next migration may be off by a little more. */
    private static final double MARGIN_OF_DOUBT = 1.4;

    /** A migration speaks for others of up to so many times its size. */
    private static final double LARGEST_COMPARABLE = 2;

    private static final double WRITTEN_BY_A_SCAN = 0.001;

    /** A shorter migration is mostly overhead. */
    private static final double LEAST_SECONDS_THAT_SHOW = 2;

    /** With a core for each shard. */
    static Speed learntFrom(List<MigrationReport> history) {
        return learntFrom(history, 1);
    }

    /** {@code history} has the oldest first. */
    public static Speed learntFrom(List<MigrationReport> history, double coresPerShard) {
        double guess = coresPerShard * FIRST_GUESS.stepsPerSecond;
        var rate = new Mean(guess, WEIGHT_OF_GUESS);
        var overhead = new Mean(FIRST_GUESS.overheadSeconds, 1);
        double cold = FIRST_GUESS.coldSeconds;
        double shownDoubt = 0;
        double shownSteps = 0;
        for (MigrationReport report : history) {
            Estimate.Basis basis = report.estimate().basis();
            if (report.phase() == Phase.DONE && report.estimate().rowsRead() > 0) {
                shownDoubt = Math.max(FADING * shownDoubt, basis.stepsPerShard() > 0 ? 0 : doubtShownBy(report));
            }
            if (report.phase() == Phase.DONE && basis.stepsPerShard() > 0) {
                double seconds = Math.max(
                        report.elapsedMillis() / 1000.0 - basis.waitSeconds(), report.elapsedMillis() / 3000.0);
                double steps = basis.stepsPerShard() * miscount(report) / basis.share();
                shownSteps = Math.max(shownSteps, basis.stepsPerShard());
                double expectedWork = steps / rate.value();
                cold = Math.max(0, cold - COLD_PER_WORK * expectedWork);
                if (expectedWork < overhead.value() / 2) {
                    overhead.add(Math.max(seconds - expectedWork, seconds / 2), 1);
                } else {
                    double work = Math.max(seconds - overhead.value(), seconds / 3);
                    double most = onlyScanned(report) ? Math.max(guess, rate.value()) : Double.POSITIVE_INFINITY;
                    rate.add(Math.min(steps / work, most), Math.min(expectedWork, MOST_WEIGHT));
                }
            }
        }
        double doubt = LEAST_DOUBT + (FIRST_GUESS.doubt - LEAST_DOUBT) * WEIGHT_OF_GUESS / rate.weight;
        return new Speed(
                rate.value(),
                overhead.value(),
                cold,
                Math.max(Math.min(doubt, FIRST_GUESS.doubt), shownDoubt),
                Footprint.diskDoubt(history),
                shownSteps);
    }

    /**
     * The same, on machines that have been measured. Where they are far slower than the guess, the bound widens to cover that.
     * The expected time and the pace stay, as a little arithmetic says too little of a migration's work to go by.
     *
     * @param usualCores what each shard has, in cores like those that the {@link Steps} were measured on
     */
    public Speed onCores(double usualCores) {
        double slowness = Math.min(stepsPerSecond, FIRST_GUESS.stepsPerSecond) / (usualCores * Steps.IN_A_SECOND);
        double needed = Math.min(MOST_DOUBT, LEAST_DOUBT * slowness);
        return needed <= Math.max(doubt, FIRST_GUESS.doubt)
                ? this
                : new Speed(stepsPerSecond, overheadSeconds, coldSeconds, needed, diskDoubt, shownSteps);
    }

    /** A scan of two seconds says little of a build of minutes, which sorts, saves and waits for the slowest node. */
    Speed forWorkOf(double stepsPerShard) {
        double known = Math.min(1, LARGEST_COMPARABLE * shownSteps / Math.max(1, stepsPerShard));
        double ofSize = FIRST_GUESS.doubt - (FIRST_GUESS.doubt - LEAST_DOUBT) * known;
        return new Speed(stepsPerSecond, overheadSeconds, coldSeconds, Math.max(doubt, ofSize), diskDoubt, shownSteps);
    }

    /** It can show that the cluster is slow, but not that it sorts, sends and saves rows quickly. */
    private static boolean onlyScanned(MigrationReport report) {
        return report.estimate().rowsWritten()
                < WRITTEN_BY_A_SCAN * report.estimate().rowsRead();
    }

    /** One that says nothing of the speed, as it was paced or mostly expressions, still shows how far off an estimate can be. */
    private static double doubtShownBy(MigrationReport report) {
        double waiting = report.estimate().basis().waitSeconds();
        double expected = report.estimate().seconds() - waiting;
        double took = report.elapsedMillis() / 1000.0 - waiting - CostModel.FAILOVER_SECONDS;
        return expected < LEAST_SECONDS_THAT_SHOW ? 0 : Math.min(MOST_DOUBT, MARGIN_OF_DOUBT * took / expected);
    }

    /** What so much work loses to cold code. */
    double warmUpSeconds(double workSeconds) {
        return Math.min(coldSeconds, COLD_PER_WORK * workSeconds);
    }

    /**
     * Those of the steps that were timed for so many rows which will be gone once the code has been compiled.
     *
     * @param briefly whether the timing was too short to compile it, however warm the cluster is
     */
    double stepsOfColdCode(double timedSteps, double rows, boolean briefly) {
        return (briefly ? 1 : coldSeconds / FIRST_GUESS.coldSeconds)
                * Math.min(COLD_PART_OF_TIMING * timedSteps, MOST_COLD_STEPS_OF_A_ROW * rows);
    }

    /** How many times the estimated work was really done. A bad sample must not pass for a fast or a slow cluster. */
    private static double miscount(MigrationReport report) {
        double done = report.work().stream()
                .mapToDouble(work -> Steps.ofBackfill(work.rowsRead(), work.rowsWritten()))
                .sum();
        return (1 + done)
                / (1
                        + Steps.ofBackfill(
                                report.estimate().rowsRead(), report.estimate().rowsWritten()));
    }

    /** A geometric mean, which one migration that met a failover does not spoil. */
    private static final class Mean {
        private double sum;
        private double weight;

        Mean(double value, double weight) {
            add(value, weight);
        }

        void add(double value, double more) {
            sum = FADING * sum + more * Math.log(Math.max(value, 1e-3));
            weight = FADING * weight + more;
        }

        double value() {
            return Math.exp(sum / weight);
        }
    }
}
