package dev.shunt.log.trust;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.log.trust.RaftModel.OldDisks;
import dev.shunt.log.trust.RaftModel.Outcome;
import dev.shunt.log.trust.RaftModel.Rule;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The rule holds in {@link RaftModel}, and loses a write there if any of its premises is left out. */
class FloorSimulationTest {
    private static final long SEEDS = Long.getLong("simulation.seeds", 3_000);
    private static final long SEEDS_TO_FIND_A_LOSS = 100_000;

    @ParameterizedTest
    @EnumSource
    void noCommittedEntryIsLostWhileADiskHoldsIt(OldDisks oldDisks) {
        Rule rule = (self, own, others) -> Floor.of(self, own, others, RaftModel.MEMBERS);
        int restartsWithOneWitness = 0;
        for (long seed = 1; seed <= SEEDS; seed++) {
            Outcome outcome = RaftModel.run(seed, rule, oldDisks);
            assertThat(outcome.safe()).as("seed %d", seed).isTrue();
            restartsWithOneWitness += outcome.restartsWithOneWitness();
        }
        assertThat(restartsWithOneWitness).isPositive();
    }

    @Test
    void aPairThatIsNotYetCommittedMustNotCount() {
        assertLoses(
                OldDisks.ONE_AT_A_TIME,
                (self, own, others) -> Floor.witnessed(
                        VoterSet.of(Floor.newestVoterSet(own, others).current()), self, own, others));
    }

    @Test
    void aPairThatOnlyTheNodesOwnDiskNamesMustNotCount() {
        assertLoses(OldDisks.ONE_AT_A_TIME, (self, own, others) -> Floor.witnessed(own.voterSet(), self, own, others));
    }

    @Test
    void aPairThatBothRestartedMustNotCount() {
        assertLoses(
                OldDisks.ANY_NUMBER,
                (self, own, others) -> Floor.witnessed(Floor.newestVoterSet(own, others), self, own, others));
    }

    @Test
    void theLeadersWordIsNotEnoughAmongThree() {
        assertLoses(
                OldDisks.ONE_AT_A_TIME,
                (self, own, others) -> others.values().stream()
                        .filter(LogReport::leads)
                        .findFirst()
                        .map(leader -> Floor.assuming(List.of(leader)))
                        .or(() -> Floor.of(self, own, others, RaftModel.MEMBERS)));
    }

    private static void assertLoses(OldDisks oldDisks, Rule rule) {
        assertThat(LongStream.rangeClosed(1, SEEDS_TO_FIND_A_LOSS)
                        .anyMatch(seed -> !RaftModel.run(seed, rule, oldDisks).safe()))
                .isTrue();
    }
}
