package dev.shunt.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.Relation;
import dev.shunt.algebra.SourceFile;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A plan can be right and still dear to keep up, which only its shape shows. */
class SubqueryShapeTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            EXISTS (SELECT 1 FROM u WHERE u.a = t.a AND u.id > t.id)      | t SEMI[=,>] u
            NOT EXISTS (SELECT 1 FROM u WHERE u.a = t.a LIMIT 1)          | t ANTI[=] u
            a IN (SELECT a FROM u)                                        | t SEMI[=] u
            a NOT IN (SELECT a FROM u)                                    | t ANTI[=] u INNER[] group0(u)
            a < ANY (SELECT a FROM u)                                     | t INNER[] group0(u)
            EXISTS (SELECT 1 FROM u)                                      | t INNER[] group0(u)
            b > (SELECT 2 * count(*) FROM u WHERE u.a = t.a + 1)          | t LEFT[=] group1(u)
            b = (SELECT id FROM u WHERE u.a = t.a ORDER BY ts LIMIT 1)    | t LEFT[=] group1(rank1(u))
            b > (SELECT count(*) FROM u WHERE u.a < t.a)                  | t LEFT[IS NOT DISTINCT FROM] group1(u INNER[<] group1(t))
            """)
    void readsTheOuterTableAgainOnlyWhenNoEqualityWillDo(String condition, String expected) {
        String sql =
                Sample.resource("tables.sql") + "CREATE MATERIALIZED VIEW v AS SELECT id FROM t WHERE " + condition;
        Relation plan = new GraphReader()
                .read(List.of(new SourceFile("v.sql", sql)))
                .views()
                .getFirst()
                .query();
        assertThat(shape(plan)).isEqualTo(expected);
    }

    /** Only the operators that hold state. */
    private static String shape(Relation relation) {
        return switch (relation) {
            case Relation.Scan scan -> scan.name();
            case Relation.Filter filter -> shape(filter.input());
            case Relation.Project project -> shape(project.input());
            case Relation.Aggregate groups ->
                "group%d(%s)".formatted(groups.keys().size(), shape(groups.input()));
            case Relation.Rank rank -> "rank%d(%s)".formatted(rank.partition().size(), shape(rank.input()));
            case Relation.Join join -> {
                List<String> tests = Expressions.conjuncts(join.condition()).stream()
                        .map(test -> ((Expression.Call) test).function().sqlName())
                        .toList();
                yield "%s %s[%s] %s"
                        .formatted(shape(join.left()), join.kind(), String.join(",", tests), shape(join.right()));
            }
            default -> throw new AssertionError("no case needs " + relation);
        };
    }
}
