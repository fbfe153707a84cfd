package dev.shunt.rehearsal;

import dev.shunt.algebra.ClockTables;
import dev.shunt.algebra.ViewDefinition;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.RowChange;
import dev.shunt.inspect.Definitions;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.sql.GraphReader;
import dev.shunt.value.SqlException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Carries out a chain of plans on made-up rows, for tests. It asks more than a {@link Rehearser}, which must never raise a false
 * alarm: values must look alike, a view must fail just when its SQL does, and the old views must stay right until the swap.
 */
public final class StrictRehearsal {
    private static final List<ValueMix> DRAWS = List.of(ValueMix.AWKWARD, ValueMix.PLAIN);
    private static final int KEYS = 28;

    private final List<List<ViewDefinition>> views = new ArrayList<>();
    private final Map<TestedValues.StoredColumn, TestedValues.Tests> tested = new HashMap<>();

    /** The rows are chosen to suit these plans, the first of which starts from nothing. */
    public StrictRehearsal(List<Plan> plans) {
        GraphVersion live = GraphVersion.EMPTY;
        for (Plan plan : plans) {
            views.add(new GraphReader()
                    .read(plan.next().sources()).views().stream()
                            .filter(view -> !ClockTables.has(view.name()))
                            .toList());
            tested.putAll(TestedValues.of(Excerpt.of(live, plan, views.getLast()), live, plan.next()));
            live = plan.next();
        }
    }

    /** The first wrong answer of some plans for the same versions. It throws if the engine cannot run them. */
    public Optional<String> faultOf(List<Plan> plans) {
        return Rehearser.guarded(() -> IntStream.range(0, DRAWS.size())
                .mapToObj(seed -> run(plans, new RandomRows(DRAWS.get(seed), KEYS, tested, seed)))
                .flatMap(Optional::stream)
                .findFirst());
    }

    private Optional<String> run(List<Plan> plans, RandomRows rows) {
        var faults = new ArrayList<String>();
        try (var sandbox = new Sandbox()) {
            GraphVersion live = GraphVersion.EMPTY;
            List<ViewDefinition> liveViews = List.of();
            for (int i = 0; i < plans.size() && faults.isEmpty(); i++) {
                // Without a backfill, the coordinator swaps at once.
                if (!plans.get(i).transition().fills().isEmpty()) {
                    sandbox.fill(plans.get(i).transition(), writes(live.catalog(), rows, 0.15, 0.05));
                    faults.addAll(faults(sandbox, live, liveViews));
                }

                live = plans.get(i).next();
                liveViews = views.get(i);
                sandbox.write(live.dataflow(), writes(live.catalog(), rows, i == 0 ? 1 : 0.3, 0.2));
                faults.addAll(faults(sandbox, live, liveViews));
            }

            Dataflow last = live.released().dataflow();
            for (double deleted : faults.isEmpty() ? List.of(0.7, 1.0) : List.<Double>of()) {
                sandbox.write(last, writes(live.catalog(), rows, 0, deleted));
                faults.addAll(faults(sandbox, live, liveViews));
            }
        }
        return faults.stream().findFirst();
    }

    private static List<RowChange> writes(Catalog catalog, RandomRows rows, double written, double deleted) {
        var changes = new ArrayList<RowChange>();
        for (Catalog.Writable table : new TreeMap<>(catalog.tables()).values()) {
            changes.addAll(rows.deletes(table, deleted));
            changes.addAll(rows.upserts(table, written));
        }
        return changes;
    }

    /** Each view is compared over its own inputs. An empty Optional stands for a failure. */
    private static List<String> faults(Sandbox sandbox, GraphVersion version, List<ViewDefinition> views) {
        Catalog catalog = version.catalog();
        var contents = new HashMap<String, Optional<List<Object[]>>>();
        Function<String, Optional<List<Object[]>>> reader =
                name -> contents.computeIfAbsent(name, _ -> RehearsalRun.read(sandbox, catalog, name));
        var faults = new ArrayList<String>();
        for (ViewDefinition view : views) {
            List<String> names = version.views().get(view.name()).inputs();
            var inputs = new HashMap<String, List<Object[]>>();
            names.forEach(name -> reader.apply(name).ifPresent(read -> inputs.put(name, read)));
            if (inputs.size() == names.size()) {
                var plain = new PlainEvaluation(
                        ClockTables.isNeededBy(view.query())
                                ? view.query().rewrite(RehearsalRun.atTimeOf(inputs.get(ClockTables.LATEST)))
                                : view.query(),
                        catalog,
                        inputs);
                Optional<List<Object[]>> expected = rowsOf(plain);
                Optional<List<Object[]>> actual = reader.apply(view.name());
                if (actual.isPresent() != expected.isPresent()
                        || (actual.isPresent()
                                && differ(view, expected.get(), actual.get())
                                && !plain.hasOtherAnswers())) {
                    faults.add(
                            "%s gives %s, and its SQL %s".formatted(view.name(), inWords(actual), inWords(expected)));
                }
            }
        }
        return faults;
    }

    private static boolean differ(ViewDefinition view, List<Object[]> expected, List<Object[]> actual) {
        return Definitions.choosesAmongEqualValues(view.query())
                ? !RowDifference.between(expected, actual).isEmpty()
                : !text(expected).equals(text(actual));
    }

    private static Optional<List<Object[]>> rowsOf(PlainEvaluation plain) {
        try {
            return Optional.of(plain.rows());
        } catch (SqlException _) {
            return Optional.empty();
        }
    }

    private static List<String> text(List<Object[]> rows) {
        return rows.stream().map(RowDifference::text).sorted().toList();
    }

    private static String inWords(Optional<List<Object[]>> answer) {
        return answer.map(rows -> text(rows).toString()).orElse("an error");
    }
}
