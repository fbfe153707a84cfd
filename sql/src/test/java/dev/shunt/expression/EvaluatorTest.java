package dev.shunt.expression;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Column;
import dev.shunt.expression.Expression.Parameter;
import dev.shunt.value.Type;
import dev.shunt.value.Type.Kind;
import dev.shunt.value.Zone;
import java.math.BigDecimal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What PostgreSQL cannot referee: leniency, the internal functions, and what is refused. */
class EvaluatorTest {
    private static final Typing TYPING = new Typing(Zone.UTC);

    private static final Object[] NO_ROW = {};

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1 / 0                              | ERROR 22012 | NULL
            coalesce(1 / 0, 7)                 | ERROR 22012 | =7
            (1 / 0) IS NULL                    | ERROR 22012 | =t
            round(1.0 / 0, 2)                  | ERROR 22012 | NULL
            1 / 0 = 1 AND FALSE                | =f          | =f
            1 / 0 = 1 OR TRUE                  | =t          | =t
            1 / 0 = 1 AND NULL                 | ERROR 22012 | NULL
            CASE WHEN FALSE THEN 1 / 0 END     | NULL        | NULL
            """)
    void aFailedCallThrowsOrGivesNull(String sql, String strict, String lenient) {
        Expression expression = SampleTable.parse(sql);
        assertThat(SampleTable.outcome(Evaluator.strict(expression), NO_ROW)).isEqualTo(strict);
        assertThat(SampleTable.outcome(Evaluator.lenient(expression), NO_ROW)).isEqualTo(lenient);
    }

    @Test
    void failureOfIsStrictInsideALenientEvaluator() {
        Expression quotient = TYPING.operator("/", Expression.ONE, new Column(0, Type.INT));
        Evaluator failure = Evaluator.lenient(Calls.of(Function.FAILURE_OF, quotient));
        assertThat(failure.evaluate(new Object[] {0L})).isEqualTo("DIVISION_BY_ZERO:division by zero");
        assertThat(failure.evaluate(new Object[] {1L})).isNull();
    }

    @Test
    void singleValueFailsOnASecondRow() {
        Evaluator single =
                Evaluator.strict(Calls.of(Function.SINGLE_VALUE, new Column(0, Type.BIGINT), Expression.ONE));
        assertThat(SampleTable.outcome(single, new Object[] {1L})).isEqualTo("=1");
        assertThat(SampleTable.outcome(single, new Object[] {2L})).isEqualTo("ERROR 21000");
    }

    @Test
    void exactNumericLosesNoBits() {
        Evaluator exact = Evaluator.strict(Calls.of(Function.EXACT_NUMERIC, new Column(0, Type.DOUBLE)));
        assertThat(exact.evaluate(new Object[] {0.1}))
                .isEqualTo(new BigDecimal("0.1000000000000000055511151231257827021181583404541015625"));
        assertThat(exact.evaluate(new Object[] {Double.NaN})).isNull();
    }

    @Test
    void castAcceptsValuesFromBeforeAndAfterAWidening() {
        Evaluator cast = Evaluator.strict(Calls.cast(new Column(0, Type.INT), new Type(Kind.NUMERIC, 12, 2)));
        assertThat(cast.evaluate(new Object[] {3L})).isEqualTo(new BigDecimal("3.00"));
        assertThat(cast.evaluate(new Object[] {new BigDecimal("3.25")})).isEqualTo(new BigDecimal("3.25"));
    }

    @Test
    void assignmentCutsOffOnlySpaces() {
        Evaluator assign = Evaluator.strict(
                TYPING.assign(new Column(0, Type.TEXT), new Type(Kind.VARCHAR, 2, Type.UNCONSTRAINED)));
        assertThat(SampleTable.outcome(assign, new Object[] {"ab  "})).isEqualTo("=ab");
        assertThat(SampleTable.outcome(assign, new Object[] {"abc"})).isEqualTo("ERROR 22001");
    }

    @Test
    void aParameterTakesTheTypeOfTheOtherOperand() {
        var equal = (Call) TYPING.operator("=", new Column(0, Type.DATE), new Parameter(0, Type.UNKNOWN));
        assertThat(equal.argument(1)).isEqualTo(new Parameter(0, Type.DATE));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"'a' ~ '\\ma'", "'a' ~ '(?=a)'", "to_char(date '2024-01-01', 'RM')", "'NaN'::float8::numeric"})
    void refusesWhatItWouldGetWrong(String sql) {
        assertThat(SampleTable.outcome(Evaluator.strict(SampleTable.parse(sql)), NO_ROW))
                .isEqualTo("ERROR 0A000");
    }

    @Test
    void describesAsSql() {
        String sql = "CASE WHEN ((i + 1) > j) AND (t IN ('it''s', 'b')) THEN round(n, 2) ELSE l::numeric END";
        assertThat(Expressions.describe(SampleTable.parse(sql), SampleTable.names()))
                .isEqualTo(sql);
    }
}
