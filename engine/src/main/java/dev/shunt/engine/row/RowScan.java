package dev.shunt.engine.row;

import java.util.Arrays;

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

    /** Where a scan can go on from the current row, though earlier rows have its position. Null if nowhere. */
    default byte[] bookmark() {
        return null;
    }

    Object[] row();

    /** How many copies of the row there are. It is positive, unless the scan says otherwise. */
    long count();

    @Override
    void close();

    /** The positions that start with {@code prefix} and are at least {@code from}. */
    record Range(byte[] prefix, byte[] from) {
        public static final Range ALL = within(Keys.EMPTY);

        public static Range within(byte[] prefix) {
            return within(prefix, prefix);
        }

        public static Range within(byte[] prefix, byte[] from) {
            return new Range(prefix, from);
        }

        /** No position in the range is less. */
        public byte[] start() {
            return Arrays.compareUnsigned(from, prefix) > 0 ? from : prefix;
        }

        /** Whether the range is so wide that reading it should not fill any cache. */
        public boolean isSweep() {
            return prefix.length == 0;
        }
    }
}
