package dev.shunt.coordinator.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NextStepTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            busy due logged,        Wait[reason=WORKERS]
            feeds due logged,       Wait[reason=LOG]
            due,                    Wait[reason=LOG]
            due logged hands full,  CutCheckpoint[]
            hands full,             Wait[reason=HANDOVER]
            full swap,              Wait[reason=MEMORY]
            swap,                   Wait[reason=CHECKPOINT]
            """)
    void whileNoEpochCanStart(String facts, String expected) {
        assertThat(NextStep.of(state(facts), () -> {
                    throw new AssertionError("asking for the demand has effects");
                }))
                .hasToString(expected);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            # writes, backfills, others, expected
            DUE,      true,  true,  RunWrites[]
            NOT_DUE,  true,  true,  RunBackfills[]
            NOT_DUE,  false, true,  RunWrites[]
            NOT_DUE,  false, false, Wait[reason=WRITES]
            IN_A_GAP, true,  true,  RunBackfills[]
            IN_A_GAP, false, true,  RunEmpty[]
            IN_A_GAP, false, false, Wait[reason=MIGRATION]
            """)
    void otherwise(NextStep.Writes writes, boolean backfills, boolean others, String expected) {
        assertThat(NextStep.of(state("logged"), () -> new NextStep.Demand(writes, backfills, others)))
                .hasToString(expected);
    }

    private static NextStep.State state(String facts) {
        return new NextStep.State(
                facts.contains("busy"),
                facts.contains("feeds"),
                facts.contains("due"),
                facts.contains("logged"),
                facts.contains("hands"),
                facts.contains("full"),
                facts.contains("swap"));
    }
}
