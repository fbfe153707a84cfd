package dev.shunt.memory;

/**
 * What a node keeps for the ledger, its shards and its peers. A committed write has to be computed, so none of this is refused for a
 * client's sake, and the {@link MemoryPool} lends clients less by what it holds. The limits are for a share that is alone. Those that can
 * evict, spill or wait keep to {@link #allowedBytes}, and so shrink when the pool is overdrawn.
 */
public enum NodeShare {
    /** Runs that no checkpoint has written yet, and those that only snapshots still have. */
    RUNS(5),
    /** The long values, and the rows of rankings and windows, that an epoch holds. */
    EPOCH(3),
    /** The rows that they shuffle and sort. */
    BACKFILLS(8),
    /** The committed writes that no checkpoint holds yet. */
    BACKLOG(8),
    /** Raft's cache, and the appends under way. */
    LOG(16),
    /** What waits to be sent to other nodes. */
    SEND_QUEUES(3),
    /** The buffers of all sinks' clients of Kafka. */
    SINKS(8),
    /** What all sources have fetched, and have gathered for their next commits. */
    SOURCES(4),
    /** The maps that go to files when they are large, as of a table that a source replaces, or a topic that a sink compares. */
    SCRATCH_MAPS(8),
    /** The one transaction with which the coordinator's node expires rows. */
    EXPIRY(16),
    PLANNING(4),
    /** The rows from which a migration is estimated. */
    SAMPLES(8),
    INDEX_PAGES(16),
    FILTERS(12),
    /** Compiled regular expressions. */
    PATTERNS(8);

    private final int divisor;

    NodeShare(int divisor) {
        this.divisor = divisor;
    }

    /** In this process. */
    public long limitBytes() {
        return limitBytes(Runtime.getRuntime().maxMemory());
    }

    /** In this process, and for now. */
    public long allowedBytes() {
        return MemoryPool.OF_PROCESS.allowedBytes(this);
    }

    public long limitBytes(long heapBytes) {
        return heapBytes / divisor;
    }
}
