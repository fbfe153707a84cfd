package dev.shunt.ledger;

import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Judges and logs what steps throw. */
final class FailedSteps {
    private static final Logger LOG = LoggerFactory.getLogger(FailedSteps.class);

    /** The coordinator may decide on the same step at each tick. */
    private String lastLogged = "";

    /** Throws if an {@link Error} lies behind the failure: other voters may have had the memory, and applied the step. */
    Verdict verdictOn(Step step, RuntimeException failure) {
        for (Throwable cause = failure.getCause(); cause != null; cause = cause.getCause()) {
            if (cause instanceof Error) {
                throw failure;
            }
        }
        String what = "the step %s failed with %s".formatted(step.getClass().getSimpleName(), failure);
        if (!what.equals(lastLogged)) {
            lastLogged = what;
            LOG.error("An entry of the log is void, as {}. This is a bug in Shunt; please report it", what, failure);
        }
        return new Verdict(false, List.of(), Optional.of(what));
    }
}
