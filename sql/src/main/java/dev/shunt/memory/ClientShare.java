package dev.shunt.memory;

/**
 * All that clients can make a node keep. A share never holds more than its limit. Its guarantee is set aside for it, and for the rest it
 * competes with the others. Both are given in 64ths of the heap. The guarantees come to 38, and the {@link MemoryPool} has at least 50.
 */
public enum ClientShare {
    /** Their buffers. The guarantee covers the default number of connections, so that no other use can lock a client out. */
    CONNECTIONS(32, 13) {
        /** No heap has more than 5,000 connections by default. */
        @Override
        long guaranteedBytes(long heapBytes) {
            return Math.min(super.guaranteedBytes(heapBytes), 512 << 20);
        }
    },
    /** Takes the place of any share below while a connection needs little of it. See {@link MemoryAccount}. */
    SMALL_AMOUNTS(6, 2),
    /** Those of up to 256 KiB, and the writes in them while those are bound. */
    MESSAGES(4, 1),
    LARGE_MESSAGES(12, 1),
    /** Other than writes: while they are parsed and run, and as prepared statements, portals, cursors and savepoints. */
    STATEMENTS(8, 1),
    /** Their texts and portals. */
    PREPARED_WRITES(8, 1),
    /** What writes can do without: their bound forms, and an unnamed one after its batch. */
    CACHED_WRITES(4, 0),
    /** Rows, parameters and lines of COPY. */
    UNCOMMITTED_WRITES(8, 4),
    /** Those of the one transaction that goes on while others wait. The rows of the largest fit in the guarantee. The rest is for binding a long statement. */
    OVERDRAWN_WRITES(20, 8),
    /** That transaction's next message.  */
    OVERDRAWN_MESSAGES(8, 3),
    /** Sorts, joins, groups, scans, long values, and what subscribers read. */
    QUERIES(12.8, 4);

    private static final int PARTS = 64;

    private final double limit;
    private final int guarantee;

    ClientShare(double limit, int guarantee) {
        this.limit = limit;
        this.guarantee = guarantee;
    }

    long limitBytes(long heapBytes) {
        return (long) (heapBytes * limit / PARTS);
    }

    long guaranteedBytes(long heapBytes) {
        return heapBytes * guarantee / PARTS;
    }
}
