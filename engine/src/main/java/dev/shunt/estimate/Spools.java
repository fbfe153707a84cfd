package dev.shunt.estimate;

/**
 * The size of a store's spools. A receiver adds up each piece's partial aggregates before it saves them, if that halves them. So a
 * piece leaves at most two partial aggregates' worth for each group, and the values of extremes, which do not add up.
 *
 * @param sentBytes all partial aggregates, as they arrive
 * @param pieceBytes the most that one piece leaves, without those values
 */
record Spools(double sentBytes, double pieceBytes, double valueBytes) {
    static final Spools NONE = new Spools(0, 0, 0);

    /** Pieces start small, and grow. */
    private static final int FIRST_PIECES = 4;

    /** A piece takes about a second, and seldom under a quarter. Under a share of the processors they come this often. */
    private static final int MOST_PIECES_A_SECOND = 4;

    /** {@code writes} are for each of so many {@code rows}. */
    static Spools of(Writes writes, double rows, double entryBytes) {
        // A partial aggregate is only a key and amounts, so half an entry is allowed for it.
        double partialBytes = entryBytes / 2;
        double sent = rows * writes.spooled() * partialBytes;
        // Partial aggregates that only cancel others have no count of groups.
        double piece = writes.groups() > 0 ? 2 * rows * writes.groups() * partialBytes : sent;
        return new Spools(sent, piece, rows * writes.extremes().givenBytes());
    }

    Spools plus(Spools other) {
        return new Spools(sentBytes + other.sentBytes, pieceBytes + other.pieceBytes, valueBytes + other.valueBytes);
    }

    /** If the scans take so long. */
    double savedBytes(double seconds) {
        return Math.min(sentBytes, (FIRST_PIECES + MOST_PIECES_A_SECOND * seconds) * pieceBytes + valueBytes);
    }
}
