package dev.shunt.health;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The two canaries that need no other node. No method blocks. */
public interface Hardware {
    /** Does a fixed amount of arithmetic, on a thread that waits for a core as a shard's does. */
    CompletableFuture<?> compute();

    /** Writes to the node's disk, and flushes. */
    CompletableFuture<?> flush(int bytes);

    /** For how long the garbage collector has stopped this process, since it started. */
    Duration collectionTime();

    /** Empty where the system does not tell. */
    Optional<ProcessorTimes> processorTimes();
}
