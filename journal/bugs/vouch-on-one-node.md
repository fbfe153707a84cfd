# D3: after a vouch on a single node nothing could be read

**Found by** an independent test of storage (model-run).

**How it showed.** One bit flipped in an entry that a checkpoint already held. `vouch` promised the writes before it, and then no shard had a current copy.

**Cause.** The log was cut at the damage, and so named a checkpoint whose files were gone.

**Fix.** A sole voter writes a snapshot of the ledger after each checkpoint, and its replicas and loads' files delete nothing until that is flushed.
At first they did not wait, so a kill in the 0.1 s between left the same dead end. Damage before that then costs only the writes after the snapshot. `vouch` names the case that is left.

To adopt the replicas' later checkpoint was not chosen: the lost entries may have changed the graph, or moved a source's offset, and the replicas do not say.

**What is left.** Only a backup helps a log that was damaged under `b213ac10`, or while the disk was too full for a snapshot. The files are deleted then all the same, or the disk would stay full.

**Tests.** `SuspectDiskTest.damageTakesASoleVoterBackNoFurtherThanItsLastCheckpoint` and `norIfItIsKilledAsThatTakesEffect`, each with one flipped bit and with a whole segment lost.
The second replaces a test that forbade any snapshot and still asked for the damaged entries, of which no copy could then exist. `norIfItsSnapshotCannotBeWritten` shows what is left, and is expected to fail.

**Cost.** On a single node, each checkpoint costs a snapshot of the ledger, and the next waits for that. That was not measured under load.
