package dev.shunt.session;

import dev.shunt.value.RowCursor;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * A read that begins again if it loses its point, as in a failover, before it has given a row. To the client it is a read
 * that began later, and frontiers never go back.
 */
final class RetriedRead implements RowCursor {
    /** For so long after the first loss. The coordinator hands out the lost point until it has noticed the failure. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private static final Duration PAUSE = Duration.ofMillis(100);

    private final Supplier<Result.Rows> read;
    private final BooleanSupplier mayBeginAgain;
    private Result.Rows attempt;
    private boolean hasAnswered;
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

    @Override
    public Object[] next() {
        while (true) {
            try {
                Object[] row = attempt.rows().next();
                hasAnswered = true;
                return row;
            } catch (SqlException failure) {
                close();
                pauseOrThrow(failure);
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
                || hasAnswered
                || !mayBeginAgain.getAsBoolean()
                || System.nanoTime() - firstLoss.get().atNanos() > PATIENCE.toNanos()) {
            throw failure;
        }
        LockSupport.parkNanos(PAUSE.toNanos());
    }
}
