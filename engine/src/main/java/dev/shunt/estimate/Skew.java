package dev.shunt.estimate;

import dev.shunt.estimate.sample.KeyCounts;
import dev.shunt.estimate.sample.Sample;
import java.util.List;

/**
 * How unevenly a store's rows fall on the keys that choose their shards.
 *
 * @param hottest the part of the rows that has the commonest key
 * @param sameKey the chance that two rows have one key
 */
record Skew(double hottest, double sameKey) {
    static final Skew NONE = new Skew(0, 0);

    static Skew of(Sample rows, List<Integer> key) {
        var counts = new KeyCounts(rows, key);
        double size = Math.max(1, rows.size());
        return new Skew(counts.rowsOfHottestKey() / size, counts.pairsWithinKeys() / size / size);
    }

    /** How many times its even share the fullest shard gets. */
    double ofFullestShard(int shards) {
        return 1 + hottest * (shards - 1);
    }

    /**
     * The part of the rows on the fullest of so many nodes, if each has a key by the chance {@code even}. Of 72 equal partitions with three
     * replicas, forty nodes have 5 each on average, and one has about 11.
     */
    double ofFullestNode(double even, int nodes) {
        double variance = even * (1 - even) * sameKey;
        return Math.min(1, even + Math.max(hottest * (1 - even), Math.sqrt(2 * Math.log(nodes) * variance)));
    }
}
