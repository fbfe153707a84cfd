package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Identities are hashes of the tables' numbers. Each test runs with several, as no layout and no edit's cost may depend on them. */
class LiveLayoutTest {
    private static final String TABLES = """
            CREATE TABLE loans (id INT PRIMARY KEY, member INT NOT NULL, book INT NOT NULL, kind TEXT, day DATE NOT NULL);
            CREATE TABLE old_loans (id INT PRIMARY KEY, member INT NOT NULL, book INT NOT NULL, day DATE NOT NULL);
            CREATE TABLE bills (loan INT PRIMARY KEY, clerk INT NOT NULL, cents INT NOT NULL);
            CREATE TABLE members (id INT PRIMARY KEY, town INT NOT NULL);
            """;
    private static final String LOANS = "(SELECT l.id, m.town FROM loans l LEFT JOIN members m ON m.id = l.member) l";
    private static final String BILLS =
            "(SELECT b.loan, b.cents, m.town FROM bills b LEFT JOIN members m ON m.id = b.clerk WHERE b.cents > 0) b";

    private final Planner planner = new Planner();

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void aNewFullJoinKeepsTheSideWithMoreJoins(int firstNumber) {
        Plan plan = first(fullJoin("bills b", LOANS), firstNumber);

        assertThat(keptSide(plan)).isEqualTo(table(plan, "loans"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void ofLikeSidesItKeepsTheFirst(int firstNumber) {
        Plan plan = first(fullJoin("bills b", "loans l"), firstNumber);

        assertThat(keptSide(plan)).isEqualTo(table(plan, "bills"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void aLiveFullJoinKeepsItsSide(int firstNumber) {
        Plan plan = next(first(fullJoin("loans l", "bills b"), firstNumber), fullJoin(BILLS, "loans l"));

        assertThat(keptSide(plan)).isEqualTo(table(plan, "loans"));
    }

    private static String fullJoin(String first, String second) {
        return "CREATE VIEW v AS SELECT l.*, b.cents FROM %s FULL JOIN %s ON b.loan = l.id;".formatted(first, second);
    }

    private static StoreId keptSide(Plan plan) {
        Flow leftJoin = plan.next().catalog().relations().get("v").flows().getFirst();
        return ((Source.LookedUp) leftJoin.source()).rows().store();
    }

    private static StoreId table(Plan plan, String name) {
        return plan.next().catalog().tables().get(name).store().id();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void aJoinOfKeyToKeyKeepsTheLiveRoot(int firstNumber) {
        String view = "CREATE VIEW v AS SELECT book, count(*) AS n FROM loans l %s GROUP BY 1;";

        Plan plan = next(first(view.formatted(""), firstNumber), view.formatted("JOIN bills b ON b.loan = l.id"));

        assertThat(builtFromNothing(plan, "v")).isEmpty();
    }

    private static List<Store.Groups> builtFromNothing(Plan plan, String view) {
        List<StoreId> read =
                plan.next().catalog().relations().get(view).stores().toList();
        return plan.transition().stores().stream()
                .filter(store -> store instanceof Store.Groups && read.contains(store.id()))
                .map(Store.Groups.class::cast)
                .filter(groups -> groups.forkOf().isEmpty())
                .toList();
    }

    private Plan first(String views, int firstNumber) {
        return planner.plan(GraphVersion.EMPTY, graph(views), PlannerRig.USUAL, firstNumber);
    }

    private Plan next(Plan live, String views) {
        return planner.plan(live.next(), graph(views), PlannerRig.USUAL, live.nextFreeNumber());
    }

    private static List<SourceFile> graph(String views) {
        return List.of(new SourceFile("graph.sql", TABLES + views));
    }
}
