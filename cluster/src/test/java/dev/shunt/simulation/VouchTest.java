package dev.shunt.simulation;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.log.ReplicatedLog;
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
}
