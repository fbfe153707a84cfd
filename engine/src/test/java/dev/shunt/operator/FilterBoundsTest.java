package dev.shunt.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.batch.ValueBounds.Limit;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import dev.shunt.value.Type;
import java.util.List;
import org.junit.jupiter.api.Test;

class FilterBoundsTest {
    private static final Expression FIRST = new Expression.Column(0, Type.BIGINT);
    private static final Expression SECOND = new Expression.Column(1, Type.BIGINT);

    @Test
    void eachComparisonWithAConstantIsALimitWhicheverSideThatIsOn() {
        Expression filter = call(
                Function.AND,
                call(Function.LESS, number(3L), FIRST),
                call(Function.LESS_OR_EQUAL, SECOND, number(9L)),
                call(Function.LESS, FIRST, SECOND));

        assertThat(FilterBounds.of(filter).limits())
                .containsExactly(new Limit(0, false, 3L, false), new Limit(1, true, 9L, true));
    }

    @Test
    void alternativesKeepOnlyTheLimitsThatHoldForAll() {
        Expression filter = call(
                Function.OR, call(Function.IN, FIRST, number(5L), number(2L)), call(Function.LESS, FIRST, number(5L)));

        assertThat(FilterBounds.of(filter).limits()).containsExactly(new Limit(0, true, 5L, true));
        assertThat(FilterBounds.of(call(Function.OR, filter, call(Function.EQUAL, SECOND, number(1L))))
                        .limits())
                .isEmpty();
    }

    @Test
    void aNegationOrAListWithAColumnGivesNone() {
        assertThat(FilterBounds.of(call(Function.NOT, call(Function.LESS, FIRST, number(5L))))
                        .limits())
                .isEmpty();
        assertThat(FilterBounds.of(call(Function.IN, FIRST, number(5L), SECOND)).limits())
                .isEmpty();
    }

    private static Expression number(Long value) {
        return new Expression.Constant(value, Type.BIGINT);
    }

    private static Expression call(Function function, Expression... operands) {
        return new Expression.Call(function, List.of(operands), Type.BOOLEAN);
    }
}
