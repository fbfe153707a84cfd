package dev.shunt.replica;

import com.google.common.util.concurrent.RateLimiter;
import dev.shunt.work.Credits;
import java.util.function.BooleanSupplier;

/**
 * Slows a node's whole third copies while epochs are late, or read from the disk. Most of a copy's cost falls on the transport, the kernel and the source's disk,
 * where {@link Credits} do not see it, so this counts bytes. A replica that only catches up is never slowed, as it must outrun the
 * checkpoints. Safe from any thread. See journal/credits.md.
 */
final class CopyPace {
    /** What a node can take in, and send on, with the time of one core. */
    private static final double BYTES_A_CORE_SECOND = 64 << 20;

    private final BooleanSupplier epochsAreLate;
    private final RateLimiter bytes;

    CopyPace(int cores, BooleanSupplier epochsAreLate) {
        this.epochsAreLate = epochsAreLate;
        bytes = RateLimiter.create(Credits.LEAST_SHARE * cores * BYTES_A_CORE_SECOND);
    }

    /** Waits until the next piece may be asked for, and returns the seconds that it waited. */
    double took(int pieceBytes) {
        return pieceBytes > 0 && epochsAreLate.getAsBoolean() ? bytes.acquire(pieceBytes) : 0;
    }
}
