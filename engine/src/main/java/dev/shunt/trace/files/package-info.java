/**
 * A shard's traces on disk. A checkpoint is a {@link dev.shunt.trace.files.Manifest} and the immutable files that it names, and that is
 * all that replication, repair and backup need to know.
 */
package dev.shunt.trace.files;
