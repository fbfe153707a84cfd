package dev.shunt.planner.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.PlanOptions;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.planner.Refusal;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each edit is a list of replacements in one graph. */
class TotalsChangesTest {
    private static final String GRAPH = """
            CREATE TABLE sales (id INT PRIMARY KEY, at TIMESTAMPTZ NOT NULL, shop INT NOT NULL, cents INT, tips INT)
              WITH (retention = '1 day', retention_column = at);
            CREATE TABLE gone (day DATE, branch INT, n BIGINT, paid BIGINT, PRIMARY KEY (day, branch))
              ON EXPIRY ADD SELECT at::date, shop, count(*), sum(cents / 2) FROM sales WHERE shop > 0 GROUP BY 1, 2;
            """;

    private final Plan first = plan(GraphVersion.EMPTY, GRAPH, false, 1);

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ON EXPIRY => ; CREATE TABLE other (day DATE, branch INT, n BIGINT, paid BIGINT, PRIMARY KEY (day, branch)) ON EXPIRY | gone will lack the rows of sales
            paid BIGINT => paid BIGINT, most INT & / 2) => / 2), max(cents) | so gone.most will be right only
            sum(cents => sum(tips                                           | so gone.paid will be right only
            sum(cents => max(cents                                          | so gone.paid will be right only
            / 2 => / 2.0 & paid BIGINT => paid NUMERIC                      | so gone.paid will be right only
            count(*) => count(*) FILTER (WHERE tips > 0)                    | so gone.n will be right only
            n BIGINT, paid BIGINT => paid BIGINT, n BIGINT                  | so gone.paid, gone.n will be right only
            shop > 0 => shop >= 0                                           | so gone will be right only
            CREATE TABLE sales => SET timezone = 'Asia/Tokyo'; CREATE TABLE sales | so gone.day will be right only
            """)
    void anEditThatLeavesTotalsPartialNeedsLeaveAndIsWarnedOf(String edit, String effect) {
        assertThatThrownBy(() -> warningsOf(edit, false))
                .isInstanceOf(Refusal.class)
                .hasMessageContainingAll(effect, "--allow-data-loss");
        assertThat(warningsOf(edit, true)).anyMatch(warning -> warning.contains(effect));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            TABLE gone => TABLE past /* renamed from gone */
            TABLE sales => TABLE sold /* renamed from sales */ & FROM sales => FROM sold
            paid BIGINT => half /* renamed from paid */ BIGINT
            cents INT => price /* renamed from cents */ INT & (cents => (price
            cents INT, tips INT => note TEXT, tips INT, cents BIGINT
            n BIGINT, paid BIGINT => n NUMERIC(30, 2), paid NUMERIC
            n BIGINT, paid BIGINT => paid BIGINT, n BIGINT & count(*), sum(cents / 2) => sum(cents / 2), count(*)
            shop INT => shop BIGINT & branch INT => branch BIGINT
            KEY (day, branch) => KEY (branch, day)
            id INT PRIMARY KEY => id TEXT PRIMARY KEY
            """)
    void newNamesTypesOrdersAndKeysDoNot(String edit) {
        assertThat(warningsOf(edit, false)).isEmpty();
    }

    private List<String> warningsOf(String edit, boolean allowDataLoss) {
        String graph = GRAPH;
        for (String replacement : edit.split(" & ", -1)) {
            String[] sides = replacement.split(" => ", 2);
            assertThat(graph).containsOnlyOnce(sides[0]);
            graph = graph.replace(sides[0], sides[1]);
        }
        return PeriodChanges.inWords(first.next(), plan(first.next(), graph, allowDataLoss, first.nextFreeNumber()));
    }

    private static Plan plan(GraphVersion live, String sql, boolean allowDataLoss, int firstNumber) {
        return new Planner()
                .plan(
                        live,
                        List.of(new SourceFile("graph.sql", sql)),
                        new PlanOptions(false, false, allowDataLoss, Optional.empty()),
                        firstNumber);
    }
}
