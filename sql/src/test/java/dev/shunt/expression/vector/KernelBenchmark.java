package dev.shunt.expression.vector;

import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import dev.shunt.expression.SampleTable;
import dev.shunt.value.JsonText;
import dev.shunt.value.RowCodec;
import dev.shunt.value.Timestamp;
import dev.shunt.value.Type;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Prints the nanoseconds that some formulas take for a row, in batches and row by row. */
final class KernelBenchmark {
    private static final int ROWS = Vector.USUAL_ROWS;
    private static final int BATCHES = 100;
    private static final List<String> FORMULAS = List.of(
            "round(m * (100 - i) * 0.01, 2)",
            "round(100 * m / nullif(n, 0), 1)",
            "ceil(greatest(m, l * 1.0 / j) * 2) * 0.5",
            "CASE WHEN i < 50 THEN m ELSE 0 END + coalesce(n, 0)",
            "ts + i * INTERVAL '1 minute'",
            "extract(hour FROM ts) IN (7, 19)",
            "trunc(10800 * sqrt(l))::int",
            "'pgw02/' || l",
            "md5(i || '-' || l)",
            "CASE WHEN lower(t) LIKE '%ipad%' THEN 'tablet' WHEN t ILIKE '%mobi%' THEN 'phone' ELSE 'other' END",
            "split_part(split_part(t, '?', 1), '/', 4)",
            "substring(t FROM 'source=([a-z]+)')",
            "replace(lower(trim(t)), '/', '_')",
            "split_part(t, 'item=', 2)::bigint",
            "to_char(ts, 'YYYY-MM')",
            "o ->> 'locale'",
            "w ->> 'locale'",
            "(v::json ->> 'absent')::int",
            "(v::jsonb ->> 'plan') || (v::jsonb ->> 'locale')");

    private KernelBenchmark() {}

    static void main() {
        for (String sql : FORMULAS) {
            Expression formula = SampleTable.parse(sql);
            time(sql, formula);
            time("  its check", new Expression.Call(Function.FAILURE_OF, List.of(formula), Type.TEXT));
        }
    }

    private static void time(String name, Expression formula) {
        var random = new Random(1);
        List<Object[]> rows = Stream.generate(() -> row(random)).limit(ROWS).toList();
        var columns = new Vector[rows.getFirst().length];
        Arrays.setAll(
                columns,
                column -> Vectors.encodedIfMany(
                        Vectors.of(rows.stream().map(row -> row[column]).toArray(), ROWS), ROWS));
        VectorEvaluator inBatches = VectorEvaluator.of(formula);
        Evaluator byRow = Evaluator.lenient(formula);
        System.out.printf(
                "%-55s %6.1f %6.1f%n",
                name,
                nanosOfRow(() -> inBatches.evaluate(Batch.of(ROWS, column -> columns[column]))),
                nanosOfRow(() -> rows.forEach(byRow::evaluate)));
    }

    /** The first columns of {@link SampleTable}, with ordinary values. */
    private static Object[] row(Random random) {
        String document = """
                {"plan": "pro", "value": %d, "test": {"name": "e1", "arm": "A"}, "item": "sku-17", "locale": "en-GB"}""".formatted(random.nextInt());
        return new Object[] {
            null,
            null,
            null,
            random.nextLong(100),
            random.nextLong(4000, 6000),
            random.nextLong(1_000_000),
            BigDecimal.valueOf(random.nextLong(100_000), 2),
            BigDecimal.valueOf(random.nextLong(10_000), 2),
            null,
            "https://www.example.com/catalog/items?utm_source=mail&item=" + random.nextInt(),
            document,
            null,
            new Timestamp(random.nextLong(1L << 42)),
            null,
            null,
            null,
            null,
            null,
            null,
            RowCodec.decode(RowCodec.encode(new Object[] {JsonText.parse(document)}))[0],
            document
        };
    }

    private static double nanosOfRow(Runnable batch) {
        long best = Long.MAX_VALUE;
        for (int round = 0; round < 10; round++) {
            long start = System.nanoTime();
            for (int each = 0; each < BATCHES; each++) {
                batch.run();
            }
            best = Math.min(best, System.nanoTime() - start);
        }
        return (double) best / BATCHES / ROWS;
    }
}
