package dev.shunt.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.change.PlanOptions;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.client.Operator;
import dev.shunt.simulation.world.NodeProcess;
import dev.shunt.simulation.world.Observer;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A command may be stopped while its request is planned, and the next one must not overlook that request. */
class UnansweredRequestsTest {
    private static final PlanOptions PLAIN = new PlanOptions(false, false, false, Optional.empty());

    private final Rehearsal rehearsal = new Rehearsal(1);
    private final SimulatedCluster cluster = rehearsal.cluster;
    private final long version = cluster.state().journal().live().number();
    private final long next = cluster.state().journal().lastMigration() + 1;

    @Test
    void aCancelReachesARequestThatIsBeingPlanned() {
        CompletableFuture<Optional<MigrationReport>> begun = beginAndStopInPlanning();

        var withdrawn = rehearsal.await(cluster.operator.withdraw("operator", next));

        assertThat(withdrawn.migrations()).extracting(MigrationReport::phase).containsExactly(Phase.ROLLED_BACK);
        assertThat(rehearsal.await(begun).orElseThrow().phase()).isEqualTo(Phase.ROLLED_BACK);
        assertThat(cluster.state().journal().live().number()).isEqualTo(version);
    }

    @Test
    void itSparesAColleaguesRequest() {
        CompletableFuture<Optional<MigrationReport>> begun = beginAndStopInPlanning();

        assertThat(rehearsal.await(cluster.operator.withdraw("colleague", next)).migrations())
                .isEmpty();

        assertThat(rehearsal
                        .await(cluster.operator.follow(rehearsal.await(begun).orElseThrow()))
                        .phase())
                .isEqualTo(Phase.DONE);
    }

    /** Of two equal edits, one is overtaken, and then has only to wait for the first request, which is overtaken too. */
    @Test
    void aRequestThatWaitsForAnEarlierOneDoesNotKeepThatFromItsTurn() {
        slowDownPlanning();
        CompletableFuture<Optional<MigrationReport>> slow = beginAndStopInPlanning();

        var one = cluster.operator.offerInAView("extra", "SELECT * FROM by_customer", PLAIN, "bob");
        var other = cluster.operator.offerInAView("extra", "SELECT * FROM by_customer", PLAIN, "ci");

        rehearsal.await(CompletableFuture.allOf(slow, one, other));
    }

    @Test
    void aWholeFolderThatIsOvertakenKeepsWhatWasMadeMeanwhile() {
        slowDownPlanning();
        CompletableFuture<Optional<MigrationReport>> slow = beginAndStopInPlanning();
        rehearsal.await(cluster.operator.offerInAView("extra", "SELECT * FROM orders", PLAIN, "bob"));
        assertThat(slow).isNotDone();

        rehearsal.await(cluster.operator.follow(rehearsal.await(slow).orElseThrow()));

        assertThat(cluster.state().journal().live().views()).containsKey("extra");
    }

    @Test
    void norDoesOneThatWaitsUndoIt() {
        slowDownPlanning();
        var _ = beginAndStopInPlanning();
        var waiting = cluster.operator.offerPlain("ann");
        rehearsal.world.runFor(Duration.ofMillis(100));
        rehearsal.await(cluster.operator.offerInAView("extra", "SELECT * FROM orders", PLAIN, "bob"));

        assertThat(rehearsal.await(waiting).problem())
                .hasValueSatisfying(problem -> assertThat(problem.message()).contains("extra", "by bob"));
    }

    @Test
    void norIfTheCoordinatorDiesWhileItWaits() {
        slowDownPlanning();
        var _ = beginAndStopInPlanning();
        var waiting = cluster.operator.offerPlain("ann");
        rehearsal.world.runFor(Duration.ofMillis(100));
        rehearsal.await(cluster.operator.offerInAView("extra", "SELECT * FROM orders", PLAIN, "bob"));

        rehearsal.crashAWhile(cluster.log.leader().orElseThrow());

        assertThat(rehearsal.await(waiting).migration())
                .as("the migration that drops extra")
                .isEmpty();
    }

    @Test
    void aRebuildThatWasRolledBackMeanwhileIsNoObstacle() {
        Rehearsal rebuilding = Change.REBUILD.rehearsal(1);
        Operator operator = rebuilding.cluster.operator;
        rebuilding.cluster.traffic.stop();
        rebuilding.world.runFor(Duration.ofSeconds(5));
        rebuilding.await(operator.offerInAView("extra", "SELECT * FROM customers", PLAIN, "bob"));
        long sentAt = rebuilding.cluster.state().journal().live().number();
        var _ = rebuilding.ambush(MigrationStep.SCAN, Ambush.Moment.BEFORE, _ -> rebuilding.cancelNow());
        rebuilding.migrate(Change.REBUILD.target());

        assertThat(rebuilding
                        .await(operator.offerPlain("ann", Optional.of(sentAt)))
                        .problem())
                .as("the refusal")
                .isEmpty();
    }

    @Test
    void norDoesItHideWhatWentLiveBeforeIt() {
        Rehearsal rebuilding = Change.REBUILD.rehearsal(1);
        Operator operator = rebuilding.cluster.operator;
        rebuilding.cluster.traffic.stop();
        rebuilding.world.runFor(Duration.ofSeconds(5));
        long sentAt = rebuilding.cluster.state().journal().live().number();
        rebuilding.await(operator.offerInAView("extra", "SELECT * FROM customers", PLAIN, "bob"));
        var _ = rebuilding.ambush(MigrationStep.SCAN, Ambush.Moment.BEFORE, _ -> rebuilding.cancelNow());
        rebuilding.migrate(Change.REBUILD.target());

        assertThat(rebuilding
                        .await(operator.offerPlain("ann", Optional.of(sentAt)))
                        .problem())
                .hasValueSatisfying(problem -> assertThat(problem.message()).contains("extra", "by bob"));
    }

    /** The later one may take it back, and can be told so only once it is in the journal. */
    @Test
    void noRequestOvertakesAnEarlierOneOfItsAuthor() {
        slowDownPlanning();
        CompletableFuture<Optional<MigrationReport>> slow = beginAndStopInPlanning();

        rehearsal.await(cluster.operator.offerInAView("extra", "SELECT * FROM orders", PLAIN, "operator"));

        assertThat(rehearsal.await(slow).orElseThrow().id()).isEqualTo(next);
    }

    /** Readers stop too, as they do not know the views that are added. */
    private void slowDownPlanning() {
        cluster.traffic.stop();
        rehearsal.world.runFor(Duration.ofSeconds(5));
        cluster.network.chargeFor(
                request -> request instanceof ToWorker.TakeSamples ? Duration.ofSeconds(1) : Duration.ZERO);
    }

    private CompletableFuture<Optional<MigrationReport>> beginAndStopInPlanning() {
        var planning = new CompletableFuture<Void>();
        rehearsal.world.watch(new Observer() {
            @Override
            public void handling(NodeProcess receiver, Object request, CompletableFuture<?> reply) {
                if (request instanceof ToWorker.TakeSamples) {
                    planning.complete(null);
                }
            }
        });
        var begun = cluster.operator.begin(Change.GREEN.target());
        rehearsal.await(planning);
        return begun;
    }
}
