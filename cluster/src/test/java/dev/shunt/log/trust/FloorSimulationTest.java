package dev.shunt.log.trust;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.log.trust.RaftModel.OldDisks;
import dev.shunt.log.trust.RaftModel.Outcome;
import dev.shunt.log.trust.RaftModel.Rule;
import dev.shunt.log.trust.RaftModel.Setup;
import java.util.HashMap;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The rule holds in {@link RaftModel}, and loses a write there if any of its premises is left out. */
class FloorSimulationTest {
    private static final long FIRST = Long.getLong("simulation.first", 1);
    private static final long SEEDS = Long.getLong("simulation.seeds", 3_000);
    private static final long SEEDS_TO_FIND_A_LOSS = 100_000;

    @ParameterizedTest
    @EnumSource
    void noCommittedEntryIsLostWhileADiskHoldsIt(OldDisks oldDisks) {
        Rule rule = (self, own, others) -> Floor.of(self, own, others, RaftModel.MEMBERS);
        int restartsWithOneWitness = 0;
        for (long seed = FIRST; seed < FIRST + SEEDS; seed++) {
            Outcome outcome = RaftModel.run(seed, rule, oldDisks);
            assertThat(outcome.safe()).as("seed %d", seed).isTrue();
            restartsWithOneWitness += outcome.restartsWithOneWitness();
        }
        assertThat(restartsWithOneWitness).isPositive();
    }

    @ParameterizedTest
    @CsvSource({"3, 1, ONE_AT_A_TIME", "4, 3, ONE_AT_A_TIME", "5, 1, NONE", "5, 5, NONE", "5, 5, ONE_AT_A_TIME"})
    void noCommittedEntryIsLostByElectionsWhileVotersChange(int members, int firstVoters, OldDisks oldDisks) {
        Setup setup = Setup.of(members, firstVoters, oldDisks);
        int electionsDuringMoves = 0;
        for (long seed = FIRST; seed < FIRST + Math.ceilDiv(SEEDS, 3); seed++) {
            Outcome outcome = RaftModel.run(seed, realRule(setup), setup);
            assertThat(outcome.safe()).as("seed %d", seed).isTrue();
            electionsDuringMoves += outcome.electionsDuringMoves();
        }
        assertThat(electionsDuringMoves).isPositive();
    }

    @Test
    void votersMustChangeOneAtATime() {
        Setup setup = Setup.of(4, 3, OldDisks.NONE).withAnyMove();
        assertLoses(setup, realRule(setup));
    }

    @Test
    void halfOfTheVotersAreNotAlwaysEnough() {
        assertLoses(Setup.of(4, 3, OldDisks.ONE_AT_A_TIME), (self, own, others) -> {
            var trusted = new HashMap<>(others);
            trusted.values().removeIf(report -> !report.trusted());
            return Floor.witnessed(Floor.newestVoterSet(own, others), self, own, trusted)
                    .or(() -> Floor.of(
                            self, own, others, Setup.of(4, 3, OldDisks.NONE).members()));
        });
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

    private static Rule realRule(Setup setup) {
        return (self, own, others) -> Floor.of(self, own, others, setup.members());
    }

    private static void assertLoses(OldDisks oldDisks, Rule rule) {
        assertLoses(Setup.of(3, 3, oldDisks), rule);
    }

    private static void assertLoses(Setup setup, Rule rule) {
        assertThat(LongStream.rangeClosed(1, SEEDS_TO_FIND_A_LOSS)
                        .anyMatch(seed -> !RaftModel.run(seed, rule, setup).safe()))
                .isTrue();
    }
}
