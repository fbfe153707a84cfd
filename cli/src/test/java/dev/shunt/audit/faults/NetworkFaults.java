package dev.shunt.audit.faults;

import java.util.Set;

/** Clients can still reach every node. */
record NetworkFaults(Stage stage, String name) {
    void cutOff() {
        Set<Integer> victim = Set.of(stage.coordinatorOrFollower());
        stage.strike(name, victim, () -> {
            cutBothWays(victim, stage.othersThan(victim));
            stage.holdAsMinority(victim);
            stage.fleet().heal();
        });
    }

    void mute() {
        Set<Integer> victim = Set.of(stage.coordinatorOrFollower());
        hold(victim, () -> stage.fleet().cut(victim, stage.othersThan(victim)));
    }

    void deafen() {
        Set<Integer> victim = Set.of(stage.coordinatorOrFollower());
        hold(victim, () -> stage.fleet().cut(stage.othersThan(victim), victim));
    }

    /** The coordinator hears both, yet they cannot work together. It may give up either, so both are excused. */
    void cutBetweenFollowers() {
        Set<Integer> followers = stage.othersThan(Set.of(stage.coordinator()));
        int one = stage.anyOf(followers);
        followers.remove(one);
        int other = stage.anyOf(followers);
        hold(Set.of(one, other), () -> cutBothWays(Set.of(one), Set.of(other)));
    }

    /** The follower still hears the others, and may try to be elected by them. */
    void cutFromCoordinator() {
        int coordinator = stage.coordinator();
        int follower = stage.anyOf(stage.othersThan(Set.of(coordinator)));
        hold(Set.of(coordinator, follower), () -> cutBothWays(Set.of(coordinator), Set.of(follower)));
    }

    private void hold(Set<Integer> victims, Runnable cut) {
        stage.strike(name, victims, () -> {
            cut.run();
            stage.holdBeyondTheBound();
            stage.holdBeyondTheBound();
            stage.fleet().heal();
        });
    }

    private void cutBothWays(Set<Integer> one, Set<Integer> other) {
        stage.fleet().cut(one, other);
        stage.fleet().cut(other, one);
    }
}
