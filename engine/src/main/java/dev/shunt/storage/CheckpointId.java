package dev.shunt.storage;

/** A checkpoint's number may be tried in several generations; the log records the one attempt that counts. */
public record CheckpointId(long generation, long number) {
    /** The empty state, which every new replica holds. */
    public static final CheckpointId ORIGIN = new CheckpointId(0, 0);

    /** At the least, and as many terms, as both go on from the time in milliseconds. */
    public static final long GENERATIONS_THAT_A_VOUCH_SKIPS = 1_000;

    /** Numbers alone would do within one history. One that a wrong vouch gave up may have got further, in earlier generations. */
    public boolean precedes(CheckpointId other) {
        return generation == other.generation ? number < other.number : generation < other.generation;
    }
}
