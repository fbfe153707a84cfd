package dev.shunt.planner;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.ChangeClass;
import dev.shunt.change.PlanOptions;
import dev.shunt.change.TableChange;
import dev.shunt.codec.Codec;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlannerTest {
    private static final PlanOptions CAREFUL = new PlanOptions(false, false, false, Optional.empty());
    private static final String VIEWS = """
            counts AS SELECT shop, COUNT(*) AS n FROM orders GROUP BY shop;
            sizes AS SELECT n, COUNT(*) AS shops FROM counts GROUP BY n;
            most AS SELECT MAX(shops) AS most FROM sizes;
            """;

    private final Planner planner = new Planner();

    @Test
    void theSameDefinitionsInOtherFilesAreNoChange() throws IOException {
        Plan first = first(VIEWS);
        List<SourceFile> moved = Scenario.graph(VIEWS).reversed().stream()
                .map(file -> new SourceFile("moved/" + file.path(), file.text()))
                .toList();

        Plan plan = planner.plan(first.next(), moved, PlannerRig.FULL_REFRESH, first.nextFreeNumber());

        assertThat(plan.tables()).isEmpty();
        assertThat(plan.transition()).isEqualTo(first.next().dataflow());
    }

    @Test
    void anotherProcessMakesTheSamePlan() throws IOException {
        Plan first = first(VIEWS);
        List<SourceFile> edited = Scenario.graph(
                VIEWS + "counts AS SELECT shop, COUNT(*) AS n FROM orders WHERE clerk > 1 GROUP BY shop");
        GraphVersion decoded = Codec.decode(Codec.encode(first.next()), GraphVersion.class);

        assertThat(new Planner().plan(decoded, edited, CAREFUL, 100))
                .isEqualTo(planner.plan(first.next(), edited, CAREFUL, 100));
    }

    @Test
    void aFullRefreshKeepsNothingOfAnEditedViewOrBelowIt() throws IOException {
        Plan plan = then(
                VIEWS, "sizes AS SELECT c.n, COUNT(*) AS shops FROM counts c GROUP BY c.n", PlannerRig.FULL_REFRESH);

        assertThat(plan.tables())
                .extracting(TableChange::name, TableChange::changeClass)
                .containsExactly(tuple("sizes", ChangeClass.GREEN), tuple("most", ChangeClass.GREEN));
    }

    @Test
    void nothingIsRetainedOnceATableHasLostAColumn() throws IOException {
        String drop = "DROP most;";
        assertThat(then(VIEWS, drop, PlannerRig.RETAINING).next().retainsPrior())
                .isTrue();
        assertThat(then(VIEWS, drop + "CREATE TABLE shops (id BIGINT PRIMARY KEY)", PlannerRig.RETAINING)
                        .next()
                        .retainsPrior())
                .isFalse();
    }

    @Test
    void aForkIsNeverSwappedInBeforeACheckpointHoldsIt() throws IOException {
        String counts = " AS SELECT shop, COUNT(*) AS n FROM orders WHERE ";
        Plan plan = then(
                "a" + counts + "discount IN (2, 3) GROUP BY 1; b" + counts + "discount IN (2, 3) GROUP BY 1;",
                "b" + counts + "discount BETWEEN 2 AND 3 GROUP BY 1",
                CAREFUL);

        Store.Derived fork = (Store.Derived) plan.transition().stores().getLast();
        assertThat(fork.forkOf()).isPresent();
        assertThat(fork.inputs()).anyMatch(input -> input.fill().isPresent());
    }

    @Test
    void aJoinWrittenWithCommasAndAnOrIsNoCrossProduct() throws IOException {
        Plan plan = first("""
                v AS SELECT COUNT(*) AS n FROM shops s, refunds r, orders o
                WHERE r.order_id = o.id AND ((s.id = o.shop AND s.size = 1) OR (s.id = o.shop AND o.quantity = 2))""");

        assertThat(plan.next().dataflow().stores().stream()
                        .filter(Store.Derived.class::isInstance)
                        .flatMap(store -> ((Store.Derived) store).inputs().stream())
                        .map(input -> input.flow().source())
                        .filter(source -> source instanceof Source.Joined || source instanceof Source.LookedUp))
                .isNotEmpty()
                .allMatch(source -> source instanceof Source.LookedUp rows
                        && rows.lookups().stream()
                                .allMatch(lookup -> lookup.key().size() == 1));
    }

    @Test
    void groupsByThingAndDayAreJoinedToTheThingWithoutACopy() throws IOException {
        Plan plan = first("""
                daily AS SELECT placed::DATE AS day, shop, COUNT(*) AS n FROM orders GROUP BY 1, 2;
                v AS SELECT d.day, d.n, s.city FROM daily d JOIN shops s ON s.id = d.shop""");

        assertThat(plan.next().dataflow().stores()).noneMatch(Store.Index.class::isInstance);
    }

    /** Written out in full, each of these would double forty times. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT x, x * y + y AS y FROM %1$s",
                "SELECT a.x, b.y FROM %1$s a JOIN %1$s b ON a.y = b.x",
                "SELECT x, y FROM %1$s UNION ALL SELECT y, x FROM %1$s",
                "SELECT x, y FROM %1$s UNION SELECT y, x FROM %1$s",
                "SELECT DISTINCT CASE WHEN x > y THEN x ELSE 1 END AS x, CASE WHEN x < y THEN y ELSE 2 END AS y FROM %1$s"
            })
    void aChainOfViewsDoesNotDoubleAtEachStep(String step) throws IOException {
        var views = new StringBuilder("v0 AS SELECT quantity AS x, discount AS y FROM orders;");
        for (int i = 1; i <= 40; i++) {
            views.append("v%d AS %s;".formatted(i, step.formatted("v" + (i - 1))));
        }

        assertThat(Codec.encode(first(views.toString()).next().dataflow())).hasSizeLessThan(2_000_000);
    }

    @Test
    void aRowAddedToALongValuesListIsTheOnlyOneThatIsFilled() throws IOException {
        String list = "list AS SELECT * FROM (VALUES %s) l (id, name);";
        String rows = IntStream.range(0, 20_000)
                .mapToObj("(%1$d, 'n%1$d')"::formatted)
                .collect(joining(", "));

        Plan plan = then(
                list.formatted(rows) + "v AS SELECT * FROM list;", list.formatted(rows + ", (-1, 'new')"), CAREFUL);

        assertThat(plan.transition().stores().stream()
                        .filter(Store.Derived.class::isInstance)
                        .flatMap(store -> ((Store.Derived) store).inputs().stream())
                        .filter(input -> input.fill().isPresent()))
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DROP refunds | Dropping table refunds would lose its data
            CREATE TABLE shops (id BIGINT PRIMARY KEY, region TEXT NOT NULL, size INT NOT NULL) | Dropping column shops.city
            CREATE TABLE shops (id BIGINT PRIMARY KEY, region TEXT, city TEXT, size INT, x INT NOT NULL) | add shops.x as NOT NULL
            """)
    void aChangeThatStoredRowsMayNotSurviveIsRefused(String edit, String message) {
        assertThatThrownBy(() -> then(VIEWS, edit, CAREFUL))
                .isInstanceOf(Refusal.class)
                .hasMessageContaining(message);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            CREATE TABLE shops (id BIGINT, region TEXT PRIMARY KEY, city TEXT, size INT NOT NULL)
            CREATE TABLE shops (id INT PRIMARY KEY, region TEXT NOT NULL, city TEXT, size INT NOT NULL)
            CREATE TABLE shops (id BIGINT PRIMARY KEY, region TEXT NOT NULL, city TEXT NOT NULL, size INT)
            """)
    void aChangeThatStoredRowsMayNotFitHasACheck(String edit) throws IOException {
        assertThat(then(VIEWS, edit, CAREFUL).work().get("shops").checks()).hasSize(1);
    }

    private Plan first(String statements) throws IOException {
        return planner.plan(GraphVersion.EMPTY, Scenario.graph(statements), CAREFUL, 1);
    }

    private Plan then(String live, String edit, PlanOptions options) throws IOException {
        Plan first = first(live);
        return planner.plan(first.next(), Scenario.graph(live + edit), options, first.nextFreeNumber());
    }
}
