package dev.shunt.expression;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SharedCallsTest {
    private static final List<Object[]> ROWS = SampleTable.rows(50);

    @Test
    void aRepeatedCallIsEvaluatedOnce() {
        Expression product = SampleTable.parse("m * n");
        var shared = new SharedCalls(List.of(product, SampleTable.parse("coalesce(m * n, 0)")));
        Evaluator first = shared.lenient(product);
        Evaluator second = shared.lenient(SampleTable.parse("coalesce(m * n, 0)"));

        assertThat(ROWS.stream().map(shared::widen).filter(row -> first.evaluate(row) != null))
                .isNotEmpty()
                .allSatisfy(row -> assertThat(second.evaluate(row)).isSameAs(first.evaluate(row)));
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
        var shared = new SharedCalls(expressions);
        List<Object[]> widened = ROWS.stream().map(shared::widen).toList();

        for (Expression expression : expressions) {
            Evaluator sharing = shared.lenient(expression);
            Evaluator alone = Evaluator.lenient(expression);
            for (int row = 0; row < ROWS.size(); row++) {
                assertThat(sharing.evaluate(widened.get(row))).isEqualTo(alone.evaluate(ROWS.get(row)));
            }
        }
    }
}
