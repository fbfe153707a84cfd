package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.Budget;
import dev.shunt.change.ChangeClass;
import dev.shunt.change.PlanOptions;
import dev.shunt.change.TableChange;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** When a rebuild is chosen. That its answers are right is for the differential tests and the simulation. */
class RebuildPlanningTest {
    private static final PlanOptions ALLOWED = new PlanOptions(false, true, false, Optional.empty(), 60_000);
    private static final String TABLES = """
            CREATE TABLE orders (id INT PRIMARY KEY, buyer INT NOT NULL, seller INT NOT NULL);
            CREATE TABLE parties (id INT PRIMARY KEY, name TEXT);
            """;
    private static final String BY_BUYER = "SELECT buyer AS party, count(*) AS n FROM orders GROUP BY buyer";
    private static final String BY_SELLER = BY_BUYER.replace("buyer", "seller");

    @Test
    void aGreenViewStopsWithItsDescendantsAndNothingIsRetained() {
        Plan plan = regroup(
                view("busy", "SELECT party FROM counts WHERE n > 9") + view("named", "SELECT name FROM parties"));

        assertThat(classOfCounts(plan)).isEqualTo(ChangeClass.REBUILD);
        assertThat(plan.rebuild().orElseThrow().views()).containsExactly("busy", "counts");
        assertThat(plan.tables()).extracting(TableChange::name).containsExactlyInAnyOrder("busy", "counts");
        assertThat(plan.next().retainsPrior()).isFalse();
    }

    @Test
    void aViewStaysGreenIfAFreshOneKeepsItsStateGoingAnyway() {
        Plan plan = regroup(view("twin", BY_BUYER));

        assertThat(classOfCounts(plan)).isEqualTo(ChangeClass.GREEN);
        assertThat(plan.rebuild()).isEmpty();
    }

    @Test
    void aDescendantThatIsReadStraightFromABaseTableStopsOnAnImageOfIt() {
        Plan plan = regroup(view("named", "SELECT name, n FROM counts JOIN parties ON id = party"));

        assertThat(classOfCounts(plan)).isEqualTo(ChangeClass.REBUILD);
        assertThat(plan.rebuild().orElseThrow().images())
                .containsKey(
                        plan.next().catalog().tables().get("parties").store().id());
    }

    @Test
    void withoutTheFlagEveryViewThatWouldStopMustBeNamed() {
        String busy = view("busy", "SELECT party FROM counts WHERE n > 9");

        assertThat(classOfCounts(regroup(busy, naming()))).isEqualTo(ChangeClass.GREEN);
        assertThat(classOfCounts(regroup(busy, naming("counts")))).isEqualTo(ChangeClass.GREEN);
        assertThat(classOfCounts(regroup(busy, naming("counts", "busy")))).isEqualTo(ChangeClass.REBUILD);
    }

    private static PlanOptions naming(String... views) {
        var budget = new Budget(
                Optional.empty(), Optional.empty(), Optional.empty(), Optional.empty(), Optional.of(Set.of(views)));
        return new PlanOptions(false, false, false, Optional.of(budget));
    }

    private static Plan regroup(String otherViews) {
        return regroup(otherViews, ALLOWED);
    }

    private static Plan regroup(String otherViews, PlanOptions options) {
        var planner = new Planner();
        Plan live = planner.plan(GraphVersion.EMPTY, graph(BY_BUYER, otherViews), ALLOWED, 1);
        return planner.plan(live.next(), graph(BY_SELLER, otherViews), options, live.nextFreeNumber());
    }

    private static ChangeClass classOfCounts(Plan plan) {
        return plan.tables().stream()
                .filter(table -> table.name().equals("counts"))
                .findFirst()
                .orElseThrow()
                .changeClass();
    }

    private static List<SourceFile> graph(String counts, String otherViews) {
        return List.of(new SourceFile("graph.sql", TABLES + view("counts", counts) + otherViews));
    }

    private static String view(String name, String query) {
        return "CREATE MATERIALIZED VIEW %s AS %s;".formatted(name, query);
    }
}
