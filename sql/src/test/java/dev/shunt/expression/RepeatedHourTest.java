package dev.shunt.expression;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.expression.Expression.Constant;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import dev.shunt.value.Zone;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RepeatedHourTest {
    /** The answer is PostgreSQL 15's. */
    @Test
    @ExpectedToFail(
            value = "age() takes its sign from the local times, and not from the instants",
            withExceptions = AssertionError.class)
    void theAgeOfALaterInstantWithAnEarlierLocalTime() {
        Expression age = new Typing(Zone.named("Europe/Paris"))
                .call(Function.AGE, instant("2025-10-26 02:15+01"), instant("2025-10-26 02:45+02"));

        assertThat(ValueText.format(((Constant) Expressions.fold(age)).value())).isEqualTo("-1 mons +30 days 23:30:00");
    }

    private static Constant instant(String text) {
        return new Constant(ValueText.parse(text, Type.TIMESTAMPTZ), Type.TIMESTAMPTZ);
    }
}
