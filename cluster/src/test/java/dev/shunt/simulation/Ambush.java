package dev.shunt.simulation;

import dev.shunt.ledger.Entry;
import dev.shunt.ledger.Step;
import dev.shunt.simulation.world.NodeProcess;
import dev.shunt.simulation.world.Observer;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Endpoint;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Strikes once, the next time that a coordinator takes a certain step. */
final class Ambush implements Observer {
    enum Moment {
        /** The step is decided, and has not left the coordinator. */
        BEFORE,
        /** It is committed, or a worker has carried it out, and the coordinator has not heard. */
        AFTER
    }

    /** {@code repeat} takes the very same step again, whenever it is run. */
    record Caught(NodeId coordinator, Runnable repeat) {}

    private final SimulatedCluster cluster;
    private final MigrationStep step;
    private final Moment moment;
    private final Consumer<Caught> strike;
    private final Map<Object, Caught> ordersSent = new HashMap<>();
    private boolean sprung;
    private boolean swapSeen;

    private Ambush(SimulatedCluster cluster, MigrationStep step, Moment moment, Consumer<Caught> strike) {
        this.cluster = cluster;
        this.step = step;
        this.moment = moment;
        this.strike = strike;
    }

    static Ambush lay(SimulatedCluster cluster, MigrationStep step, Moment moment, Consumer<Caught> strike) {
        var ambush = new Ambush(cluster, step, moment, strike);
        cluster.world.watch(ambush);
        return ambush;
    }

    boolean hasSprung() {
        return sprung;
    }

    void callOff() {
        sprung = true;
    }

    @Override
    public void appending(NodeId author, Entry entry) {
        if (moment == Moment.BEFORE
                && step.matches(entry.step(), cluster.state().journal(), swapSeen)) {
            spring(new Caught(author, () -> cluster.log.replay(entry)));
        }
    }

    @Override
    public void committed(Commit commit) {
        if (moment == Moment.AFTER
                && commit.verdict().applied()
                && step.matches(commit.entry().step(), commit.before().journal(), swapSeen)) {
            spring(new Caught(cluster.log.leader().orElseThrow(), () -> cluster.log.replay(commit.entry())));
        }
        swapSeen |= commit.verdict().applied() && commit.entry().step() instanceof Step.Swap;
    }

    @Override
    public <Q> void sending(NodeId from, NodeId to, Endpoint<Q, ?> endpoint, Q request) {
        if (sprung || !step.matches(request, cluster.state().journal(), swapSeen)) {
            return;
        }
        var caught = new Caught(from, () -> cluster.network.at(to).receive(from, endpoint, request, (_, _) -> {}));
        if (moment == Moment.BEFORE) {
            spring(caught);
        } else {
            ordersSent.put(request, caught);
        }
    }

    @Override
    public void handling(NodeProcess receiver, Object request, CompletableFuture<?> reply) {
        if (!sprung && !ordersSent.isEmpty() && ordersSent.containsKey(request)) {
            var _ = reply.thenRun(() -> spring(ordersSent.get(request)));
        }
    }

    private void spring(Caught caught) {
        if (!sprung) {
            sprung = true;
            cluster.world.count("ambush: " + moment + " " + step, caught.coordinator);
            strike.accept(caught);
        }
    }
}
