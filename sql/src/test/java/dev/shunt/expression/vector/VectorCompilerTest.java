package dev.shunt.expression.vector;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import dev.shunt.expression.RandomExpressions;
import dev.shunt.expression.SampleTable;
import dev.shunt.value.Supervision;
import dev.shunt.value.Type;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Utf8Vector;
import dev.shunt.value.vector.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class VectorCompilerTest {
    private static final int ROWS = 50;

    private final VectorCompiler compiler = new VectorCompiler();
    private final Batch batch =
            new Batch(VectorEvaluatorTest::read, IntStream.range(0, ROWS).toArray(), ROWS);

    @Test
    void aRepeatedCallIsEvaluatedOnce() {
        var results = new ArrayList<Vector>();
        var counting = new VectorCompiler(call -> {
            results.add(call.get());
            return results.getLast();
        });

        counting.compile(SampleTable.parse("strpos(t, v)")).evaluate(batch);
        counting.compile(SampleTable.parse("coalesce(strpos(t, v), 0)")).evaluate(batch);

        assertThat(results).hasSize(1);
    }

    @Test
    void readersThatHaveOneFilterShareWhatFollowsIt() {
        var calls = new AtomicInteger();
        var counting = new VectorCompiler(call -> {
            calls.incrementAndGet();
            return call.get();
        });

        for (int reader = 0; reader < 3; reader++) {
            Batch passed =
                    batch.where(counting.compile(SampleTable.parse("i < j")).evaluate(batch));
            assertThat(passed.size()).isBetween(1, ROWS - 1);
            counting.compile(SampleTable.parse("strpos(t, v)")).evaluate(passed);
        }

        assertThat(calls).hasValue(1);
    }

    @Test
    void aFilterKeepsNoLongValuesAlive() {
        Vector condition = compiler.compile(SampleTable.parse("i < j")).evaluate(batch);
        Batch passed = batch.where(condition);

        compiler.compile(SampleTable.parse("repeat('x', 9000 + i % 2)")).evaluate(passed);

        assertThat(batch.where(condition)).isNotSameAs(passed);
    }

    @Test
    void aKeyIsMadeOnceForEachRunOfNeighbours() {
        Expression key = SampleTable.parse("md5(i || '-' || j)");
        int[] rows = IntStream.range(0, ROWS).map(row -> row * row / 300).toArray();
        var sizes = new ArrayList<Integer>();
        var watching = new VectorCompiler(call -> {
            Vector result = call.get();
            sizes.add(((Utf8Vector) result).spans().length);
            return result;
        });

        Vector keys = watching.compile(key).evaluate(new Batch(VectorEvaluatorTest::read, rows, ROWS));

        assertThat(sizes).isNotEmpty().allMatch(size -> size <= rows[ROWS - 1] + 1);
        Vector plain = compiler.compile(key).evaluate(batch);
        IntStream.range(0, ROWS).forEach(row -> assertThat(keys.get(row)).isEqualTo(plain.get(rows[row])));
    }

    /** An estimate adds up what the meter sees. */
    @Test
    void callsThatMakeTextAreMeteredOneAfterAnother() {
        var steps = new ArrayList<String>();
        var metering = new VectorCompiler(call -> {
            steps.add("begin");
            Vector result = call.get();
            steps.add("end");
            return result;
        });

        metering.compile(SampleTable.parse("md5(i || '-' || j)")).evaluate(batch);

        assertThat(steps).containsExactly("begin", "end", "begin", "end");
    }

    @Test
    void aConstantThatOutgrowsItsTextCountsAgainstTheWorkThatUsesIt() {
        VectorEvaluator grown = compiler.compile(SampleTable.parse("rpad('1', 9000, 'x')"));
        VectorEvaluator plain = compiler.compile(SampleTable.parse("rpad('1', 9, 'x')"));

        assertThat(Supervision.callWithin(1_000, () -> grown.evaluate(batch))).isNull();
        assertThat(Supervision.callWithin(20_000, () -> grown.evaluate(batch).get(ROWS - 1)))
                .isEqualTo("1" + "x".repeat(8_999));
        assertThat(Supervision.callWithin(0, () -> plain.evaluate(batch).get(0)))
                .isEqualTo("1xxxxxxxx");
    }

    @Test
    void aCheckForFailuresSharesACallThatHasNoKernel() {
        var calls = new ArrayList<Vector>();
        var counting = new VectorCompiler(call -> {
            calls.add(call.get());
            return calls.getLast();
        });
        Expression sum = SampleTable.parse("strpos(t, v) + 1");
        Batch texts = Batch.of(ROWS, _ -> Vector.repeating("a"));

        counting.compile(new Expression.Call(Function.FAILURE_OF, List.of(sum), Type.TEXT))
                .evaluate(texts);
        counting.compile(sum).evaluate(texts);

        assertThat(calls).hasSize(1);
    }

    @Test
    void sharingChangesNoResultAndHidesNoFailure() {
        var expressions = new ArrayList<Expression>();
        for (String sql : new RandomExpressions().take(500, "any", 3)) {
            Expression expression = SampleTable.parse(sql);
            expressions.add(expression);
            expressions.add(new Expression.Call(Function.FAILURE_OF, List.of(expression), Type.TEXT));
            expressions.add(new Expression.Call(Function.IS_NULL, List.of(expression), Type.BOOLEAN));
        }
        List<VectorEvaluator> sharing =
                expressions.stream().map(compiler::compile).toList();

        for (int index = 0; index < expressions.size(); index++) {
            Vector results = sharing.get(index).evaluate(batch);
            Evaluator alone = Evaluator.lenient(expressions.get(index));
            for (int row = 0; row < ROWS; row++) {
                assertThat(results.get(row)).isEqualTo(alone.evaluate(VectorEvaluatorTest.ROWS.get(row)));
            }
        }
    }
}
