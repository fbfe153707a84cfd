package dev.shunt.batch;

import dev.shunt.value.vector.Vector;

/**
 * Where the engine cuts its work. No size may change a row of any result. Tests draw them from 1 to 8, so that a table of
 * a dozen rows crosses the boundaries that a large one does.
 *
 * @param batchRows the most rows that an operator gives at once
 * @param blockRows the most rows of a stored block
 * @param bufferRows how many rows are gathered before they are added up, and sent or spilled
 * @param mergedRuns how many runs of about one size are merged into one
 * @param scanRows what takes the place of {@code batchRows} in a backfill's scans. Those read all that they decode, and nobody waits for
 *     their first rows, so they do less for each batch by having fewer
 */
public record Sizes(int batchRows, int blockRows, int bufferRows, int mergedRuns, int scanRows) {
    public static final Sizes STANDARD = new Sizes(Vector.USUAL_ROWS, Vector.USUAL_ROWS, 1 << 16, 4, Vector.MOST_ROWS);

    public Sizes(int batchRows, int blockRows, int bufferRows, int mergedRuns) {
        this(batchRows, blockRows, bufferRows, mergedRuns, batchRows);
    }

    public Sizes {
        if (Math.min(batchRows, blockRows) < 1
                || Math.max(scanRows, blockRows) > Vector.MOST_ROWS
                || scanRows < batchRows
                || bufferRows < 1
                || mergedRuns < 2) {
            throw new IllegalArgumentException(
                    "The engine cannot work with batches of %d, blocks of %d, buffers of %d and merges of %d"
                            .formatted(batchRows, blockRows, bufferRows, mergedRuns));
        }
    }

    /** What counts as a batch's worth of rows, where that decides between two ways to read them. It is the same in scans. */
    public int usualRows() {
        return Math.min(batchRows, Vector.USUAL_ROWS);
    }

    /** The most that one piece of a scan reads: as many of its batches as a buffer has of others. */
    public long pieceRows() {
        return (long) bufferRows * scanRows / batchRows;
    }

    public Sizes ofScans() {
        return new Sizes(scanRows, blockRows, bufferRows, mergedRuns);
    }
}
