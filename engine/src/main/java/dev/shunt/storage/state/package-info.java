/**
 * A shard as its leader holds it. An epoch adds runs on the heap, a checkpoint writes those to a file, and merges in the background
 * keep the runs and the files few. Runs take each other's places only at a seal, on the thread that works on the shard.
 */
package dev.shunt.storage.state;
