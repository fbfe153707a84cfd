package dev.shunt.simulation.log;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import dev.shunt.codec.Codec;
import dev.shunt.ledger.ClusterState;
import dev.shunt.ledger.Entry;
import dev.shunt.ledger.Ledger;
import dev.shunt.ledger.Verdict;
import dev.shunt.log.LogApplier;
import dev.shunt.log.ReplicatedLog;
import dev.shunt.log.trust.VoterSet;
import dev.shunt.simulation.network.Network;
import dev.shunt.simulation.world.NodeProcess;
import dev.shunt.simulation.world.Observer;
import dev.shunt.simulation.world.Weather;
import dev.shunt.simulation.world.World;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The truth about the log: what is committed and who leads. An entry commits while its leader reaches a majority of
 * the voters. When the lead passes, any first part of the entries under way may be kept.
 */
public final class LogGroup {
    private static final Duration TICK = ofMillis(200);
    private static final Duration SLOWEST_FLUSH = ofMillis(12);
    private static final Duration SLOWEST_MOVE = ofMillis(100);
    private static final Duration SLOWEST_NEWS = ofSeconds(3);

    record Proposal(long term, byte[] bytes, Entry entry) {}

    private record Move(SortedSet<NodeId> next, Consumer<Boolean> answer) {}

    record Committed(Proposal proposal, byte[] verdict) {}

    private final World world;
    private final Network network;
    private final Supplier<Weather> weather;
    private final SortedMap<NodeId, SimulatedLog> members = new TreeMap<>();
    private final List<Committed> committed = new ArrayList<>();
    private final List<Proposal> underWay = new ArrayList<>();
    private final Ledger witness = new Ledger(new Bystander());
    private SortedSet<NodeId> voters;
    private Optional<SimulatedLog> leader = Optional.empty();
    private Optional<Move> move = Optional.empty();
    private long term;

    public LogGroup(World world, Network network, Supplier<Weather> weather, SortedSet<NodeId> voters) {
        this.world = world;
        this.network = network;
        this.weather = weather;
        this.voters = voters;
        world.after(TICK, this::tick);
    }

    public ReplicatedLog join(NodeProcess process, LogApplier applier) {
        var member = new SimulatedLog(world, this, process, applier);
        members.put(process.node(), member);
        return member;
    }

    /** A ledger that has applied all that is committed. */
    public Ledger witness() {
        return witness;
    }

    public Optional<NodeId> leader() {
        return leader.map(SimulatedLog::node);
    }

    public long term() {
        return term;
    }

    /** The next election is in a term as late as a vouch makes it. */
    public void skipTerms() {
        term += ReplicatedLog.FIRST_TERM_AFTER_A_VOUCH;
    }

    /** Holds an election now, which {@code favourite} wins if it can. */
    public void elect(NodeId favourite) {
        elect(favourite, world.upTo(world.chance(0.5) ? SLOWEST_NEWS : ofMillis(50)));
    }

    /** The old leader believes that it leads for {@code ignorance} longer. */
    public void elect(NodeId favourite, Duration ignorance) {
        leader.ifPresent(old -> old.lose(ignorance));
        leader = Optional.empty();
        if (move.isPresent()) {
            world.count("log: an election fell into a move of the voters");
            endMove(world.chance(0.5), false);
        }
        List<NodeId> candidates = voters.stream().filter(this::reachesMajority).toList();
        if (candidates.isEmpty()) {
            return;
        }
        underWay.subList(world.between(0, underWay.size()), underWay.size()).clear();
        term++;
        SimulatedLog winner = members.get(candidates.contains(favourite) ? favourite : world.pick(candidates));
        world.count("log: elected", winner.node(), term);
        leader = Optional.of(winner);
        List<Proposal> inherited = List.copyOf(underWay);
        underWay.clear();
        for (Proposal proposal : inherited) {
            world.count("log: committed by a successor");
            commit(proposal);
        }
        winner.win(term);
    }

    /** Appends an old decision now, as a coordinator would that had lost its lead and won it back. */
    public void replay(Entry entry) {
        leader.ifPresent(current -> propose(current, new Proposal(term, entry.encode(), entry)));
    }

    void propose(SimulatedLog author, Proposal proposal) {
        if (leads(author) && proposal.term == term) {
            underWay.add(proposal);
            world.after(world.upTo(SLOWEST_FLUSH), this::commitNext);
        }
    }

    /** The answer is true of a moment after the question, and may be stale by the time that it is heard. */
    void callRoll(SimulatedLog author, long inTerm, Consumer<Boolean> answer) {
        world.after(world.upTo(SLOWEST_FLUSH), () -> {
            boolean confirmed = leads(author) && inTerm == term && canCommit();
            world.after(world.upTo(confirmed ? SLOWEST_FLUSH : SLOWEST_NEWS), () -> answer.accept(confirmed));
        });
    }

    boolean leads(SimulatedLog member) {
        return leader.equals(Optional.of(member));
    }

    List<Committed> committed() {
        return committed;
    }

    Weather weather() {
        return weather.get();
    }

    public SortedSet<NodeId> voters() {
        return new TreeSet<>(voters);
    }

    SortedSet<NodeId> votersReachedBy(NodeId node) {
        var reached = voters();
        reached.removeIf(voter -> !network.connects(node, voter));
        return reached;
    }

    /** A move takes a while, and in bad weather an election often falls into it. */
    void changeVoters(SimulatedLog author, SortedSet<NodeId> next, Consumer<Boolean> answer) {
        world.check(
                !leads(author) || VoterSet.differByOne(voters, next), "the voters jumped from %s to %s", voters, next);
        if (!leads(author)
                || move.isPresent()
                || !reachesMajority(author.node())
                || !next.stream().allMatch(voter -> voters.contains(voter) || network.connects(author.node(), voter))) {
            answer.accept(false);
            return;
        }
        move = Optional.of(new Move(next, answer));
        long began = term;
        world.after(world.upTo(SLOWEST_MOVE), () -> {
            if (term != began || move.isEmpty()) {
                return;
            }
            if (!canCommit() || (weather().logFailure() > 0 && world.chance(0.4))) {
                elect(world.pick(List.copyOf(voters)));
                return;
            }
            endMove(true, true);
            if (!voters.contains(author.node())) {
                world.after(Duration.ZERO, () -> elect(voters.first()));
            }
        });
    }

    private void endMove(boolean made, boolean known) {
        Move ended = move.orElseThrow();
        move = Optional.empty();
        if (made) {
            world.count("log: voters moved", ended.next);
            voters = ended.next;
        }
        ended.answer.accept(known);
    }

    private void tick() {
        world.after(TICK, this::tick);
        if (!canCommit() && world.chance(0.25)) {
            elect(world.pick(List.copyOf(voters)));
        }
        while (canCommit() && !underWay.isEmpty()) {
            commitNext();
        }
        for (SimulatedLog member : members.values()) {
            if (world.chance(0.02) && voters.contains(member.node()) && hearsLeader(member)) {
                member.catchUp();
            }
        }
    }

    private void commitNext() {
        if (canCommit() && !underWay.isEmpty()) {
            commit(underWay.removeFirst());
        }
    }

    private void commit(Proposal proposal) {
        ClusterState before = witness.state();
        byte[] verdict = witness.apply(proposal.term, proposal.bytes);
        committed.add(new Committed(proposal, verdict));
        world.digest(Arrays.hashCode(proposal.bytes));
        var commit = new Observer.Commit(
                proposal.term,
                proposal.bytes,
                proposal.entry,
                Codec.decode(verdict, Verdict.class),
                before,
                witness.state(),
                witness.committed());
        world.tell(observer -> observer.committed(commit));
        // The others' ledgers matter only once they lead, so they are left to lag.
        for (SimulatedLog member : members.values()) {
            if (member.believesItLeads() && hearsLeader(member)) {
                member.catchUp();
            }
        }
    }

    private boolean hearsLeader(SimulatedLog member) {
        return leads(member)
                || leader.filter(current -> network.connects(current.node(), member.node()))
                        .isPresent();
    }

    private boolean canCommit() {
        return leader.filter(current -> current.isAlive() && reachesMajority(current.node()))
                .isPresent();
    }

    private boolean reachesMajority(NodeId node) {
        return 2 * votersReachedBy(node).size() > voters.size();
    }

    private static final class Bystander implements Ledger.Leadership {
        @Override
        public void elected(long term) {}

        @Override
        public void deposed() {}
    }
}
