package dev.shunt.simulation;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.log.ReplicatedLog;
import dev.shunt.simulation.model.Definition;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class VouchTest {
    @Test
    void generationsGoOnFromTheTermAndThoseThatWereSkippedAreNotTakenForFailed() {
        Rehearsal rehearsal = Change.GREEN.rehearsal(1);
        SimulatedCluster cluster = rehearsal.cluster;
        MigrationReport begun =
                rehearsal.await(cluster.operator.begin(Change.GREEN.target())).orElseThrow();
        cluster.nodes().forEach(cluster::cutPower);
        rehearsal.world.runFor(ofMinutes(3));
        cluster.log.skipTerms();
        cluster.nodes().forEach(cluster::revive);

        assertThat(rehearsal.await(cluster.operator.follow(begun)).phase()).isEqualTo(Phase.DONE);
        assertThat(cluster.state().checkpoint().id().generation())
                .isGreaterThan(ReplicatedLog.FIRST_TERM_AFTER_A_VOUCH);
    }

    @Test
    void aVouchFinishesAnUpgradeThatTheSurvivorsAllHaveBeforeAnyGenerationStarts() {
        assertNoGenerationIsUsedAgainAtTheFirstLevel(2);
    }

    @Test
    @ExpectedToFail("Wrong vouch: generations are used again while a survivor runs a release of feature level 1")
    void norIsAGenerationUsedAgainInTheMiddleOfAnUpgrade() {
        assertNoGenerationIsUsedAgainAtTheFirstLevel(1);
    }

    private static void assertNoGenerationIsUsedAgainAtTheFirstLevel(int upgraded) {
        var rehearsal = new Rehearsal(1, Setup.steady().atFirstFeatureLevel(), Definition.PLAIN);
        SimulatedCluster cluster = rehearsal.cluster;
        cluster.upgraded.addAll(cluster.nodes().subList(0, upgraded));
        cluster.nodes().forEach(cluster::cutPower);
        rehearsal.world.runFor(ofMinutes(1));
        long before = cluster.state().generation().number();
        cluster.log.skipTerms();
        cluster.nodes().subList(0, 2).forEach(cluster::revive);

        rehearsal.world.runUntil(
                "a generation",
                Calm.PATIENCE,
                () -> cluster.state().generation().number() > before);
        assertThat(cluster.state().generation().number()).isGreaterThan(ReplicatedLog.FIRST_TERM_AFTER_A_VOUCH);
    }
}
