package dev.shunt.coordinator.term;

import dev.shunt.loop.Futures;
import dev.shunt.transport.TransportException;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeoutException;

/** Tells the failures that come of a lost node, link or lead from those that a retry would only meet again. */
public final class Faults {
    private static final Set<SqlState> PASSING =
            Set.of(SqlState.CLUSTER_UNAVAILABLE, SqlState.SERIALIZATION_FAILURE, SqlState.OUTCOME_UNKNOWN);

    private Faults() {}

    public static boolean mayPass(Throwable failure) {
        return switch (Futures.cause(failure)) {
            case SqlException refusal -> PASSING.contains(refusal.state());
            case IOException _,
                    TransportException _,
                    TimeoutException _,
                    InterruptedException _,
                    CancellationException _,
                    RejectedExecutionException _ -> true;
            default -> false;
        };
    }
}
