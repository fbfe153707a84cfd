package dev.shunt.audit.faults;

import com.fasterxml.jackson.databind.JsonNode;
import dev.shunt.audit.clients.Pause;
import dev.shunt.audit.history.Event;
import java.util.Set;
import java.util.stream.Collectors;

record ProcessFaults(Stage stage, String name) {
    private static final int REPLICAS = 3;

    /** The 60 s for which a node may stay away, and as long again to copy what it held. */
    private static final int REPLACEMENT_SECONDS = 120;

    void kill(int node) {
        stage.strike(name, Set.of(node), () -> {
            stage.fleet().kill(Set.of(node));
            stage.holdBeyondTheBound();
            stage.fleet().start(node);
        });
    }

    void freeze(int node, int seconds) {
        stage.strike(name, Set.of(node), () -> {
            stage.fleet().freeze(node);
            Pause.seconds(seconds);
            stage.fleet().wake(node);
        });
    }

    void killMajority() {
        Set<Integer> survivor = Set.of(stage.coordinatorOrFollower());
        stage.strike(name, stage.fleet().nodes(), () -> {
            stage.fleet().kill(stage.othersThan(survivor));
            stage.holdAsMinority(survivor);
            stage.fleet().startThoseDown();
        });
    }

    void killAll() {
        stage.strike(name, stage.fleet().nodes(), () -> {
            stage.fleet().kill(stage.fleet().nodes());
            stage.fleet().startThoseDown();
        });
    }

    void loseHost() {
        Fleet fleet = stage.fleet();
        int host = fleet.hostOf(stage.coordinator());
        Set<Integer> lost = fleet.nodes().stream()
                .filter(node -> fleet.hostOf(node) == host)
                .collect(Collectors.toSet());
        stage.strike(name, lost, () -> {
            fleet.kill(lost);
            lost.forEach(node -> fleet.disk(node).wipe());
            stage.holdBeyondTheBound();
            fleet.startThoseDown();
        });
    }

    /** The proof that voter and replicas were made again is that a second voter can then be lost. */
    void loseForGood() {
        Fleet fleet = stage.fleet();
        Set<Integer> voters = liveVoters();
        int gone = stage.anyOf(voters);
        stage.strike(name, Set.of(gone), () -> {
            fleet.kill(Set.of(gone));
            fleet.disk(gone).wipe();
            if (Pause.until(REPLACEMENT_SECONDS, () -> isReplaced(gone, voters.size()))) {
                voters.remove(gone);
                loseAnother(stage.anyOf(voters));
            } else {
                stage.recorder().complain("node " + gone + " was not replaced: " + stage.status());
            }
            fleet.startThoseDown();
        });
    }

    private void loseAnother(int node) {
        stage.recorder().announce("replaced; killing " + node + " too");
        long start = stage.recorder().now();
        stage.fleet().kill(Set.of(node));
        stage.holdBeyondTheBound();
        stage.fleet().start(node);
        Pause.until(
                REPLACEMENT_SECONDS, () -> stage.fleet().target().status(node).isPresent());
        stage.recorder().add(new Event.Fault(name, start, stage.recorder().now(), Set.of(node)));
    }

    private boolean isReplaced(int gone, int voters) {
        Pause.seconds(1);
        int replicas = stage.status().stream()
                .flatMap(status -> status.get("nodes").valueStream())
                .filter(ProcessFaults::isUp)
                .mapToInt(node -> node.get("replicas").asInt()
                        - node.get("replicas_behind").asInt())
                .sum();
        Set<Integer> live = liveVoters();
        return !live.contains(gone)
                && live.size() == voters
                && replicas >= REPLICAS * stage.fleet().shards();
    }

    private Set<Integer> liveVoters() {
        return stage.nodesWhere(node -> isUp(node) && node.get("seat").asBoolean());
    }

    private static boolean isUp(JsonNode node) {
        return node.get("up").asBoolean();
    }
}
