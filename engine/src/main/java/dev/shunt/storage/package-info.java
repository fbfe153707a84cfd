/**
 * One shard's ordered keys and values: a checkpoint on disk, under the changes since in memory.
 *
 * <p>A <em>space</em> is what users of this package name. It is kept in one or more <em>layers</em>: one, unless it is
 * a fork. Layer numbers are never used twice, and everything below {@code state} knows only layers.
 *
 * <ul>
 *   <li>{@code state} maps spaces to layers, and keeps the history of sealed epochs;
 *   <li>{@code memory} has the open epoch's writes, the cache and the budget;
 *   <li>{@code disk} has RocksDB and the format of a checkpoint;
 *   <li>{@code run} has sorted runs, and the cursors that merge all of these.
 * </ul>
 */
package dev.shunt.storage;
