package dev.shunt.trace;

/** How a run is written. Every run tells its readers which it has. */
public enum RunFormat {
    /** Each block is stored whole. It is all that nodes of feature level 5 can read. */
    WHOLE_BLOCKS,
    /** Blocks may be cut into {@link Stripes}, and the index has {@link ValueRanges}. */
    STRIPED;

    private static final int LEVEL_OF_STRIPES = 6;

    /** Followers hold the leader's bytes, so it is the newest that all nodes can read. */
    public static RunFormat atLevel(int featureLevel) {
        return featureLevel >= LEVEL_OF_STRIPES ? STRIPED : WHOLE_BLOCKS;
    }
}
