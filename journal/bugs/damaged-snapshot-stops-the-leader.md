# D6: a damaged snapshot ended the coordinator's process

**Found by** an independent test of storage (model-run).

**How it showed.** One bit flipped in the coordinator's snapshot. When a follower with an empty disk needed it, the coordinator exited.

**Cause.** `Replicator` took every `IOException` for fatal.

**Fix.** It writes a new snapshot from the ledger in memory, and sends that. It does the same for a snapshot that is missing, and for a segment that cannot be read, which has no test. The scrub still does not read the log.

**Test.** `SuspectDiskTest.aLeaderWhoseSnapshotIsDamagedWritesAnotherForAnEmptyFollower`.

**Cost.** None.
