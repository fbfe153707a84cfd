package dev.shunt.replica;

import java.io.IOException;
import java.time.Duration;

/** A copy of a replica has to wait, as its source is busy with others or away, or this disk has no room. */
public final class CopyPostponedException extends IOException {
    private static final long serialVersionUID = 1;

    private final Duration retryAfter;

    CopyPostponedException(String reason, Duration retryAfter) {
        super(reason);
        this.retryAfter = retryAfter;
    }

    public Duration retryAfter() {
        return retryAfter;
    }
}
