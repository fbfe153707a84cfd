package dev.shunt.rehearsal;

import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.StoreId;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;

/** The stored rows that one {@link SpotCheck} may still read, for all its views together. Safe from any thread. */
final class ScanAllowance {
    /** A request to one shard takes about as long as reading this many rows. */
    private static final int ROWS_FOR_A_LOOKUP = 100;

    /** Every node computes a first page, however few rows are pulled. */
    private static final int ROWS_FOR_A_SCAN = 1_000;

    /** So that one large input does not use up what the other views need. */
    private static final int SHARES = 4;

    /** Lookups from a large store that have given this many rows seldom end within their share. */
    private static final int ROWS_BEFORE_ASKING = 2_500;

    private final long mostOfOneScan;
    private final AtomicLong left;

    /** Sources that a scan has found too large. Later scans get only their first rows. */
    private final Set<List<StoreId>> large = ConcurrentHashMap.newKeySet();

    ScanAllowance(long rows) {
        left = new AtomicLong(rows);
        mostOfOneScan = rows / SHARES;
    }

    /**
     * Pays for opening a scan, and gives what to run for each of its rows. Both throw a {@link SqlException} at the limit.
     *
     * @param startsFromMoreThan says whether the source is computed from over so many rows, at far less cost than computing it
     */
    Runnable open(Source source, boolean byKey, LongPredicate startsFromMoreThan) {
        take(byKey ? ROWS_FOR_A_LOOKUP : ROWS_FOR_A_SCAN);
        List<StoreId> stores = source.stores().toList();
        var own = new AtomicLong(!byKey && large.contains(stores) ? ROWS_FOR_A_SCAN : mostOfOneScan);
        return () -> {
            long rest = own.decrementAndGet();
            if (rest < 0
                    || (!byKey
                            && mostOfOneScan - rest == ROWS_BEFORE_ASKING
                            && startsFromMoreThan.test(mostOfOneScan))) {
                large.add(stores);
                throw exceeded();
            }
            take(1);
        };
    }

    /** For a reader that needs all of a source's rows. It throws if an earlier scan has found those too many. */
    void checkWhole(Source source) {
        if (large.contains(source.stores().toList())) {
            throw exceeded();
        }
    }

    /** Whether it has ever stopped a scan. */
    boolean hasRunOut() {
        return left.get() < 0 || !large.isEmpty();
    }

    private void take(int rows) {
        if (left.addAndGet(-rows) < 0) {
            throw exceeded();
        }
    }

    static SqlException exceeded() {
        return new SqlException(SqlState.OUT_OF_MEMORY, "too many rows for a spot check");
    }
}
