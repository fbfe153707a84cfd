# D3: after a vouch on a single node nothing could be read

**Found by** an independent test of storage (model-run).

**How it showed.** One bit flipped in an entry that a checkpoint already held. `vouch` promised the writes before it, and then no shard had a current copy.

**Cause.** The log was cut at the damage, and so named a checkpoint whose files were gone.

**Fix.** A sole voter writes a snapshot of the ledger after each checkpoint. Damage before that then costs only the writes after the snapshot. `vouch` names the case that is left.

To adopt the replicas' later checkpoint was not chosen: the lost entries may have changed the graph, or moved a source's offset, and the replicas do not say.

**What is left.** The snapshot follows its checkpoint by about 0.1 s, or by up to ten times as long as a snapshot takes to write. If the node stops in that time, and an entry since the snapshot before is damaged too,
only a backup helps. So it is with a log that was damaged under `b213ac10`.

**Test.** `SuspectDiskTest.damageTakesASoleVoterBackNoFurtherThanItsLastCheckpoint`.

**Cost.** On a single node, snapshots take up to a tenth of one thread's time, and their writes to the disk. That was not measured under load.
