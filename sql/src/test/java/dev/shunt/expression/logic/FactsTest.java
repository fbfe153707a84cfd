package dev.shunt.expression.logic;

import static dev.shunt.expression.SampleTable.parse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Expression;
import dev.shunt.expression.RandomExpressions;
import dev.shunt.expression.SampleTable;
import java.math.BigDecimal;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FactsTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "round(100.0 * l / nullif(i, 0), 2)",
                "n * m + 1",
                "i / 2",
                "i::bigint + j::bigint",
                "i::bigint * j",
                "m::numeric(12,2)",
                "m::int",
                "l::float8",
                "date_trunc('month', d)::date",
                "ts::date - d",
                "extract(year from ts)::int",
                "CASE WHEN i > 0 THEN n / i END",
                "CASE WHEN n = 0 THEN 0 ELSE m / n END",
                "n / greatest(l, 1)",
                "upper(t) || v",
                "t LIKE 'a%'",
                "substr(t, i, 2)",
                "to_char(d, 'YYYY-MM')"
            })
    void provesSafe(String sql) {
        assertThat(Facts.canFail(parse(sql))).isFalse();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "i + 1",
                "-i",
                "n / m",
                "i / nullif(j, 0)",
                "m::numeric(7,1)",
                "n::float8",
                "t::int",
                "d + 1",
                "f * 2",
                "CASE WHEN i >= 0 THEN n / i END",
                "CASE WHEN i = 0 AND b THEN 0 ELSE n / i END",
                "date_trunc(t, ts)",
                "n / nullif(m, 1)",
                "t LIKE v",
                "extract(hour from d)"
            })
    void seesDanger(String sql) {
        assertThat(Facts.canFail(parse(sql))).isTrue();
    }

    @Test
    void aCallThatCanFailCanBeNull() {
        assertThat(Facts.neverNull(parse("n + m"), _ -> true)).isTrue();
        assertThat(Facts.neverNull(parse("n / m"), _ -> true)).isFalse();
        assertThat(Facts.neverNull(parse("coalesce(n / m, 0)"), _ -> false)).isTrue();
    }

    @Test
    void followsScales() {
        assertThat(Facts.scale(parse("m * 1.5 + i"))).hasValue(3);
        assertThat(Facts.scale(parse("CASE WHEN b THEN round(n, 4) END"))).hasValue(4);
        assertThat(Facts.scale(parse("n * m"), _ -> OptionalInt.of(1))).hasValue(3);
        assertThat(Facts.scale(parse("coalesce(m, 0)"))).isEmpty();
        assertThat(Facts.scale(parse("m / 3"))).isEmpty();
    }

    @Test
    void noRowContradictsAFact() {
        List<Object[]> rows = SampleTable.rows(100);
        for (String sql : new RandomExpressions().take(10_000, "any", 3)) {
            Expression expression = parse(sql);
            Evaluator lenient = Evaluator.lenient(expression);
            Evaluator strict = Evaluator.strict(expression);
            OptionalInt scale = Facts.scale(expression);
            if (!Facts.canFail(expression)) {
                assertThat(rows).as("%s cannot fail", sql).noneMatch(row -> SampleTable.fails(strict, row));
            }
            assertThat(rows)
                    .as("%s is never NULL", sql)
                    .noneMatch(row ->
                            lenient.evaluate(row) == null && Facts.neverNull(expression, index -> row[index] != null));
            assertThat(rows)
                    .as("%s has the scale %s", sql, scale)
                    .noneMatch(row -> lenient.evaluate(row) instanceof BigDecimal value
                            && value.scale() != scale.orElse(value.scale()));
        }
    }
}
