package dev.shunt.coordinator.term;

/**
 * What a node's memory allows.
 *
 * @param backlogBytes committed writes that may wait for a checkpoint
 * @param epochRows the most written rows in one epoch
 * @param fillRowsPerShard the most rows that a shard scans for a migration in one epoch
 */
public record Limits(long backlogBytes, long epochRows, long fillRowsPerShard) {}
