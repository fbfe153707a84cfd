/**
 * One shard's replica on this node. Its folder holds a RocksDB, {@code db-N}, and the staged checkpoints. Whatever enters
 * or leaves the folder does so by one rename from or to the node's scratch folder, so a crash leaves nothing half done.
 */
package dev.shunt.replica.local;
