/**
 * The state that the log replicates: committed writes that no checkpoint holds yet, who leads which shard, the last
 * checkpoint, the frontier and the migration journal. It changes only by applying records, the same way on every voter.
 */
package dev.shunt.ledger;
