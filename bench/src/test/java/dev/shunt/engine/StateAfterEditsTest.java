package dev.shunt.engine;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.PlanOptions;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.expression.Expression;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.testing.EngineRig;
import dev.shunt.workload.DrawnWrites;
import dev.shunt.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An edit that leaves rows in two stores costs space, and makes every write and the next edit dearer. */
class StateAfterEditsTest {
    private static final PlanOptions OPTIONS = new PlanOptions(false, false, true, Optional.empty());
    private static final long ROWS = 4_000;

    private final Planner planner = new Planner();

    @ParameterizedTest
    @ValueSource(strings = {"bramble", "larkspur", "mobile-usage", "nexmark", "parcels", "rivers", "subscriptions"})
    void eachChangeLeavesAtMostATenthMoreRowsThanAFreshBuild(String example) throws IOException {
        Workload workload = Workload.read(Path.of("examples", example), ROWS, 1);
        Plan tables = planner.plan(GraphVersion.EMPTY, workload.baseTables(), OPTIONS, 1);
        var softly = new SoftAssertions();
        try (EngineRig edited = loaded(workload, tables)) {
            Plan live = apply(edited, tables, workload.graph());
            for (Workload.Change change : workload.changes()) {
                live = apply(edited, live, change.graph());
                try (EngineRig fresh = loaded(Workload.read(Path.of("examples", example), ROWS, 1), tables)) {
                    apply(fresh, tables, change.graph());
                    softly.assertThat(derivedRows(edited))
                            .as("the rows after %s", change.name())
                            .isLessThanOrEqualTo(derivedRows(fresh) * 11 / 10);
                }
            }
        }
        softly.assertAll();
    }

    private static EngineRig loaded(Workload workload, Plan tables) {
        EngineRig rig = EngineRig.inMemory(1, 4, 1);
        rig.write(
                tables.next().dataflow(),
                new DrawnWrites(workload, tables.next().catalog()).firstRows().toList());
        return rig;
    }

    private Plan apply(EngineRig rig, Plan live, List<SourceFile> sources) {
        Plan plan = planner.plan(live.next(), sources, OPTIONS, live.nextFreeNumber());
        rig.fill(plan.transition(), Long.MAX_VALUE);
        rig.write(plan.next().dataflow(), List.of());
        return plan;
    }

    private static long derivedRows(EngineRig rig) {
        return rig.dataflow().stores().stream()
                .filter(Store.Derived.class::isInstance)
                .map(store -> new Flow(new Source.Stored(store.id()), Expression.TRUE, List.of(), Expression.ONE))
                .mapToLong(all -> rig.read(all).size())
                .sum();
    }
}
