package dev.shunt.session.transaction;

import dev.shunt.database.Counts;
import dev.shunt.database.Database;
import dev.shunt.database.Snapshot;
import dev.shunt.database.Write;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.security.Requester;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;

/**
 * Group commit for a hot row. A node's statements that each edit the same one row, and are each a whole transaction, form a queue.
 * The first leads a round: it reads the row in the node's turn, each in the queue edits what the one before has left, and the leader commits
 * the last version. So they cost one flush of the log together, and do not conflict. No client hears anything before that commit.
 */
public final class RowQueues {
    /** After this no more statements join a round, as the earlier ones are waiting. */
    private static final Duration LONGEST_ROUND = Duration.ofMillis(10);

    private static final int MOST_WAITS_FOR_LOADS = 3;

    /** {@code result} counts only if the commit was not refused. */
    public record Ended<T>(Optional<SqlException> refusal, T result) {}

    private record Row(StoreId table, ByteBuffer key) {}

    /** What a statement in a queue is told. */
    private sealed interface Call {}

    private record Lead() implements Call {}

    private record GoAlone() implements Call {}

    /** Only the statement whose turn it is touches it. */
    private static final class Round implements Call {
        final KeyedSnapshot snapshot;
        final long endsAt = System.nanoTime() + LONGEST_ROUND.toNanos();
        final CompletableFuture<Void> edited = new CompletableFuture<>();
        final CompletableFuture<Database.Outcome> outcome = new CompletableFuture<>();
        /** It is committed only while all of its clients wait, and have their rights. */
        final List<Runnable> members = new ArrayList<>();

        RowChange last;

        Round(KeyedSnapshot snapshot) {
            this.snapshot = snapshot;
        }

        void add(RowChange change) {
            if (last != null && !Arrays.equals(last.key(), change.key())) {
                throw new IllegalArgumentException("A round writes only one key");
            }
            snapshot.apply(change);
            last = change;
        }
    }

    /** A row has a queue, of those behind the leader, for as long as it has a leader. */
    private final Map<Row, ArrayDeque<CompletableFuture<Call>>> queues = new HashMap<>();

    /**
     * Runs the statement, which writes no key but this one and does not delete it, and ends its transaction. Empty, with the transaction
     * untouched, if it must be run by itself.
     */
    public <T> Optional<Ended<T>> commit(NamedRows keyed, Transaction transaction, Function<Snapshot, T> statement) {
        var row =
                new Row(keyed.table().store().id(), ByteBuffer.wrap(keyed.keys().firstKey()));
        return switch (await(row, transaction.cancellation())) {
            case GoAlone _ -> Optional.empty();
            case Round round -> follow(row, round, keyed, transaction, statement);
            case Lead _ -> {
                try {
                    yield lead(row, keyed, transaction, statement);
                } finally {
                    handOver(row);
                }
            }
        };
    }

    private <T> Optional<Ended<T>> lead(
            Row row, NamedRows keyed, Transaction transaction, Function<Snapshot, T> statement) {
        Database database = transaction.database();
        Round round = null;
        try {
            Optional<KeyedSnapshot> found = read(row, keyed, transaction);
            if (found.isEmpty()) {
                return Optional.empty();
            }
            T result;
            try (KeyedSnapshot snapshot = found.get()) {
                result = statement.apply(snapshot);
                List<RowChange> changes = transaction.changesToCommit().orElse(List.of());
                if (changes.isEmpty()) {
                    return Optional.of(new Ended<>(transaction.commit(), result));
                }
                round = new Round(snapshot);
                changes.forEach(round::add);
                round.members.add(transaction.requester()::requireWaiting);
                passOn(row, round);
                round.edited.join();
            }
            RowChange last = round.last;
            var write = new Write(
                    List.of(keyed.table()),
                    List.of(last),
                    List.of(new Write.KeyRead(last.table(), last.key(), round.snapshot.point())),
                    Optional.empty(),
                    Counts.NONE);
            Requester forAll = Requester.current().relyingOn(round.members);
            return end(
                    transaction,
                    round.outcome.completeAsync(() -> forAll.call(() -> database.commit(write)), Runnable::run),
                    result);
        } finally {
            if (round == null) {
                database.endTurn(keyed.encoded());
            } else {
                // If it has no outcome by now, nothing was sent.
                round.outcome.complete(new Database.Outcome.Conflict());
            }
        }
    }

    /**
     * A load that may have the row must be computed first, and the queue stays meanwhile. If the row still cannot be read in
     * this way, the others are not made to find that out one after another.
     */
    private Optional<KeyedSnapshot> read(Row row, NamedRows keyed, Transaction transaction) {
        Optional<KeyedSnapshot> found = Optional.empty();
        try {
            found = transaction.snapshotOf(keyed, true);
            for (int waits = 0; found.isEmpty() && waits < MOST_WAITS_FOR_LOADS; waits++) {
                transaction.database().endTurn(keyed.encoded());
                if (!transaction.flush(Snapshot::catalog).equals(keyed.catalog())) {
                    break;
                }
                found = transaction.snapshotOf(keyed, true);
            }
            return found;
        } finally {
            if (found.isEmpty()) {
                dismissAll(row);
            }
        }
    }

    private <T> Optional<Ended<T>> follow(
            Row row, Round round, NamedRows keyed, Transaction transaction, Function<Snapshot, T> statement) {
        T result;
        try {
            try {
                if (!round.snapshot.catalog().equals(keyed.catalog())) {
                    return Optional.empty();
                }
                result = statement.apply(round.snapshot);
                Optional<List<RowChange>> changes = transaction.changesToCommit();
                if (changes.isEmpty()) {
                    transaction.discard();
                    return Optional.empty();
                }
                changes.get().forEach(round::add);
                round.members.add(transaction.requester()::requireWaiting);
            } finally {
                passOn(row, round);
            }
        } catch (SqlException failure) {
            // It may have failed on a row that is never committed.
            if (round.outcome
                    .handle((outcome, _) -> outcome instanceof Database.Outcome.Committed)
                    .join()) {
                throw failure;
            }
            transaction.discard();
            return Optional.empty();
        }
        return end(transaction, round.outcome, result);
    }

    private static <T> Optional<Ended<T>> end(
            Transaction transaction, CompletableFuture<Database.Outcome> outcome, T result) {
        try {
            return Optional.of(new Ended<>(transaction.commitBy(() -> join(outcome)), result));
        } catch (SqlException failure) {
            if (failure.state() == SqlState.OUTCOME_UNKNOWN || failure.state() == SqlState.SERIALIZATION_FAILURE) {
                throw failure;
            }
            // Nothing was committed, and the reason may be another's alone, such as a right that it has lost.
            return Optional.empty();
        }
    }

    private static Database.Outcome join(CompletableFuture<Database.Outcome> outcome) {
        try {
            return outcome.join();
        } catch (CompletionException failure) {
            throw failure.getCause() instanceof SqlException error
                    ? new SqlException(error.state(), error.getMessage())
                    : failure;
        }
    }

    /** A statement that is cancelled leaves the queue. If it has been called already, it goes on and notices that soon. */
    private Call await(Row row, Cancellation cancellation) {
        var call = new CompletableFuture<Call>();
        if (!enqueue(row, call)) {
            return new Lead();
        }
        try {
            return cancellation.interruptibly(() -> {
                try {
                    return call.get();
                } catch (InterruptedException | ExecutionException _) {
                    throw new SqlException(SqlState.QUERY_CANCELED, "the node is shutting down");
                }
            });
        } catch (SqlException cancelled) {
            if (leave(row, call)) {
                throw cancelled;
            }
            return call.join();
        }
    }

    /** False if there is nobody to wait for. */
    private synchronized boolean enqueue(Row row, CompletableFuture<Call> call) {
        ArrayDeque<CompletableFuture<Call>> queue = queues.putIfAbsent(row, new ArrayDeque<>(1));
        return queue != null && queue.add(call);
    }

    private synchronized boolean leave(Row row, CompletableFuture<Call> call) {
        return !call.isDone() && queues.get(row).remove(call);
    }

    private synchronized void passOn(Row row, Round round) {
        if (System.nanoTime() - round.endsAt >= 0 || !callNext(row, round)) {
            round.edited.complete(null);
        }
    }

    private synchronized void handOver(Row row) {
        if (!callNext(row, new Lead())) {
            queues.remove(row);
        }
    }

    private synchronized void dismissAll(Row row) {
        queues.get(row).forEach(call -> call.complete(new GoAlone()));
        queues.get(row).clear();
    }

    private boolean callNext(Row row, Call call) {
        CompletableFuture<Call> next = queues.get(row).poll();
        return next != null && next.complete(call);
    }
}
