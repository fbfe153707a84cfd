package dev.shunt.log.trust;

import dev.shunt.topology.NodeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A node of {@link RaftModel}: what Raft keeps on disk and in memory, and what {@code Member} adds to that. */
final class ModelNode {
    /** Each entry names the voters that are in force from it on, and no two have the same number. */
    record Entry(long term, int number, VoterSet voters) {}

    record Disk(long term, Optional<NodeId> vote, List<Entry> log, boolean intact) {
        static final Disk EMPTY = new Disk(0, Optional.empty(), List.of(), false);
    }

    final NodeId id;
    long term;
    Optional<NodeId> vote;
    List<Entry> log;
    boolean intact;

    boolean running;
    boolean trusted;
    boolean leads;
    Optional<Floor> floor = Optional.empty();
    final Map<NodeId, LogReport> reports = new HashMap<>();
    /** While it leads, how many entries each follower has acknowledged. */
    final Map<NodeId, Integer> matched = new HashMap<>();

    /** How many entries it knows to be committed. */
    int committed;

    ModelNode(NodeId id, Disk disk) {
        this.id = id;
        restore(disk);
    }

    Disk disk() {
        return new Disk(term, vote, List.copyOf(log), intact);
    }

    void restore(Disk disk) {
        term = disk.term();
        vote = disk.vote();
        log = new ArrayList<>(disk.log());
        intact = disk.intact();
    }

    void crash() {
        running = false;
        trusted = false;
        leads = false;
        committed = 0;
        floor = Optional.empty();
        reports.clear();
    }

    LogPosition last() {
        return log.isEmpty() ? LogPosition.EMPTY : new LogPosition(log.getLast().term(), log.size() - 1L);
    }

    VoterSet voters() {
        return log.isEmpty() ? VoterSet.UNKNOWN : log.getLast().voters();
    }

    /** Ratis lets a leader append nothing more until its first entry is committed. */
    boolean isReady() {
        return committed > 0 && log.get(committed - 1).term() == term;
    }

    LogReport report() {
        return new LogReport(term, last(), trusted ? decidingVoters() : voters(), intact, trusted, leads);
    }

    /** As {@code DecidingVoters} reads them from Ratis's log. */
    private VoterSet decidingVoters() {
        int index = log.size() - 1;
        while (voters().isEven()
                && index >= Math.max(1, committed)
                && log.get(index).voters().equals(voters())
                && log.get(index).term() != log.get(index - 1).term()) {
            index--;
        }
        return index < committed ? voters() : log.get(index).voters();
    }

    /** The first floor spends this node's vote in every term up to the floor's. */
    void learn(Floor next) {
        if (floor.isEmpty()) {
            meet(next.term());
            vote = vote.or(() -> Optional.of(id));
        }
        floor = Optional.of(floor.orElse(next).lowerOf(next));
        checkFloor();
    }

    void checkFloor() {
        trusted |= floor.filter(bound -> last().reaches(bound.position())).isPresent();
        intact |= trusted;
    }

    void meet(long otherTerm) {
        if (otherTerm > term) {
            term = otherTerm;
            vote = Optional.empty();
            leads = false;
        }
    }

    boolean votesFor(ModelNode candidate) {
        if (floor.isEmpty()
                || (!trusted && !candidate.last().reaches(floor.get().position()))) {
            return false;
        }
        meet(candidate.term);
        boolean granted =
                term == candidate.term && vote.isEmpty() && candidate.last().reaches(last());
        if (granted) {
            vote = Optional.of(candidate.id);
        }
        return granted;
    }

    /** Takes the first entries of a leader's log, and drops whatever of its own conflicts with them. */
    void accept(List<Entry> entries) {
        if (log.size() < entries.size() || !log.subList(0, entries.size()).equals(entries)) {
            log = new ArrayList<>(entries);
        }
        checkFloor();
    }
}
