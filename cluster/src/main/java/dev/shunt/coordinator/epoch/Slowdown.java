package dev.shunt.coordinator.epoch;

/** Why a write waits, for its commit or for its answer. */
public enum Slowdown {
    SHARDS_BEHIND("the shards have as much to compute as can show in time"),
    LONG_REPLAY("a failover would have too much to replay until the next checkpoint"),
    STALLED("epochs have stopped, or take too long"),
    UNTRIED_TRANSACTION("a large transaction of unknown cost has yet to show"),
    SLOW_HANDOVER("shards are about to move, and their checkpoint is slow"),
    BACKLOG_FULL("the writes that no checkpoint holds have filled their memory"),
    DISK_FULL("a node's disk is full");

    private final String explanation;

    Slowdown(String explanation) {
        this.explanation = explanation;
    }

    public String explanation() {
        return explanation;
    }
}
