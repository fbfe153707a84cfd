package dev.shunt.engine.store;

import dev.shunt.algebra.RankKind;
import dev.shunt.dataflow.Store;
import dev.shunt.engine.row.Keys;
import dev.shunt.engine.row.RowScan;
import dev.shunt.storage.StateReader;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Counts ranks along each partition, and skips what lies beyond the limit. A row's position is its partition. */
final class RankingScan implements RowScan {
    /** A seek costs about as much as this many steps. */
    private static final int STEPS_BEFORE_SEEK = 24;

    private static final int BOOKMARK_COUNTS_BYTES = 4 * Long.BYTES;

    private final Store.Ranking ranking;
    private final RankingLayout layout;
    private final RankingLayout.Rows rows;
    private final StateReader state;
    private final Range range;
    private final long lastRank;
    private RowScan entries;

    /** Whether {@link #entries} stands on an entry that is yet to be ranked. */
    private boolean isAhead;

    /** Whether the current row is that of a bookmark, and is yet to be given. */
    private boolean isAtBookmark;

    private byte[] partition;
    private byte[] entryKey;
    private int rowStart;
    private long rowsBefore;
    private long rank;
    private long count;

    /** Copies of the current entry that are still to get a ROW_NUMBER of their own. */
    private long unnumbered;

    RankingScan(Store.Ranking ranking, RankingLayout layout, StateReader state, Range range) {

        this.layout = layout;
        this.rows = layout.new Rows();
        this.ranking = ranking;
        this.state = state;
        this.range = range;
        this.lastRank = ranking.limit().orElse(Long.MAX_VALUE);
        this.entries = layout.entries.scan(state, range);
    }

    /** {@code state} must be the one in which the bookmark was taken. */
    static RankingScan atBookmark(Store.Ranking ranking, RankingLayout layout, StateReader state, byte[] bookmark) {
        byte[] key = Arrays.copyOf(bookmark, bookmark.length - BOOKMARK_COUNTS_BYTES);
        var scan = new RankingScan(ranking, layout, state, Range.within(Keys.EMPTY, key));
        scan.isAtBookmark = scan.nextRanked();
        ByteBuffer counts = ByteBuffer.wrap(bookmark, key.length, BOOKMARK_COUNTS_BYTES);
        scan.rank = counts.getLong();
        scan.count = counts.getLong();
        scan.rowsBefore = counts.getLong();
        scan.unnumbered = counts.getLong();
        return scan;
    }

    @Override
    public byte[] bookmark() {
        return ByteBuffer.allocate(entryKey.length + BOOKMARK_COUNTS_BYTES)
                .put(entryKey)
                .putLong(rank)
                .putLong(count)
                .putLong(rowsBefore)
                .putLong(unnumbered)
                .array();
    }

    @Override
    public boolean next() {
        if (isAtBookmark) {
            isAtBookmark = false;
            return true;
        }
        while (nextRanked()) {
            if (rank <= lastRank) {
                return true;
            }
            skipPartition();
        }
        return false;
    }

    private boolean nextRanked() {
        if (unnumbered > 0) {
            unnumbered--;
            rank++;
            return true;
        }
        if (entries == null || !(isAhead || entries.next())) {
            return false;
        }
        isAhead = false;
        byte[] key = entries.position();
        if (partition == null || !Keys.startsWith(key, partition)) {
            partition = Keys.leading(key, ranking.keyWidth());
            entryKey = null;
            rowsBefore = 0;
            rank = 0;
        }
        rank(key, entries.count());
        return true;
    }

    private void rank(byte[] key, long copies) {
        int start = layout.rowStart(key);
        boolean tied = entryKey != null && Arrays.equals(entryKey, 0, rowStart, key, 0, start);
        rank = switch (ranking.kind()) {
            case ROW_NUMBER -> rowsBefore + 1;
            case RANK -> tied ? rank : rowsBefore + 1;
            case DENSE_RANK -> tied ? rank : rank + 1;
        };
        count = ranking.kind() == RankKind.ROW_NUMBER ? 1 : copies;
        unnumbered = copies - count;
        rowsBefore = Math.addExact(rowsBefore, copies);
        entryKey = key;
        rowStart = start;
    }

    private void skipPartition() {
        unnumbered = 0;
        boolean isLast = partition.length <= range.prefix().length;
        for (int steps = 0; steps < STEPS_BEFORE_SEEK && !isLast; steps++) {
            isLast = !entries.next();
            isAhead = !isLast && !Keys.startsWith(entries.position(), partition);
            if (isAhead) {
                return;
            }
        }
        close();
        byte[] beyond = Keys.beyond(partition);
        if (beyond != null && !isLast) {
            entries = layout.entries.scan(state, Range.within(range.prefix(), beyond));
        }
    }

    /** The key of the current row's entry, which is the same for all its copies and under any rank. */
    byte[] entryKey() {
        return entryKey;
    }

    long rank() {
        return rank;
    }

    @Override
    public byte[] position() {
        return partition;
    }

    @Override
    public Object[] row() {
        return rows.of(entryKey, rank);
    }

    @Override
    public long count() {
        return count;
    }

    @Override
    public void close() {
        if (entries != null) {
            entries.close();
            entries = null;
        }
    }
}
