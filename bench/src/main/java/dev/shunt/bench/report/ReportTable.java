package dev.shunt.bench.report;

import dev.shunt.bench.report.Report.Latency;
import dev.shunt.bench.report.Report.Phase;
import dev.shunt.bench.report.Report.Times;
import dev.shunt.change.Timeline;
import dev.shunt.change.TimelineText;
import dev.shunt.change.Units;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A report as text for a terminal. */
public final class ReportTable {
    private static final String LABEL = "%-34s";

    /** A shorter migration is mostly a matter of when the next epoch and checkpoint happen to fall. */
    private static final double LONG_SECONDS = 3;

    private final Report report;
    private final StringBuilder text = new StringBuilder();

    private ReportTable(Report report) {
        this.report = report;
    }

    public static String of(Report report) {
        var table = new ReportTable(report);
        table.setup();
        table.times();
        if (!report.changes().isEmpty()) {
            table.readsAfterSwap();
        }
        table.costs();
        table.waits();
        table.timelines();
        table.traffic();
        report.application().ifPresent(table::application);
        report.usage().ifPresent(table::usage);
        table.answers();
        return table.text.toString().stripTrailing();
    }

    private void setup() {
        Report.Setup setup = report.setup();
        Report.Load load = report.load();
        add(
                "%s: %,d rows, %,d changes/s, %d nodes, seed %d%n",
                setup.workload(), setup.rows(), setup.rate(), setup.nodes(), setup.seed());
        if (!report.heldRate()) {
            add("RATE NOT HELD: these times were taken under less traffic than that.%n");
        }
        if (load.seconds() > 0) {
            add("Loaded in %.1f s (%,.0f rows/s). ", load.seconds(), load.rowsPerSecond());
        }
        add("Views built in %.1f s.%n", load.buildSeconds());
        load.fullestNodeBytes().ifPresent(bytes -> add("The fullest node then had %s on disk.%n", Units.size(bytes)));
    }

    private void times() {
        add("%n" + LABEL, "Time to live, s");
        report.times().forEach(times -> add("%12s", times.system()));
        add("%n");
        timesRow("First build", Times::firstBuild);
        if (report.changes().isEmpty()) {
            return;
        }
        for (int i = 0; i < report.changes().size(); i++) {
            int change = i;
            timesRow(report.changes().get(change), times -> times.seconds().get(change));
        }
        timesRow("Median change", Times::median);
        timesRow("Worst change", Times::worst);
        timesRow("All changes", Times::total);
        if (report.times().size() > 1) {
            timesRow(
                    "Shunt's time over that", times -> report.times().getFirst().total() / times.total());
        }
    }

    private void readsAfterSwap() {
        String extent = report.readsAfterSwap().getFirst().whole() ? "Whole views" : "First rows";
        add("%n" + LABEL + "%7s%9s%9s%n", extent + " after the swap, s", "views", "in all", "slowest");
        for (Report.ReadsAfterSwap reads : report.readsAfterSwap()) {
            add(
                    LABEL + "%7d%9.2f",
                    reads.change(),
                    reads.views().size(),
                    reads.views().stream().mapToDouble(Report.ViewRead::seconds).sum());
            reads.views().stream()
                    .max(Comparator.comparingDouble(Report.ViewRead::seconds))
                    .ifPresent(slowest -> add("%9.2f  %s", slowest.seconds(), slowest.view()));
            add("%n");
        }
    }

    private void timesRow(String label, ToDoubleFunction<Times> seconds) {
        add(LABEL, label);
        report.times().forEach(times -> add("%12.2f", seconds.applyAsDouble(times)));
        add("%n");
    }

    private void costs() {
        add("%n" + LABEL + "%27s%33s%n", "", "seconds", "MB on the fullest node");
        add(
                LABEL + "%9s%9s%9s%11s%11s%11s%n",
                "Estimate and outcome",
                "expected",
                "bound",
                "took",
                "bound",
                "took",
                "all files");
        for (Cost cost : report.costs()) {
            add(
                    LABEL + "%9.2f%9.2f%9.2f%11s%11s%11s%s%n",
                    cost.change(),
                    cost.estimatedSeconds(),
                    cost.boundSeconds(),
                    cost.seconds(),
                    megabytes(cost.boundDiskBytes()),
                    megabytes(cost.diskBytes()),
                    cost.folderGrowthBytes().map(ReportTable::megabytes).orElse(""),
                    isMiss(cost) ? "  MISS" : "");
        }
        List<Cost> longOnes = report.costs().stream()
                .filter(cost -> cost.seconds() > LONG_SECONDS)
                .toList();
        add(
                "Of %d that took over %.0f s, %d were within a factor of 2. Bounds passed: %d in time, %d in disk.%n",
                longOnes.size(),
                LONG_SECONDS,
                longOnes.stream().filter(Cost::isWithinFactorOfTwo).count(),
                report.costs().stream().filter(Cost::passedTimeBound).count(),
                report.costs().stream().filter(Cost::passedDiskBound).count());
    }

    /** What is left of a time to live went into the command itself: its start, its request, and the answer. */
    private void waits() {
        List<Cost> timed = report.costs().stream()
                .filter(cost -> cost.timeline().isPresent())
                .toList();
        if (timed.isEmpty()) {
            return;
        }
        add("%n" + LABEL, "Waited for, s");
        Stream.of(Timeline.Kind.values()).forEach(kind -> add("%11s", TimelineText.name(kind)));
        add("%8s%9s%n", "stages", "core-s");
        timed.forEach(cost -> waitsRow(cost.change(), List.of(cost)));
        waitsRow(
                "All changes",
                timed.stream()
                        .filter(cost -> report.changes().contains(cost.change()))
                        .toList());
    }

    private void waitsRow(String label, List<Cost> costs) {
        List<Timeline> timelines =
                costs.stream().flatMap(cost -> cost.timeline().stream()).toList();
        add(LABEL, label);
        for (Timeline.Kind kind : Timeline.Kind.values()) {
            add(
                    "%11.2f",
                    timelines.stream()
                                    .mapToLong(timeline -> timeline.millisWaitedFor(kind))
                                    .sum()
                            / 1000.0);
        }
        List<Timeline.Stage> stages = timelines.stream()
                .flatMap(timeline -> timeline.stages().stream())
                .toList();
        add(
                "%8d%9.1f%n",
                stages.size(),
                stages.stream().mapToLong(Timeline.Stage::coreMillis).sum() / 1000.0);
    }

    private void timelines() {
        for (Cost cost : report.costs()) {
            cost.timeline().filter(_ -> cost.seconds() > LONG_SECONDS).ifPresent(timeline -> {
                add("%nTimeline of %s%n", cost.change());
                TimelineText.lines(timeline).forEach(line -> add("%s%n", line));
            });
        }
    }

    private static boolean isMiss(Cost cost) {
        return cost.passedTimeBound()
                || cost.passedDiskBound()
                || (cost.seconds() > LONG_SECONDS && !cost.isWithinFactorOfTwo());
    }

    private static String megabytes(long bytes) {
        return format("%.1f", (double) bytes / (1 << 20));
    }

    private void traffic() {
        add("%n");
        trafficRow("Traffic", phase -> phase.equals(report.steady()) ? "steady" : "during the changes");
        trafficRow("Seconds", phase -> format("%.0f", phase.seconds()));
        trafficRow("Changes/s held", phase -> format("%,.0f", phase.changesPerSecond()));
        trafficRow("  Lowest in 10 s", phase -> format("%,.0f", phase.lowestChangesPerSecond()));
        trafficRow("  As asked", phase -> phase.heldRate() ? "yes" : "NO");
        trafficRow("Latency, ms", _ -> format("%8s%8s%8s", "p50", "p99", "worst"));
        trafficRow("  Lag", phase -> percentiles(phase.lag()));
        trafficRow("  Acknowledgement", phase -> percentiles(phase.acknowledgement()));
        trafficRow("  Point read", phase -> percentiles(phase.pointRead()));
        trafficRow("  Range read", phase -> percentiles(phase.rangeRead()));
    }

    private void application(Report.Application reads) {
        add("%nLookups by %,d clients, of which %.0f%% found rows%n", reads.clients(), 100 * reads.shareWithRows());
        Function<Phase, Report.Lookups> during =
                phase -> phase.equals(report.steady()) ? reads.steady() : reads.changing();
        trafficRow("  A second", during.andThen(lookups -> format("%,.0f", lookups.perSecond())));
        trafficRow("  Latency, ms", during.andThen(lookups -> percentiles(lookups.latency())));
        add("%n" + LABEL, "One client, median ms");
        reads.singleReads().forEach(system -> add("%12s", system.system()));
        List<Report.SingleRead> own = reads.singleReads().getFirst().reads();
        for (int i = 0; i < own.size(); i++) {
            add("%n" + LABEL, own.get(i).name());
            for (Report.SingleReads system : reads.singleReads()) {
                add("%12.2f", system.reads().get(i).medianMillis());
            }
        }
        add("%n");
    }

    private void trafficRow(String label, Function<Phase, String> cell) {
        add("%-18s%26s", label, cell.apply(report.steady()));
        add("%26s%n", report.changes().isEmpty() ? "" : cell.apply(report.changing()));
    }

    private void usage(Report.Usage usage) {
        add(
                "%nSteady CPU: %.1f cores for the nodes, %.1f for the benchmark itself.%n",
                usage.nodeCores(), usage.driverCores());
        if (!usage.coresByKind().isEmpty()) {
            add(
                    "Of those: %s.%n",
                    usage.coresByKind().entrySet().stream()
                            .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
                            .map(kind -> String.format(Locale.ROOT, "%s %.2f", kind.getKey(), kind.getValue()))
                            .collect(Collectors.joining(", ")));
        }
        add(
                "Peak resident memory of a node: %s. Peak disk of all nodes: %s. Read from disk: %s.%n",
                Units.size(usage.peakResidentBytes()),
                Units.size(usage.peakDiskBytes()),
                Units.size(usage.diskReadBytes()));
    }

    private void answers() {
        Report.Answers answers = report.answers();
        add(
                "%nInvariants checked: %,d. Tables and views verified: %d. Failed reads: %,d. Wrong answers: %d.%n",
                answers.invariantsChecked(),
                answers.tablesVerified(),
                answers.failedReads(),
                answers.wrong().size());
        answers.readFailures().forEach(failure -> add("Failed %,d times: %s%n", failure.reads(), failure.reason()));
        answers.wrong().forEach(wrong -> add("WRONG: %s%n", wrong));
    }

    private static String percentiles(Latency latency) {
        return latency.samples() == 0
                ? "none"
                : format("%8.1f%8.1f%8.0f", latency.p50Millis(), latency.p99Millis(), latency.worstMillis());
    }

    private void add(String pattern, Object... values) {
        text.append(format(pattern, values));
    }

    private static String format(String pattern, Object... values) {
        return String.format(Locale.ROOT, pattern, values);
    }
}
