package dev.shunt.database;

import dev.shunt.algebra.Relation;

/**
 * What each shard does with its rows of a flow before it sends them, such as adding them up or keeping the first few.
 *
 * @param steps a relation whose one scan stands for those rows. Unlike a flow's, its expressions can fail
 * @param sortedKeys by how many leading keys of the steps' sort the rows come sorted in that order
 */
public record ShardWork(Relation steps, Order order, int sortedKeys) {
    /** The order in which the steps need a shard's rows. */
    public enum Order {
        /** They read all rows. */
        ANY,
        /** They stop after a few, and rely on the order of the store's key, if on any. */
        ASCENDING,
        DESCENDING
    }
}
