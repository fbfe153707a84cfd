package dev.shunt.simulation;

import dev.shunt.database.SetAside;
import dev.shunt.engine.program.BackfillId;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.protocol.EpochFailure;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.world.NodeProcess;
import dev.shunt.simulation.world.Observer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Makes some epochs of writes too much for what the running migrations build, however far they have come, unless that misses them. */
record Outpacing(SimulatedCluster cluster, Predicate<ToWorker.RunEpoch> isHeavy) implements Observer {
    static void begin(SimulatedCluster cluster, Predicate<ToWorker.RunEpoch> isHeavy) {
        cluster.audits.migrations().expectSetAside(SetAside.Cause.HEAVY_WRITE);
        cluster.world.watch(new Outpacing(cluster, isHeavy));
    }

    private static boolean misses(RunningMigration running, ToWorker.RunEpoch order) {
        return order.builds()
                .fallingBehind()
                .filter(behind ->
                        behind.containsAll(BackfillId.allIn(running.plan().transition())))
                .isPresent();
    }

    @Override
    @SuppressWarnings("unchecked") // That is the reply to such a request.
    public void handling(NodeProcess receiver, Object request, CompletableFuture<?> reply) {
        if (request instanceof ToWorker.RunEpoch order
                && order.fence().equals(new ToWorker.Fence(cluster.log.term(), receiver.incarnation()))
                && isHeavy.test(order)) {
            cluster.state().journal().running().stream()
                    .filter(RunningMigration::canBeRequeued)
                    .filter(running -> !misses(running, order))
                    .map(running -> List.copyOf(running.migration().footprint().addedStores()))
                    .filter(stores -> !stores.isEmpty())
                    .findFirst()
                    .map(stores -> ToWorker.EpochReport.of(new EpochFailure.Overrun(stores, Optional.empty(), false)))
                    .ifPresent(((CompletableFuture<ToWorker.EpochReport>) reply)::complete);
        }
    }
}
