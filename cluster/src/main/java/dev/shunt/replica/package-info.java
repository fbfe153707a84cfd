/**
 * Keeps copies of each shard's checkpoints on several nodes. It moves bytes; the log decides which of them count.
 *
 * <p>{@code local} is one replica on this node's disk, {@code files} moves files between nodes, and this package has
 * the conversations that join them: saving and repair.
 */
package dev.shunt.replica;
