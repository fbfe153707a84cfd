package dev.shunt.gateway;

import dev.shunt.algebra.Expiry;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.Database.Outcome;
import dev.shunt.database.Write;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.RowChange;
import dev.shunt.loop.Futures;
import dev.shunt.protocol.ChangeBlock;
import dev.shunt.protocol.Deletions;
import dev.shunt.protocol.KeysRead;
import dev.shunt.protocol.LoadManifest;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.protocol.WritePart;
import dev.shunt.protocol.WriteResult;
import dev.shunt.protocol.WriteResult.Reason;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Supervision;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;

/** Sends a transaction until its outcome is known. It keeps one id throughout, so it applies at most once. */
final class WriteSender {
    private static final int PIECE_BYTES = 512 << 10;

    /** A cluster that is merely behind gets longer than one that is out of reach: this is how it slows a bulk load. */
    static final Duration PATIENCE_WHILE_BEHIND = Duration.ofMinutes(2);

    private static final Duration PATIENCE_UNTIL_VISIBLE = Duration.ofMinutes(10);

    private final long gateway;
    private final CoordinatorLink coordinator;
    private final Duration failover;
    private final IntSupplier featureLevel;
    private final Map<Catalog.Writable, Long> fingerprints = new ConcurrentHashMap<>();
    private final TreeSet<Long> open = new TreeSet<>();
    private long lastSequence;

    /** {@code failover} is how long a committed load waits for a new coordinator. */
    WriteSender(long gateway, CoordinatorLink coordinator, Duration failover, IntSupplier featureLevel) {
        this.featureLevel = featureLevel;
        this.failover = failover;
        this.gateway = gateway;
        this.coordinator = coordinator;
    }

    /** It waits for locks as a statement does: until it may go, or is cancelled. */
    Outcome send(Write write) {
        return send(write, Supervision::check);
    }

    /** @param whileLocked is run about once a second while the write waits for a lock, and may throw to give it up */
    Outcome send(Write write, Runnable whileLocked) {
        var reads = new KeysRead.Builder();
        write.reads().forEach(reads::add);
        var deletions = new Deletions.Builder();
        write.changes().forEach(deletions::add);
        return send(
                write,
                reads.build(),
                deletions.build(write.counts()),
                OldestRows.in(write),
                Optional.empty(),
                false,
                whileLocked);
    }

    /** A name for a transaction's locks, which no commit has. */
    synchronized WritePart.Id newHolder() {
        return new WritePart.Id(gateway, ++lastSequence);
    }

    /**
     * @param reads stands for the write's own list of them, and {@code deletions} for its counts
     * @param reserved whether the load has reserved its place, and so is applied as a large one whatever its size
     */
    Outcome send(
            Write write,
            KeysRead reads,
            Deletions deletions,
            OldestRows oldest,
            Optional<LoadManifest> load,
            boolean reserved) {
        return send(write, reads, deletions, oldest, load, reserved, Supervision::check);
    }

    private Outcome send(
            Write write,
            KeysRead reads,
            Deletions deletions,
            OldestRows oldest,
            Optional<LoadManifest> load,
            boolean reserved,
            Runnable whileLocked) {
        Outcome outcome = decide(write, reads, deletions, oldest, load, whileLocked);
        if (outcome instanceof Outcome.Late late) {
            throw refusalOf(late, write);
        }
        long rows = load.map(LoadManifest::rows).orElse(0L) + write.changes().size();
        if (outcome instanceof Outcome.Committed(CommitPoint point)
                && (reserved
                        || rows >= Write.ROWS_ACKNOWLEDGED_ONCE_VISIBLE
                        || (load.isPresent() && isLoading(point)))) {
            awaitVisible(point);
        }
        return outcome;
    }

    private static SqlException refusalOf(Outcome.Late late, Write write) {
        TableDefinition table = write.tables().stream()
                .map(Catalog.Writable::definition)
                .filter(definition -> definition.name().equals(late.table()))
                .findFirst()
                .orElseThrow();
        return new SqlException(SqlState.CHECK_VIOLATION, Expiry.lateRowIn(table, late.position(), late.frontier()));
    }

    private Outcome decide(
            Write write,
            KeysRead reads,
            Deletions deletions,
            OldestRows oldest,
            Optional<LoadManifest> load,
            Runnable whileLocked) {
        if (!oldest.fits(write.tables())) {
            return new Outcome.StaleCatalog();
        }
        long[] tables = write.tables().stream()
                .mapToLong(table -> fingerprints.computeIfAbsent(table, WritePart::fingerprint))
                .toArray();
        return deliver(
                write,
                new WritePart.Conditions(
                        tables, reads, write.sourceOffset(), load, deletions, oldest.of(write.tables())),
                whileLocked);
    }

    /** Costly rows make a load large though it has few, and it may then take over ten seconds to show. */
    private boolean isLoading(CommitPoint point) {
        try {
            return coordinator.ask(ToCoordinator.IS_LOADING, point, failover);
        } catch (SqlException failure) {
            throw notYetVisible(failure);
        }
    }

    /** Once it is acknowledged, every later write must be seen after it, and twins would show those without it. */
    private static SqlException notYetVisible(SqlException failure) {
        return new SqlException(
                SqlState.OUTCOME_UNKNOWN,
                "the transaction was committed, but may not be visible yet: " + failure.getMessage());
    }

    private void awaitVisible(CommitPoint point) {
        long deadline = System.nanoTime() + PATIENCE_UNTIL_VISIBLE.toNanos();
        while (true) {
            // A long wait uses up a try's patience, so the loss of the coordinator must be given a try of its own.
            long sentBefore = coordinator.callsSent();
            try {
                var _ = coordinator.ask(ToCoordinator.FRONTIER, new ToCoordinator.FindFrontier(point, false), failover);
                return;
            } catch (SqlException e) {
                if (e.state() != SqlState.CLUSTER_UNAVAILABLE
                        || !(coordinator.callsSent() > sentBefore || coordinator.isInTouch())
                        || System.nanoTime() - deadline >= 0) {
                    throw notYetVisible(e);
                }
            }
        }
    }

    private Outcome deliver(Write write, WritePart.Conditions conditions, Runnable whileLocked) {
        List<ChangeBlock> blocks = cut(write.changes());
        long sequence = begin();
        try {
            return new Delivery(new WritePart.Id(gateway, sequence), blocks, conditions).run(whileLocked);
        } finally {
            end(sequence);
        }
    }

    private List<ChangeBlock> cut(List<RowChange> changes) {
        var blocks = new ArrayList<ChangeBlock>();
        int next = 0;
        do {
            int first = next;
            int bytes = 0;
            for (; next < changes.size() && bytes < PIECE_BYTES; next++) {
                // A larger one, as only a restore writes, is in a load.
                Write.checkSize(changes.get(next), Write.MAX_ROW_BYTES);
                bytes += ChangeBlock.Builder.sizeOf(changes.get(next));
            }
            var block = new ChangeBlock.Builder(bytes);
            changes.subList(first, next).forEach(block::add);
            blocks.add(block.build().compress(featureLevel.getAsInt()));
        } while (next < changes.size());
        return blocks;
    }

    private synchronized long begin() {
        open.add(++lastSequence);
        return lastSequence;
    }

    private synchronized void end(long sequence) {
        open.remove(sequence);
    }

    private synchronized long oldestOpen() {
        return open.first();
    }

    private final class Delivery {
        private final WritePart.Id id;
        private final List<ChangeBlock> blocks;
        private final WritePart.Conditions conditions;
        private final long totalBytes;
        private final LeasedRequest commit = new LeasedRequest(coordinator);
        private boolean mayHaveCommitted;

        Delivery(WritePart.Id id, List<ChangeBlock> blocks, WritePart.Conditions conditions) {
            this.id = id;
            this.blocks = blocks;
            this.conditions = conditions;
            totalBytes =
                    blocks.stream().mapToLong(block -> block.bytes().length).sum();
        }

        Outcome run(Runnable whileLocked) {
            long start = System.nanoTime();
            long lastInTouch = start;
            while (true) {
                WriteResult result = sendPieces();
                if (result instanceof WriteResult.Decided(Outcome outcome)) {
                    return outcome;
                }
                Reason reason = ((WriteResult.NotTaken) result).reason();
                long now = System.nanoTime();
                lastInTouch = reason == Reason.BEHIND || reason == Reason.LOCKED ? now : lastInTouch;
                if (reason == Reason.LOCKED && !mayHaveCommitted) {
                    whileLocked.run();
                    start = now;
                }
                if (reason == Reason.DISK_FULL
                        || now - lastInTouch > CoordinatorLink.PATIENCE.toNanos()
                        || now - start > PATIENCE_WHILE_BEHIND.toNanos()
                        || !CoordinatorLink.pause()) {
                    throw giveUp(reason);
                }
            }
        }

        private WriteResult sendPieces() {
            WriteResult result = new WriteResult.Staged();
            for (int index = 0; result instanceof WriteResult.Staged; index++) {
                boolean last = index == blocks.size() - 1;
                var part = new WritePart(
                        id,
                        oldestOpen(),
                        index,
                        totalBytes,
                        blocks.get(index),
                        last ? Optional.of(conditions) : Optional.empty());
                var unreached = new WriteResult.NotTaken(Reason.NOT_COORDINATOR);
                try {
                    result = (last ? attemptCommit(part) : coordinator.attempt(ToCoordinator.WRITE, part))
                            .map(CompletableFuture::join)
                            .orElse(unreached);
                } catch (SqlException clientHasGone) {
                    throw mayHaveCommitted ? unknownOutcome(clientHasGone.getMessage()) : clientHasGone;
                } catch (CompletionException failure) {
                    if (!mayHaveCommitted
                            && Futures.cause(failure) instanceof SqlException refusal
                            && (refusal.state() == SqlState.FEATURE_NOT_SUPPORTED
                                    || refusal.state() == SqlState.LIMIT_EXCEEDED
                                    || refusal.state() == SqlState.INTERNAL_ERROR)) {
                        throw refusal;
                    }
                    mayHaveCommitted |= last;
                    result = unreached;
                }
            }
            return result;
        }

        private Optional<CompletableFuture<WriteResult>> attemptCommit(WritePart part) {
            return commit.attempt(
                    lease -> lease.isPresent()
                            ? coordinator.attempt(
                                    ToCoordinator.LEASED_WRITE, new ToCoordinator.LeasedWrite(part, lease.get()))
                            : coordinator.attempt(ToCoordinator.WRITE, part),
                    new WriteResult.NotTaken(Reason.LAPSED)::equals);
        }

        /** Even if its client has gone, as others may share the commit. */
        private SqlException unknownOutcome(String why) {
            commit.awaitLapse();
            return new SqlException(SqlState.OUTCOME_UNKNOWN, "the write may or may not have been committed: " + why);
        }

        private SqlException giveUp(Reason reason) {
            String why = switch (reason) {
                case NOT_COORDINATOR, PIECE_MISSING ->
                    "no coordinator could be reached; a majority of the log's nodes may be down or cut off";
                case BEHIND -> "the cluster is too far behind to take it; see shunt status";
                case LOCKED -> "it was waiting for another transaction or a migration";
                case LAPSED -> "requests take too long to reach the coordinator";
                case DISK_FULL -> "a node's disk is full";
            };
            if (mayHaveCommitted) {
                return unknownOutcome(why);
            }
            return new SqlException(
                    reason == Reason.DISK_FULL ? SqlState.DISK_FULL : SqlState.SERIALIZATION_FAILURE,
                    "the write was not committed: " + why);
        }
    }
}
