package dev.shunt.log.raft;

import dev.shunt.log.DigestMark;
import dev.shunt.log.LogApplier;
import dev.shunt.log.disk.CommitMark;
import dev.shunt.log.disk.FlushIntent;
import dev.shunt.log.disk.SnapshotFile;
import dev.shunt.log.trust.LogPosition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes all calls to the applier, one at a time. It takes snapshots itself, as Ratis counts entries rather than bytes
 * and would hold up applying for as long as a snapshot takes to write.
 */
final class Machine extends BaseStateMachine {
    private static final Logger LOGGER = LoggerFactory.getLogger(Machine.class);
    /** What Ratis keeps in memory for an entry, roughly, so that many small ones lead to a snapshot too. */
    private static final int ENTRY_OVERHEAD_BYTES = 256;

    /** A restart should have to replay no more than this many entries, nor for longer than this. */
    private static final int REPLAY_ENTRIES = 1_000;

    private static final Duration REPLAY_TIME = Duration.ofMillis(500);

    /** Snapshots that only shorten the replay take at most a fiftieth of one processor. */
    private static final int REST_PER_PROCESSOR_TIME = 49;

    /** And they wait for the disk at most a fifth of the time. Less would starve a busy machine of them, whose replay is slowest. */
    private static final int REST_PER_WRITING_TIME = 4;

    private final Host host;
    private final LogApplier applier;
    private final Supplier<OptionalLong> termLed;
    private final LongConsumer onSnapshot;
    private final LongConsumer beforeApplying;
    private final Digests digests = new Digests();
    private final ExecutorService writer = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("log-snapshot").daemon().factory());

    private volatile Optional<SnapshotFile> snapshot;
    private volatile long snapshotBytes;
    private volatile boolean usurped;
    private volatile boolean hasUnmarkedEntries;
    private CompletableFuture<Void> writing = CompletableFuture.completedFuture(null);
    private Future<?> marking = CompletableFuture.completedFuture(null);
    private long bytesSinceSnapshot;

    /** What those entries grow by when they are decompressed. */
    private long expansionSinceSnapshot;

    private long replayNanos;
    private long replayEntries;
    private long snapshotTriedAt;
    /** Of the last snapshot that was begun, and of the last that is on the disk. */
    private long checkpointInSnapshot;

    private volatile long checkpointOnDisk;
    private volatile long restedAtNanos = System.nanoTime();
    private Optional<Applied> lastApplied = Optional.empty();
    private Optional<LogEntryProto> voters;
    private OptionalLong announcedTerm = OptionalLong.empty();

    /**
     * @param snapshot what the applier has just been restored from
     * @param termLed the term in which this voter leads and has applied all earlier entries
     * @param onSnapshot takes the last index of each snapshot behind which the log may be trimmed, once that is durable
     * @param beforeApplying takes an entry's index before anyone hears of the entry, and may block
     */
    Machine(
            Host host,
            Optional<SnapshotFile> snapshot,
            Supplier<OptionalLong> termLed,
            LongConsumer onSnapshot,
            LongConsumer beforeApplying) {
        this.beforeApplying = beforeApplying;
        this.host = host;
        this.snapshot = snapshot;
        this.termLed = termLed;
        this.onSnapshot = onSnapshot;
        applier = host.applier();
        voters = snapshot.map(SnapshotFile::voters);
        snapshot.ifPresent(file -> setLastAppliedTermIndex(RatisNames.termIndex(file.last())));
    }

    Optional<SnapshotFile> snapshot() {
        return snapshot;
    }

    /** Ratis's own notices come from different threads and can cross, so this goes by the present state. */
    synchronized void announceLeadership() {
        OptionalLong term = termLed.get();
        if (!term.equals(announcedTerm)) {
            announcedTerm.ifPresent(_ -> applier.deposed());
            announcedTerm = term;
            term.ifPresent(applier::elected);
        }
    }

    /** Whether this voter took the lead before it was trusted, which has spoilt its log. */
    boolean usurped() {
        return usurped;
    }

    /**
     * A log that is back at a time when this was the only voter lets Ratis take the lead without asking anyone, and
     * commit an entry that no other voter has. That cannot be stopped, but this is called just before it.
     */
    @Override
    public void notifyLeaderChanged(RaftGroupMemberId self, RaftPeerId leader) {
        if (leader.equals(self.getPeerId()) && !host.trusted().getAsBoolean()) {
            usurped = true;
            try {
                host.disk().condemn();
            } catch (IOException e) {
                host.fatal().accept(e);
            }
        }
    }

    @Override
    public void notifyLeaderReady() {
        orDie(this::announceLeadership);
    }

    @Override
    public TransactionContext applyTransactionSerial(TransactionContext transaction) {
        orDie(() -> beforeApplying.accept(transaction.getLogEntry().getIndex()));
        return transaction;
    }

    @Override
    public synchronized CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        var result = new CompletableFuture<Message>();
        orDie(() -> {
            lastApplied =
                    Optional.of(new Applied(new LogPosition(entry.getTerm(), entry.getIndex()), voters.orElseThrow()));
            long start = System.nanoTime();
            byte[] reply = apply(
                    lastApplied.get().position,
                    entry.getStateMachineLogEntry().getLogData().toByteArray());
            updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
            replayNanos += System.nanoTime() - start;
            replayEntries++;
            snapshotIfDue(entry);
            result.complete(Message.valueOf(UnsafeByteOperations.unsafeWrap(reply)));
        });
        return result;
    }

    private byte[] apply(LogPosition position, byte[] entry) {
        hasUnmarkedEntries = !DigestMark.is(entry);
        if (hasUnmarkedEntries) {
            expansionSinceSnapshot += applier.replayBytes(entry) - entry.length;
            return applier.apply(position.term(), entry);
        }
        digests.take(position, applier.snapshot());
        return new byte[0];
    }

    boolean hasUnmarkedEntries() {
        return hasUnmarkedEntries;
    }

    Optional<LogMessages.Digest> digest() {
        return digests.latest();
    }

    /** Begins a snapshot, unless one has been tried since this entry was applied. Says whether that has ended. */
    synchronized boolean trySnapshotSince(long index) {
        if (writing.isDone() && snapshotTriedAt < index) {
            beginSnapshot();
        }
        return writing.isDone()
                || snapshot.filter(file -> file.last().index() >= index).isPresent();
    }

    /** Whether a new snapshot would name other voters than this one does. */
    synchronized boolean hasNewerVotersThan(SnapshotFile file) {
        return lastApplied
                .filter(last -> last.voters.getIndex() > file.voters().getIndex())
                .isPresent();
    }

    /** False if one is being written, or nothing has been applied yet. */
    synchronized boolean snapshotAgain() {
        boolean begins = writing.isDone() && lastApplied.isPresent() && !writer.isShutdown();
        if (begins) {
            beginSnapshot();
        }
        return begins;
    }

    /**
     * For a sole voter, whose log nobody can mend. Damage then cannot take the state back to before its last checkpoint, whose
     * predecessor's files are gone. Completes once that snapshot has been tried.
     */
    synchronized CompletableFuture<Void> snapshotAfterACheckpoint() {
        if (applier.checkpointNumber() == checkpointInSnapshot || lastApplied.isEmpty() || snapshotAgain()) {
            return writing;
        }
        return writer.isShutdown()
                ? CompletableFuture.failedFuture(new IOException("The log is closed"))
                : writing.thenCompose(_ -> snapshotAfterACheckpoint());
    }

    /** The same, but it tries again after a failure, and fails unless the disk then has such a snapshot. */
    synchronized CompletableFuture<Void> requireSnapshotOfCheckpoint() {
        long wanted = applier.checkpointNumber();
        if (checkpointOnDisk < wanted) {
            var _ = snapshotAgain();
        }
        return snapshotAfterACheckpoint().thenRun(() -> {
            if (checkpointOnDisk < wanted) {
                throw new UncheckedIOException(
                        new IOException("The log's snapshot cannot be written. Make room on this node's disk"));
            }
        });
    }

    /** Waiting for as much log as the last snapshot was long keeps snapshots from costing more than the log does. */
    private void snapshotIfDue(LogEntryProto applied) {
        bytesSinceSnapshot += applied.getSerializedSize() + ENTRY_OVERHEAD_BYTES;
        if (writing.isDone()
                && bytesSinceSnapshot >= snapshotBytes
                && bytesSinceSnapshot + expansionSinceSnapshot >= host.budget().snapshotAfterBytes()) {
            beginSnapshot();
        } else {
            shortenReplay();
        }
    }

    /** The log is not trimmed behind these snapshots, or a follower that was away for a second would need one. */
    synchronized void shortenReplay() {
        if ((replayEntries >= REPLAY_ENTRIES || replayNanos >= REPLAY_TIME.toNanos())
                && System.nanoTime() - restedAtNanos >= 0
                && writing.isDone()
                && !writer.isShutdown()) {
            beginSnapshot(_ -> {});
        }
    }

    private void beginSnapshot() {
        bytesSinceSnapshot = 0;
        expansionSinceSnapshot = 0;
        beginSnapshot(onSnapshot);
    }

    private void beginSnapshot(LongConsumer onWritten) {
        Applied last = lastApplied.orElseThrow();
        replayEntries = 0;
        replayNanos = 0;
        snapshotTriedAt = last.position.index();
        long checkpoint = applier.checkpointNumber();
        checkpointInSnapshot = checkpoint;
        LogApplier.Snapshot state = applier.snapshot();
        LongConsumer noting = index -> checkpointOnDisk = checkpoint;
        writing = CompletableFuture.runAsync(
                () -> orDie(() -> write(last.position, last.voters, state, noting.andThen(onWritten))), writer);
    }

    private void write(LogPosition last, LogEntryProto votersThen, LogApplier.Snapshot state, LongConsumer onWritten) {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        long start = System.nanoTime();
        long usedBefore = threads.getCurrentThreadCpuTime();
        try {
            SnapshotFile written = host.disk().snapshots().write(last, votersThen, state::writeTo);
            restedAtNanos = System.nanoTime()
                    + Math.max(
                            REST_PER_PROCESSOR_TIME * (threads.getCurrentThreadCpuTime() - usedBefore),
                            REST_PER_WRITING_TIME * (System.nanoTime() - start));
            snapshotBytes = Files.size(written.path());
            snapshot = Optional.of(written);
            onWritten.accept(last.index());
        } catch (IOException e) {
            LOGGER.warn("Cannot write a snapshot, so the log keeps growing: {}", e.toString());
        }
    }

    @Override
    public synchronized void notifyConfigurationChanged(long term, long index, RaftConfigurationProto configuration) {
        voters = Optional.of(LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setConfigurationEntry(configuration)
                .build());
    }

    @Override
    public SnapshotInfo getLatestSnapshot() {
        return snapshot.map(file -> new Summary(RatisNames.termIndex(file.last())))
                .orElse(null);
    }

    /** Ratis calls this just before it flushes the log. */
    @Override
    public CompletableFuture<Void> flush(long index) {
        try {
            host.disk().syncNamesIfSegmentIsNew();
            host.disk().flushes().begin(index);
            return CompletableFuture.completedFuture(null);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** Does not wait for the disk. */
    void flushedUpTo(long index) {
        FlushIntent flushes = host.disk().flushes();
        if (flushes.hasEndedAt(index)) {
            try {
                writer.execute(() -> flushes.endedUpTo(index));
            } catch (RejectedExecutionException _) {
                // Ratis has just closed the log. The note stays, as it does after a crash.
            }
        }
    }

    /** Does not wait for the disk. Other voters have these entries too, so the log goes on if the mark cannot be written. */
    void committedUpTo(long index) {
        CommitMark mark = host.disk().committed();
        if (marking.isDone() && !mark.covers(index)) {
            try {
                marking = writer.submit(() -> {
                    mark.raiseTo(index);
                    return null;
                });
            } catch (RejectedExecutionException _) {
                // Ratis has just closed the log.
            }
        }
    }

    @Override
    public CompletableFuture<Void> truncate(long index) {
        try {
            host.disk().logTruncated(index);
        } catch (IOException e) {
            host.fatal().accept(e);
        }
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
        host.fatal().accept(cause);
    }

    /** Waits for a snapshot that is being written. */
    @Override
    public void close() {
        digests.close();
        synchronized (this) {
            writer.shutdown();
        }
        writer.close();
    }

    private void orDie(Runnable work) {
        try {
            work.run();
        } catch (RuntimeException | Error e) {
            host.fatal().accept(e);
            throw e;
        }
    }

    /** An entry, and the one that had last set the voters then. */
    private record Applied(LogPosition position, LogEntryProto voters) {}

    /** Ratis never sees a snapshot's files. */
    private record Summary(TermIndex last) implements SnapshotInfo {
        @Override
        public TermIndex getTermIndex() {
            return last;
        }

        @Override
        public List<FileInfo> getFiles() {
            return List.of();
        }
    }
}
