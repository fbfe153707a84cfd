package dev.shunt.log.raft;

import dev.shunt.log.LogApplier;
import dev.shunt.log.raft.LogMessages.Digest;
import dev.shunt.log.trust.LogPosition;
import dev.shunt.loop.Urgency;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Hashes the applier's state at each mark in the log, on a thread of its own. Of marks that come at once, as in a replay, the last counts. */
final class Digests implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Digests.class);

    private final ThreadPoolExecutor thread = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(1),
            Urgency.ELASTIC.daemons("log-digest-"),
            new ThreadPoolExecutor.DiscardOldestPolicy());

    private volatile Optional<Digest> latest = Optional.empty();

    void take(LogPosition at, LogApplier.Snapshot state) {
        thread.execute(() -> {
            try {
                latest = Optional.of(new Digest(at, digestOf(state)));
            } catch (RuntimeException | StackOverflowError e) {
                // It would fail on every voter, so a check that stopped the process would stop the cluster.
                LOG.error("Cannot take a digest of the ledger at entry {}: {}", at.index(), e.toString());
            }
        });
    }

    /** One that is known to be wrong agrees with nobody, so that several such cannot outvote the voter that is right. */
    private static long digestOf(LogApplier.Snapshot state) {
        return state.contradictsItsLog() ? ThreadLocalRandom.current().nextLong() : state.digest();
    }

    Optional<Digest> latest() {
        return latest;
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }
}
