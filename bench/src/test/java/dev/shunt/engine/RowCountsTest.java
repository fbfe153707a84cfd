package dev.shunt.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.Graph;
import dev.shunt.algebra.SourceFile;
import dev.shunt.algebra.ViewDefinition;
import dev.shunt.change.PlanOptions;
import dev.shunt.database.Snapshot;
import dev.shunt.estimate.EstimateRig;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.planner.Precautions;
import dev.shunt.rehearsal.RehearsalOutcome;
import dev.shunt.rehearsal.Rehearser;
import dev.shunt.rehearsal.SampleCheck;
import dev.shunt.rehearsal.SpotCheck;
import dev.shunt.testing.EngineRig;
import dev.shunt.workload.DrawnWrites;
import dev.shunt.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Holds the rows that each change of each example reads and writes to the figures in {@code row-counts}. Two sizes show whether a cost
 * follows the data. To take new figures, run it with {@code -Dgolden.write=true}, and review them against journal/counting-rows.md.
 */
class RowCountsTest {
    private static final Path FIGURES = Path.of("bench/src/test/resources/row-counts");
    private static final PlanOptions OPTIONS = new PlanOptions(false, false, true, Optional.empty());
    private static final List<Long> SIZES = List.of(15_000L, 60_000L);
    private static final String HEADER = "%-34s%30s%30s%n%34s".formatted("", "15,000 rows", "60,000 rows", "")
            + "      read   written   checked".repeat(2);

    /** As small beside these sizes as the cluster's is beside real ones, so that a check which has to scan does so here. */
    private static final long QUICK_CHECK_ROWS = 1_000;

    /** @param checked the stored rows that the checks on a sample and on real keys read */
    private record Counts(long read, long written, long checked) {
        Stream<Long> all() {
            return Stream.of(read, written, checked);
        }
    }

    private record Step(String name, GraphVersion live, Plan plan, List<ViewDefinition> unrehearsed) {}

    private final Planner planner = new Planner();

    @ParameterizedTest
    @ValueSource(
            strings = {
                "bramble",
                "larkspur",
                "mobile-usage",
                "nexmark",
                "parcels",
                "rivers",
                "storefront",
                "subscriptions"
            })
    void eachChangeCostsWhatWasReviewed(String example) throws IOException {
        Path folder = Path.of("examples", example);
        Workload definitions = Workload.read(folder, 0, 1);
        Plan tables = planner.plan(GraphVersion.EMPTY, definitions.baseTables(), OPTIONS, 1);
        var changes = new LinkedHashMap<>(Map.of("first-build", definitions.graph()));
        definitions.changes().forEach(change -> changes.put(change.name(), change.graph()));
        // The plans are chosen from samples of the larger size.
        var steps = new ArrayList<Step>();
        var bySize = new ArrayList<List<Counts>>();
        for (long rows : SIZES.reversed()) {
            bySize.addFirst(carryOut(Workload.read(folder, rows, 1), tables, changes, steps));
        }
        var lines = new ArrayList<>(HEADER.lines().toList());
        for (int index = 0; index < steps.size(); index++) {
            int step = index;
            lines.add("%-34s".formatted(steps.get(step).name)
                    + bySize.stream()
                            .flatMap(counts -> counts.get(step).all())
                            .map("%10d"::formatted)
                            .collect(Collectors.joining()));
        }

        Path file = FIGURES.resolve(example + ".txt");
        if (Boolean.getBoolean("golden.write")) {
            Files.write(file, lines);
        }
        List<String> reviewed = Files.readAllLines(file);
        assertThat(lines).hasSameSizeAs(reviewed);
        for (int line = 2; line < lines.size(); line++) {
            assertThat(isNear(lines.get(line), reviewed.get(line)))
                    .as("%s%n%s%n%s was reviewed, and now it is%n%s", file, HEADER, reviewed.get(line), lines.get(line))
                    .isTrue();
        }
    }

    private Step step(String name, Plan live, List<SourceFile> sources, EngineRig rig) {
        Function<Precautions, Plan> planning =
                precautions -> planner.taking(precautions).plan(live.next(), sources, OPTIONS, live.nextFreeNumber());
        Plan plan = EstimateRig.withForksChosen(rig, live.next(), planning.apply(Precautions.NONE), planning);
        Graph graph = planner.read(sources);
        var rehearser = new Rehearser(live.next(), plan, graph);
        assertThat(rehearser.rehearse(Duration.ofMinutes(5))).isInstanceOf(RehearsalOutcome.Passed.class);
        return new Step(
                name,
                live.next(),
                plan,
                graph.views().stream()
                        .filter(view -> rehearser.unreached().contains(view.name()))
                        .toList());
    }

    /** Plans the steps that are not there yet. */
    private List<Counts> carryOut(
            Workload workload, Plan tables, Map<String, List<SourceFile>> changes, List<Step> steps) {
        try (EngineRig rig = EngineRig.inMemory(2, 4, 1)) {
            rig.write(
                    tables.next().dataflow(),
                    new DrawnWrites(workload, tables.next().catalog())
                            .firstRows()
                            .toList());
            var counts = new ArrayList<Counts>();
            for (Map.Entry<String, List<SourceFile>> change : changes.entrySet()) {
                if (steps.size() == counts.size()) {
                    steps.add(step(
                            change.getKey(), steps.isEmpty() ? tables : steps.getLast().plan, change.getValue(), rig));
                }
                Step step = steps.get(counts.size());
                Sample sample = sample(step, rig);
                long readBefore = rig.rowsRead();
                EpochOutcome outcome = rig.fill(step.plan.transition(), Long.MAX_VALUE);
                long read = rig.rowsRead() - readBefore;
                long written = outcome.rowsWrittenByStore().values().stream()
                        .mapToLong(Long::longValue)
                        .sum();
                rig.write(step.plan.next().dataflow(), List.of());
                counts.add(new Counts(read, written, sample.rowsScanned + check(step, sample, rig)));
            }
            return counts;
        }
    }

    private record Sample(Map<String, List<Object[]>> examples, long rowsScanned) {}

    /** As a cluster takes it of large tables. */
    private static Sample sample(Step step, EngineRig rig) {
        if (step.unrehearsed.isEmpty() || step.plan.work().isEmpty()) {
            return new Sample(Map.of(), 0);
        }
        try (Snapshot snapshot = rig.snapshot(step.live.catalog())) {
            SampleCheck.Result result = new SampleCheck(step.live, step.plan, step.unrehearsed).run(snapshot);
            assertThat(result.wrong()).as(step.name).isEmpty();
            return new Sample(result.examples(), snapshot.rowsScanned());
        }
    }

    private static long check(Step step, Sample sample, EngineRig rig) {
        try (Snapshot snapshot = rig.snapshot(step.plan.next().catalog())) {
            var check = new SpotCheck(
                    snapshot, step.plan.next().dataflow().storesById().keySet(), QUICK_CHECK_ROWS);
            for (ViewDefinition view : step.unrehearsed) {
                List<Object[]> examples = sample.examples.get(view.name());
                assertThat(examples == null ? check.compare(view) : check.compareByKeys(view, examples))
                        .as("%s in %s", view.name(), step.name)
                        .isNotInstanceOf(SpotCheck.Outcome.Different.class);
            }
            return snapshot.rowsScanned();
        }
    }

    /** A build is repeatable. A check reads its two sides at once from one allowance, so its count varies. */
    private static boolean isNear(String line, String reviewed) {
        String[] now = line.split(" +", -1);
        String[] then = reviewed.split(" +", -1);
        for (int column = 1; column < now.length; column++) {
            long figure = Long.parseLong(then[column]);
            long slack = column % 3 == 0 ? figure / 4 + 10 * QUICK_CHECK_ROWS : figure / 50;
            if (Math.abs(Long.parseLong(now[column]) - figure) > slack) {
                return false;
            }
        }
        return now[0].equals(then[0]);
    }
}
