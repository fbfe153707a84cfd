/**
 * A led shard. {@link dev.shunt.storage.state.LeaderState} resolves a space to its layers through a tree of forks. Each
 * layer is the open epoch's writes, over sealed runs, over a version of the disk; all but the first is an immutable
 * view that snapshots and checkpoints share.
 */
package dev.shunt.storage.state;
