/** Runs a dataflow incrementally over the shards' state, an epoch at a time, and reads flows back from snapshots. */
package dev.shunt.engine;
