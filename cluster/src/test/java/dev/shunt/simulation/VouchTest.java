package dev.shunt.simulation;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.log.ReplicatedLog;
import dev.shunt.simulation.model.Definition;
import org.junit.jupiter.api.Test;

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
        Rehearsal rehearsal = vouchedForAtTheFirstLevel(2, 2);
        assertTheNextGenerationIsUnused(rehearsal);
    }

    @Test
    void alsoIfAMissingNodeReturnsWithTheEarlierReleaseJustThen() {
        Rehearsal rehearsal = vouchedForAtTheFirstLevel(2, 3);
        assertTheNextGenerationIsUnused(rehearsal);
    }

    @Test
    void norIsAGenerationUsedAgainInTheMiddleOfAnUpgrade() {
        Rehearsal rehearsal = vouchedForAtTheFirstLevel(1, 2);
        SimulatedCluster cluster = rehearsal.cluster;
        long before = cluster.state().generation().number();
        rehearsal.world.runFor(ofMinutes(2));
        assertThat(cluster.state().generation().number()).isEqualTo(before);

        cluster.upgraded.add(cluster.nodes().get(1));
        assertTheNextGenerationIsUnused(rehearsal);
    }

    private static Rehearsal vouchedForAtTheFirstLevel(int upgraded, int revived) {
        var rehearsal = new Rehearsal(1, Setup.steady().atFirstFeatureLevel(), Definition.PLAIN);
        SimulatedCluster cluster = rehearsal.cluster;
        cluster.upgraded.addAll(cluster.nodes().subList(0, upgraded));
        cluster.nodes().forEach(cluster::cutPower);
        rehearsal.world.runFor(ofMinutes(1));
        cluster.log.skipTerms();
        cluster.nodes().subList(0, revived).forEach(cluster::revive);
        return rehearsal;
    }

    private static void assertTheNextGenerationIsUnused(Rehearsal rehearsal) {
        SimulatedCluster cluster = rehearsal.cluster;
        long before = cluster.state().generation().number();
        rehearsal.world.runUntil(
                "a generation",
                Calm.PATIENCE,
                () -> cluster.state().generation().number() > before);
        assertThat(cluster.state().generation().number()).isGreaterThan(ReplicatedLog.FIRST_TERM_AFTER_A_VOUCH);
    }
}
