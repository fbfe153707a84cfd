package dev.shunt.engine.store;

import dev.shunt.algebra.RankKind;
import dev.shunt.dataflow.Store;
import dev.shunt.engine.guard.EpochGuard;
import dev.shunt.engine.row.Change;
import dev.shunt.engine.row.RowScan;
import dev.shunt.storage.StateReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * How the shown rows of one partition differ before and after some entries are written. Rows before the first of those keep
 * their ranks, and without a limit all after the last one's ties move by the same amount. So only the rows between are listed,
 * and those of afterwards are compared as they are read.
 */
final class RankingDifference {
    private static final int BYTES_PER_LISTED_ROW = 64;
    private static final int BYTES_PER_CHANGE = 160;
    private static final int BYTES_PER_COUNT = 64 << 10;

    private record Ranked(byte[] entryKey, long rank, long count) {}

    private final Store.Ranking ranking;
    private final RankingLayout layout;
    private final StateReader state;
    private final byte[] partition;
    private final List<Change> changes;
    private final RankingLayout.Rows oldRows;
    private final RankingLayout.Rows newRows;
    private final List<Ranked> before = new ArrayList<>();
    private byte[] firstKey;

    /** The first row that is not listed, as it and all after it can only move. Null if the list goes to the end. */
    private Ranked rest;

    private boolean hidden;
    private long rowsRead;
    private long listedBytes;
    private long uncountedBytes;

    /** What differs is added to {@code changes}. */
    RankingDifference(
            Store.Ranking ranking, RankingLayout layout, StateReader state, byte[] partition, List<Change> changes) {
        this.ranking = ranking;
        this.layout = layout;
        this.state = state;
        this.partition = partition;
        this.changes = changes;
        oldRows = layout.new Rows();
        newRows = layout.new Rows();
    }

    /** Call it before writing the entries from {@code first} through {@code last}. */
    void listBefore(byte[] first, byte[] last) {
        firstKey = first;
        long lastRank = 0;
        try (RankingScan scan = layout.scan(state, RowScan.Range.within(partition))) {
            while (rest == null && next(scan)) {
                lastRank = scan.rank();
                byte[] key = scan.entryKey();
                boolean isCopy = !before.isEmpty() && before.getLast().entryKey == key;
                if (!isCopy && Arrays.compareUnsigned(key, first) < 0) {
                    continue;
                }
                var row = new Ranked(key, scan.rank(), scan.count());
                if (!isCopy && ranking.limit().isEmpty() && liesBeyondTies(key, last)) {
                    rest = row;
                } else {
                    long bytes = BYTES_PER_LISTED_ROW + (isCopy ? 0 : key.length);
                    listedBytes += bytes;
                    hold(bytes);
                    before.add(row);
                }
            }
        }
        // The partition shows all the rows that it may, and the entries come too late to be among them.
        hidden = ranking.kind() == RankKind.ROW_NUMBER
                && before.isEmpty()
                && lastRank == ranking.limit().orElse(-1);
    }

    private boolean liesBeyondTies(byte[] key, byte[] last) {
        return Arrays.compareUnsigned(key, 0, layout.rowStart(key), last, 0, layout.rowStart(last)) > 0;
    }

    /** Call it after writing them. A row that only moves gives one change, which a reader that ignores the rank then skips. */
    void compare() {
        if (hidden) {
            return;
        }
        try (RankingScan scan = layout.scan(state, RowScan.Range.within(partition))) {
            boolean more = next(scan);
            while (more && Arrays.compareUnsigned(scan.entryKey(), firstKey) < 0) {
                more = next(scan);
            }
            for (int index = 0; ; ) {
                Ranked old = index < before.size() ? before.get(index) : null;
                Ranked now = more && (rest == null || Arrays.compareUnsigned(scan.entryKey(), rest.entryKey) < 0)
                        ? new Ranked(scan.entryKey(), scan.rank(), scan.count())
                        : null;
                if (old == null && now == null) {
                    break;
                }
                int order = old == null ? 1 : now == null ? -1 : Arrays.compareUnsigned(old.entryKey, now.entryKey);
                report(order <= 0 ? old : null, order >= 0 ? now : null);
                index += order <= 0 ? 1 : 0;
                more = order >= 0 ? next(scan) : more;
            }
            for (long moved = more ? scan.rank() - rest.rank : 0; more && moved != 0; more = next(scan)) {
                add(
                        newRows.of(scan.entryKey(), scan.rank() - moved),
                        newRows.of(scan.entryKey(), scan.rank()),
                        scan.count());
            }
        }
        EpochGuard.hold(uncountedBytes - listedBytes);
    }

    /** Both are of one entry, or one is null. */
    private void report(Ranked old, Ranked now) {
        long kept = old == null || now == null ? 0 : Math.min(old.count, now.count);
        if (kept > 0 && old.rank != now.rank) {
            add(newRows.of(now.entryKey, old.rank), newRows.of(now.entryKey, now.rank), kept);
        }
        if (old != null && old.count > kept) {
            add(oldRows.of(old.entryKey, old.rank), null, old.count - kept);
        }
        if (now != null && now.count > kept) {
            add(null, newRows.of(now.entryKey, now.rank), now.count - kept);
        }
    }

    private void add(Object[] old, Object[] now, long count) {
        hold(BYTES_PER_CHANGE + 16L * (now == null ? old : now).length);
        changes.add(new Change(partition, old, now, count));
    }

    private void hold(long bytes) {
        uncountedBytes += bytes;
        if (uncountedBytes >= BYTES_PER_COUNT) {
            EpochGuard.hold(uncountedBytes);
            uncountedBytes = 0;
        }
    }

    private boolean next(RankingScan scan) {
        if (++rowsRead % EpochGuard.ROWS_BETWEEN_COUNTS == 0) {
            EpochGuard.countRows(EpochGuard.ROWS_BETWEEN_COUNTS);
        }
        return scan.next();
    }
}
