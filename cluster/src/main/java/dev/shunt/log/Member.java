package dev.shunt.log;

import dev.shunt.log.disk.LogDisk;
import dev.shunt.log.disk.SnapshotFile;
import dev.shunt.log.raft.Candidacy;
import dev.shunt.log.raft.Host;
import dev.shunt.log.raft.LogMessages;
import dev.shunt.log.raft.RaftSettings;
import dev.shunt.log.raft.RaftVoter;
import dev.shunt.log.raft.RatisNames;
import dev.shunt.log.trust.Floor;
import dev.shunt.log.trust.LogPosition;
import dev.shunt.log.trust.LogReport;
import dev.shunt.log.trust.VoterSet;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Transport;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens and closes this node's voter. A node that starts goes through three stages:
 *
 * <ol>
 *   <li>It only tells others what its disk holds, and asks them, until it knows its {@link Floor}.
 *   <li>If it is a voter, Ratis runs. It follows a leader, but votes only for a log that reaches the floor.
 *   <li>Once its own log reaches the floor it is trusted, and may stand.
 * </ol>
 *
 * One thread calls everything but {@link #voter}, {@link #voters}, {@link #setMembers} and {@link #report}. That also keeps a vote from falling
 * between Ratis's check of an append and its writing of it.
 */
final class Member {
    static final int TICK_MILLIS = 100;
    private static final Logger LOG = LoggerFactory.getLogger(Member.class);
    private static final int TICKS_BETWEEN_IDLE_SURVEYS = 10;
    private static final int TICKS_OF_LISTENING = 20;
    private static final int TICKS_OF_NEGLECT = 30;
    private static final int TICKS_BETWEEN_COMPLAINTS = 300;
    private static final int TICKS_UNTIL_A_DELAY_IS_LOGGED = 50;

    private final NodeId self;
    private final Host host;
    private final LogDisk disk;
    private final Survey survey;
    private final LedgerAudit audit;
    private final SortedSet<NodeId> firstVoters;

    private volatile Optional<RaftVoter> voter = Optional.empty();
    /** Present exactly while no voter is open. */
    private volatile Optional<LogDisk.Contents> resting = Optional.empty();

    private volatile VoterSet voterSet = VoterSet.UNKNOWN;
    private volatile Set<NodeId> members;
    private volatile boolean intact;
    private volatile boolean trusted;
    private Optional<Floor> floor = Optional.empty();
    private Optional<byte[]> initialState = Optional.empty();
    private long ticks;
    private long ticksOfDelay;
    private long tickOfLeaderCall = -TICKS_OF_NEGLECT;

    Member(
            Transport transport,
            LogDisk disk,
            LogApplier applier,
            RaftSettings budget,
            Survey survey,
            SortedSet<NodeId> firstVoters,
            Consumer<Throwable> fatal) {
        this.disk = disk;
        this.survey = survey;
        this.firstVoters = firstVoters;
        members = firstVoters;
        self = transport.self();
        audit = new LedgerAudit(transport);
        host = new Host(transport, disk, applier, budget, () -> trusted, fatal);
    }

    Optional<RaftVoter> voter() {
        return voter;
    }

    SortedSet<NodeId> voters() {
        VoterSet known = voter.filter(RaftVoter::leads).map(RaftVoter::voterSet).orElse(voterSet);
        return known.isKnown() ? known.current() : firstVoters;
    }

    void setMembers(Set<NodeId> nodes) {
        members = nodes;
    }

    LedgerAudit audit() {
        return audit;
    }

    /** Empty while the voter is being opened or closed. */
    Optional<LogReport> report() {
        return voter.flatMap(open -> open.report(intact)).or(() -> resting.map(this::reportOf));
    }

    void start(boolean founded) throws IOException {
        boolean founder = founded && firstVoters.contains(self);
        if (founder) {
            disk.formatIfUnused();
        }
        rest();
        if (founder && resting.orElseThrow().term() == 0) {
            floor = Optional.of(Floor.NONE);
        }
    }

    void tick() throws IOException {
        if (voter.isPresent()) {
            supervise(voter.get());
        }
        boolean voting = voters().contains(self) || voterSet.includes(self) || calledByLeader();
        boolean content =
                trusted && (calledByLeader() || voter.filter(RaftVoter::leads).isPresent());
        if (!content && ((voting && !trusted) || ticks % TICKS_BETWEEN_IDLE_SURVEYS == 0)) {
            survey.refresh(voterSet.all());
        }
        review();
        logDelay();
        if (++ticks % TICKS_BETWEEN_COMPLAINTS == 0 && voting && floor.isEmpty()) {
            LOG.warn(
                    "This node cannot tell whether its log is complete until more of the nodes {} answer with an intact"
                            + " one. Its own is {}; it has heard from {}. See shunt status",
                    voters().size() <= 2 ? survey.expected() : voters(),
                    intact ? "intact" : "empty or damaged",
                    survey.reports().keySet());
        }
    }

    private void logDelay() {
        Optional<String> delay = voter.flatMap(RaftVoter::delay);
        ticksOfDelay = delay.isPresent() ? ticksOfDelay + 1 : 0;
        if (ticksOfDelay % TICKS_BETWEEN_COMPLAINTS == TICKS_UNTIL_A_DELAY_IS_LOGGED) {
            LOG.warn("Nobody coordinates yet: {}", delay.orElseThrow());
        }
    }

    /** Acts on what is known now. */
    void review() throws IOException {
        Optional<LogReport> own = report();
        if (own.isEmpty()) {
            return;
        }
        voterSet = Floor.newestVoterSet(own.get(), survey.reports());
        if (!trusted && (voterSet.all().equals(Set.of(self)) ? isSurelySoleVoter() : survey.hasTried(voterSet.all()))) {
            learnFloor(own.get(), survey.reports());
            // Any witnesses that suffice give a true floor, and a dead one may have had an entry that no other has.
            Map<NodeId, LogReport> living = survey.reportsOfTheLiving();
            if (Floor.newestVoterSet(own.get(), living).all().size() > 1) {
                learnFloor(own.get(), living);
            }
        }
        boolean wanted = voterSet.includes(self) || calledByLeader();
        if (floor.isPresent() && (wanted || voter.isPresent())) {
            if (own.get().last().reaches(floor.get().position())) {
                trusted = true;
            }
            if (voter.isEmpty()) {
                // Ratis would only wait for a leader, and meanwhile refuse to vote.
                if (calledByLeader() || (own.get().voterSet().isFirmlyHeldBy(self) && !remembersOnlyAPair(own.get()))) {
                    open();
                } else if (isNewAndAloneCanWin(own.get())) {
                    open();
                    voter.orElseThrow().takePart();
                }
            } else if (!voter.get().votes() && !calledByLeader()) {
                rest();
            } else if (!wanted && !own.get().leads() && survey.foundLeader()) {
                LOG.info("This node no longer is a voter in the log");
                rest();
            }
            // Before the first election an empty disk lacks nothing, but it has no log to mark until a leader calls.
            if (trusted && !intact && (voter.isPresent() || own.get().term() > 0)) {
                disk.markIntact();
                intact = true;
            }
        }
    }

    Void vouch(Floor given) throws IOException {

        if (!trusted) {
            LOG.warn(
                    "An operator has vouched that no entry after {} and no vote after term {} counts",
                    given.position(),
                    given.term());
            // A floor that it had already would keep the term from rising.
            rest();
            if (resting.orElseThrow().term() < given.term()) {
                disk.castVote(given.term(), RatisNames.id(self).toString());
                rest();
            }
            lowerFloorTo(given);
            review();
        }
        return null;
    }

    /** Refuses a candidate whose log might lack something that this voter has forgotten. */
    byte[] vote(Candidacy candidacy) throws IOException {
        review();
        if (isRefusedForBeingNew(candidacy) && !candidacy.isTrial()) {
            rest();
        }
        Floor bound = floor.orElseThrow(() -> new IOException(self + " does not yet know what it has forgotten"));
        if (!trusted && !candidacy.last().reaches(bound.position())) {
            throw new IOException("%s votes only for a log that reaches %s".formatted(self, bound.position()));
        }
        if (isRefusedForBeingNew(candidacy) && candidacy.isTrial()) {
            long term = requireVoter().term();
            return candidacy.answer(candidacy.term() >= term, term);
        }
        return resting.isPresent()
                ? voteAtRest(candidacy, resting.get(), bound)
                : requireVoter().vote(candidacy);
    }

    /** Ratis votes only for a node that its own log names, but a voter that it has missed may be the only one that can win. */
    private boolean isRefusedForBeingNew(Candidacy candidacy) {
        return !calledByLeader()
                && voter.filter(open -> !open.voterSet().current().contains(candidacy.node()))
                        .flatMap(open -> open.report(intact))
                        .filter(own -> !own.leads() && !own.last().reaches(candidacy.last()))
                        .isPresent();
    }

    /** Raft's rules, without Ratis: a leader that logged this node's new voter and then died needs this vote. */
    private byte[] voteAtRest(Candidacy candidacy, LogDisk.Contents own, Floor bound) throws IOException {
        long spent = Math.max(own.term(), bound.term());
        long sought = candidacy.isTrial() ? candidacy.term() + 1 : candidacy.term();
        boolean granted = sought > spent && candidacy.last().reaches(own.last());
        if (!granted || candidacy.isTrial()) {
            return candidacy.answer(granted, spent);
        }
        disk.castVote(sought, candidacy.candidate());
        resting = Optional.of(new LogDisk.Contents(sought, own.last(), own.voters(), own.snapshot(), own.intact()));
        return candidacy.answer(true, sought);
    }

    LogMessages.Digest digestFor(LogMessages.Digest theirs) throws IOException {
        return requireVoter().digestFor(theirs);
    }

    byte[] stand(byte[] request) throws IOException {
        if (!trusted) {
            throw new IOException(self + " may not stand before it has caught up");
        }
        return requireVoter().stand(request);
    }

    LogMessages.Appended follow(byte[] request) throws IOException {
        RaftVoter open = voterForLeader();
        LogMessages.Appended answer = open.follow(request);
        if (open.hasCommittedAnotherHistory(request, answer)) {
            giveUpHistory();
        } else if (!open.knowsItsVoters()) {
            rest();
        }
        return answer;
    }

    /** As Raft says, a snapshot replaces the whole log unless that has the snapshot's last entry. */
    boolean receive(LogMessages.SnapshotPiece piece) throws IOException {
        if (voterForLeader().hasCommittedAnotherHistory(piece.last())) {
            giveUpHistory();
        } else if (voterForLeader().holds(piece.last())) {
            return true;
        }
        disk.snapshots().receive(piece.offset(), piece.bytes());
        if (piece.ends()) {
            SnapshotFile received = disk.snapshots().received();
            LOG.info(
                    "Catching up from the leader's snapshot at entry {}",
                    received.last().index());
            orDie(() -> {
                close();
                disk.replaceLogWith(received);
                rest();
            });
            open();
        }
        return piece.ends();
    }

    void close() throws IOException {
        if (voter.isPresent()) {
            voter.get().close();
            voter = Optional.empty();
        }
    }

    /** Ratis cannot take back what it has committed, and would refuse this leader for ever. */
    private void giveUpHistory() throws IOException {
        LOG.warn("This node's log has committed entries that a vouch gave up, so it starts again with an empty one");
        giveUpLog();
        throw new IOException(self + " has given up its log");
    }

    /** The files are kept aside, and the node then catches up as one with an empty disk does. */
    private void giveUpLog() throws IOException {
        orDie(() -> {
            close();
            disk.condemn();
            rest();
        });
    }

    /** Ratis votes only for a node that its own log names, and the third may be the only one that can win. */
    private boolean remembersOnlyAPair(LogReport own) {
        return !trusted && own.voterSet().isPair() && !voterSet.equals(own.voterSet());
    }

    private void learnFloor(LogReport own, Map<NodeId, LogReport> reports) {
        if (survey.areConclusive(reports, Floor.newestVoterSet(own, reports).all())) {
            Floor.of(self, own, reports, members).ifPresent(this::lowerFloorTo);
        }
    }

    /** A leader sends the entry that adds a voter before it has flushed it, so only that voter may have it after a crash. */
    private boolean isNewAndAloneCanWin(LogReport own) {
        return trusted
                && own.voterSet().current().contains(self)
                && !own.voterSet().isFirmlyHeldBy(self)
                && !survey.foundLeader()
                && survey.reportsOfTheLiving().entrySet().stream()
                        .noneMatch(other -> own.voterSet().isFirmlyHeldBy(other.getKey())
                                && other.getValue().last().reaches(own.last()));
    }

    private void lowerFloorTo(Floor next) {
        floor = Optional.of(floor.orElse(next).lowerOf(next));
    }

    /** Its disk may be from before the voters were moved, so it listens for other nodes, and asks all that it knows of. */
    private boolean isSurelySoleVoter() {
        return ticks >= TICKS_OF_LISTENING && survey.hasHeardEnoughToStandAlone();
    }

    private void supervise(RaftVoter open) throws IOException {
        if (open.hasFailed()) {
            throw new IOException("Ratis has closed the log");
        } else if (open.isAlive() && open.knowsItsVoters() && !open.hasStoppedStanding()) {
            open.checkLeadership();
            open.standIfTheLeaderHasEnded();
            if (audit.isOutvoted(open)) {
                giveUpLog();
            }
        } else {
            rest();
        }
    }

    private void rest() throws IOException {
        close();
        LogDisk.Contents contents = disk.repair();
        if (intact && !contents.intact()) {
            trusted = false;
            floor = Optional.empty();
            survey.forget();
        }
        intact = contents.intact();
        resting = Optional.of(contents);
    }

    private void open() throws IOException {
        LogDisk.Contents contents = resting.orElseThrow();
        orDie(() -> {
            restore(contents.snapshot());
            boolean founder = contents.intact() && firstVoters.contains(self);
            var opened = new RaftVoter(host, contents, floor.orElseThrow(), founder ? firstVoters : Set.of());
            resting = Optional.empty();
            voter = Optional.of(opened);
            opened.start();
        });
    }

    /** A failure while answering a request normally goes to the caller, but these would leave the voter half open. */
    private void orDie(Work work) throws IOException {
        try {
            work.run();
        } catch (IOException | RuntimeException e) {
            host.fatal().accept(e);
            throw e;
        }
    }

    /** Ratis applies the log from the snapshot on, or from its very start, each time that it is opened. */
    private void restore(Optional<SnapshotFile> snapshot) throws IOException {
        if (initialState.isEmpty()) {
            var bytes = new ByteArrayOutputStream();
            host.applier().snapshot().writeTo(bytes);
            initialState = Optional.of(bytes.toByteArray());
        } else if (snapshot.isEmpty()) {
            host.applier().restore(new ByteArrayInputStream(initialState.get()));
        }
        if (snapshot.isPresent()) {
            try (InputStream state = snapshot.get().openState()) {
                host.applier().restore(state);
            }
        }
    }

    private LogReport reportOf(LogDisk.Contents contents) {
        boolean justFormatted = contents.intact() && contents.last().equals(LogPosition.EMPTY);
        VoterSet known = contents.voters()
                .map(RatisNames::voterSet)
                .orElse(justFormatted ? VoterSet.of(firstVoters) : VoterSet.UNKNOWN);
        return new LogReport(contents.term(), contents.last(), known, contents.intact(), false, false);
    }

    private boolean calledByLeader() {
        return ticks - tickOfLeaderCall < TICKS_OF_NEGLECT;
    }

    private RaftVoter voterForLeader() throws IOException {
        tickOfLeaderCall = ticks;
        if (voter.isEmpty()) {
            review();
        }
        return requireVoter();
    }

    private RaftVoter requireVoter() throws IOException {
        return voter.filter(RaftVoter::isAlive).orElseThrow(() -> new IOException(self + " is not a voter yet"));
    }
}
