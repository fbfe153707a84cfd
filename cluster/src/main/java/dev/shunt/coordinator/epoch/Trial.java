package dev.shunt.coordinator.epoch;

import dev.shunt.health.EpochTimes;
import dev.shunt.protocol.EpochWork;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Gives one process its shards in steps, each twice as large as the last, and judges each step by the time that epochs wait for it.
 * If the shards are not in its memory, a step that goes badly is taken back. See journal/leading-when-ready.md.
 */
final class Trial {
    private static final Duration WATCH = Duration.ofSeconds(15);

    /** The epoch before it, and the replay after it, must still fit into the 10 s. */
    private static final Duration STALL = Duration.ofSeconds(3);

    private static final Duration FIRST_REST = Duration.ofMinutes(1);
    private static final int MOST_DOUBLINGS = 6;

    private enum Stage {
        /** It may take the next step, once it has rested. */
        WAITING,
        WATCHED,
        GIVING_BACK
    }

    private final long incarnation;
    private final boolean readsFromDisk;
    private Stage stage = Stage.WAITING;
    private int step;
    private int setbacks;
    private Duration restsUntil = Duration.ZERO;

    /** The shards of the last step, with their leaders before it. */
    private Map<ShardId, NodeId> taken = Map.of();

    private Duration watchedSince = Duration.ZERO;
    private Duration waitedFor = Duration.ZERO;
    private Optional<EpochWork> seen = Optional.empty();
    private boolean stalls;

    private Trial(long incarnation, int step, boolean readsFromDisk) {
        this.incarnation = incarnation;
        this.step = step;
        this.readsFromDisk = readsFromDisk;
    }

    /** For a process whose code is still slow. Only real epochs mend that, so it keeps what it has been given. */
    static Trial ofNewCode(long incarnation, int shards) {
        return new Trial(incarnation, Math.ceilDiv(shards, 2), false);
    }

    /** For one whose memory does not hold its shards. */
    static Trial ofADisk(long incarnation) {
        return new Trial(incarnation, 1, true);
    }

    boolean isOf(long process) {
        return incarnation == process;
    }

    boolean readsFromDisk() {
        return readsFromDisk;
    }

    boolean judgesTheDisk() {
        return readsFromDisk && stage != Stage.WAITING;
    }

    /** How many more shards it may take. */
    int mayTake(Duration now) {
        return stage == Stage.WAITING && !isSetBack(now) ? step : 0;
    }

    boolean isSetBack(Duration now) {
        return givesBack() || now.compareTo(restsUntil) < 0;
    }

    boolean givesBack() {
        return stage == Stage.GIVING_BACK;
    }

    /** Present if the shard is to go back. */
    Optional<NodeId> formerLeaderOf(ShardId shard) {
        return Optional.ofNullable(taken.get(shard)).filter(_ -> givesBack());
    }

    /** Whether the running epoch has waited so long for it that there is no time for a handover. */
    boolean stalls() {
        return stalls;
    }

    /** @param gained the shards that it has read and now takes, with their leaders so far */
    void generationStarts(Map<ShardId, NodeId> gained, Duration now) {
        stalls = false;
        if (givesBack()) {
            stage = Stage.WAITING;
            step = 1;
            restsUntil = now.plus(FIRST_REST.multipliedBy(1L << Math.min(setbacks++, MOST_DOUBLINGS)));
        } else if (stage == Stage.WAITING && !gained.isEmpty()) {
            stage = Stage.WATCHED;
            taken = gained;
        }
        watchAnew(now);
    }

    /** A node that waits for its disk may also fall silent, or be called slow. */
    void failed() {
        if (stage == Stage.WATCHED && readsFromDisk) {
            stage = Stage.GIVING_BACK;
        }
    }

    /**
     * @param work what the running epoch has cost it so far
     * @param ofOthers the same for the busiest leader that is not on trial
     * @return whether a step has now gone well
     */
    boolean watch(Optional<EpochWork> work, Duration ofOthers, Duration now) {
        if (stage == Stage.WAITING) {
            return false;
        }
        work.ifPresent(own -> count(own, ofOthers));
        if (stalls || waitedFor.compareTo(WATCH.dividedBy(3)) > 0) {
            failed();
        }
        if (givesBack() || now.minus(watchedSince).compareTo(WATCH) < 0) {
            return false;
        }
        boolean wentWell = waitedFor.compareTo(WATCH.dividedBy(10)) <= 0;
        if (wentWell) {
            stage = Stage.WAITING;
            step = 2 * taken.size();
        }
        watchAnew(now);
        return wentWell;
    }

    private void count(EpochWork own, Duration ofOthers) {
        Duration counted = seen.filter(before -> before.epoch().equals(own.epoch()))
                .map(EpochWork::busy)
                .orElse(Duration.ZERO);
        Duration excused = Collections.max(List.of(EpochTimes.HARMLESS, ofOthers.multipliedBy(2), counted));
        if (own.busy().compareTo(excused) > 0) {
            waitedFor = waitedFor.plus(own.busy().minus(excused));
            stalls |= readsFromDisk && own.busy().compareTo(STALL) > 0;
        }
        seen = Optional.of(own);
    }

    private void watchAnew(Duration now) {
        watchedSince = now;
        waitedFor = Duration.ZERO;
    }
}
