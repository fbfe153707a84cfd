package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.rehearsal.StrictRehearsal;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** In each case, one condition of the planner is all that stands before a wrong answer. {@code scripts/premises} says which. */
class WitnessesTest {
    @ParameterizedTest(name = "{0}")
    @MethodSource("dev.shunt.planner.EditChain#witnesses")
    void everyViewEqualsItsSql(EditChain chain) {
        var plans = chain.plansBy(chain.newPlanner());

        assertThat(new StrictRehearsal(plans).faultOf(plans)).as(chain.title()).isEmpty();
    }
}
