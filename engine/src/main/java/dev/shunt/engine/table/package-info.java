/**
 * How a base table lies in a shard's state: in blocks of neighbouring rows, packed by column, under the changes that
 * are not yet folded into them. It takes four spaces:
 *
 * <pre>
 * directory  the last key that a block may hold -> the block's number, and its counts
 * blocks     block's number                     -> its columns
 * filters    block's number                     -> a filter of its keys, once a new key has fallen among them
 * pending    block's number, primary key        -> the row's slots, or nothing for a deletion
 * </pre>
 *
 * <p>A block never changes. Once it has enough pending changes, the epoch that adds the last of them replaces it by
 * blocks with new numbers. All this is ordinary state, so snapshots, checkpoints and replicas need to know none of it.
 */
package dev.shunt.engine.table;
