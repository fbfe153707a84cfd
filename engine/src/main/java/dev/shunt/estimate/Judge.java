package dev.shunt.estimate;

import dev.shunt.change.Budget;
import dev.shunt.change.Estimate;
import dev.shunt.change.Units;
import dev.shunt.storage.state.StateResources;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Holds a forecast against a budget. A limit that was asked for is judged by the upper bound. A limit that nobody asked
 * for is judged by the most hopeful figure, because a wrong refusal would leave no way to make the change.
 */
public final class Judge {
    private static final double FRESHNESS_SECONDS = 10;

    /** The next estimate will differ a little, and the remedy should hold for that too. */
    static final double MARGIN_OF_REMEDY = 1.5;

    /** {@code dueToTraffic} if it would not hold once writes had stopped. */
    public record Objection(String figures, String remedy, boolean dueToTraffic) {
        public Objection noting(String sentence) {
            return new Objection(figures + " " + sentence, remedy, dueToTraffic);
        }
    }

    private final Forecast forecast;
    private final Estimate estimate;
    private final Budget budget;

    private Judge(Forecast forecast, Budget budget) {
        this.forecast = forecast;
        this.estimate = forecast.estimate();
        this.budget = budget;
    }

    /** Empty if the migration is admitted. */
    public static List<Objection> objections(Forecast forecast, Budget budget, long freeDiskBytes) {
        var judge = new Judge(forecast, budget);
        return Stream.of(
                        judge.freshness().or(judge::room).or(judge::convergence),
                        judge.window(),
                        judge.freeDisk(freeDiskBytes).or(judge::disk),
                        judge.memory())
                .flatMap(Optional::stream)
                .toList();
    }

    /** Each of the {@code alternatives} lifts all the objections by itself. */
    public static String explain(List<Objection> objections, List<String> alternatives) {
        return Stream.concat(
                        objections.stream().map(objection -> objection.figures + " " + objection.remedy),
                        alternatives.stream()
                                .map(alternative -> "Or else it would be admitted with " + alternative + "."))
                .collect(Collectors.joining("\n", "", "\nNothing was changed."));
    }

    private Optional<Objection> window() {
        String back = forecast.secondsBack() > 0
                ? format(" Rolling it back could keep its views stopped for %.1f s more.", forecast.secondsBack())
                : "";
        return budget.windowMillis()
                .filter(millis -> millis < 1000 * forecast.windowSeconds())
                .map(millis -> new Objection(
                        format(
                                "The change would take about %.1f s, or up to %.1f s with a failover, and the window is %.1f s.%s",
                                estimate.seconds(), estimate.upperSeconds(), millis / 1000.0, back),
                        format(
                                "It would be admitted with --window %.0fs.",
                                Math.ceil(MARGIN_OF_REMEDY * forecast.windowSeconds())),
                        false));
    }

    private Optional<Objection> disk() {
        return size("disk", estimate.diskBytes(), budget.diskBytes());
    }

    private Optional<Objection> memory() {
        return size("memory", estimate.memoryBytes(), budget.memoryBytes());
    }

    private static Optional<Objection> size(String resource, long needed, Optional<Long> allowed) {
        return allowed.filter(bytes -> bytes < needed)
                .map(bytes -> new Objection(
                        format(
                                "The change could take %s more %s on the fullest node, and %s is allowed.",
                                Units.size(needed), resource, Units.size(bytes)),
                        format(
                                "It would be admitted with --max-%s %s.",
                                resource, Units.size((long) (MARGIN_OF_REMEDY * needed))),
                        false));
    }

    private Optional<Objection> freeDisk(long freeBytes) {
        long needed = forecast.diskNeeded(budget);
        long leftFree = StateResources.LEAST_FREE_DISK_BYTES + forecast.diskToReserve(budget) - needed;
        long usable = Math.max(0, freeBytes - leftFree);
        return objectIf(
                needed > Math.max(usable, StateResources.SMALL_BUILD_BYTES),
                format(
                        "The change would write %,d rows and could take %s more disk on the fullest node, which has %s to spare.",
                        estimate.rowsWritten(), Units.size(estimate.diskBytes()), Units.size(usable)),
                "Free some disk, or see whether a join gives more rows than was meant.",
                false);
    }

    private Optional<Objection> convergence() {
        double needed = MARGIN_OF_REMEDY * forecast.upkeepShare();
        return objectIf(
                budget.cpuShare()
                        .filter(share -> share < 1 && share <= forecast.upkeepShare())
                        .isPresent(),
                format(
                        "With its share of the cluster the change could take in %,d rows/s while %,d rows/s arrive, and would never catch up.",
                        estimate.upkeep().capacityRowsPerSecond(),
                        estimate.upkeep().arrivingRowsPerSecond()),
                format(
                        "It would be admitted with --cpu-share %s, or when there are fewer writes.",
                        Units.percent(Math.min(1, needed))),
                true);
    }

    private Optional<Objection> freshness() {
        BestDay best = forecast.bestDay();
        if (best.clockShare() >= 1) {
            return Optional.of(new Objection(
                    format(
                            "The cluster could not keep the new graph fresh: without any write, the rows that change with the time would take at least %s of it.",
                            Units.percent(best.clockShare())),
                    "It needs more nodes and shards, or views that the time changes less often.",
                    true));
        }
        return objectIf(
                best.upkeepShare() > 1,
                "The cluster could not keep the new graph fresh: " + rates(),
                "It needs more nodes and shards, or fewer writes.",
                true);
    }

    /** The added state could be kept fresh by itself, but not beside the state that stays. */
    private Optional<Objection> room() {
        return objectIf(
                forecast.bestDay().loadAfter() > 1,
                format(
                        "Writers would have to wait: they keep the cluster busy %s of the time now. Under the new graph, %s",
                        Units.percent(estimate.upkeep().loadBefore()), rates()),
                "It needs more nodes and shards, or fewer writes.",
                true);
    }

    private String rates() {
        return format(
                "at best it would take in %,.0f changes a second, and clients send %,.0f.",
                forecast.bestDay().mostSentPerSecond(), forecast.bestDay().sentPerSecond());
    }

    private static Optional<Objection> objectIf(boolean holds, String figures, String remedy, boolean dueToTraffic) {
        return holds ? Optional.of(new Objection(figures, remedy, dueToTraffic)) : Optional.empty();
    }

    private static String format(String format, Object... arguments) {
        return String.format(Locale.ROOT, format, arguments);
    }
}
