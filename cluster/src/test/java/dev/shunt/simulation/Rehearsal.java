package dev.shunt.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.MigrationReport;
import dev.shunt.database.Database.Outcome;
import dev.shunt.dataflow.StoreId;
import dev.shunt.estimate.sample.SampledRows;
import dev.shunt.ledger.Entry;
import dev.shunt.ledger.Migration;
import dev.shunt.ledger.Step;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.audit.ScanAudit;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.model.Put;
import dev.shunt.simulation.world.NodeProcess;
import dev.shunt.simulation.world.Observer;
import dev.shunt.simulation.world.World;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A loaded cluster with reads and writes going on, for one test to stage one migration and its faults on. */
final class Rehearsal implements Observer {
    /** Long enough for the others to find a node gone and to carry on without it. */
    private static final Duration ABSENCE = ofSeconds(8);

    /** In virtual time, so this holds the timeouts and the order of recovery to the promise, and not the machine. */
    static final Duration FRESHNESS = ofSeconds(10);

    final World world;
    final SimulatedCluster cluster;

    private Optional<Migration> migration = Optional.empty();
    private boolean calm;

    Rehearsal(long seed) {
        this(seed, Setup.steady(), Definition.PLAIN);
    }

    Rehearsal(long seed, Setup setup, Definition first) {
        world = new World(seed);
        cluster = new SimulatedCluster(world, setup);
        await(cluster.operator.setUp(first, cluster.rows));
        world.runUntil(
                "the load in a checkpoint",
                Calm.PATIENCE,
                () -> cluster.state().checkpoint().point().position() > 0);
        world.runFor(ofSeconds(1));
        world.watch(this);
    }

    @Override
    public void committed(Commit commit) {
        if (commit.verdict().applied() && commit.entry().step() instanceof Step.BeginMigration step) {
            migration = Optional.of(step.migration());
        }
    }

    /** The last one that began. */
    Migration migration() {
        return migration.orElseThrow();
    }

    MigrationReport migrate(Definition target) {
        return await(cluster.operator.migrate(target)).orElseThrow();
    }

    CompletableFuture<Outcome> write(List<Put> puts) {
        return cluster.operator.write(_ -> puts);
    }

    <T> T await(CompletableFuture<T> future) {
        return world.await("the operator's answer", Calm.PATIENCE, future);
    }

    /** A scan or a cut is struck only once a checkpoint holds part of the fills, so that there is work to keep. */
    CompletableFuture<Void> ambush(MigrationStep step, Ambush.Moment moment, Consumer<Ambush.Caught> strike) {
        var sprung = new CompletableFuture<Void>();
        Runnable lay = () -> Ambush.lay(cluster, step, moment, caught -> {
            world.check(!calm, "%s came only once the traffic had stopped", step);
            strike.accept(caught);
            sprung.complete(null);
        });
        if (step == MigrationStep.SCAN || step == MigrationStep.CUT) {
            onceRowsAreSaved(lay);
        } else {
            lay.run();
        }
        return sprung;
    }

    /** A checkpoint may record no more than what live writes have changed in a store that is being filled. */
    private void onceRowsAreSaved(Runnable then) {
        Ambush.lay(cluster, MigrationStep.RECORD_PROGRESS, Ambush.Moment.AFTER, _ -> {
            if (cluster.state().journal().running().stream()
                    .flatMap(running -> running.progress().rowsScannedByFill().values().stream())
                    .anyMatch(rows -> rows > 0)) {
                then.run();
            } else {
                onceRowsAreSaved(then);
            }
        });
    }

    void crashAWhile(NodeId node) {
        cluster.crash(node);
        world.after(ABSENCE, () -> cluster.revive(node));
    }

    NodeId shardLeaderOtherThan(NodeId node) {
        return world.pick(cluster.state().generation().members().stream()
                .filter(other -> !other.equals(node))
                .toList());
    }

    /** The step comes again as soon as a successor has given its first orders, and once more after its author wakes. */
    void freezeAndReplay(Ambush.Caught caught) {
        cluster.pause(caught.coordinator());
        long term = cluster.log.term();
        var replayed = new AtomicBoolean();
        world.watch(new Observer() {
            @Override
            public void committed(Commit commit) {
                if (commit.entry().term() > term && !replayed.getAndSet(true)) {
                    caught.repeat().run();
                }
            }
        });
        world.after(ABSENCE, () -> cluster.revive(caught.coordinator()));
        world.after(ABSENCE.plusSeconds(2), caught.repeat());
    }

    /** Puts the record in the log at once, where a request would race with the step that it is meant to precede. */
    void cancelNow() {
        cluster.audits.migrations().cancelling(migration().id());
        cluster.log.replay(
                new Entry(cluster.log.term(), new Step.RollBack(migration().id(), "it was cancelled", 0)));
    }

    /** From now on, estimates take these stores to have so many times their rows. */
    void enlargeSamples(Predicate<StoreId> stores, double times) {
        world.watch(new Observer() {
            @Override
            @SuppressWarnings("unchecked") // That is the reply to such a request.
            public void handling(NodeProcess receiver, Object request, CompletableFuture<?> reply) {
                if (request instanceof ToWorker.TakeSamples) {
                    var samples = (CompletableFuture<ToWorker.Samples>) reply;
                    var _ = samples.thenAccept(taken -> samples.obtrudeValue(enlarged(taken, stores, times)));
                }
            }
        });
    }

    private static ToWorker.Samples enlarged(ToWorker.Samples taken, Predicate<StoreId> stores, double times) {
        var shards = new LinkedHashMap<>(taken.shards());
        shards.replaceAll((_, byStore) -> {
            var scaled = new LinkedHashMap<StoreId, List<SampledRows>>(byStore);
            scaled.replaceAll((store, runs) -> runs.stream()
                    .map(run -> run.scaled(stores.test(store) ? times : 1))
                    .toList());
            return scaled;
        });
        return new ToWorker.Samples(shards);
    }

    long rowsScanned() {
        return cluster.audits.scans().rowsScanned(fills());
    }

    long rowsSaved() {
        return cluster.audits.scans().rowsSaved(fills());
    }

    /** Lets what was staged play out under traffic, and then holds the cluster to the calm's checks. */
    void finish() {
        world.runFor(ABSENCE.plusSeconds(3));
        calm = true;
        Calm.settle(cluster, CompletableFuture.completedFuture(null));
        calm = false;
        assertThat(cluster.audits.writes().longestUnseen()).isLessThan(FRESHNESS);
    }

    private Set<Integer> fills() {
        return migration.map(begun -> ScanAudit.fillsOf(begun.plan())).orElse(Set.of());
    }
}
