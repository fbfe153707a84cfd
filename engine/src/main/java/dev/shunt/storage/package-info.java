/**
 * One shard's traces, by {@linkplain dev.shunt.trace.Space space}. {@code state} is what the shard's leader works on, and
 * {@code checkpoint} is what each of its replicas keeps on disk.
 */
package dev.shunt.storage;
