package dev.shunt.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;

import dev.shunt.admin.StatusApi.Status;
import dev.shunt.simulation.audit.Leaks;
import dev.shunt.simulation.client.Client;
import dev.shunt.simulation.world.Weather;
import dev.shunt.simulation.world.World;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Ends all faults, after which the cluster must finish its work, mend itself and answer, with nobody's help. */
final class Calm {
    static final Duration PATIENCE = ofMinutes(2);

    /** Copies of old messages and stalled threads are all done with by then. */
    private static final Duration AFTERMATH = ofSeconds(5);

    /** Long enough for a checkpoint to be due, saved and installed. */
    private static final Duration QUIET = ofSeconds(7);

    private final SimulatedCluster cluster;
    private final World world;

    private Calm(SimulatedCluster cluster) {
        this.cluster = cluster;
        world = cluster.world;
    }

    /** {@code work} is what the operator still has under way. */
    static void settle(SimulatedCluster cluster, CompletableFuture<?> work) {
        var calm = new Calm(cluster);
        calm.begin();
        cluster.world.await("the operator's work end", PATIENCE, work);
        cluster.world.runFor(AFTERMATH);
        calm.awaitHealth();
        calm.checkReads();
        calm.checkTidy();
    }

    /** Writes stop too, so that a cluster which only a write would mend is found out. */
    private void begin() {
        world.trace("calm");
        cluster.setWeather(Weather.CALM);
        cluster.traffic.stop();
        cluster.network.heal();
        for (NodeId node : cluster.nodes()) {
            cluster.disk(node).setFull(false);
            cluster.revive(node);
        }
    }

    private void awaitHealth() {
        eventually("a healthy status", ofMillis(500), () -> {
            Status status = world.await("a status", PATIENCE, cluster.operator.status());
            boolean done = status.healthy()
                    && status.migration().isEmpty()
                    && status.publishedPoint() == status.committedPoint();
            return done ? List.of() : List.of(status);
        });
    }

    /** A read may still lose its point to a last move of the leaders, but not again and again. */
    private void checkReads() {
        Client client = cluster.member(world.pick(cluster.nodes())).client();
        eventually(
                "a read of everything",
                ofMillis(500),
                () -> world.await(
                        "a read end",
                        PATIENCE,
                        client.read(true, Duration.ZERO, _ -> true)
                                .handle((_, failure) -> failure == null ? List.of() : List.of(failure))));
    }

    private void checkTidy() {
        var oldCalls = new LinkedHashMap<CompletableFuture<?>, String>();
        cluster.nodes().forEach(node -> oldCalls.putAll(cluster.network.at(node).openCalls()));
        eventually("a tidy cluster", Duration.ZERO, () -> {
            writeUnderARead();
            world.runFor(QUIET);
            var leaks = new ArrayList<Object>(cluster.log.witness().writes().unfinishedWrites());
            leaks.addAll(cluster.log.witness().loads().openLoads());
            for (NodeId node : cluster.nodes()) {
                leaks.addAll(
                        Leaks.on(node, cluster.disk(node), cluster.member(node).replicas(), cluster.state()));
            }
            if (cluster.state().journal().live().retainsPrior()) {
                leaks.add("the state of the version before");
            }
            oldCalls.keySet().removeIf(CompletableFuture::isDone);
            oldCalls.values().forEach(endpoint -> leaks.add("an unanswered call of " + endpoint));
            return leaks;
        });
    }

    /** The read must keep its point while the frontier moves on. */
    private void writeUnderARead() {
        CompletableFuture<?> read =
                cluster.member(world.pick(cluster.nodes())).client().read(false, ofSeconds(2), _ -> true);
        world.await("a write", PATIENCE, cluster.operator.writeSome(cluster.rows));
        var _ = read.exceptionally(failure -> {
            world.check(false, "a read failed in the calm: %s", failure);
            return null;
        });
    }

    private void eventually(String goal, Duration interval, Supplier<List<?>> obstacles) {
        Duration deadline = world.now().plus(PATIENCE);
        for (List<?> left = obstacles.get(); !left.isEmpty(); left = obstacles.get()) {
            world.check(world.now().compareTo(deadline) < 0, "never saw %s: %s", goal, left);
            world.runFor(interval);
        }
    }
}
