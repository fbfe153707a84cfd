package dev.shunt.storage;

/** A checkpoint's number may be tried in several generations; the log records the one attempt that counts. */
public record CheckpointId(long generation, long number) {
    /** The empty state, which every new replica holds. */
    public static final CheckpointId ORIGIN = new CheckpointId(0, 0);

    /** Numbers alone would do within one history. One that a wrong vouch gave up may have got further, in earlier generations. */
    public boolean precedes(CheckpointId other) {
        return generation == other.generation ? number < other.number : generation < other.generation;
    }
}
