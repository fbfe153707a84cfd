package dev.shunt.sources;

import dev.shunt.admin.SourceStatus.State;
import dev.shunt.sources.sink.ReaderActivity;
import java.util.Optional;

/**
 * What one run shows. One that only tries again after a stop will most likely meet the same trouble, so the source stays stopped, with
 * its cause, until that run streams.
 */
final class RunStatus {
    private Optional<String> stop;
    /** A reader first reports before it has read anything. */
    private boolean hasReported;

    /** @param stop why the last run stopped, if nothing here has changed since */
    RunStatus(Optional<String> stop) {
        this.stop = stop;
    }

    ReaderActivity of(ReaderActivity report) {
        if (hasReported && report.state() == State.STREAMING) {
            stop = Optional.empty();
        }
        hasReported = true;
        return stop.map(why -> ReaderActivity.of(State.STOPPED, why + " (trying again: " + report.detail() + ")"))
                .orElse(report);
    }
}
