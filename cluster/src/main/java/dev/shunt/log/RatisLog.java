package dev.shunt.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.shunt.log.disk.LogDisk;
import dev.shunt.log.raft.Candidacy;
import dev.shunt.log.raft.LogMessages;
import dev.shunt.log.raft.RaftSettings;
import dev.shunt.log.raft.RaftVoter;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.Peer;
import dev.shunt.transport.Endpoint;
import dev.shunt.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The log on Apache Ratis, whose messages travel over the transport. A node that is not a voter runs no Ratis server, and
 * opens one when a leader calls on it. If the log cannot be written or applied, the process halts.
 *
 * <p>A voter that restarts takes no part until it has heard from enough others, which with three voters is both of them:
 * it cannot know that its disk is not an old copy. So the coordinator soon takes a dead voter's vote away; see {@link dev.shunt.log.trust.Floor}.
 */
public final class RatisLog implements ReplicatedLog, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RatisLog.class);
    private static final int EXIT_STATUS = 70;

    private final Transport transport;
    private final Member member;
    private final Survey survey;
    private final Set<NodeId> named;
    private final Set<NodeId> peers = ConcurrentHashMap.newKeySet();
    private final Set<NodeId> expected = ConcurrentHashMap.newKeySet();
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("log").daemon().factory());
    /** For what must be answered even while the main thread waits for the disk. */
    private final ExecutorService sideThread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("log-side").daemon().factory());

    private volatile Consumer<Throwable> onFatal = RatisLog::halt;
    private volatile boolean closed;

    /**
     * @param peers those on the command line, which an old copy of the disk cannot make this node forget
     * @param firstVoters the voters at the cluster's first start, the same ever after
     */
    public RatisLog(
            Path folder,
            Transport transport,
            List<Peer> peers,
            SortedSet<NodeId> firstVoters,
            LogApplier applier,
            long memoryBudgetBytes) {
        this.transport = transport;
        named = peers.stream().map(Peer::id).collect(Collectors.toUnmodifiableSet());
        named.forEach(this::expect);
        survey = new Survey(transport, this.peers, expected, this::executeAndReview);
        member = new Member(
                transport,
                new LogDisk(folder),
                applier,
                new RaftSettings(memoryBudgetBytes),
                survey,
                Collections.unmodifiableSortedSet(new TreeSet<>(firstVoters)),
                this::fail);
    }

    /**
     * Returns at once. The applier hears when this node is elected.
     *
     * @param founded true only if this process has just founded the cluster, so that its node has never voted
     */
    public void start(boolean founded) {
        thread.execute(() -> orFail(() -> member.start(founded)));
        var _ = thread.scheduleWithFixedDelay(() -> orFail(member::tick), 0, Member.TICK_MILLIS, MILLISECONDS);
        transport.serve(LogMessages.VOTE, (from, request) -> {
            expect(from);
            return on(Runnable::run, () -> Candidacy.parse(request)).thenCompose(this::vote);
        });
        serve(LogMessages.VOUCH, thread, member::vouch);
        serve(LogMessages.STAND, thread, member::stand);
        serve(LogMessages.APPEND, thread, member::follow);
        serve(LogMessages.DIGEST, thread, member::digestFor);
        serve(LogMessages.SNAPSHOT, thread, member::receive);
        serve(
                LogMessages.TERM,
                Runnable::run,
                _ -> member.voter().filter(RaftVoter::isAlive).orElseThrow().term());
        serve(LogMessages.KEEP_ALIVE, sideThread, this::keepAlive);
        serve(LogMessages.REPORT, sideThread, _ -> member.report().orElseThrow());
    }

    /** Another node to ask where the voters are. The transport must know it too. */
    public void addPeer(NodeId peer) {
        peers.add(peer);
    }

    /** The nodes that can be voters. Until this is called, they are taken to be the first voters. */
    public void setMembers(Collection<NodeId> members) {
        member.setMembers(Set.copyOf(members));
    }

    /**
     * To be called before {@link #start}. An old disk has an old list of the members, so no node is a witness until this one
     * has asked it for its list. The future completes once {@link #setMembers} has heard of a newer one.
     */
    public void learnMembersThrough(Function<NodeId, CompletableFuture<?>> exchange) {
        survey.introduceBy(exchange);
    }

    /** A node that has been drained will never answer. */
    public void removePeer(NodeId peer) {
        expected.remove(peer);
    }

    @Override
    public void close() {
        if (closed) {
            return;
        }
        closed = true;
        sideThread.close();
        thread.close();
        try {
            member.close();
        } catch (IOException e) {
            LOG.warn("The log did not close in good order", e);
        }
    }

    /** The entry is not copied, and must not change afterwards. */
    @Override
    public CompletableFuture<byte[]> append(byte[] entry) {
        return undisputedVoter().map(voter -> voter.append(entry)).orElseGet(RaftVoter::notLeading);
    }

    @Override
    public CompletableFuture<Void> confirmLead(long term) {
        return undisputedVoter().map(voter -> voter.confirmLead(term)).orElseGet(RaftVoter::notLeading);
    }

    /** A leader whose ledger may be the wrong one only replicates, so that more voters can compare theirs. */
    private Optional<RaftVoter> undisputedVoter() {
        return member.voter().filter(_ -> !member.audit().isInDoubt());
    }

    @Override
    public SortedSet<NodeId> voters() {
        return member.voters();
    }

    @Override
    public SortedSet<NodeId> votersCaughtUp() {
        return member.voter().map(RaftVoter::votersCaughtUp).orElseGet(TreeSet::new);
    }

    @Override
    public boolean mayVote(NodeId node) {
        return voters().size() > 1 || named.contains(node);
    }

    @Override
    public CompletableFuture<Void> changeVoters(SortedSet<NodeId> voters) {
        // Ratis takes a lock for this that it also holds while it waits for the disk.
        return on(thread, this::undisputedVoter)
                .thenComposeAsync(
                        voter -> voter.map(open -> open.changeVoters(voters)).orElseGet(RaftVoter::notLeading), thread);
    }

    @Override
    public CompletableFuture<Void> handOver(NodeId successor) {
        return on(thread, member::voter)
                .thenComposeAsync(
                        voter -> voter.map(open -> open.handOver(successor)).orElseGet(RaftVoter::notLeading), thread);
    }

    /**
     * To be called before deleting files that only an earlier checkpoint needs. If a sole voter's log is damaged, it falls back to
     * its last snapshot, which must not need those. It throws if no snapshot can be written, and the files must then stay.
     */
    public void awaitSnapshotOfLastCheckpoint() {
        member.voter().map(RaftVoter::snapshotIfSoleVoter).ifPresent(CompletableFuture::join);
    }

    /** For tests, which share a process among nodes. */
    void insteadOfHalting(Consumer<Throwable> action) {
        onFatal = action;
    }

    /** For tests. */
    void compareLedgersEvery(Duration interval) {
        member.audit().markEvery(interval);
    }

    private void expect(NodeId node) {
        if (!node.equals(transport.self())) {
            peers.add(node);
            expected.add(node);
        }
    }

    private <Q, R> void serve(Endpoint<Q, R> endpoint, Executor executor, Service<Q, R> service) {
        transport.serve(endpoint, (from, request) -> {
            expect(from);
            return on(executor, () -> service.answer(request));
        });
    }

    private CompletableFuture<byte[]> vote(Candidacy candidacy) {
        return member.voter()
                .flatMap(voter -> voter.objectionTo(candidacy))
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> on(thread, () -> member.vote(candidacy)));
    }

    private Void keepAlive(byte[] request) throws IOException {
        Optional<RaftVoter> voter = member.voter().filter(RaftVoter::isAlive);
        if (voter.isPresent()) {
            voter.get().keepAlive(request);
        }
        return null;
    }

    private <T> CompletableFuture<T> on(Executor executor, Callable<T> work) {
        var result = new CompletableFuture<T>();
        try {
            executor.execute(() -> {
                try {
                    if (closed) {
                        throw new IOException("The log is closed");
                    }
                    result.complete(work.call());
                } catch (Exception e) {
                    result.completeExceptionally(e);
                } catch (Error e) {
                    fail(e);
                }
            });
        } catch (RejectedExecutionException e) {
            result.completeExceptionally(e);
        }
        return result;
    }

    private void executeAndReview(Runnable task) {
        thread.execute(() -> orFail(() -> {
            task.run();
            member.review();
        }));
    }

    private void orFail(Work work) {
        try {
            if (!closed) {
                work.run();
            }
        } catch (IOException | RuntimeException | Error e) {
            fail(e);
        }
    }

    private void fail(Throwable cause) {
        if (!closed) {
            onFatal.accept(cause);
        }
    }

    private static void halt(Throwable cause) {
        try {
            LOG.error("Stopping, as the log cannot go on", cause);
        } finally {
            Runtime.getRuntime().halt(EXIT_STATUS);
        }
    }

    private interface Service<Q, R> {
        R answer(Q request) throws IOException;
    }
}
