package dev.shunt.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import dev.shunt.ledger.ClusterState;
import dev.shunt.ledger.Ledger;
import dev.shunt.protocol.LoadFile;
import dev.shunt.simulation.disk.SimulatedDisk;
import dev.shunt.simulation.world.Weather;
import dev.shunt.simulation.world.World;
import dev.shunt.topology.MembershipState;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Strikes at random: any faults at once, but never the loss of a second disk before the first is made good. */
final class Storm {
    private static final Duration LONGEST_FAULT = ofSeconds(6);
    private static final Duration LONGEST_STOP = ofSeconds(45);
    private static final Duration LONGEST_STALL = ofSeconds(3);
    private static final Duration LONGEST_SLOWNESS = ofSeconds(25);

    private enum Fault {
        CRASH,
        STOP,
        POWER_CUT,
        BLACKOUT,
        PAUSE,
        STALL,
        ISOLATE,
        CUT_ONE_WAY,
        CUT_ONE_LINK,
        ELECTION,
        REELECTION,
        USURPATION,
        LOSE_DISK,
        OLD_DISK,
        DAMAGE,
        FULL_DISK,
        ADD_NODE,
        DRAIN_NODE
    }

    private final SimulatedCluster cluster;
    private final World world;
    private final List<Fault> faults = new ArrayList<>();
    private final Duration longestGap;
    private final List<Ambush> ambushes = new ArrayList<>();
    private final List<CompletableFuture<?>> commands = new ArrayList<>();
    private final Map<NodeId, SimulatedDisk> backups = new HashMap<>();
    private final Set<NodeId> away = new HashSet<>();
    private long generationOfLastLoss = -1;
    private long newestLoadAtLastLoss;
    private boolean over;

    /** Each run has only some kinds of fault, so that each kind gets runs in which the others do not mask it. */
    Storm(SimulatedCluster cluster) {
        this.cluster = cluster;
        world = cluster.world;
        for (int kinds = world.between(1, 6); kinds > 0; kinds--) {
            faults.add(world.pick(List.of(Fault.values())));
        }
        longestGap = ofSeconds(world.pick(List.of(1, 4, 8)));
    }

    void begin() {
        cluster.setWeather(Weather.draw(world));
        later(longestGap, this::next);
    }

    /** The future completes once the operator has had an answer to each of the storm's commands. */
    CompletableFuture<Void> end() {
        over = true;
        ambushes.forEach(Ambush::callOff);
        return CompletableFuture.allOf(commands.toArray(CompletableFuture[]::new));
    }

    /** From now on a node gets slow every so often, beside the other faults. Several may be slow at once. */
    void slowNodesDown() {
        NodeId any = world.pick(cluster.nodes());
        NodeId node = world.chance(0.4) ? cluster.log.leader().orElse(any) : any;
        Duration end = world.now().plus(world.upTo(LONGEST_SLOWNESS));
        world.pick(List.of(Slowness.values()))
                .inflict(cluster, node, () -> over || world.now().compareTo(end) > 0);
        later(LONGEST_SLOWNESS, this::slowNodesDown);
    }

    /** Keeps a node down until the calm. */
    void banish(NodeId node) {
        world.count("fault: a node is gone for long", node);
        away.add(node);
        cluster.cutPower(node);
    }

    private void next() {
        later(longestGap, this::next);
        NodeId node = world.pick(cluster.nodes());
        if (!backups.containsKey(node) || world.chance(0.3)) {
            backups.put(node, cluster.disk(node).backUp());
        }
        if (world.chance(0.6)) {
            strike(cluster.log.leader().orElse(node));
            return;
        }
        MigrationStep step = world.pick(List.of(MigrationStep.values()));
        ambushes.add(Ambush.lay(cluster, step, world.pick(List.of(Ambush.Moment.values())), caught -> {
            // An election cannot be held from within the log's own work.
            world.after(Duration.ZERO, () -> strike(caught.coordinator()));
            long term = cluster.log.term();
            later(LONGEST_FAULT, () -> {
                if (cluster.log.term() > term) {
                    caught.repeat().run();
                }
            });
        }));
    }

    private void strike(NodeId coordinator) {
        NodeId node = world.chance(0.4) ? coordinator : world.pick(cluster.nodes());
        Fault fault = world.pick(faults);
        world.count("fault: " + fault, node);
        switch (fault) {
            case CRASH -> takeDown(node, cluster::crash);
            case STOP -> restart(node);
            case POWER_CUT -> takeDown(node, cluster::cutPower);
            case BLACKOUT -> cluster.nodes().forEach(each -> takeDown(each, cluster::cutPower));
            case PAUSE -> takeDown(node, cluster::pause);
            case STALL -> world.pick(cluster.member(node).process().threads()).stall(world.upTo(LONGEST_STALL));
            case ISOLATE -> cut(node, cluster.nodes(), true, true);
            case CUT_ONE_WAY -> {
                boolean outward = world.chance(0.5);
                cut(node, cluster.nodes(), outward, !outward);
            }
            case CUT_ONE_LINK -> cut(node, List.of(world.pick(cluster.nodes())), true, world.chance(0.5));
            case ELECTION -> cluster.log.elect(node);
            case REELECTION -> {
                cluster.member(coordinator).coordinatorThread().stall(world.upTo(LONGEST_STALL));
                later(ofMillis(200), () -> cluster.log.elect(coordinator));
            }
            case USURPATION -> usurp(coordinator, world.pick(cluster.nodes()));
            case LOSE_DISK -> swapDisk(node, new SimulatedDisk());
            case OLD_DISK -> swapDisk(node, backups.getOrDefault(node, new SimulatedDisk()));
            case DAMAGE -> damage(node);
            case ADD_NODE ->
                commands.add(cluster.operator.addNode("joiner:" + world.between(1, 3), "host-" + world.between(0, 6)));
            case DRAIN_NODE -> commands.add(cluster.operator.drain(node));
            case FULL_DISK -> {
                cluster.disk(node).setFull(true);
                later(LONGEST_FAULT, () -> cluster.disk(node).setFull(false));
            }
        }
    }

    /** The old coordinator sleeps through an election, and wakes with a worker that the winner cannot reach. */
    private void usurp(NodeId coordinator, NodeId winner) {
        cluster.member(coordinator).coordinatorThread().stall(world.upTo(LONGEST_STALL));
        cut(winner, List.of(world.pick(cluster.nodes())), true, true);
        cluster.log.elect(winner);
    }

    /** The stop may come only in the calm, which waits for it. */
    private void restart(NodeId node) {
        if (!cluster.member(node).process().isRunning()) {
            return;
        }
        var back = new CompletableFuture<Void>();
        commands.add(back);
        world.after(LONGEST_STOP, () -> back.complete(null));
        var _ = cluster.stop(node)
                .thenRun(() -> world.after(world.upTo(LONGEST_FAULT), () -> {
                    if (over || !away.contains(node)) {
                        cluster.revive(node);
                    }
                    back.complete(null);
                }));
    }

    private void takeDown(NodeId node, Consumer<NodeId> how) {
        how.accept(node);
        later(world.chance(0.3) ? ofMillis(300) : LONGEST_FAULT, () -> {
            if (!away.contains(node)) {
                cluster.revive(node);
            }
        });
    }

    private void cut(NodeId node, List<NodeId> others, boolean outward, boolean inward) {
        for (NodeId other : others) {
            if (outward) {
                cluster.network.cut(node, other);
            }
            if (inward) {
                cluster.network.cut(other, node);
            }
        }
        later(LONGEST_FAULT.multipliedBy(2), cluster.network::heal);
    }

    private void swapDisk(NodeId node, SimulatedDisk replacement) {
        if (takeLoss()) {
            takeDown(node, cluster::crash);
            cluster.disk(node).restore(replacement);
        }
    }

    private void damage(NodeId node) {
        if (takeLoss()) {
            cluster.member(node)
                    .replicas()
                    .destroy(world.pick(cluster.setup.shape().shards()));
            cluster.disk(node).damageLoadFiles();
        }
    }

    /**
     * Once a later generation has recorded a checkpoint, no save that counted on the last lost disk is under way. Nor does a
     * load count on it, once those that were open have ended and the files of those that were committed have two whole copies again.
     * A later load gets no such care.
     */
    private boolean takeLoss() {
        Ledger ledger = cluster.log.witness();
        ClusterState state = cluster.state();
        if (cluster.shape().nodes(MembershipState.MEMBER).size() == 1
                || state.checkpoint().id().generation() <= generationOfLastLoss
                || ledger.loads().openLoads().stream().anyMatch(load -> load <= newestLoadAtLastLoss)
                || !ledger.loads().files().stream()
                        .filter(file -> file.name().load() <= newestLoadAtLastLoss)
                        .allMatch(this::isDurable)) {
            return false;
        }
        world.count("disk: lost data");
        generationOfLastLoss = state.generation().number();
        newestLoadAtLastLoss = ledger.loads().keptFiles().lastLoad();
        return true;
    }

    private boolean isDurable(LoadFile file) {
        return cluster.shape()
                .isDurable(cluster.nodes().stream()
                        .filter(node ->
                                file.matches(cluster.disk(node).loadFiles().getOrDefault(file.name(), new byte[0])))
                        .toList());
    }

    private void later(Duration atMost, Runnable task) {
        world.after(world.upTo(atMost), () -> {
            if (!over) {
                task.run();
            }
        });
    }
}
