/**
 * A replica's checkpoints. Each is a {@link dev.shunt.storage.checkpoint.Manifest} and the immutable files that it names, and that is
 * all that replication and repair need to know.
 */
package dev.shunt.storage.checkpoint;
