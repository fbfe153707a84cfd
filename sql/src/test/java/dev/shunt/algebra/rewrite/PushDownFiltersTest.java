package dev.shunt.algebra.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.Relation;
import dev.shunt.algebra.SourceFile;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.sql.GraphReader;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Where predicates end up. That the rows stay the same is tested against PostgreSQL, in RandomQueriesTest. */
class PushDownFiltersTest {
    private static final String TABLES = """
            CREATE TABLE a (k INT PRIMARY KEY, x INT);
            CREATE TABLE b (k INT PRIMARY KEY, y INT);
            CREATE TABLE c (k INT PRIMARY KEY, z INT);
            """;

    @Test
    void connectsACommaJoinThatIsWrittenOutOfOrder() {
        assertThat(shape("SELECT x FROM a, b, c WHERE a.k = c.k AND b.k = c.z AND y > 1"))
                .isEqualTo("INNER(INNER(a, c, c0 = c2), b[c1 > 1], c4 = c3)");
    }

    @Test
    void findsTheJoinKeyThatAllBranchesOfAnOrShare() {
        assertThat(shape("SELECT x FROM a, b WHERE (a.k = b.k AND x = 1) OR (a.k = b.k AND x = 2)"))
                .isEqualTo("INNER(a[c1 = 1 OR c1 = 2], b, c0 = c2)");
    }

    @Test
    void computesAConstantAheadUnlessItIsHuge() {
        assertThat(shape("SELECT x FROM a WHERE x::text = repeat('y', 3)")).contains("yyy");
        assertThat(shape("SELECT x FROM a WHERE x::text = repeat('y', 100000)")).hasSizeLessThan(100);
    }

    @Test
    void carriesAConstantAcrossJoinKeys() {
        assertThat(shape("SELECT x FROM a JOIN b ON a.k = b.k LEFT JOIN c ON c.k = b.k WHERE b.k = 7"))
                .isEqualTo("LEFT(INNER(a[c0 = 7], b[c0 = 7], c0 = c2), c[c0 = 7], c4 = c2)");
    }

    @Test
    void keepsInALeftJoinsConditionWhatConcernsTheLeftSide() {
        assertThat(shape("SELECT x FROM a LEFT JOIN b ON x > 1 AND y > 2")).isEqualTo("LEFT(a, b[c1 > 2], c1 > 1)");
    }

    @Test
    void makesALeftJoinInnerOnlyIfThePaddedRowsAreDiscarded() {
        assertThat(shape("SELECT x FROM a LEFT JOIN b ON a.k = b.k WHERE y > 2"))
                .isEqualTo("INNER(a, b[c1 > 2], c0 = c2)");
        assertThat(shape("SELECT x FROM a LEFT JOIN b ON a.k = b.k WHERE y IS NULL"))
                .isEqualTo("LEFT(a, b, c0 = c2)[c3 IS NULL]");
    }

    @Test
    void leavesWhatCanFailAboveAJoin() {
        assertThat(shape("SELECT x FROM a, b WHERE a.k = b.k AND 10 / y > 1"))
                .isEqualTo("INNER(a, b, c0 = c2)[10 / c3 > 1]");
    }

    @Test
    void splitsNoGroupOfEqualValuesThatLookDifferent() {
        String groups = "SELECT * FROM (SELECT round(x, k) AS v, count(*) FROM a GROUP BY 1) g WHERE ";

        assertThat(shape(groups + "v::text = '1.0'")).startsWith("group(a)[");
        assertThat(shape(groups + "(v > 1 OR v IS NULL)")).startsWith("group(a[");
    }

    @Test
    void passesAnAggregateOnlyOnItsKeys() {
        assertThat(shape("SELECT x FROM a GROUP BY x HAVING x > 1 AND COUNT(*) > 2"))
                .isEqualTo("group(a[c1 > 1])[c1 > 2]");
        assertThat(shape("SELECT COUNT(*) FROM a HAVING FALSE")).isEqualToIgnoringCase("group(a)[false]");
    }

    @Test
    void passesARankOnlyOnItsPartition() {
        assertThat(shape("SELECT * FROM (SELECT k, x, RANK() OVER (PARTITION BY x ORDER BY k) FROM a) r"
                        + " WHERE x = 1 AND k = 2"))
                .isEqualTo("rank(a[c1 = 1])[c0 = 2]");
    }

    @Test
    void stopsAtALimit() {
        assertThat(shape("SELECT * FROM (SELECT k FROM a ORDER BY k LIMIT 3) r WHERE k > 1"))
                .isEqualTo("sort(a)[c0 > 1]");
    }

    private static String shape(String query) {
        var file = new SourceFile("graph.sql", TABLES + "CREATE MATERIALIZED VIEW v AS " + query);
        return shape(PushDownFilters.apply(
                new GraphReader().read(List.of(file)).views().getFirst().query()));
    }

    /** Filters are in brackets after their input, and projections are left out. */
    private static String shape(Relation relation) {
        return switch (relation) {
            case Relation.Window _, Relation.Expand _ -> throw new AssertionError("no case has " + relation);
            case Relation.Scan scan -> scan.name();
            case Relation.Values _ -> "values";
            case Relation.Project project -> shape(project.input());
            case Relation.Filter filter -> "%s[%s]".formatted(shape(filter.input()), text(filter.condition()));
            case Relation.Join join ->
                "%s(%s, %s, %s)"
                        .formatted(join.kind(), shape(join.left()), shape(join.right()), text(join.condition()));
            case Relation.Aggregate aggregate -> "group(%s)".formatted(shape(aggregate.input()));
            case Relation.Rank rank -> "rank(%s)".formatted(shape(rank.input()));
            case Relation.Sort sort -> "sort(%s)".formatted(shape(sort.input()));
            case Relation.SetOperation operation ->
                "%s(%s, %s)".formatted(operation.operator(), shape(operation.left()), shape(operation.right()));
        };
    }

    private static String text(Expression expression) {
        List<String> names = IntStream.range(0, 6).mapToObj(i -> "c" + i).toList();
        return Expressions.describe(expression, names).replaceAll("[()]", "");
    }
}
