package dev.shunt.log.trust;

import static java.util.stream.Collectors.toCollection;

import dev.shunt.log.trust.ModelNode.Disk;
import dev.shunt.log.trust.ModelNode.Entry;
import dev.shunt.topology.NodeId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Three nodes that run Raft with joint consensus, one random step at a time, through crashes, partitions, and disks that
 * are wiped or put back. The leader changes the voters between all three and any pair at will. A rule for the {@link
 * Floor} is safe if no leader ever lacks a committed entry that some disk still holds.
 */
final class RaftModel {
    static final SortedSet<NodeId> MEMBERS =
            IntStream.range(0, 3).mapToObj(NodeId::new).collect(toCollection(TreeSet::new));

    private static final int STEPS = 1_500;

    interface Rule {
        Optional<Floor> floorOf(NodeId self, LogReport own, Map<NodeId, LogReport> others);
    }

    enum OldDisks {
        ONE_AT_A_TIME,
        ANY_NUMBER
    }

    /** {@code restartsWithOneWitness} counts the voters that were trusted again without hearing from a third node. */
    record Outcome(boolean safe, int restartsWithOneWitness) {}

    private final SplittableRandom random;
    private final Rule rule;
    private final OldDisks oldDisks;
    private final List<ModelNode> nodes = new ArrayList<>();
    private final List<List<Disk>> backups = new ArrayList<>();
    private final Set<NodeId> putBack = new HashSet<>();
    private Optional<NodeId> cutOff = Optional.empty();
    private List<Entry> committed;
    private long termOfCommit;
    private int entries;
    private int restartsWithOneWitness;
    private boolean safe = true;

    private RaftModel(long seed, Rule rule, OldDisks oldDisks) {
        random = new SplittableRandom(seed);
        this.rule = rule;
        this.oldDisks = oldDisks;
        committed = List.of(new Entry(1, entries++, VoterSet.of(MEMBERS)));
        MEMBERS.forEach(id -> nodes.add(new ModelNode(id, new Disk(1, Optional.of(id), committed, true))));
        backUp();
    }

    static Outcome run(long seed, Rule rule, OldDisks oldDisks) {
        var model = new RaftModel(seed, rule, oldDisks);
        for (int step = 0; step < STEPS && model.safe && model.someDiskHoldsAllCommitted(); step++) {
            model.step();
        }
        return new Outcome(model.safe, model.restartsWithOneWitness);
    }

    private void step() {
        ModelNode node = pick(nodes);
        ModelNode other = pick(nodes);
        int dice = random.nextInt(100);
        if (dice < 3) {
            cutOff = Optional.of(node.id).filter(_ -> random.nextInt(4) > 0);
        } else if (dice < 5) {
            backUp();
        } else if (dice < 8) {
            crash(random.nextInt(4) == 0 ? List.of(node, other) : List.of(node));
        } else if (!node.running) {
            node.running = dice < 50;
        } else if (!node.trusted) {
            survey(node, other);
        } else if (!node.leads) {
            if (dice < 14) {
                stand(node);
            }
        } else if (dice < 20) {
            append(node, node.voters());
        } else if (dice < 30) {
            changeVoters(node, other);
        } else {
            replicate(node, other);
        }
    }

    private void backUp() {
        backups.add(nodes.stream().map(ModelNode::disk).toList());
    }

    private void crash(List<ModelNode> victims) {
        int age = random.nextInt(backups.size());
        putBack.removeIf(id -> nodes.get(id.number()).trusted);
        for (ModelNode node : victims) {
            node.crash();
            boolean allowed = oldDisks == OldDisks.ANY_NUMBER || Set.of(node.id).containsAll(putBack);
            if (allowed && random.nextBoolean()) {
                putBack.add(node.id);
                node.restore(
                        random.nextInt(5) == 0 ? Disk.EMPTY : backups.get(age).get(node.id.number()));
                backups.subList(age + 1, backups.size()).clear();
            }
        }
    }

    private void survey(ModelNode node, ModelNode witness) {
        if (reaches(node, witness)) {
            node.reports.put(witness.id, witness.report());
            rule.floorOf(node.id, node.report(), node.reports).ifPresent(node::learn);
            if (node.trusted && node.reports.size() == 1 && node.voters().includes(node.id)) {
                restartsWithOneWitness++;
            }
        }
    }

    private void stand(ModelNode candidate) {
        if (!candidate.voters().isFirmlyHeldBy(candidate.id)) {
            return;
        }
        candidate.meet(candidate.term + 1);
        candidate.vote = Optional.of(candidate.id);
        var votes = new HashSet<>(Set.of(candidate.id));
        for (ModelNode voter : nodes) {
            if (reaches(candidate, voter) && candidate.voters().includes(voter.id) && voter.votesFor(candidate)) {
                votes.add(voter.id);
            }
        }
        if (candidate.voters().hasMajorityIn(votes)) {
            safe &= startsWith(candidate.log, committed) || candidate.term < termOfCommit;
            candidate.leads = true;
            candidate.matched.clear();
            candidate.committed = 0;
            append(candidate, candidate.voters());
        }
    }

    private void append(ModelNode leader, VoterSet voters) {
        leader.log.add(new Entry(leader.term, entries++, voters));
    }

    /** Begins a move that drops {@code other}, or one back to all three. */
    private void changeVoters(ModelNode leader, ModelNode other) {
        VoterSet now = leader.voters();
        var next = new TreeSet<>(MEMBERS);
        if (now.current().equals(MEMBERS)) {
            next.remove(other.id);
        }
        if (isCommitted(leader, now) && now.previous().isEmpty() && next.contains(leader.id)) {
            append(leader, new VoterSet(next, now.current()));
        }
    }

    /** Nodes that are no voters get entries too, as they do before a move. */
    private void replicate(ModelNode leader, ModelNode follower) {
        if (!reaches(leader, follower) || follower.floor.isEmpty()) {
            return;
        }
        leader.meet(follower.term);
        if (leader.leads) {
            follower.meet(leader.term);
            int count = Math.max(1, leader.log.size() - random.nextInt(4) / 3);
            follower.accept(leader.log.subList(0, count));
            leader.matched.put(follower.id, count);
            commit(leader, count);
        }
    }

    private void commit(ModelNode leader, int count) {
        var holders = new HashSet<>(Set.of(leader.id));
        leader.matched.forEach((follower, matched) -> {
            if (matched >= count) {
                holders.add(follower);
            }
        });
        if (leader.log.get(count - 1).term() != leader.term || !leader.voters().hasMajorityIn(holders)) {
            return;
        }
        leader.committed = Math.max(leader.committed, count);
        List<Entry> decided = List.copyOf(leader.log.subList(0, count));
        safe &= startsWith(decided, committed) || startsWith(committed, decided);
        if (count > committed.size()) {
            committed = decided;
            termOfCommit = leader.term;
        }
        if (!leader.voters().previous().isEmpty() && isCommitted(leader, leader.voters())) {
            append(leader, VoterSet.of(leader.voters().current()));
        }
    }

    private static boolean isCommitted(ModelNode leader, VoterSet voters) {
        return leader.committed > 0
                && leader.log.subList(leader.committed - 1, leader.log.size()).stream()
                        .allMatch(entry -> entry.voters().equals(voters));
    }

    /** Otherwise the entry is lost whatever the rule, and the run says no more. */
    private boolean someDiskHoldsAllCommitted() {
        return nodes.stream().anyMatch(node -> startsWith(node.log, committed));
    }

    private boolean reaches(ModelNode from, ModelNode to) {
        return !from.id.equals(to.id)
                && to.running
                && cutOff.filter(id -> id.equals(from.id) || id.equals(to.id)).isEmpty();
    }

    private static boolean startsWith(List<Entry> log, List<Entry> start) {
        return log.size() >= start.size() && log.subList(0, start.size()).equals(start);
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
