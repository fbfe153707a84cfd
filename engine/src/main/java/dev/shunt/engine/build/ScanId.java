package dev.shunt.engine.build;

import java.util.Comparator;

/** One backfill's way through one source, on all shards. Backfills that begin together may go it in one pass. */
public record ScanId(int store, int fill) implements Comparable<ScanId> {
    @Override
    public int compareTo(ScanId other) {
        return Comparator.comparingInt(ScanId::store)
                .thenComparingInt(ScanId::fill)
                .compare(this, other);
    }
}
