package dev.shunt.session.transaction;

import dev.shunt.database.CommitPoint;
import dev.shunt.database.ScratchMap;
import dev.shunt.database.Write;
import dev.shunt.dataflow.Store;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** The rows of one table that a transaction has counted beyond those that it keeps in memory. */
final class SpilledCounts {
    private static final int BYTES_AT_ONCE = 1 << 20;

    /** By their numbers, each as its place, its point and its key. */
    private final ScratchMap entries;

    private final Store.Table table;
    private CommitPoint countedAt;
    private long size;

    SpilledCounts(ScratchMap entries, CountedRows.Count first) {
        this.entries = entries;
        table = first.table();
        countedAt = first.at();
    }

    Store.Table table() {
        return table;
    }

    /** Each had a row at this point or a later one. */
    CommitPoint countedAt() {
        return countedAt;
    }

    void add(CountedRows.Count count) {
        entries.put(
                numbered(size),
                ByteBuffer.allocate(2 * Long.BYTES + count.key().length)
                        .putLong(count.place())
                        .putLong(count.at().position())
                        .put(count.key())
                        .array());
        size++;
    }

    /** False if none is left, and it is then closed. */
    boolean keepBelow(long place) {
        while (size > 0 && ByteBuffer.wrap(entries.get(numbered(size - 1))).getLong() >= place) {
            size--;
        }
        if (size == 0) {
            close();
        }
        return size > 0;
    }

    /** {@code confirm} gives a point up to which some rows have all stayed. False if it finds none. */
    boolean recount(Function<List<Write.KeyRead>, Optional<CommitPoint>> confirm) {
        CommitPoint confirmedAt = countedAt;
        for (long next = 0; next < size; ) {
            boolean first = next == 0;
            var rows = new ArrayList<Write.KeyRead>();
            for (int bytes = 0; bytes < BYTES_AT_ONCE && next < size; next++) {
                byte[] entry = entries.get(numbered(next));
                long at = Math.max(ByteBuffer.wrap(entry).getLong(Long.BYTES), confirmedAt.position());
                rows.add(new Write.KeyRead(
                        table.id(), Arrays.copyOfRange(entry, 2 * Long.BYTES, entry.length), new CommitPoint(at)));
                bytes += entry.length;
            }
            Optional<CommitPoint> point = confirm.apply(rows);
            if (point.isEmpty()) {
                return false;
            }
            countedAt = first ? point.get() : countedAt;
        }
        return true;
    }

    void close() {
        entries.close();
    }

    private static byte[] numbered(long number) {
        return ByteBuffer.allocate(Long.BYTES).putLong(number).array();
    }
}
