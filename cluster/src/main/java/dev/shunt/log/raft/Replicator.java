package dev.shunt.log.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.shunt.log.disk.SnapshotFile;
import dev.shunt.log.trust.VoterSet;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Endpoint;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.Timestamp;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's thread for one follower. It sends one batch at a time, so batches grow with the load. Unlike Ratis's own
 * appenders it forgets what the follower had whenever a call fails, so one that returns with less simply catches up.
 */
final class Replicator extends LogAppenderBase {
    private static final Logger LOGGER = LoggerFactory.getLogger(Replicator.class);
    private static final int BATCH_BYTES = 4 << 20;
    /** Reading an entry takes a lock that appends want too, and no heartbeat leaves while a batch is gathered. */
    private static final int BATCH_ENTRIES = 500;

    private static final int PIECE_BYTES = 2 << 20;
    private static final long HEARTBEAT_MILLIS = 200;
    /** How long news of a commit waits for an entry to travel with. */
    private static final long COMMIT_NEWS_MILLIS = 10;

    private static final long RETRY_MILLIS = 50;
    private static final long RECENT_MILLIS = 2_000;

    private final Host host;
    /** Also the lock under which acknowledgements are counted and withdrawn. */
    private final RatisRpc rpc;

    private final NodeId node;
    private final Semaphore news = new Semaphore(0);

    /** Until the follower's log is known to match, requests carry no entries. */
    private boolean probing = true;

    private CompletableFuture<Void> keepAlive = CompletableFuture.completedFuture(null);
    private long commitSent = RaftLog.INVALID_LOG_INDEX;
    private volatile Timestamp lastCaughtUp = Timestamp.currentTime().addTimeMs(-RECENT_MILLIS);
    private volatile long oldestNeeded = Long.MAX_VALUE;
    private volatile long refusedInTerm;
    /** When the last request was sent that the follower answered on {@link #connection}. */
    private final AtomicLong confirmedNanos = new AtomicLong(System.nanoTime());

    private volatile long connection;

    Replicator(Host host, RatisRpc rpc, RaftServer.Division server, LeaderState leader, FollowerInfo follower) {
        super(server, leader, follower);
        this.host = host;
        this.rpc = rpc;
        node = RatisNames.node(follower.getId().toByteString());
    }

    NodeId node() {
        return node;
    }

    boolean answers() {
        return getFollower().getLastRpcResponseTime().elapsedTimeMs() < RECENT_MILLIS;
    }

    boolean isCaughtUp() {
        return lastCaughtUp.elapsedTimeMs() < RECENT_MILLIS;
    }

    /** The first entry that the log should keep for this follower. A follower that is away has no claim. */
    long oldestNeeded() {
        return oldestNeeded;
    }

    /** The follower's term when it last refused this leader, or 0. */
    long refusedInTerm() {
        return refusedInTerm;
    }

    boolean isForANewVoter() {
        return getLeaderState().isFollowerBootstrapping(getFollower());
    }

    /** For a node that is no voter, which Ratis therefore gives no new replicator. */
    void dismiss() {
        getLeaderState().restart(this);
    }

    @Override
    public void run() throws InterruptedException {
        // Ratis would otherwise not let a new voter count until it had been offered a snapshot.
        getFollower().setAttemptedToInstallSnapshot();
        try {
            forget();
            while (isRunning()) {
                try {
                    step();
                } catch (ExecutionException | NoSuchFileException e) {
                    LOG.debug("Cannot replicate to {}", node, e);
                    forget();
                    Thread.sleep(RETRY_MILLIS);
                }
            }
        } catch (IOException | RuntimeException e) {
            // Ratis closes things under a replicator that it has stopped.
            if (isRunning()) {
                host.fatal().accept(e);
            }
        }
    }

    private void forget() {
        withdrawAcknowledgements(getRaftLog().getNextIndex());
        probing = true;
        oldestNeeded = Long.MAX_VALUE;
        lastCaughtUp = Timestamp.currentTime().addTimeMs(-RECENT_MILLIS);
    }

    private void withdrawAcknowledgements(long next) {
        synchronized (rpc) {
            // This is the only way that Ratis offers to lower a follower's match index.
            getFollower().setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
            getFollower().setNextIndex(next);
        }
    }

    private long nextIndex() {
        synchronized (rpc) {
            return getFollower().getNextIndex();
        }
    }

    private void setNextIndex(long next) {
        synchronized (rpc) {
            getFollower().setNextIndex(next);
        }
    }

    /** If it comes too late to count, the next request carries no entries, and so is answered sooner. */
    private void acknowledge(long last) {
        boolean expires = RatisNames.voterSet(getServer().getRaftConf()).all().size() > 3;
        boolean moved;
        synchronized (rpc) {
            getFollower().setNextIndex(last + 1);
            if (expires) {
                for (Replicator other : rpc.replicators()) {
                    if (other.hasExpired() && other.getFollower().getMatchIndex() > RaftLog.INVALID_LOG_INDEX) {
                        other.withdrawAcknowledgements(other.nextIndex());
                    }
                }
            }
            probing = expires && hasExpired();
            moved = !probing && getFollower().updateMatchIndex(last);
        }
        if (moved) {
            getLeaderState().onFollowerSuccessAppendEntries(getFollower());
        }
    }

    private boolean hasExpired() {
        return System.nanoTime() - confirmedNanos.get() >= RaftSettings.ACKNOWLEDGEMENT_LIFETIME.toNanos();
    }

    private void confirm(long sentNanos) {
        confirmedNanos.updateAndGet(known -> sentNanos - known > 0 ? sentNanos : known);
    }

    private void step() throws IOException, InterruptedException, ExecutionException {
        long next = nextIndex();
        TermIndex previous = getPrevious(next);
        // An empty follower takes the snapshot though the log is whole, as it may have given up a ledger that it got
        // from the log.
        if (previous == null
                && (next > 0 || getRaftLog().getStartIndex() > 0 || snapshot().isPresent())) {
            sendSnapshot();
            return;
        }
        news.drainPermits();
        if (!probing && !hasAppendEntries()) {
            boolean knowsCommit = commitSent >= getRaftLog().getLastCommittedIndex();
            long wait = (knowsCommit ? HEARTBEAT_MILLIS : COMMIT_NEWS_MILLIS) - millisSinceHeartbeat();
            if (wait > 0) {
                var _ = news.tryAcquire(wait, MILLISECONDS);
                return;
            }
        }
        List<LogEntryProto> entries;
        try {
            entries = probing ? List.of() : batchFrom(next);
        } catch (IOException damage) {
            if (snapshot().filter(file -> file.last().index() >= next).isPresent()) {
                sendSnapshot();
            } else {
                awaitNewSnapshot(damage.toString());
            }
            return;
        }
        sendEntries(previous, next, entries);
    }

    /** The state in memory is sound, whatever has become of the files that it came from. */
    private void awaitNewSnapshot(String damage) throws InterruptedException {
        if (isRunning() && machine().snapshotAgain()) {
            LOGGER.warn("Writing a new snapshot for {}, as the log's files are damaged: {}", node, damage);
        }
        Thread.sleep(HEARTBEAT_MILLIS);
    }

    private Machine machine() {
        return (Machine) getServer().getStateMachine();
    }

    private List<LogEntryProto> batchFrom(long first) throws IOException {
        var batch = new ArrayList<LogEntryProto>();
        for (long bytes = 0; bytes < BATCH_BYTES && batch.size() < BATCH_ENTRIES; ) {
            LogEntryProto entry = getRaftLog().get(first + batch.size());
            if (entry == null) {
                break;
            }
            batch.add(entry);
            bytes += entry.getSerializedSize();
        }
        return batch;
    }

    private void sendEntries(TermIndex previous, long first, List<LogEntryProto> entries)
            throws IOException, InterruptedException, ExecutionException {
        long last = first + entries.size() - 1;
        long committed = getRaftLog().getLastCommittedIndex();
        commitSent = Math.min(committed, last);
        long broken = host.transport().brokenConnections(node);
        if (broken != connection) {
            withdrawAcknowledgements(first);
            connection = broken;
        }
        long sent = System.nanoTime();
        LogMessages.Appended answer = call(LogMessages.APPEND, request(previous, entries, commitSent));
        AppendEntriesReplyProto reply = AppendEntriesReplyProto.parseFrom(answer.reply());
        switch (reply.getResult()) {
            case SUCCESS -> {
                confirm(sent);
                oldestNeeded = last;
                if (answer.trusted() && last >= committed) {
                    lastCaughtUp = Timestamp.currentTime();
                }
                acknowledge(last);
            }
            case INCONSISTENCY -> {
                forget();
                // What the follower knows to be committed matches, even if it has purged it.
                setNextIndex(Math.max(reply.getNextIndex(), reply.getFollowerCommit() + 1));
            }
            case NOT_LEADER, UNRECOGNIZED -> {
                refusedInTerm = reply.getTerm();
                getLeaderState().onFollowerTerm(getFollower(), reply.getTerm());
                Thread.sleep(RETRY_MILLIS);
            }
        }
    }

    private Optional<SnapshotFile> snapshot() {
        return machine().snapshot();
    }

    private void sendSnapshot() throws IOException, InterruptedException, ExecutionException {
        SnapshotFile snapshot = snapshot().orElseThrow();
        oldestNeeded = snapshot.last().index();
        if (!Files.exists(snapshot.path())
                || SnapshotFile.verify(snapshot.path()).isEmpty()) {
            awaitNewSnapshot(snapshot.path().toString());
            return;
        }
        if (letsTheFollowerElectItself(snapshot) && machine().hasNewerVotersThan(snapshot)) {
            var _ = machine().snapshotAgain();
            Thread.sleep(HEARTBEAT_MILLIS);
            return;
        }
        try (InputStream input = Files.newInputStream(snapshot.path())) {
            boolean installed = false;
            for (long offset = 0; !installed; offset += PIECE_BYTES) {
                byte[] bytes = input.readNBytes(PIECE_BYTES);
                var piece = new LogMessages.SnapshotPiece(snapshot.last(), offset, bytes, bytes.length < PIECE_BYTES);
                installed = call(LogMessages.SNAPSHOT, piece);
            }
        }
        setNextIndex(snapshot.last().index() + 1);
    }

    /** A founder that got one from its time as the only voter would ask nobody, and its new term would depose this leader. */
    private boolean letsTheFollowerElectItself(SnapshotFile snapshot) {
        VoterSet then = RatisNames.voterSet(snapshot.voters());
        return then.current().equals(Set.of(node)) || then.previous().equals(Set.of(node));
    }

    /** A slow disk or a large message must look neither like a dead leader nor like a dead follower. */
    private <Q, R> R call(Endpoint<Q, R> endpoint, Q request) throws InterruptedException, ExecutionException {
        CompletableFuture<R> reply = host.transport().call(node, endpoint, request);
        while (true) {
            if (keepAlive.isDone() && millisSinceHeartbeat() >= HEARTBEAT_MILLIS) {
                byte[] empty = request(getRaftLog().getLastEntryTermIndex(), List.of(), RaftLog.INVALID_LOG_INDEX);
                long sent = System.nanoTime();
                keepAlive = host.transport()
                        .call(node, LogMessages.KEEP_ALIVE, empty)
                        .thenRun(() -> {
                            getFollower().updateLastRpcResponseTime();
                            if (host.transport().brokenConnections(node) == connection) {
                                confirm(sent);
                            }
                        });
            }
            try {
                R answer = reply.get(HEARTBEAT_MILLIS, MILLISECONDS);
                getFollower().updateLastRpcResponseTime();
                return answer;
            } catch (TimeoutException _) {
                // The transport ends the wait if the follower has gone.
            }
        }
    }

    private byte[] request(TermIndex previous, List<LogEntryProto> entries, long committed) {
        getFollower().updateLastRpcSendTime(true);
        AppendEntriesRequestProto request = getLeaderState()
                .newAppendEntriesRequestProto(getFollower(), entries, previous, CallId.getAndIncrement());
        // Ratis takes "no previous entry" to mean index 0, and would have the follower commit an unchecked entry.
        return request.toBuilder().setLeaderCommit(committed).build().toByteArray();
    }

    private long millisSinceHeartbeat() {
        return getFollower().getLastHeartbeatSendTime().elapsedTimeMs();
    }

    @Override
    public void notifyLogAppender() {
        news.release();
    }

    @Override
    public long getCallId() {
        return CallId.get();
    }

    @Override
    public Comparator<Long> getCallIdComparator() {
        return CallId.getComparator();
    }
}
