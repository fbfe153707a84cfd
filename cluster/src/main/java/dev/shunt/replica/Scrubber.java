package dev.shunt.replica;

import dev.shunt.replica.local.Replica;
import dev.shunt.storage.checkpoint.ReplicaFiles;
import dev.shunt.trace.files.RunFile;
import dev.shunt.work.WorkFailure;
import java.time.Duration;
import java.util.Collection;
import java.util.Optional;
import java.util.Set;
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

    private final Collection<Replica> replicas;
    private final BooleanSupplier replicated;

    /** {@code replicated} says whether shards have replicas on other nodes. */
    Scrubber(Collection<Replica> replicas, BooleanSupplier replicated) {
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
            } catch (WorkFailure.DiskError e) {
                LOG.warn("A replica could not be checked: {}", e.getMessage());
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
    private void scrub(Replica replica) throws InterruptedException {
        Optional<ReplicaFiles> files = replica.files();
        for (RunFile file : files.map(ReplicaFiles::namedFiles).orElse(Set.of())) {
            Thread.sleep(file.bytes() / BYTES_EACH_MILLISECOND);
            // A checkpoint may have deleted it meanwhile.
            if (files.get().checked().isIntact(file) || !files.get().has(file)) {
                continue;
            }
            if (replicated.getAsBoolean() && !replica.hasPeerBehind()) {
                files.get().verify(file);
                return;
            }
            // To stop counting what may be the last copy would stop the cluster, for a block that nobody may ever read.
            LOG.error("{} is damaged. It stays in use, as there may be no other copy", replica.pathOf(file.name()));
        }
    }
}
