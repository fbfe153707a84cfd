package dev.shunt.ledger;

import dev.shunt.database.CommitPoint;
import dev.shunt.storage.CheckpointId;

/** The state of all shards after the writes up to {@code point}. */
public record Checkpoint(CheckpointId id, CommitPoint point) {}
