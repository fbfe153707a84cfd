/**
 * Reads the folder of a node of 0.2 or 0.3, which is disk format 5, and never writes to it.
 *
 * <p>Start at {@link dev.shunt.upgrade.released.ReleasedFolder}. The nodes compare their summaries to pick one
 * log, and a replay of that gives a {@link dev.shunt.upgrade.released.ReleasedState}.
 * A table's rows are those of one replica of each shard at the state's checkpoint,
 * with the state's tail applied over them.
 *
 * <p>The package is frozen: it has its own copy of each old layout and rule, so that the live ones can change. Nodes, shards
 * and stores are plain numbers here. See journal/reading-released-folders.md.
 */
package dev.shunt.upgrade.released;
