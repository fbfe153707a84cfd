/** Keeps copies of each shard's checkpoints on several nodes. It moves bytes; the log decides which of them count. */
package dev.shunt.replica;
