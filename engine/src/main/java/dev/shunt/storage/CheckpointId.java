package dev.shunt.storage;

/** A checkpoint's number may be tried in several generations; the log records the one attempt that counts. */
public record CheckpointId(long generation, long number) {
    /** The empty state, which every new replica holds. */
    public static final CheckpointId ORIGIN = new CheckpointId(0, 0);
}
