package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.program.Backfill;
import dev.shunt.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Parcels joins a row for each parcel at nine levels, so it shows whether views share their indexes. */
class ParcelsChangesTest {
    private static final Path FOLDER = Path.of("examples/parcels");

    private final Planner planner = new Planner();

    @Test
    void eachChangeStaysWithinItsLimitsAndBuildsFewIndexes() throws IOException {
        Workload workload = Workload.read(FOLDER, 0, 1);
        Plan plan = planner.plan(GraphVersion.EMPTY, workload.graph(), PlannerRig.USUAL, 1);
        var built = new LinkedHashMap<>(Map.of("first", newIndexes(GraphVersion.EMPTY, plan)));
        for (Workload.Change change : workload.changes()) {
            GraphVersion live = plan.next();
            plan = next(plan, change.graph());
            assertThat(BrambleChangesTest.exceeds(plan, FOLDER.resolve("changes/" + change.name() + "/change.json")))
                    .as(change.name())
                    .isFalse();
            assertThat(Backfill.liveStoresHeld(live.dataflow(), plan.transition()))
                    .as(change.name())
                    .isEmpty();
            built.put(change.name().substring(0, 2), newIndexes(live, plan));
        }

        built.values().removeIf(count -> count == 0);
        assertThat(built).isEqualTo(Map.of("first", 21L, "05", 1L, "08", 2L, "11", 3L));
    }

    /** Views are laid out in an order that goes by their names, and each shares what those before it have. */
    @Test
    void renamingEveryViewIsNoWorkAfterAnyChange() throws IOException {
        Workload workload = Workload.read(FOLDER, 0, 1);
        var random = new Random(1);
        Plan plan = planner.plan(GraphVersion.EMPTY, workload.graph(), PlannerRig.USUAL, 1);
        for (Workload.Change change : workload.changes()) {
            plan = next(plan, change.graph());
            assertThat(next(plan, renamed(plan.next(), random)).work())
                    .as("after " + change.name())
                    .isEmpty();
        }
    }

    private Plan next(Plan live, List<SourceFile> graph) {
        return planner.plan(live.next(), graph, PlannerRig.USUAL, live.nextFreeNumber());
    }

    private static long newIndexes(GraphVersion live, Plan plan) {
        Set<StoreId> old = live.dataflow().storesById().keySet();
        return plan.transition().stores().stream()
                .filter(store ->
                        store instanceof Store.Index index && index.forkOf().isEmpty() && !old.contains(store.id()))
                .count();
    }

    private static List<SourceFile> renamed(GraphVersion version, Random random) {
        List<SourceFile> files = version.sources();
        for (String view : new TreeSet<>(version.views().keySet())) {
            String name = "v" + random.nextInt(1_000) + "_" + view;
            files = files.stream()
                    .map(file -> new SourceFile(
                            file.path().equals(view + ".sql") ? name + ".sql" : file.path(),
                            file.text().replaceAll("(VIEW|FROM|JOIN) " + view + "\\b", "$1 " + name)))
                    .toList();
        }
        return files;
    }
}
