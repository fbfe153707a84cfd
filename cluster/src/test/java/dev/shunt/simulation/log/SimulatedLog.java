package dev.shunt.simulation.log;

import dev.shunt.ledger.Entry;
import dev.shunt.log.LogApplier;
import dev.shunt.log.ReplicatedLog;
import dev.shunt.loop.EventLoop;
import dev.shunt.simulation.world.NodeProcess;
import dev.shunt.simulation.world.World;
import dev.shunt.topology.NodeId;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One process's view of the log. It hears late that it was deposed, and may apply its successor's entries before. */
final class SimulatedLog implements ReplicatedLog {
    private static final int ENTRIES_BETWEEN_DIGESTS = 32;

    private record Awaited(LogGroup.Proposal proposal, CompletableFuture<byte[]> result) {}

    private final World world;
    private final LogGroup group;
    private final NodeProcess process;
    private final LogApplier applier;
    private final EventLoop thread;
    private final List<Awaited> awaited = new ArrayList<>();
    private int applied;
    private long termWon;
    private OptionalLong termAnnounced = OptionalLong.empty();

    SimulatedLog(World world, LogGroup group, NodeProcess process, LogApplier applier) {
        this.world = world;
        this.group = group;
        this.process = process;
        this.applier = applier;
        thread = process.newThread();
    }

    @Override
    public CompletableFuture<byte[]> append(byte[] bytes) {
        Entry entry = Entry.decode(bytes, group.witness().state().journal());
        if (process.isAlive()) {
            world.tell(observer -> observer.appending(node(), entry));
        }
        if (!process.isAlive()
                || !believesItLeads()
                || world.chance(group.weather().logFailure())) {
            return CompletableFuture.failedFuture(unknown());
        }
        var proposal = new LogGroup.Proposal(termWon, bytes, entry);
        awaited.add(new Awaited(proposal, new CompletableFuture<>()));
        group.propose(this, proposal);
        return awaited.getLast().result;
    }

    @Override
    public CompletableFuture<Void> confirmLead(long term) {
        var result = new CompletableFuture<Void>();
        group.callRoll(this, term, answering(result));
        return result;
    }

    @Override
    public SortedSet<NodeId> voters() {
        return group.voters();
    }

    @Override
    public boolean mayVote(NodeId node) {
        return true;
    }

    @Override
    public SortedSet<NodeId> votersCaughtUp() {
        return group.votersReachedBy(node());
    }

    @Override
    public CompletableFuture<Void> changeVoters(SortedSet<NodeId> voters) {
        var result = new CompletableFuture<Void>();
        group.changeVoters(this, voters, answering(result));
        return result;
    }

    @Override
    public CompletableFuture<Void> handOver(NodeId successor) {
        if (!group.leads(this) || !votersCaughtUp().contains(successor)) {
            return CompletableFuture.failedFuture(unknown());
        }
        world.count("log: handed over", node(), successor);
        world.after(Duration.ZERO, () -> group.elect(successor, Duration.ZERO));
        return CompletableFuture.completedFuture(null);
    }

    NodeId node() {
        return process.node();
    }

    boolean isAlive() {
        return process.isAlive();
    }

    boolean believesItLeads() {
        return termAnnounced.isPresent();
    }

    void win(long term) {
        thread.execute(() -> {
            stepDown();
            applyAll();
            termWon = term;
            termAnnounced = OptionalLong.of(term);
            applier.elected(term);
        });
    }

    void lose(Duration ignorance) {
        long term = group.term();
        thread.schedule(ignorance, () -> {
            if (termWon == term) {
                stepDown();
            }
        });
    }

    void catchUp() {
        thread.execute(this::applyAll);
    }

    private Consumer<Boolean> answering(CompletableFuture<Void> result) {
        return succeeded -> thread.execute(() -> {
            if (succeeded) {
                result.complete(null);
            } else {
                result.completeExceptionally(unknown());
            }
        });
    }

    private void stepDown() {
        if (believesItLeads()) {
            termAnnounced = OptionalLong.empty();
            applier.deposed();
            List<Awaited> lost = List.copyOf(awaited);
            awaited.clear();
            lost.forEach(each -> each.result.completeExceptionally(unknown()));
        }
    }

    private void applyAll() {
        List<LogGroup.Committed> entries = group.committed();
        if (!believesItLeads() && applied < entries.size() && world.chance(0.7)) {
            restore();
            applied = entries.size();
        }
        int before = applied;
        while (applied < entries.size()) {
            LogGroup.Committed next = entries.get(applied++);
            byte[] verdict =
                    applier.apply(next.proposal().term(), next.proposal().bytes());
            world.check(Arrays.equals(verdict, next.verdict()), "%s judged entry %d its own way", node(), applied);
            if (believesItLeads() && next.proposal().term() > termWon) {
                world.count("log: a deposed leader applied a later entry");
            }
            answer(next.proposal(), verdict);
        }
        if (applied / ENTRIES_BETWEEN_DIGESTS > before / ENTRIES_BETWEEN_DIGESTS) {
            // The witness has never been restored, and most others have.
            world.check(
                    applier.snapshot().digest() == group.witness().snapshot().digest(),
                    "the ledger of %s has its own digest after entry %d",
                    node(),
                    applied);
        }
    }

    private void answer(LogGroup.Proposal proposal, byte[] verdict) {
        if (awaited.isEmpty() || !awaited.getFirst().proposal.equals(proposal)) {
            return;
        }
        CompletableFuture<byte[]> result = awaited.removeFirst().result;
        if (world.chance(group.weather().logFailure())) {
            world.count("log: committed, but reported as failed");
            result.completeExceptionally(unknown());
        } else {
            result.complete(verdict);
        }
    }

    private void restore() {
        world.count("log: restored from a snapshot", node());
        try {
            var snapshot = new ByteArrayOutputStream();
            group.witness().snapshot().writeTo(snapshot);
            applier.restore(new ByteArrayInputStream(snapshot.toByteArray()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static IOException unknown() {
        return new IOException("the outcome is unknown");
    }
}
