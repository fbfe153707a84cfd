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
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/**
 * Nodes that run Raft as Ratis does, one random step at a time, through crashes, partitions, and disks that are wiped or
 * put back. The leader changes the voters at will. A run is safe if no leader ever lacks a committed entry that some disk
 * still holds.
 *
 * <p>Ratis differs from joint consensus in two ways, and so does this. A new leader's first entry names only the new
 * voters, even if the move to them was never committed. And a sole voter that is adding a second needs no vote to lead.
 */
final class RaftModel {
    static final SortedSet<NodeId> MEMBERS = firstNodes(3);

    private static final int STEPS_PER_NODE = 500;

    interface Rule {
        Optional<Floor> floorOf(NodeId self, LogReport own, Map<NodeId, LogReport> others);
    }

    enum OldDisks {
        NONE,
        ONE_AT_A_TIME,
        ANY_NUMBER
    }

    /** {@code mayMove} says whether a leader may go from some voters to others in one move. */
    record Setup(
            SortedSet<NodeId> members,
            SortedSet<NodeId> firstVoters,
            OldDisks oldDisks,
            BiPredicate<Set<NodeId>, Set<NodeId>> mayMove) {
        static Setup of(int members, int firstVoters, OldDisks oldDisks) {
            return new Setup(firstNodes(members), firstNodes(firstVoters), oldDisks, VoterSet::differByOne);
        }

        Setup withAnyMove() {
            return new Setup(members, firstVoters, oldDisks, (_, _) -> true);
        }
    }

    /** {@code restartsWithOneWitness} counts the voters that were trusted again without hearing from a third node. */
    record Outcome(boolean safe, int restartsWithOneWitness, int electionsDuringMoves) {}

    private final SplittableRandom random;
    private final Rule rule;
    private final Setup setup;
    private final List<ModelNode> nodes = new ArrayList<>();
    private final List<List<Disk>> backups = new ArrayList<>();
    private final Set<NodeId> putBack = new HashSet<>();
    private Set<NodeId> cutOff = Set.of();
    private List<Entry> committed;
    private long termOfCommit;
    private int entries;
    private int restartsWithOneWitness;
    private int electionsDuringMoves;
    private boolean safe = true;

    private RaftModel(long seed, Rule rule, Setup setup) {
        random = new SplittableRandom(seed);
        this.rule = rule;
        this.setup = setup;
        committed = List.of(new Entry(1, entries++, VoterSet.of(setup.firstVoters)));
        setup.members.forEach(id -> nodes.add(new ModelNode(id, new Disk(1, Optional.of(id), committed, true))));
        backUp();
    }

    static Outcome run(long seed, Rule rule, OldDisks oldDisks) {
        return run(seed, rule, Setup.of(MEMBERS.size(), MEMBERS.size(), oldDisks));
    }

    static Outcome run(long seed, Rule rule, Setup setup) {
        var model = new RaftModel(seed, rule, setup);
        int steps = STEPS_PER_NODE * setup.members.size() * (setup.members.size() - 2);
        for (int step = 0; step < steps && model.safe && model.someDiskHoldsAllCommitted(); step++) {
            model.step();
        }
        return new Outcome(model.safe, model.restartsWithOneWitness, model.electionsDuringMoves);
    }

    private static SortedSet<NodeId> firstNodes(int count) {
        return IntStream.range(0, count).mapToObj(NodeId::new).collect(toCollection(TreeSet::new));
    }

    private void step() {
        ModelNode node = pick(nodes);
        ModelNode other = pick(nodes);
        // More nodes need more steps to get anywhere, so faults are that much rarer.
        int dice = random.nextInt(100);
        if (dice < 8 && random.nextInt(nodes.size() - 2) > 0) {
            return;
        }
        if (dice < 3) {
            cutOff = random.nextInt(4) == 0 ? Set.of() : Set.copyOf(List.of(node.id, other.id));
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
            if (node.isReady()) {
                append(node, node.voters());
            }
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
            // A leader may not hear of the crash. But of more than three voters, acknowledgements expire before a
            // restart ends.
            nodes.stream()
                    .filter(leader -> leader.voters().all().size() > 3)
                    .forEach(leader -> leader.matched.remove(node.id));
            if (mayBePutBack(node.id) && random.nextBoolean()) {
                putBack.add(node.id);
                node.restore(
                        random.nextInt(5) == 0 ? Disk.EMPTY : backups.get(age).get(node.id.number()));
                backups.subList(age + 1, backups.size()).clear();
            }
        }
    }

    /** Nobody can tell a sole voter what it has forgotten. */
    private boolean mayBePutBack(NodeId node) {
        return !committed.getLast().voters().current().equals(Set.of(node))
                && switch (setup.oldDisks) {
                    case NONE -> false;
                    case ONE_AT_A_TIME -> Set.of(node).containsAll(putBack);
                    case ANY_NUMBER -> true;
                };
    }

    private void survey(ModelNode node, ModelNode witness) {
        if (reaches(node, witness)) {
            node.reports.put(witness.id, witness.report());
            boolean alone =
                    Floor.newestVoterSet(node.report(), node.reports).all().equals(Set.of(node.id));
            if (!alone || node.reports.size() == nodes.size() - 1) {
                rule.floorOf(node.id, node.report(), node.reports).ifPresent(node::learn);
            }
            if (node.trusted && node.reports.size() == 1 && node.voters().includes(node.id)) {
                restartsWithOneWitness++;
            }
        }
    }

    private void stand(ModelNode candidate) {
        if (!candidate.voters().current().contains(candidate.id)) {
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
        VoterSet voters = candidate.voters();
        if (voters.hasMajorityIn(votes)
                || (voters.previous().equals(Set.of(candidate.id))
                        && voters.current().size() == 2)) {
            electionsDuringMoves += voters.previous().isEmpty() ? 0 : 1;
            safe &= startsWith(candidate.log, committed) || candidate.term < termOfCommit;
            candidate.leads = true;
            candidate.matched.clear();
            append(candidate, VoterSet.of(voters.current()));
        }
    }

    private void append(ModelNode leader, VoterSet voters) {
        leader.log.add(new Entry(leader.term, entries++, voters));
    }

    /** Begins a move that adds or drops {@code other}, and sometimes more. */
    private void changeVoters(ModelNode leader, ModelNode other) {
        VoterSet now = leader.voters();
        var next = new TreeSet<>(now.current());
        for (NodeId node : List.of(other.id, pick(nodes).id).subList(0, 1 + random.nextInt(4) / 3)) {
            if (!next.remove(node)) {
                next.add(node);
            }
        }
        int fewest = setup.oldDisks == OldDisks.NONE ? 1 : 2;
        if (isCommitted(leader, now)
                && now.previous().isEmpty()
                && next.size() >= fewest
                && setup.mayMove.test(now.current(), next)) {
            append(leader, new VoterSet(next, now.current()));
        }
    }

    /** Nodes that are no voters get entries too, as they do before a move. */
    private void replicate(ModelNode leader, ModelNode follower) {
        if (leader.id.equals(follower.id)) {
            commit(leader, leader.log.size());
        }
        if (!reaches(leader, follower) || follower.floor.isEmpty()) {
            return;
        }
        leader.meet(follower.term);
        if (leader.leads) {
            follower.meet(leader.term);
            int count = Math.max(1, leader.log.size() - random.nextInt(4) / 3);
            follower.accept(leader.log.subList(0, count));
            follower.committed = Math.max(follower.committed, Math.min(count, leader.committed));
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
        } else if (!leader.voters().includes(leader.id) && isCommitted(leader, leader.voters())) {
            leader.leads = false;
        }
    }

    private static boolean isCommitted(ModelNode leader, VoterSet voters) {
        return leader.isReady()
                && leader.log.subList(leader.committed - 1, leader.log.size()).stream()
                        .allMatch(entry -> entry.voters().equals(voters));
    }

    /** Otherwise the entry is lost whatever the rule, and the run says no more. */
    private boolean someDiskHoldsAllCommitted() {
        return nodes.stream().anyMatch(node -> startsWith(node.log, committed));
    }

    private boolean reaches(ModelNode from, ModelNode to) {
        return !from.id.equals(to.id) && to.running && cutOff.contains(from.id) == cutOff.contains(to.id);
    }

    private static boolean startsWith(List<Entry> log, List<Entry> start) {
        return log.size() >= start.size() && log.subList(0, start.size()).equals(start);
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
