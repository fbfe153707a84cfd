package dev.shunt.engine.row;

/** One shard's rows of a source within a {@link Range}, in the order of their positions. */
public interface RowScan extends AutoCloseable {
    boolean next();

    /**
     * Makes {@link #next} go to the first position from a later one on, if that costs next to nothing. Otherwise it
     * does nothing, and returns false.
     */
    default boolean skipTo(byte[] position) {
        return false;
    }

    byte[] position();

    Object[] row();

    /** How many copies of the row there are; always positive. */
    long count();

    /** The entries of the state that were read so far, whether or not they gave a row. */
    long entriesRead();

    /** Once {@link #next} was false: the position at which the range's limit stopped the scan, or null at the end. */
    byte[] stoppedAt();

    @Override
    void close();

    /**
     * The positions that start with {@code prefix} and are at least {@code from}.
     *
     * @param limit once it has read this many entries, the scan stops ahead of the next position
     */
    record Range(byte[] prefix, byte[] from, long limit) {
        public static Range within(byte[] prefix) {
            return within(prefix, prefix);
        }

        public static Range within(byte[] prefix, byte[] from) {
            return new Range(prefix, from, Long.MAX_VALUE);
        }
    }
}
