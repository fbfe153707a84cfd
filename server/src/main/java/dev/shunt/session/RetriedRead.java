package dev.shunt.session;

import dev.shunt.value.LongValues;
import dev.shunt.value.RowCursor;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * A read that begins again if it loses its point, as in a failover, before it has given a row. To the client it is a read
 * that began later, and frontiers never go back. The living nodes answer before a dead one is missed, so the first rows are held back.
 */
public final class RetriedRead implements RowCursor {
    /** For so long after the first loss. The coordinator hands out the lost point until it has noticed the failure. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private static final Duration PAUSE = Duration.ofMillis(100);
    private static final int MOST_HELD_ROWS = 200;
    private static final int MOST_HELD_BYTES = 32 << 10;

    private final Supplier<Result.Rows> read;
    private final BooleanSupplier mayBeginAgain;
    private Result.Rows attempt;
    private final Queue<Object[]> held = new ArrayDeque<>();
    private int mostHeldRows = 1;
    private Optional<SqlException> failureAfterHeld = Optional.empty();
    private boolean hasAnswered;
    private boolean hasEnded;
    private Optional<Loss> firstLoss = Optional.empty();

    private record Loss(SqlException error, long atNanos) {}

    private RetriedRead(Supplier<Result.Rows> read, BooleanSupplier mayBeginAgain) {
        this.read = read;
        this.mayBeginAgain = mayBeginAgain;
        attempt = begin();
    }

    /** {@code mayBeginAgain} says whether the client has still been told nothing else of the read. */
    static Result.Rows of(Supplier<Result.Rows> read, BooleanSupplier mayBeginAgain) {
        var rows = new RetriedRead(read, mayBeginAgain);
        return new Result.Rows(rows.attempt.fields(), rows, rows.attempt.tag());
    }

    /** Says that all these rows will be asked for, so that holding back the first few computes nothing in vain. */
    public static void expectToDrain(RowCursor rows) {
        if (rows instanceof RetriedRead retried) {
            retried.mostHeldRows = MOST_HELD_ROWS;
        }
    }

    @Override
    public Object[] next() {
        if (!hasAnswered) {
            hasAnswered = true;
            try {
                holdFirstRows();
            } catch (SqlException failure) {
                failureAfterHeld = Optional.of(failure);
            }
        }
        if (!held.isEmpty()) {
            return held.remove();
        }
        if (failureAfterHeld.isPresent()) {
            throw failureAfterHeld.get();
        }
        return hasEnded ? null : attempt.rows().next();
    }

    private void holdFirstRows() {
        long longValueBytes = 0;
        while (held.size() < mostHeldRows && longValueBytes < MOST_HELD_BYTES) {
            try {
                Object[] row = attempt.rows().next();
                if (row == null) {
                    hasEnded = true;
                    return;
                }
                held.add(row);
                longValueBytes += LongValues.bytesIn(row);
            } catch (SqlException failure) {
                close();
                pauseOrThrow(failure);
                held.clear();
                longValueBytes = 0;
                attempt = begin();
            }
        }
    }

    @Override
    public void close() {
        attempt.rows().close();
    }

    private Result.Rows begin() {
        while (true) {
            try {
                return read.get();
            } catch (ResultChangedException changed) {
                // The client may have been told of the old columns, and need not have prepared anything.
                throw firstLoss.map(Loss::error).orElse(changed);
            } catch (SqlException failure) {
                pauseOrThrow(failure);
            }
        }
    }

    private void pauseOrThrow(SqlException failure) {
        if (firstLoss.isEmpty()) {
            firstLoss = Optional.of(new Loss(failure, System.nanoTime()));
        }
        if (failure.state() != SqlState.SERIALIZATION_FAILURE
                || !mayBeginAgain.getAsBoolean()
                || System.nanoTime() - firstLoss.get().atNanos() > PATIENCE.toNanos()) {
            throw failure;
        }
        LockSupport.parkNanos(PAUSE.toNanos());
    }
}
