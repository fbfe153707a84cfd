package dev.shunt.log.raft;

import static java.util.stream.Collectors.toCollection;

import dev.shunt.log.DigestMark;
import dev.shunt.log.ReplicatedLog;
import dev.shunt.log.disk.CommitMark;
import dev.shunt.log.disk.LogDisk;
import dev.shunt.log.disk.SnapshotFile;
import dev.shunt.log.trust.Floor;
import dev.shunt.log.trust.LogPosition;
import dev.shunt.log.trust.LogReport;
import dev.shunt.log.trust.VoterSet;
import dev.shunt.topology.NodeId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.util.LifeCycle;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running Ratis server, spoken to in our terms. */
public final class RaftVoter implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RaftVoter.class);
    /** A follower that is catching up can hold the log back by this many snapshots. */
    private static final int MAX_SNAPSHOTS_BEHIND = 8;

    private static final int CHECKS_WITHOUT_MAJORITY = 10;
    private static final int CHECKS_OF_AN_IDLE_CANDIDATE = 50;
    private static final long STEP_DOWN_MILLIS = 5_000;
    private static final long HANDOVER_MILLIS = 3_000;

    private final Host host;
    private final NodeId self;
    private final ConfigurationGuard configurations = new ConfigurationGuard();
    private final ElectionTimeouts settings;
    private final VoteRequests voteRequests;
    private final EarlyElection earlyElection;
    private final RatisRpc rpc;
    private final Machine machine;
    private final RaftServer server;
    private final RaftServer.Division division;
    private final Appends appends;
    private final Deque<Long> earlierSnapshots = new ArrayDeque<>();
    private volatile boolean started;
    private int checksWithoutMajority;
    private int checksAsIdleCandidate;

    /**
     * The applier must hold the state of the disk's snapshot.
     *
     * @param firstVoters who votes for as long as the log is empty: none, or some that include this node
     */
    public RaftVoter(Host host, LogDisk.Contents contents, Floor floor, Collection<NodeId> firstVoters)
            throws IOException {
        this.host = host;
        self = host.transport().self();
        host.disk().prepare(contents, floor.term(), RatisNames.id(self).toString());
        contents.snapshot().ifPresent(file -> earlierSnapshots.add(file.last().index()));
        settings =
                new ElectionTimeouts(host.budget().toProperties(), host.disk().ratisFolder());
        voteRequests = new VoteRequests(host, this::extendElection);
        earlyElection = new EarlyElection(host.transport());
        rpc = new RatisRpc(host, configurations, voteRequests);
        machine = new Machine(host, contents.snapshot(), this::termLed, this::purgeBehind, this::markIfOnlyCopy);
        server = RaftServer.newBuilder()
                .setServerId(RatisNames.id(self))
                .setGroup(RaftGroup.valueOf(RatisNames.GROUP, RatisNames.peers(firstVoters)))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setProperties(settings)
                .setParameters(rpc.asParameters())
                .setStateMachine(machine)
                .build();
        division = server.getDivision(RatisNames.GROUP);
        appends = new Appends(division, host.budget());
    }

    public void start() throws IOException {
        server.start();
        started = true;
    }

    /** False once the voter is of no more use, and should be closed. */
    public boolean isAlive() {
        return division.getInfo().isAlive() && !machine.usurped();
    }

    /** Ratis closes a server that fails, but also one that finds that it is not a voter, or is losing it. */
    public boolean hasFailed() {
        return !division.getInfo().isAlive() && voterSet().current().contains(self);
    }

    /**
     * To be called ten times a second. Ratis's election ends for good, and leaves the server a candidate, if it cannot
     * write its persisted vote, as on a full disk. Only opening the voter again mends that.
     */
    public boolean hasStoppedStanding() {
        boolean idle = !rpc.hasCanvassed() && division.getInfo().isCandidate();
        checksAsIdleCandidate = idle ? checksAsIdleCandidate + 1 : 0;
        return checksAsIdleCandidate >= CHECKS_OF_AN_IDLE_CANDIDATE;
    }

    /** If not, it must be opened again, which reads them from its log. */
    public boolean knowsItsVoters() {
        return configurations.isSound();
    }

    public boolean leads() {
        return division.getInfo().isLeader();
    }

    /** What keeps the log from having a coordinator, as far as this voter knows. */
    public Optional<String> delay() {
        DivisionInfo info = division.getInfo();
        if (info.getLeaderId() == null) {
            return Optional.of("the voters %s have elected no leader, by term %d"
                    .formatted(voterSet().all(), term()));
        } else if (info.isLeader() && !info.isLeaderReady()) {
            return Optional.of("this node is elected, and of its log's %d entries %d are committed and %d applied"
                    .formatted(
                            division.getRaftLog().getNextIndex(),
                            division.getRaftLog().getLastCommittedIndex() + 1,
                            info.getLastAppliedIndex() + 1));
        }
        return Optional.empty();
    }

    /** Completes once a sole voter has a snapshot that holds the last checkpoint, and for any other at once. */
    public CompletableFuture<Void> snapshotIfSoleVoter() {
        return leadsAlone() ? machine.requireSnapshotOfCheckpoint() : CompletableFuture.completedFuture(null);
    }

    private boolean leadsAlone() {
        return voterSet().all().size() == 1 && termLed().isPresent();
    }

    public VoterSet voterSet() {
        return RatisNames.voterSet(division.getRaftConf());
    }

    /** Empty while the server is starting or after it has closed. */
    public Optional<LogReport> report(boolean intact) {
        if (!started || !isAlive()) {
            return Optional.empty();
        }
        LogPosition last = last();
        Optional<LogReport> report = DecidingVoters.of(division.getRaftConf(), division.getRaftLog())
                .map(voters -> new LogReport(
                        term(), last, voters, intact, host.trusted().getAsBoolean(), leads()));
        // A log that has just been closed looks empty.
        return isAlive() ? report : Optional.empty();
    }

    private LogPosition last() {
        return Optional.ofNullable(division.getRaftLog().getLastEntryTermIndex())
                .map(RatisNames::position)
                .or(() -> machine.snapshot().map(SnapshotFile::last))
                .orElse(LogPosition.EMPTY);
    }

    /** Whether this voter's log or snapshot has an entry that is known to be committed. */
    public boolean holds(LogPosition committed) {
        return division.getRaftLog().getLastCommittedIndex() >= committed.index()
                || division.getRaftLog().contains(RatisNames.termIndex(committed));
    }

    /** By the entry that a request follows on, if this voter took it to be the current leader's and refused it. */
    public boolean hasCommittedAnotherHistory(byte[] append, LogMessages.Appended answer) throws IOException {
        if (AppendEntriesReplyProto.parseFrom(answer.reply()).getResult()
                != AppendEntriesReplyProto.AppendResult.INCONSISTENCY) {
            return false;
        }
        AppendEntriesRequestProto request = AppendEntriesRequestProto.parseFrom(append);
        return request.hasPreviousLog()
                && hasCommittedAnotherHistory(RatisNames.position(TermIndex.valueOf(request.getPreviousLog())));
    }

    /** Terms never fall along one log, so an entry from after a vouch cannot come before one of an earlier term. */
    public boolean hasCommittedAnotherHistory(LogPosition leaders) {
        long committed = division.getRaftLog().getLastCommittedIndex();
        return leaders.term() >= ReplicatedLog.FIRST_TERM_AFTER_A_VOUCH
                && leaders.index() <= committed
                && Optional.ofNullable(division.getRaftLog().getTermIndex(committed))
                        .map(RatisNames::position)
                        .or(() -> machine.snapshot().map(SnapshotFile::last))
                        .filter(own -> own.index() >= leaders.index() && own.term() < leaders.term())
                        .isPresent();
    }

    public CompletableFuture<byte[]> append(byte[] entry) {
        OptionalLong term = termLed();
        return term.isPresent() ? appends.submit(term.getAsLong(), entry) : notLeading();
    }

    /** On the leader, has every voter take a digest of its ledger, if anything has been applied since the last, or the last was disputed. */
    public void markForDigest(boolean disputed) {
        if (disputed || machine.hasUnmarkedEntries()) {
            var _ = append(DigestMark.entry());
        }
    }

    public Optional<LogMessages.Digest> digest() {
        return machine.digest();
    }

    /**
     * Whichever of two voters is wrong must then copy the other's ledger, as the log would lead it astray again. So it hears of
     * the difference only once there is a snapshot to send it.
     */
    public LogMessages.Digest digestFor(LogMessages.Digest theirs) throws IOException {
        LogMessages.Digest own = digest().orElseThrow(() -> new IOException(self + " has taken no digest yet"));
        if (own.contradicts(theirs) && !machine.trySnapshotSince(own.at().index())) {
            throw new IOException(self + " is writing a snapshot");
        }
        return own;
    }

    public long term() {
        return division.getInfo().getCurrentTerm();
    }

    public CompletableFuture<Void> confirmLead(long term) {
        // In this order, so that the voter set is that of this leader's own log.
        VoterSet voterSet = voterSet();
        return termLed().equals(OptionalLong.of(term)) ? RollCall.hold(host.transport(), voterSet, term) : notLeading();
    }

    /** Ratis's joint consensus does not outlast an election, so the old and the new majorities must meet by themselves. */
    public CompletableFuture<Void> changeVoters(SortedSet<NodeId> voters) {
        if (termLed().isEmpty()) {
            return notLeading();
        }
        SortedSet<NodeId> now = voterSet().current();
        if (!VoterSet.differByOne(now, voters)) {
            return Appends.refusal("Voters change one at a time, and so not from %s to %s".formatted(now, voters));
        }
        dismissFormerVoters();
        var request = new SetConfigurationRequest(
                ClientId.randomId(),
                server.getId(),
                RatisNames.GROUP,
                CallId.getAndIncrement(),
                SetConfigurationRequest.Arguments.newBuilder()
                        .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
                        .setServersInCurrentConf(RatisNames.peers(now))
                        .setListenersInCurrentConf(List.of())
                        .setServersInNewConf(RatisNames.peers(voters))
                        .build());
        try {
            return server.setConfigurationAsync(request).thenAccept(Appends::requireSuccess);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    public CompletableFuture<Void> handOver(NodeId successor) {
        var request = new TransferLeadershipRequest(
                ClientId.randomId(),
                server.getId(),
                RatisNames.GROUP,
                CallId.getAndIncrement(),
                RatisNames.id(successor),
                HANDOVER_MILLIS);
        try {
            return server.transferLeadershipAsync(request).thenAccept(Appends::requireSuccess);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    public byte[] stand(byte[] request) throws IOException {
        extendElection();
        return server.startLeaderElection(StartLeaderElectionRequestProto.parseFrom(request))
                .toByteArray();
    }

    /** To be called ten times a second. Ratis stands at once only at its leader's request, so this makes one in the name of the dead. */
    public void standIfTheLeaderHasEnded() throws IOException {
        Optional<EarlyElection.Following> ended = following()
                .filter(own -> host.trusted().getAsBoolean() && own.voters().isFirmlyHeldBy(self))
                .filter(earlyElection::shouldStand);
        if (ended.isPresent()) {
            LOG.info(
                    "Standing at once, as most voters find that {} is not running",
                    ended.get().leader());
            var _ = stand(StartLeaderElectionRequestProto.newBuilder()
                    .setServerRequest(RatisNames.request(ended.get().leader(), self))
                    .setLeaderLastEntry(RatisNames.termIndex(ended.get().last()).toProto())
                    .build()
                    .toByteArray());
        }
    }

    private Optional<EarlyElection.Following> following() {
        DivisionInfo info = division.getInfo();
        return Optional.ofNullable(info.getLeaderId())
                .filter(_ -> info.isFollower() && votes())
                .map(leader -> new EarlyElection.Following(
                        RatisNames.node(leader.toByteString()), term(), last(), voterSet()));
    }

    public SortedSet<NodeId> votersCaughtUp() {
        SortedSet<NodeId> caughtUp = termLed().isPresent() ? selfAnd(Replicator::isCaughtUp) : new TreeSet<>();
        caughtUp.retainAll(voterSet().current());
        return caughtUp;
    }

    /** Ratis does not vote until its own log or a leader has told it that it is a voter. */
    public boolean votes() {
        return division.getInfo().getLifeCycleState() != LifeCycle.State.STARTING;
    }

    /** A voter that is being added neither votes nor stands until it has had a heartbeat, so this gives it an empty one. */
    public void takePart() throws IOException {
        server.appendEntries(AppendEntriesRequestProto.newBuilder()
                .setServerRequest(RatisNames.request(voterSet().previous().first(), self))
                .setLeaderTerm(term())
                .setLeaderCommit(RaftLog.INVALID_LOG_INDEX)
                .build());
    }

    /** The answer to a pre-vote that would spoil this voter's own election. Does not block. */
    public Optional<byte[]> objectionTo(Candidacy rival) {
        return rival.isTrial() && voteRequests.isCounting() ? Optional.of(rival.objection()) : Optional.empty();
    }

    public byte[] vote(Candidacy candidacy) throws IOException {
        if (following().filter(own -> earlyElection.supports(candidacy, own)).isPresent()) {
            return candidacy.answer(true, candidacy.term());
        }
        RequestVoteReplyProto reply = server.requestVote(candidacy.request());
        if (!candidacy.isTrial()) {
            if (reply.getServerReply().getSuccess()) {
                voteRequests.votedFor(candidacy);
            }
            host.disk().syncNames();
        }
        return reply.toByteArray();
    }

    /** Returns once all that the reply acknowledges has been flushed. */
    public LogMessages.Appended follow(byte[] bytes) throws IOException {
        AppendEntriesRequestProto request = AppendEntriesRequestProto.parseFrom(bytes);
        AppendEntriesReplyProto reply =
                configurations.around(division, request.getEntriesList(), () -> server.appendEntries(request));
        // A leader that has just been deposed may still be writing entries that its successor has too.
        while (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS
                && request.hasPreviousLog()
                && division.getRaftLog().getFlushIndex()
                        < request.getPreviousLog().getIndex()) {
            if (!isAlive()) {
                throw new IOException("The log has closed");
            }
            LockSupport.parkNanos(1_000_000);
        }
        return new LogMessages.Appended(reply.toByteArray(), host.trusted().getAsBoolean());
    }

    public void keepAlive(byte[] bytes) throws IOException {
        if (started) {
            server.appendEntries(AppendEntriesRequestProto.parseFrom(bytes));
        }
    }

    /**
     * To be called ten times a second. Ratis looks for a lost majority only while the leader has nothing else to do,
     * which under load is never.
     */
    public void checkLeadership() throws IOException {
        machine.flushedUpTo(division.getRaftLog().getFlushIndex());
        machine.committedUpTo(division.getRaftLog().getLastCommittedIndex());
        if (leadsAlone()) {
            var _ = machine.snapshotAfterACheckpoint();
        }
        machine.shortenReplay();
        if (division.getInfo().getLeaderId() != null) {
            voteRequests.leaderIsKnown();
        }
        boolean lost = leads() && !voterSet().hasMajorityIn(selfAnd(Replicator::answers));
        checksWithoutMajority = lost ? checksWithoutMajority + 1 : 0;
        if (checksWithoutMajority == CHECKS_WITHOUT_MAJORITY) {
            checksWithoutMajority = 0;
            LOG.warn(
                    "Giving up the lead of the log, as most of {} do not answer",
                    voterSet().all());
            var _ = server.transferLeadershipAsync(new TransferLeadershipRequest(
                    ClientId.randomId(),
                    server.getId(),
                    RatisNames.GROUP,
                    CallId.getAndIncrement(),
                    null,
                    STEP_DOWN_MILLIS));
        }
        if (termLed().isPresent()) {
            dismissFormerVoters();
            yieldToALaterTerm();
        }
        machine.announceLeadership();
    }

    @Override
    public void close() throws IOException {
        server.close();
        // That returns at once if Ratis is closing the server by itself, and so still has the files.
        while (division.getInfo().getLifeCycleState() == LifeCycle.State.CLOSING) {
            LockSupport.parkNanos(1_000_000);
        }
        host.disk().flushes().endedUpTo(division.getRaftLog().getFlushIndex());
        appends.close();
        machine.close();
        machine.announceLeadership();
    }

    public static <T> CompletableFuture<T> notLeading() {
        return Appends.refusal("This node does not lead the log");
    }

    private void extendElection() {
        settings.extendElectionOf(division);
    }

    private OptionalLong termLed() {
        DivisionInfo info = division.getInfo();
        long term = info.getCurrentTerm();
        boolean leads = info.isLeaderReady() && isAlive() && info.getCurrentTerm() == term;
        return leads ? OptionalLong.of(term) : OptionalLong.empty();
    }

    /**
     * Nobody could tell a sole voter that the end of its log is gone. While a move from one voter is not committed, the
     * second may still lack what the first committed alone.
     */
    private void markIfOnlyCopy(long index) {
        CommitMark mark = host.disk().committed();
        VoterSet voters = voterSet();
        if (!mark.covers(index)
                && (voters.current().size() == 1 || voters.previous().size() == 1)) {
            try {
                mark.raiseTo(division.getRaftLog().getLastCommittedIndex());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** A leader that was elected during a move goes on sending to the voter that it removed, and could never add it again. */
    private void dismissFormerVoters() {
        for (Replicator replicator : rpc.replicators()) {
            // In this order, as a new voter is named before it counts as caught up.
            if (!replicator.isForANewVoter() && !voterSet().includes(replicator.node())) {
                replicator.dismiss();
            }
        }
    }

    /** Ratis ignores the term of a node that is not a voter yet, and that node ignores a leader of an earlier term. */
    private void yieldToALaterTerm() throws IOException {
        long latest = rpc.replicators().stream()
                .mapToLong(Replicator::refusedInTerm)
                .max()
                .orElse(0);
        if (latest > term()) {
            LOG.info("Giving up the lead of the log, as a node that is to vote is in the later term {}", latest);
            var _ = vote(Candidacy.hopeless(self, latest));
        }
    }

    private SortedSet<NodeId> selfAnd(Predicate<Replicator> test) {
        SortedSet<NodeId> nodes =
                rpc.replicators().stream().filter(test).map(Replicator::node).collect(toCollection(TreeSet::new));
        nodes.add(self);
        return nodes;
    }

    /** Keeps the log back to the snapshot before this one, and further for a follower that is catching up. */
    private void purgeBehind(long snapshotIndex) {
        if (!earlierSnapshots.isEmpty() && isAlive()) {
            long needed = rpc.replicators().stream()
                    .mapToLong(Replicator::oldestNeeded)
                    .min()
                    .orElse(Long.MAX_VALUE);
            long kept = Math.clamp(needed, earlierSnapshots.getFirst(), earlierSnapshots.getLast());
            var _ = division.getRaftLog().purge(kept - 1);
        }
        earlierSnapshots.add(snapshotIndex);
        if (earlierSnapshots.size() > MAX_SNAPSHOTS_BEHIND) {
            earlierSnapshots.removeFirst();
        }
    }
}
