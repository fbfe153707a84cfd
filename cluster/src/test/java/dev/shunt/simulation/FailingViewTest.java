package dev.shunt.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.StatusApi;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.change.PlanOptions;
import dev.shunt.change.TableChange;
import dev.shunt.database.SetAside;
import dev.shunt.ledger.Step;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.model.Feature;
import dev.shunt.simulation.model.Put;
import dev.shunt.simulation.world.Observer;
import dev.shunt.simulation.world.World;
import dev.shunt.storage.StorageException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A view whose store cannot be written holds back no other, and can always be dropped or redefined. */
class FailingViewTest {
    private static final Definition WITH_LOADS = Definition.PLAIN.toggle(Feature.WEIGHTS);

    private final Rehearsal rehearsal = new Rehearsal(1, Setup.steady(), WITH_LOADS);
    private final SimulatedCluster cluster = rehearsal.cluster;
    private final World world = rehearsal.world;

    @BeforeEach
    void stopReadersOfEveryView() {
        cluster.traffic.stop();
        world.runFor(Duration.ofSeconds(5));
        cluster.audits.migrations().expectSetAside(SetAside.Cause.values());
    }

    @Test
    void anInternalErrorIsReportedWithItsViewsAndTheOthersGoOn() {
        breakStoreOf("by_customer", () -> new IllegalStateException("a bug"));
        world.runFor(Duration.ofSeconds(3));

        StatusApi.Status status = rehearsal.await(cluster.operator.status());
        assertThat(status.publishedPoint()).isEqualTo(status.committedPoint());
        assertThat(status.setAside()).singleElement().satisfies(group -> {
            assertThat(group.views()).containsExactly("by_customer", "by_region");
            assertThat(group.failed()).isTrue();
            assertThat(group.reason()).contains("IllegalStateException: a bug");
        });
        rehearsal.await(cluster.member(cluster.nodes().getFirst())
                .client()
                .read(true, Duration.ZERO, name -> !name.startsWith("by_")));

        // The new store has another number, so it is as if the rows had been mended.
        world.runFor(Duration.ofSeconds(40));
        settle();
    }

    @Test
    void aChangeToOtherViewsLeavesAFailedOneAloneAndItsRedefinitionMendsIt() {
        breakStoreOf("by_customer", () -> new IllegalStateException("a bug"));
        world.runFor(Duration.ofSeconds(2));
        Definition other = WITH_LOADS.toggle(Feature.NOTES);

        assertThat(rehearsal.migrate(other).tables())
                .extracting(TableChange::name)
                .containsOnly("notes", "topics");
        assertThat(cluster.log.witness().setAside().all()).hasSize(1);
        assertThat(rehearsal.migrate(other.toggle(Feature.LARGEST_AMOUNT)).phase())
                .isEqualTo(Phase.DONE);
        settle();
    }

    /** A failure of the disk blames no store, as the death of a node does not. */
    @Test
    void aViewIsDroppedThoughNoEpochCanFinish() {
        breakStoreOf("loads", () -> new StorageException("for ever"));
        var retaining = new PlanOptions(false, false, true, Optional.empty(), 60_000);

        MigrationReport begun = rehearsal
                .await(cluster.operator.begin(Definition.PLAIN, retaining))
                .orElseThrow();

        assertThat(rehearsal.await(cluster.operator.follow(begun)).phase()).isEqualTo(Phase.DONE);
        settle();
    }

    @Test
    void aViewIsRedefinedThoughNoEpochCanFinish() {
        breakStoreOf("by_customer", () -> new StorageException("for ever"));

        assertThat(rehearsal.migrate(WITH_LOADS.toggle(Feature.OTHER_KEY)).phase())
                .isEqualTo(Phase.DONE);
        settle();
    }

    @Test
    void aViewIsRedefinedThoughEveryEpochKillsTheCoordinator() {
        var fatal = new AtomicBoolean();
        breakStoreOf("by_customer", () -> {
            cluster.log
                    .leader()
                    .filter(_ -> fatal.get())
                    .ifPresent(leader -> world.after(Duration.ZERO, () -> {
                        cluster.crash(leader);
                        world.after(Duration.ofSeconds(1), () -> cluster.revive(leader));
                    }));
            return new StorageException("for ever");
        });
        MigrationReport begun = rehearsal
                .await(cluster.operator.begin(WITH_LOADS.toggle(Feature.OTHER_KEY)))
                .orElseThrow();

        fatal.set(true);

        MigrationReport ended = world.await("the migration", Duration.ofMinutes(3), cluster.operator.follow(begun));
        assertThat(ended.phase()).isEqualTo(Phase.DONE);
        settle();
    }

    @Test
    void aFaultThatPassesFailsNoViewThatHadNoPartInIt() {
        var passed = new AtomicBoolean();
        breakStoreOf("loads", () -> new StorageException("for a while"), passed);
        var reasons = new ArrayList<String>();
        world.watch(new Observer() {
            @Override
            public void committed(Commit commit) {
                if (commit.entry().step() instanceof Step.SetAsideStores step) {
                    reasons.add(step.reason());
                }
            }
        });
        world.after(Duration.ofSeconds(45), () -> passed.set(true));

        rehearsal.migrate(WITH_LOADS.toggle(Feature.OTHER_KEY));

        assertThat(reasons)
                .as("why by_customer, which does not read loads, was set aside")
                .isEmpty();
    }

    private void breakStoreOf(String view, Supplier<RuntimeException> failure) {
        breakStoreOf(view, failure, new AtomicBoolean());
    }

    private void breakStoreOf(String view, Supplier<RuntimeException> failure, AtomicBoolean passed) {
        int broken = cluster.state()
                .journal()
                .live()
                .catalog()
                .relations()
                .get(view)
                .stores()
                .findFirst()
                .orElseThrow()
                .number();
        world.watch(new Observer() {
            @Override
            public void writing(int space) {
                if (space == broken && !passed.get()) {
                    throw failure.get();
                }
            }
        });
        rehearsal.await(rehearsal.write(List.of(new Put("orders", 1_000, List.of(1, 90, 2), 1))));
    }

    private void settle() {
        Calm.settle(cluster, CompletableFuture.completedFuture(null));
        assertThat(cluster.log.witness().setAside().all()).isEmpty();
    }
}
