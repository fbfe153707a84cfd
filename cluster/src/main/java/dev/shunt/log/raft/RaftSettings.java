package dev.shunt.log.raft;

import dev.shunt.log.ReplicatedLog;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.LeaderElection;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.server.RaftServerConfigKeys.Write;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/**
 * How a voter spends its memory, and Ratis's other settings. Whatever the budget, a voter needs a direct buffer that can
 * hold the largest entry, and a leader accepts two such entries at once.
 */
public record RaftSettings(long bytes) {
    /**
     * A follower may restart with an old disk, unknown to a leader that is paused. Of more than three voters it need not ask
     * the leader what it forgot. So what it has acknowledged counts only this long after it was last known to be running.
     */
    public static final Duration ACKNOWLEDGEMENT_LIFETIME = Duration.ofSeconds(2);

    private static final long MEBIBYTE = 1 << 20;
    private static final long ENTRY_LIMIT = ReplicatedLog.MAX_ENTRY_BYTES + 4096L;

    /** Of appends that have been accepted and not yet answered. */
    long pendingBytes() {
        return Math.max(2 * ENTRY_LIMIT, bytes / 2);
    }

    /** How much log is worth a snapshot. Every voter replays up to this much when it starts. */
    long snapshotAfterBytes() {
        return Math.min(64 * MEBIBYTE, bytes / 2);
    }

    RaftProperties toProperties() {
        var properties = new RaftProperties();
        RaftConfigKeys.Rpc.setType(properties, new RatisRpc.Type());
        setTimes(properties);
        setSizes(properties);
        // These records of the commit index would double the flushes. The guard against empty voters that they feed
        // is superseded by the floor.
        Log.setLogMetadataEnabled(properties, false);
        Log.setAppendEntriesComposeEnabled(properties, false);
        Log.setPurgeGap(properties, 1);
        return properties;
    }

    private static void setTimes(RaftProperties properties) {
        Rpc.setTimeoutMin(properties, millis(1_000));
        Rpc.setTimeoutMax(properties, millis(1_500));
        Rpc.setFirstElectionTimeoutMin(properties, millis(50));
        Rpc.setFirstElectionTimeoutMax(properties, millis(300));
        LeaderElection.setLeaderStepDownWaitTime(properties, millis(3_000));
        RaftServerConfigKeys.setStagingTimeout(properties, millis(15_000));
        RaftServerConfigKeys.setSleepDeviationThreshold(properties, millis(1_000));
        // By default Ratis closes itself after a pause of a minute.
        RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(36_500, TimeUnit.DAYS));
        // Nothing is ever sent twice, and the cache holds every reply.
        RaftServerConfigKeys.RetryCache.setExpiryTime(properties, millis(2_000));
    }

    private void setSizes(RaftProperties properties) {
        Log.Appender.setBufferByteLimit(properties, SizeInBytes.valueOf(ENTRY_LIMIT));
        Log.setWriteBufferSize(properties, SizeInBytes.valueOf(ENTRY_LIMIT + 8));
        Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(Math.min(8 * MEBIBYTE, bytes / 16)));
        Log.setSegmentCacheNumMax(properties, 2);
        Log.setSegmentCacheSizeMax(properties, SizeInBytes.valueOf(bytes / 4));
        // Ratis fills what it allocates with zeros, and flushes them too.
        Log.setPreallocatedSize(properties, SizeInBytes.valueOf(4096));
        // Appends are limited before they reach Ratis, whose own limits would block heartbeats or refuse entries.
        Log.setQueueElementLimit(properties, Integer.MAX_VALUE);
        Log.setQueueByteLimit(properties, SizeInBytes.valueOf(2 * pendingBytes()));
        Write.setElementLimit(properties, Integer.MAX_VALUE);
        Write.setByteLimit(properties, SizeInBytes.valueOf(4 * pendingBytes()));
    }

    private static TimeDuration millis(long count) {
        return TimeDuration.valueOf(count, TimeUnit.MILLISECONDS);
    }
}
