package dev.shunt.log.raft;

import java.lang.reflect.Field;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.util.TimeDuration;

/**
 * Ratis's settings, with a longer timeout for a candidate than for a follower, so that {@link VoteRequests} can decide how long a vote may take.
 *
 * <p>Ratis has one timeout for both, which is fixed at the start. Only that of a server's first election is looked up each time. So
 * every election is declared to be the first, in a private flag that Ratis clears when the election has ended.
 */
final class ElectionTimeouts extends StorageProperties {
    /** A voter flushes three times before it answers. */
    static final Duration LONGEST_ELECTION = Duration.ofSeconds(15);

    private volatile Optional<RaftServer.Division> extended = Optional.empty();

    ElectionTimeouts(RaftProperties settings, Path storage) {
        super(settings, storage);
    }

    /** To be called before a candidate asks for votes. */
    void extendElectionOf(RaftServer.Division server) {
        extended = Optional.of(server);
        try {
            Field isFirst = server.getClass().getDeclaredField("firstElectionSinceStartup");
            isFirst.setAccessible(true);
            ((AtomicBoolean) isFirst.get(server)).set(true);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("This version of Ratis times its elections differently", e);
        }
    }

    @Override
    public TimeDuration getTimeDuration(String key, TimeDuration fallback, TimeUnit unit) {
        boolean isMin = key.equals(Rpc.FIRST_ELECTION_TIMEOUT_MIN_KEY);
        if (extended.isEmpty() || !(isMin || key.equals(Rpc.FIRST_ELECTION_TIMEOUT_MAX_KEY))) {
            return super.getTimeDuration(key, fallback, unit);
        } else if (extended.get().getInfo().isCandidate()) {
            return TimeDuration.valueOf(LONGEST_ELECTION.toMillis(), TimeUnit.MILLISECONDS);
        }
        return isMin ? Rpc.timeoutMin(this) : Rpc.timeoutMax(this);
    }
}
