/**
 * Stored rows. A {@link dev.shunt.trace.Trace} is a list of immutable, sorted runs, whose sum is its contents, as in DBSP and
 * differential dataflow. A run is a batch on the heap, or blocks of packed columns in a file. {@code files} keeps a shard's traces on
 * disk, a checkpoint at a time.
 */
package dev.shunt.trace;
