package dev.shunt.replica;

import dev.shunt.replica.local.Replica;
import dev.shunt.storage.disk.RocksEnvironment;
import dev.shunt.storage.disk.ShardDatabase;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the replicas' files in the background. No query reads a follower's, so bad blocks would otherwise pile up until
 * every copy had one. It also tries damaged replicas again, as a read error may pass. Its methods block.
 */
final class Scrubber {
    private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);

    /** A node that has just started is busy catching up. */
    private static final Duration FIRST_REST = Duration.ofMinutes(5);

    private static final Duration REST = Duration.ofHours(1);
    private static final long BYTES_EACH_MILLISECOND = 8_000;

    private final RocksEnvironment rocks;
    private final Collection<Replica> replicas;
    private final BooleanSupplier replicated;

    /** {@code replicated} says whether shards have replicas on other nodes. */
    Scrubber(RocksEnvironment rocks, Collection<Replica> replicas, BooleanSupplier replicated) {
        this.rocks = rocks;
        this.replicas = replicas;
        this.replicated = replicated;
    }

    Void keepScrubbing() throws InterruptedException {
        for (Thread.sleep(FIRST_REST); ; Thread.sleep(REST)) {
            scrub();
        }
    }

    void scrub() throws InterruptedException {
        for (Replica replica : replicas) {
            try {
                scrub(replica);
            } catch (ExecutionException e) {
                LOG.warn("A replica did not pass its check: {}", e.getCause().toString());
            }
        }
    }

    void retry() throws InterruptedException {
        for (Replica replica : replicas) {
            try {
                replica.retry().get();
            } catch (ExecutionException e) {
                LOG.debug("A replica is still damaged", e);
            }
        }
    }

    /** Files are read beside the replica's own tasks, so that no checkpoint waits for this. */
    private void scrub(Replica replica) throws InterruptedException, ExecutionException {
        for (Path file : replica.files().get()) {
            Thread.sleep(file.toFile().length() / BYTES_EACH_MILLISECOND);
            // A compaction may have deleted it meanwhile.
            if (ShardDatabase.isSound(rocks, file) || !Files.exists(file)) {
                continue;
            }
            if (replicated.getAsBoolean() && !replica.hasPeerBehind()) {
                replica.verify().get();
                return;
            }
            // To stop counting what may be the last copy would stop the cluster, for a block that nobody may ever read.
            LOG.error("{} is damaged. It stays in use, as there may be no other copy", file);
        }
    }
}
