package dev.shunt.simulation;

import dev.shunt.engine.build.ScanGrant;
import dev.shunt.loop.EventLoop;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.world.NodeProcess;
import dev.shunt.simulation.world.Observer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Makes a backfill of a few dozen rows last for seconds. Where the setup's limits let an epoch grant only a few rows, this grants them again
 * every 15 ms until the next epoch, as a coordinator of feature level 5 does.
 */
final class SlowScans implements Observer {
    private static final Duration TURN = Duration.ofMillis(15);

    private final SimulatedCluster cluster;
    private final Map<NodeProcess, ToWorker.RunEpoch> latest = new HashMap<>();
    private final Map<NodeProcess, ScanGrant> grants = new HashMap<>();

    SlowScans(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    @Override
    public void handling(NodeProcess node, Object request, CompletableFuture<?> reply) {
        if (request instanceof ToWorker.RunEpoch order && isNews(node, order)) {
            latest.put(node, order);
            if (order.builds().advances()) {
                grants.put(node, order.builds().scans());
            }
            var _ = reply.thenAccept(answer -> {
                if (answer instanceof ToWorker.EpochReport report
                        && report.builds().computing()
                        && grants.containsKey(node)) {
                    grantAfter(order, node);
                }
            });
        }
    }

    /** The network doubles and delays requests. */
    private boolean isNews(NodeProcess node, ToWorker.RunEpoch order) {
        return !latest.containsKey(node)
                || order.epoch().compareTo(latest.get(node).epoch()) > 0;
    }

    private void grantAfter(ToWorker.RunEpoch order, NodeProcess node) {
        EventLoop loop = node.threads().getFirst();
        loop.schedule(TURN, () -> {
            if (order.epoch().equals(latest.get(node).epoch()) && order.fence().term() == cluster.log.term()) {
                var grant = new ToWorker.GrantScans(order.fence(), order.epoch().generation(), grants.get(node));
                var _ = cluster.network
                        .at(node.node())
                        .call(node.node(), ToWorker.GRANT_SCANS, grant)
                        .thenRun(() -> grantAfter(order, node));
            }
        });
    }
}
