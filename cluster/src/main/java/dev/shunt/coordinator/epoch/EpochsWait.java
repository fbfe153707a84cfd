package dev.shunt.coordinator.epoch;

/** What the next epoch waits for. */
public enum EpochsWait {
    /** Nothing is wrong: more are gathered first. */
    WRITES,
    /** They are computing an epoch, cutting a checkpoint or opening their shards. */
    WORKERS,
    LOG,
    CHECKPOINT,
    /** A checkpoint must free the memory of unsaved changes. */
    MEMORY,
    /** One that misses all writes is drawing level. */
    MIGRATION,
    HANDOVER,
    /** None is running. */
    GENERATION
}
