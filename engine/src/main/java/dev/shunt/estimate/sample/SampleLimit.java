package dev.shunt.estimate.sample;

import dev.shunt.engine.guard.BackgroundGuard;
import dev.shunt.engine.guard.NodeLimit;
import dev.shunt.engine.guard.ThreadMeter;
import dev.shunt.memory.NodeShare;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;

/** An estimate runs the user's expressions on sampled rows, on the coordinator. This bounds what that may take. */
public final class SampleLimit {
    private static final Duration TIME = Duration.ofSeconds(20);
    private static final NodeLimit LIMIT = NodeLimit.of(NodeShare.SAMPLES.limitBytes(), ThreadMeter.ofThisProcess());

    private SampleLimit() {}

    /** Throws a {@link SqlException} at the limit. */
    public static <T> T call(Supplier<T> estimate) {
        return callAfter(Duration.ZERO, estimate);
    }

    /** For a part of some work, which has taken so long already. */
    static <T> T callAfter(Duration spent, Supplier<T> estimate) {
        long deadline = LIMIT.meter().processorNanos() + TIME.minus(spent).toNanos();
        try {
            return new BackgroundGuard(LIMIT, () -> LIMIT.meter().processorNanos() > deadline).call(estimate);
        } catch (BackgroundGuard.Overrun overrun) {
            throw refusal(overrun.getMessage());
        } catch (CancellationException late) {
            throw refusal("its expressions take over %d s on the sampled rows".formatted(TIME.toSeconds()));
        }
    }

    private static SqlException refusal(String why) {
        return new SqlException(
                SqlState.LIMIT_EXCEEDED,
                "The change cannot be estimated, because %s. Apply it without a budget, or simplify the view. Nothing was changed."
                        .formatted(why));
    }
}
