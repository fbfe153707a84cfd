package dev.shunt.expression.vector;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import dev.shunt.expression.RandomExpressions;
import dev.shunt.expression.SampleTable;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.CalendarUnit;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.RowCodec;
import dev.shunt.value.Type;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Utf8Vector;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.VectorBuilder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A kernel declines a batch with one awkward value in it, so most batches here have few distinct rows. */
class VectorEvaluatorTest {
    static final List<Object[]> ROWS = SampleTable.rows(200);

    private final Random random = new Random(1);

    @Test
    void everyKernelAgreesWithTheRowEvaluator() {
        var expressions = new ArrayList<>(List.of(
                "ts::date",
                "i::smallint",
                "l::int",
                "i::numeric",
                "m::numeric",
                "NOT b",
                "b AND c",
                "b OR c",
                "b AND t = 'a'",
                "n IS NULL",
                "coalesce(m, n, 0)",
                "coalesce(i, j)",
                "f < 2.5::float8",
                "f = 0",
                "d >= '2020-12-31'",
                "b < c",
                "CASE WHEN b THEN m END",
                "CASE WHEN t = 'a' THEN m ELSE 0 END",
                "CASE WHEN i <> 0 THEN j / i WHEN c THEN 7 ELSE j END",
                "CASE WHEN b THEN t ELSE v END",
                "d - d"));
        for (String operator : List.of("+", "-", "*", "/", "%", "<", "<=", "=", "<>", ">", ">=")) {
            Stream.of("s ? s", "i ? j", "l ? i", "m ? n", "m ? 1.5", "m ? i", "(l::numeric * 3) ? m")
                    .forEach(operands -> expressions.add(operands.replace("?", operator)));
        }
        for (CalendarUnit unit : CalendarUnit.values()) {
            expressions.add("date_trunc('%s', ts)".formatted(unit));
            expressions.add("date_trunc('%s', d::timestamp)::date".formatted(unit));
        }
        expressions.forEach(sql -> compare(sql, 300));
    }

    @Test
    void soDoRoundingsOfQuotientsAndOfMixedScales() {
        for (String value : List.of(
                "m",
                "n",
                "coalesce(m, 0)",
                "m / j",
                "m / 8",
                "-m / 3",
                "i * 1.0 / 7 / m",
                "100 * m / nullif(n, 0)",
                "(1 - m / 6) * j",
                "m / 3 * 3",
                "m / 3 + n / 6",
                "greatest(m, i * 1.0 / j) * 2",
                "least(n / 3, m)",
                "(m / 3) * (n / 7)",
                "l::numeric / 7",
                "abs(n) * coalesce(m, 1) - n",
                "CASE WHEN j <> 0 THEN m / j ELSE 0 END")) {
            Stream.of(
                            "?",
                            "round(?)",
                            "round(?, 2)",
                            "round(?, 7)",
                            "round(?, -1)",
                            "round(?, j % 9)",
                            "trunc(?, 1)",
                            "ceil(?)",
                            "floor(?)",
                            "(?)::int",
                            "(?)::numeric(5, 1)",
                            "(?)::float8",
                            "scale(?)")
                    .forEach(call -> compare(call.replace("?", value), 150));
        }
    }

    @Test
    void soDoTimesDoublesAndChoices() {
        Stream.of(
                        "z::date",
                        "to_char(ts, 'YYYY-MM-DD Dy')",
                        "to_char(z, 'DD HH24')",
                        "(w::text::jsonb ->> 'b') || (w::text::json -> 'a' ->> 'b')",
                        "z::timestamp",
                        "d::timestamptz",
                        "z < ts",
                        "d + i",
                        "d - j",
                        "ts + INTERVAL '3 days 2 hours'",
                        "z - INTERVAL '90 minutes'",
                        "ts + INTERVAL '1 month'",
                        "ts - i * INTERVAL '1 minute'",
                        "ts + INTERVAL '2 days' * l",
                        "ts - d::timestamp > INTERVAL '2 days'",
                        "extract(epoch FROM ts - d::timestamp)",
                        "extract(epoch FROM z)",
                        "extract(hour FROM ts)",
                        "extract(minute FROM ts)",
                        "extract(year FROM d)",
                        "extract(dow FROM ts)",
                        "extract(week FROM z)",
                        "extract(hour FROM h)",
                        "date_bin(INTERVAL '7 seconds', ts, TIMESTAMP '2001-01-01')",
                        "f + i",
                        "f - f",
                        "f * f",
                        "m::float8 / f",
                        "f * -1",
                        "-i",
                        "abs(s)",
                        "-l",
                        "nullif(i, j)",
                        "nullif(m, n)",
                        "nullif(t, v)",
                        "greatest(m, n, 1)",
                        "least(i, j)",
                        "greatest(t, v)",
                        "least(f, 0)",
                        "t < v",
                        "p = p",
                        "k = t",
                        "i IS NOT DISTINCT FROM j",
                        "m IS DISTINCT FROM n",
                        "i IN (1, 2, NULL)",
                        "n IN (1, m)",
                        "b AND length(t || v) > i",
                        "coalesce(t, upper(v || i))")
                .forEach(sql -> compare(sql, 300));
    }

    @Test
    void soDoTimesInZones() {
        for (String zone : List.of("Europe/Paris", "America/Sao_Paulo", "Pacific/Apia", "asia/kolkata", "UTC+3")) {
            Stream.of(
                            "z AT TIME ZONE '?'",
                            "ts AT TIME ZONE '?'",
                            "(z AT TIME ZONE '?')::date",
                            "date_trunc('week', z, '?')",
                            "(TIMESTAMP '2024-03-31 02:30' + i % 200 * INTERVAL '30 minutes') AT TIME ZONE '?'",
                            "(TIMESTAMP '2011-12-30 00:00' + i % 200 * INTERVAL '30 minutes') AT TIME ZONE '?'",
                            "(TIMESTAMPTZ '2024-10-27 01:00Z' + i % 200 * INTERVAL '30 minutes') AT TIME ZONE '?'")
                    .forEach(call -> compare(call.replace("?", zone), 150));
        }
        Stream.of("hour", "minute", "second", "dow", "week", "year", "doy", "epoch", "julian", "century")
                .forEach(field -> compare("date_part('%s', ts)".formatted(field), 150));
        Stream.of("ts - d::timestamp IS NULL", "z - d::timestamptz IS NULL", "l * INTERVAL '2 days' IS NULL")
                .forEach(sql -> compare(sql, 300));
    }

    @Test
    void soDoFunctionsOfDoublesAndThoseThatMakeKeys() {
        Stream.of("sqrt", "trunc", "round", "ceil", "floor", "abs", "sign", "exp", "ln", "sin", "asin")
                .flatMap(name -> Stream.of(name + "(f)", name + "(j::float8 / 2)"))
                .forEach(sql -> compare(sql, 300));
        Stream.of(
                        "f::int",
                        "f::bigint",
                        "(m::float8)::smallint",
                        "l::text",
                        "s::varchar(2)",
                        "t || v",
                        "'a/' || l || t",
                        "t || k",
                        "concat(t, i, NULL, v)",
                        "concat(m, b, t)",
                        "concat_ws(v, t, l, NULL, t)",
                        "md5(t || '-' || coalesce(i::text, 'none'))",
                        "t || i < v",
                        "t || v = 'ab'",
                        "repeat(t, 300) || v || repeat(v, 300)")
                .forEach(sql -> compare(sql, 300));
    }

    @Test
    void soDoFunctionsOfTextsInBytes() {
        Object[] texts = {"@AZ[`az{ Éé\u00c1\u3041 Mixed", null, "", "x", "A".repeat(30), "é/x//😀é/", "x%x", "xx", "é"
        };
        for (String sql : List.of(
                "lower(t)",
                "upper(t)",
                "t IS NOT NULL",
                "lower(coalesce(t, 'None'))",
                "md5(t)",
                "t || '!' || t",
                "concat_ws('é', t, 7, t)",
                "t = 'x'",
                "t LIKE 'x'",
                "t LIKE 'x%x'",
                "t LIKE '%é%/%é%'",
                "t LIKE '%\\%%'",
                "t LIKE '_'",
                "t ILIKE '%Éé%MIXED'",
                "t NOT ILIKE 'a%'",
                "length(t)",
                "strpos(t, 'x')",
                "strpos(t, '')",
                "substr(t, 2)",
                "substr(t, 6, 2)",
                "substr(t, 0, 2)",
                "substr(t, 1, -1)",
                "left(t, 1)",
                "left(t, 0)",
                "split_part(t, '/', 1)",
                "split_part(t, '/', 3)",
                "split_part(t, 'é', 3)",
                "split_part(t, '/', 9)",
                "split_part(split_part(t, '//', 2), 'é', 1) || t",
                "nullif(split_part(t, 'AA', 2), '')",
                "CASE WHEN t LIKE '%x%' AND length(t) < 3 THEN 'few' WHEN t ILIKE 'a%' THEN left(t, 2) END",
                "md5(left(t, 1))",
                "substring(t FROM '(.)x')",
                "trim(t)",
                "trim(t, 'xA')",
                "ltrim(t, '@x')",
                "rtrim(t, '/x')",
                "trim(t, 'é')",
                "trim(t, '')",
                "replace(t, 'x', 'éé')",
                "replace(t, 'AA', '')",
                "replace(t, 'é', 'e')",
                "replace(t, '', 'e')",
                "replace(t, 'A', '%s')".formatted("B".repeat(40)),
                "lower(t) <> t")) {
            compareInBytes(sql, texts);
        }
    }

    @Test
    void soDoCastsOfTextsInBytes() {
        List<Object[]> batches = List.of(
                new Object[] {"7", null, "-12", "007", "32767"},
                new Object[] {"7", "32768", "2147483648", "-9223372036854775808", "9223372036854775808"},
                new Object[] {"7", " 8", "+9", "", "-", "x"},
                new Object[] {"1.50", "-0.25", "99.99", "-0.00"},
                new Object[] {"1.5", "2.25", "3", "100.00", "0.125", "1e2"},
                new Object[] {"t", "false", null},
                new Object[] {"2026-03-01", "2024-02-29", null},
                new Object[] {"2026-03-01", "2026-02-29"},
                new Object[] {"2026-03-01 12:30:00", "2026-03-01 12:30:00.25", "1999-12-31 23:59:59"});
        for (String type : List.of(
                "smallint",
                "int",
                "bigint",
                "numeric",
                "numeric(4, 2)",
                "boolean",
                "date",
                "timestamp",
                "timestamp(0)")) {
            for (Object[] texts : batches) {
                compareInBytes("t::" + type, texts);
                compareInBytes("trim(t)::%s IS NULL".formatted(type), texts);
            }
        }
    }

    @Test
    void soDoMembersOfDocumentsThatAreMissingOrOdd() {
        Object[] texts = {
            "{\"k\": 1}",
            "{\"j\": 1}",
            "{\"k\": null}",
            "{\"k\": \"x\"}",
            "{\"k\": \"\\u0000\"}",
            "{\"k\": {\"k\": \"\\ud800\"}}",
            "{\"k\": 1e140000}",
            "[1]",
            "{\"k\"",
            null
        };
        for (String type : List.of("json", "jsonb")) {
            for (String sql : List.of("t::%s ->> 'k'", "(t::%s ->> 'k')::int", "(t::%s -> 'k' ->> 'k')::int + 1")) {
                compareInBytes(sql.formatted(type), texts);
            }
        }
    }

    private static void compareInBytes(String sql, Object[] texts) {
        var bytes = new VectorBuilder(texts.length);
        var encoded = new ByteReader(RowCodec.encode(texts), 1);
        Stream.of(texts).forEach(_ -> bytes.read(encoded));
        Vector column = bytes.build();
        assertThat(column).isInstanceOf(Utf8Vector.class);
        Expression formula = SampleTable.parse(sql);
        for (Expression expression :
                List.of(formula, new Expression.Call(Function.FAILURE_OF, List.of(formula), Type.TEXT))) {
            Vector results = VectorEvaluator.of(expression).evaluate(Batch.of(texts.length, _ -> column));
            for (int row = 0; row < texts.length; row++) {
                Object[] values =
                        Collections.nCopies(ROWS.getFirst().length, texts[row]).toArray();
                assertThat(results.get(row))
                        .as("%s of %s", sql, texts[row])
                        .isEqualTo(Evaluator.lenient(expression).evaluate(values));
            }
        }
    }

    @Test
    void aRowThatDoesNotReachAValueTooLargeToComputeIsNotStoppedByIt() {
        compare("i < i AND length(repeat(t || 'x', 9000000 + j % 2) || repeat('y', 9000000 + j % 2)) > 0", 20);
    }

    @Test
    void soDoRandomExpressions() {
        new RandomExpressions().take(2000, "any", 3).forEach(sql -> compare(sql, 8));
    }

    private void compare(String sql, int batches) {
        Expression expression = SampleTable.parse(sql);
        compare(sql, expression, batches);
        compare(
                "the failure of " + sql,
                new Expression.Call(Function.FAILURE_OF, List.of(expression), Type.TEXT),
                batches);
    }

    private void compare(String sql, Expression expression, int batches) {
        VectorEvaluator evaluator = VectorEvaluator.of(expression);
        Evaluator reference = Evaluator.lenient(expression);
        for (int batch = 0; batch < batches; batch++) {
            int[] kinds = random.ints(1 + random.nextInt(4), 0, ROWS.size()).toArray();
            int[] rows = random.ints(1 + random.nextInt(8), 0, kinds.length)
                    .map(kind -> kinds[kind])
                    .toArray();
            Vector results = evaluator.evaluate(new Batch(VectorEvaluatorTest::read, rows, rows.length));
            for (int row = 0; row < rows.length; row++) {
                Object expected = reference.evaluate(ROWS.get(rows[row]));
                var actualBytes = new ByteWriter();
                results.write(row, actualBytes);
                results.writeKey(row, actualBytes);
                var expectedBytes = new ByteWriter();
                RowCodec.write(expectedBytes, expected);
                KeyCodec.write(expectedBytes, expected);
                assertThat(results.get(row)).as("%s on row %d", sql, rows[row]).isEqualTo(expected);
                assertThat(actualBytes.toByteArray()).as(sql).isEqualTo(expectedBytes.toByteArray());
            }
        }
    }

    static Vector read(int column, int[] rows, int count) {
        var values = new VectorBuilder(count);
        IntStream.range(0, count).forEach(row -> values.add(ROWS.get(rows[row])[column]));
        return values.build();
    }
}
