package dev.shunt.audit.faults;

import com.fasterxml.jackson.databind.JsonNode;
import dev.shunt.audit.clients.Pause;
import dev.shunt.audit.history.Event;
import dev.shunt.audit.history.Recorder;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/** What all faults share: choosing a victim and a moment, recording who is excused, and waiting for the repair. */
public record Stage(Fleet fleet, Recorder recorder, Random random, List<Aim> aims) {
    private static final int REPAIR_SECONDS = 120;

    /** Ample for the 12 s after which a node gives up looking for a coordinator. */
    private static final int MINORITY_SECONDS = 25;

    public void startCluster(List<Fault> faults) {
        if (faults.stream().anyMatch(Fault::fillsDisks) && faults.stream().anyMatch(Fault::stallsDisks)) {
            throw new IllegalArgumentException("Full disks and slow disks need runs of their own");
        }
        if (faults.stream().anyMatch(Fault::fillsDisks)) {
            fleet.nodes().forEach(node -> fleet.disk(node).mount());
        } else if (faults.stream().anyMatch(Fault::stallsDisks)) {
            fleet.nodes().forEach(node -> fleet.disk(node).mountImage());
        }
        fleet.startThoseDown();
        if (!Pause.until(REPAIR_SECONDS, this::isHealthy)) {
            throw new IllegalStateException("The cluster did not start");
        }
    }

    /** Stops at a fault that the cluster does not get over, as the next would no longer be the only one. */
    public void play(List<Fault> faults) {
        for (Fault fault : faults) {
            Pause.millis(3000 + random.nextInt(3000));
            if (!isHealthy() && !awaitRepair("the calm before " + fault)) {
                return;
            }
            fault.inflict(this);
        }
        Pause.seconds(3);
    }

    /** Excuses the victims from the start of the harm until the cluster says that it is healthy. */
    void strike(String name, Set<Integer> victims, Runnable harmAndUndo) {
        int witness = coordinator();
        Aim aim = aims.size() == 1 ? aims.getFirst() : aims.get(random.nextInt(aims.size()));
        boolean met = aim.await(this, witness);
        Pause.millis(random.nextInt(aim.spreadMillis()));
        recorder.announce(
                "%s %s; the coordinator is %d%s".formatted(name, victims, witness, met ? "; amid a " + aim : ""));
        long start = recorder.now();
        harmAndUndo.run();
        recorder.announce("undone");
        awaitRepair(name);
        recorder.add(new Event.Fault(name, start, recorder.now(), victims));
    }

    void holdAsMinority(Set<Integer> nodes) {
        long start = recorder.now();
        Pause.seconds(MINORITY_SECONDS);
        recorder.add(new Event.Minority(start, recorder.now(), nodes));
    }

    /** Long enough that a stall which lasts as long as the fault breaks the bound of 10 s. */
    void holdBeyondTheBound() {
        Pause.millis(12_000 + random.nextInt(3000));
    }

    void awaitAWrite() {
        long start = recorder.now();
        if (!Pause.until(30, () -> recorder.acknowledgedAWriteBegunAfter(start))) {
            recorder.complain("a majority acknowledged no write for 30 s");
        }
    }

    int coordinator() {
        return status().map(status -> status.get("coordinator").asInt()).orElse(0);
    }

    int follower() {
        return anyOf(othersThan(Set.of(coordinator())));
    }

    int coordinatorOrFollower() {
        return random.nextBoolean() ? coordinator() : follower();
    }

    int anyOf(Set<Integer> nodes) {
        return List.copyOf(new TreeSet<>(nodes)).get(random.nextInt(nodes.size()));
    }

    Set<Integer> othersThan(Set<Integer> nodes) {
        Set<Integer> others = fleet.nodes();
        others.removeAll(nodes);
        return others;
    }

    Optional<JsonNode> status() {
        return fleet.nodes().stream()
                .filter(fleet::isRunning)
                .flatMap(node -> fleet.target().status(node).stream())
                .findFirst();
    }

    Set<Integer> nodesWhere(Predicate<JsonNode> condition) {
        var nodes = new TreeSet<Integer>();
        status().ifPresent(status -> status.get("nodes")
                .valueStream()
                .filter(condition)
                .forEach(node -> nodes.add(node.get("node").asInt())));
        return nodes;
    }

    private boolean awaitRepair(String name) {
        boolean repaired = Pause.until(REPAIR_SECONDS, () -> {
            for (int node : fleet.nodes()) {
                if (!fleet.isRunning(node)) {
                    recorder.complain("node " + node + " exited with " + fleet.exitCode(node) + " after " + name);
                    fleet.start(node);
                    Pause.seconds(10);
                }
            }
            Pause.millis(200);
            return isHealthy();
        });
        if (repaired) {
            recorder.announce("healthy");
        } else {
            recorder.complain("the cluster did not get over " + name + ": " + status());
        }
        return repaired;
    }

    private boolean isHealthy() {
        return fleet.nodes().stream()
                .allMatch(node -> fleet.target()
                        .status(node)
                        .filter(status -> status.get("healthy").asBoolean())
                        .isPresent());
    }
}
