package dev.shunt.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.ChangeClass;
import dev.shunt.change.PlanOptions;
import dev.shunt.change.TableChange;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Store;
import dev.shunt.expression.Expression;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.planner.Precautions;
import dev.shunt.planner.Refusal;
import dev.shunt.planner.reuse.Shortcut;
import dev.shunt.planner.wiring.Stores;
import dev.shunt.testing.Postgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A wrong rule is stood in for by planning other SQL than the plan claims to be for, or by damaging its transition. */
class RehearsingPlannerTest {
    private static final PlanOptions OPTIONS = new PlanOptions(false, false, false, Optional.empty());
    private static final String GRAPH = """
            CREATE TABLE orders (id INT PRIMARY KEY, shop INT NOT NULL, status TEXT NOT NULL, amount NUMERIC(7,2));
            CREATE TABLE other (id INT PRIMARY KEY);
            CREATE MATERIALIZED VIEW kept AS SELECT * FROM orders WHERE %s;
            CREATE MATERIALIZED VIEW totals AS SELECT shop, SUM(amount) AS total FROM kept GROUP BY shop;
            CREATE MATERIALIZED VIEW spread AS SELECT total, COUNT(*) AS shops FROM totals GROUP BY total;
            CREATE MATERIALIZED VIEW unrelated AS SELECT COUNT(*) FROM other;
            """;
    private static final String EDIT = "status = 'paid' AND amount <> 731.5";

    private final Planner planner = new Planner();
    private final Plan first = planner.plan(GraphVersion.EMPTY, graph("status = 'paid'"), OPTIONS, 1);

    @Test
    void aRightPlanPassesWithEveryAffectedViewCompared() {
        Plan plan = plan(planner, EDIT);

        var rehearser =
                new Rehearser(first.next(), plan, planner.read(plan.next().sources()));
        assertThat(rehearser.rehearse(Duration.ofMinutes(1))).isEqualTo(new RehearsalOutcome.Passed(3, 3));
        assertThat(rehearser.unreached()).isEmpty();
        assertThat(insteadOf(other -> plan(other, EDIT))).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "status ~ '^[0-9]{5}$'",
                "status ~* '^(de|fr)-\\d+\\.[^a-z]{2,}\\w?$'",
                "status SIMILAR TO '[A-Z]{2}-[0-9]+'",
                "length(status) = 13",
                "substr(status, 3, 2) = 'XY'",
                "split_part(status, '@', 2) = 'example.org'",
                "strpos(status, 'lost') > 0",
                "shop % 1000 = 17 AND shop > 5000",
                "amount * 2 > 9000 AND amount < 4700"
            })
    void rowsAreFoundThatPassANarrowFilter(String filter) {
        assertThat(rehearse(plan(planner, filter))).isEqualTo(new RehearsalOutcome.Passed(3, 3));
    }

    /** No column's own tests lead to such rows. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "amount > shop * 600",
                "shop IN (SELECT shop FROM orders GROUP BY 1 HAVING sum(amount) > 500 * max(id))",
                "EXISTS (SELECT 1 FROM other o WHERE o.id > 900 * (abs(shop) + 1) + abs(amount))",
                "shop IN (SELECT o.id FROM other o LEFT JOIN orders x ON x.shop = o.id WHERE coalesce(x.amount, 0) > 700 * o.id)"
            })
    void aWrongPatchIsFoundBehindATestOfSeveralColumns(String filter) {
        aWrongPatchIsFoundBehindAHash(filter);
    }

    /** Some of the usual rows divide by zero in each draw. */
    @Test
    void rowsThatMakeAViewFailDoNotHideItOrThoseBelow() {
        String filter = "100 / ((id - 1) * (id - 2) * (id - 3) * (id - 4) * (id - 5)) > -1000";

        assertThat(rehearse(plan(planner, filter))).isEqualTo(new RehearsalOutcome.Passed(3, 3));
        assertThat(rehearse(claiming(filter, plan(planner, filter + " AND id <> 9"))))
                .isInstanceOf(RehearsalOutcome.Failed.class);
    }

    @Test
    void aRehearsalGoesOnBeyondItsTimeWhileTheStateIsBuilt() {
        Plan wrong = withoutRetractions(plan(planner, EDIT));
        var rehearser =
                new Rehearser(first.next(), wrong, planner.read(wrong.next().sources()));

        assertThat(rehearser.rehearse(new Steps(0, new CompletableFuture<>()), Duration.ZERO, _ -> {}))
                .isInstanceOf(RehearsalOutcome.Failed.class);
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "5000, 3"})
    void stepsLimitItOnceSomebodyWaits(int steps, int compared) {
        Plan plan = plan(planner, "amount > (abs(shop) + 1) * 600");
        var rehearser =
                new Rehearser(first.next(), plan, planner.read(plan.next().sources()));

        assertThat(rehearser.rehearse(
                        new Steps(steps, CompletableFuture.completedFuture(null)), Duration.ofHours(1), _ -> {}))
                .isEqualTo(new RehearsalOutcome.Passed(3, compared));
        assertThat(rehearser.unreached())
                .as("what a search reaches is checked too")
                .hasSize(3);
    }

    @Test
    void rowsAreFoundThatPassAFilterOnAHash() {
        assertThat(rehearse(plan(planner, "md5(status) LIKE 'abcd%'"))).isEqualTo(new RehearsalOutcome.Passed(3, 3));
    }

    @Test
    void aViewOfTheTimeIsCompared() {
        assertThat(rehearse(plan(planner, "shop < extract(year FROM now())")))
                .isEqualTo(new RehearsalOutcome.Passed(3, 3));
    }

    @ParameterizedTest
    @ValueSource(strings = {"shop < extract(year FROM now()) - 2020", "DATE '2024-01-28' + shop < now()"})
    void aWrongPlanForAViewOfTheTimeIsFound(String filter) {
        assertThat(rehearse(claiming(filter, plan(planner, filter.replace('<', '>')))))
                .isInstanceOf(RehearsalOutcome.Failed.class);
    }

    @Test
    void rowsAreFoundThatHaveAGivenHash() {
        assertThat(rehearse(plan(planner, "md5(status) = md5('a secret')")))
                .isEqualTo(new RehearsalOutcome.Passed(3, 3));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "md5(status) = md5('a secret')",
                "md5(shop::text || status) IN (md5('one'), md5('two'))",
                "left(md5(status), 12) = '0123456789ab'",
                "md5(status) LIKE '%deadbeef0'",
                "md5(id::text)::uuid = md5('a secret')::uuid",
                "md5(shop::text) IN (SELECT id::text FROM other)"
            })
    void aWrongPatchIsFoundBehindAHash(String filter) {
        Plan hashed = plan(planner, filter);
        Plan edit = planner.plan(
                hashed.next(), graph("(" + filter + ") AND amount <> 731.5"), OPTIONS, hashed.nextFreeNumber());
        Function<Plan, RehearsalOutcome> rehearsal = plan ->
                new Rehearser(hashed.next(), plan, planner.read(plan.next().sources())).rehearse(Duration.ofMinutes(1));

        assertThat(rehearsal.apply(edit)).isEqualTo(new RehearsalOutcome.Passed(3, 3));
        assertThat(rehearsal.apply(withoutRetractions(edit))).isInstanceOf(RehearsalOutcome.Failed.class);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "status = 'paid' AND md5(status) = md5('a secret')",
                "EXISTS (SELECT 1 FROM (SELECT 'paid' AS s FROM other) o WHERE md5(s) = md5('a secret'))",
                "EXISTS (SELECT 1 FROM (SELECT 'paid' AS s FROM other) o WHERE md5(s || '!') = md5('a secret'))",
                "EXISTS (SELECT 1 FROM (VALUES (1), (2), (3)) v (n) WHERE md5((n + 100)::text) = md5('a secret'))",
                "md5(status) IS NULL OR md5(md5(status)) = md5('a secret')",
                "shop = 7 AND md5(shop::text || 'x') = md5('a secret')",
                "md5(CASE WHEN shop > 3 THEN 'a' || 'b' ELSE upper('c') END) = md5('a secret')",
                "md5(coalesce(status, 'none')) > 'c' AND md5(status) = md5('a secret')",
                "EXISTS (SELECT 1 FROM (SELECT 'paid' AS s, id FROM other) o WHERE o.id = shop AND (md5(s || '!') <> md5('a secret')) = (amount > 5))"
            })
    void aHashThatThePlannerComputesIsNoDifference(String filter) {
        assertThat(rehearse(plan(planner, filter))).isInstanceOf(RehearsalOutcome.Passed.class);
    }

    @Test
    void aHashThatAWindowReadsIsNoDifference() {
        String filter = """
                id IN (SELECT id FROM (SELECT id, lag(md5(status || nth)) OVER (PARTITION BY shop ORDER BY id) AS earlier
                  FROM (SELECT *, count(*) OVER (PARTITION BY shop ORDER BY id) AS nth FROM orders) o) o WHERE earlier = md5('a secret'))
                OR md5(status) = md5('a secret')""";

        assertThat(rehearse(plan(planner, filter))).isInstanceOf(RehearsalOutcome.Passed.class);
    }

    @Test
    void rowsAreFoundThatMakeALargeGroup() {
        assertThat(rehearse(plan(planner, "shop IN (SELECT shop FROM orders GROUP BY 1 HAVING count(*) > 1000)")))
                .isEqualTo(new RehearsalOutcome.Passed(3, 3));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "shop IN (SELECT shop FROM orders GROUP BY 1 HAVING count(*) > 1000)",
                "shop IN (SELECT shop FROM orders GROUP BY 1 HAVING count(*) >= 50)",
                "shop IN (SELECT shop FROM orders GROUP BY 1 HAVING count(*) BETWEEN 200 AND 300)",
                "shop IN (SELECT shop FROM orders GROUP BY 1 HAVING count(DISTINCT status) > 100)",
                "shop IN (SELECT shop FROM orders WHERE status = 'paid' GROUP BY 1 HAVING count(amount) > 100)",
                "shop IN (SELECT shop FROM orders JOIN other o ON o.id = shop GROUP BY 1 HAVING count(*) > 100)",
                "(SELECT count(*) FROM other) > 100",
                "id IN (SELECT id FROM (SELECT id, count(*) OVER (PARTITION BY shop) AS n FROM orders) o WHERE n > 100)",
                "shop IN (SELECT shop FROM (SELECT shop, rank() OVER (PARTITION BY shop ORDER BY id) AS n FROM orders) o WHERE n > 100)"
            })
    void aWrongPatchIsFoundBehindALargeGroup(String filter) {
        aWrongPatchIsFoundBehindAHash(filter);
    }

    @Test
    void aWrongBoundForAGroupIsConfirmed() {
        String filter = "shop IN (SELECT shop FROM orders GROUP BY 1 HAVING count(*) > %d)";
        Plan wrong = claiming(filter.formatted(200), plan(planner, filter.formatted(100)));
        var rehearser =
                new Rehearser(first.next(), wrong, planner.read(wrong.next().sources()));

        assertThat(rehearser.rehearsePlainly(Duration.ofMinutes(1))).isInstanceOf(RehearsalOutcome.Failed.class);
    }

    /** SpotCheckTest shows that a wrong plan for it is caught all the same. */
    @Test
    void viewsThatWaitForAHugeGroupAreNamed() {
        Function<Planner, Plan> planning =
                other -> plan(other, "shop IN (SELECT shop FROM orders GROUP BY 1 HAVING count(*) > 1000000)");

        assertThat(new RehearsingPlanner(planner, first.next(), planning).rehearse(planning.apply(planner)))
                .isEqualTo(new RehearsingPlanner.Rehearsed(Optional.empty(), List.of("kept", "totals", "spread")));
    }

    @Test
    void aWrongPatchFallsBackToASecondCopy() {
        Plan wrong = withoutRetractions(plan(planner, EDIT));

        Plan safer = insteadOf(other -> withoutRetractions(plan(other, EDIT))).orElseThrow();

        assertThat(classOf(wrong, "totals")).isEqualTo(ChangeClass.BACKFILL);
        assertThat(classOf(safer, "totals")).isEqualTo(ChangeClass.GREEN);
        assertThat(safer.tables()).extracting(TableChange::name).doesNotContain("unrelated");
        assertThat(safer.tables().getLast().obstacle()).contains("gave wrong rows for totals in a rehearsal");
    }

    @Test
    void theReproductionHasOnlyWhatTheWrongViewNeedsAndRunsInPostgres() throws SQLException {
        var failed = (RehearsalOutcome.Failed) rehearse(withoutRetractions(plan(planner, EDIT)));

        assertThat(failed.reproduction()).contains("731.5").doesNotContain("spread", "other");
        try (Connection postgres = Postgres.shared().freshDatabase()) {
            Postgres.execute(
                    postgres,
                    failed.reproduction().substring(0, failed.reproduction().lastIndexOf("--: apply")));
        }
    }

    @Test
    void aChangeIsRefusedIfEveryPlanIsWrong() {
        assertThatThrownBy(() -> insteadOf(other -> claiming(EDIT, plan(other, "status = 'paid' AND amount > 731.5"))))
                .isInstanceOf(Refusal.class)
                .hasMessageContaining("wrong answer for kept", "Nothing was changed");
    }

    @Test
    void aRewriteThatIsWrongFallsBackToTheViewAsWritten() {
        var asWritten =
                new Precautions(Set.of(Shortcut.values()), Set.of("kept", "totals", "spread"), Set.of("totals"));
        Plan literal = plan(planner.taking(asWritten), EDIT);
        Plan wrong = withoutRetractions(plan(planner, EDIT));

        Plan safer = insteadOf(other -> plan(other, EDIT).equals(literal) ? literal : wrong)
                .orElseThrow();

        assertThat(safer.transition()).isEqualTo(literal.transition());
    }

    @Test
    void tiesAreNoDifference() {
        String ties = "id IN (SELECT id FROM (SELECT id FROM orders ORDER BY status DESC LIMIT 5) t)";

        assertThat(rehearse(plan(planner, ties))).isInstanceOf(RehearsalOutcome.Passed.class);
    }

    @Test
    void aJoinThatExplodesEndsWithinItsLimits() throws InterruptedException {
        String product = "EXISTS (SELECT 1 FROM other a, other b, other c, other d, other e, other f, other g"
                + " WHERE a.id + b.id + c.id + d.id + e.id + f.id + g.id = shop)";
        Plan plan = plan(planner, product);

        assertThat(new Rehearser(first.next(), plan, planner.read(plan.next().sources()))
                        .rehearse(Duration.ofSeconds(1)))
                .isInstanceOf(RehearsalOutcome.Passed.class);
        for (Thread thread : Thread.getAllStackTraces().keySet()) {
            assertThat(!thread.getName().equals("rehearsal") || thread.join(Duration.ofMinutes(1)))
                    .as("its thread ends")
                    .isTrue();
        }
    }

    private Optional<Plan> insteadOf(Function<Planner, Plan> planning) {
        return new RehearsingPlanner(planner, first.next(), planning).insteadOf(planning.apply(planner));
    }

    private RehearsalOutcome rehearse(Plan plan) {
        return new Rehearser(first.next(), plan, planner.read(plan.next().sources())).rehearse(Duration.ofMinutes(1));
    }

    private Plan plan(Planner with, String filter) {
        return with.plan(first.next(), graph(filter), OPTIONS, first.nextFreeNumber());
    }

    private static List<SourceFile> graph(String filter) {
        return List.of(new SourceFile("graph.sql", GRAPH.formatted(filter)));
    }

    private static ChangeClass classOf(Plan plan, String view) {
        return plan.tables().stream()
                .filter(table -> table.name().equals(view))
                .findFirst()
                .orElseThrow()
                .changeClass();
    }

    private static Plan claiming(String filter, Plan plan) {
        return claiming(graph(filter), plan);
    }

    static Plan claiming(List<SourceFile> sources, Plan plan) {
        GraphVersion next = plan.next();
        var claimed = new GraphVersion(
                next.number(), sources, next.catalog(), next.dataflow(), next.labels(), next.views(), 0);
        return new Plan(plan.tables(), plan.transition(), claimed, plan.nextFreeNumber(), plan.work());
    }

    static Plan withoutRetractions(Plan plan) {
        List<Store> stores = plan.transition().stores().stream()
                .map(store -> store instanceof Store.Derived derived
                        ? Stores.like(
                                derived,
                                store.id(),
                                derived.inputs().stream()
                                        .filter(input -> input.flow().copies().equals(Expression.ONE))
                                        .toList(),
                                derived.forkOf())
                        : store)
                .toList();
        return new Plan(plan.tables(), new Dataflow(stores), plan.next(), plan.nextFreeNumber(), plan.work());
    }
}
