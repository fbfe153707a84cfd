# P50, P59: after a disk was full for a moment, replicas stayed closed for good

**Found by** a tester of the core.

**How it showed.** A node's disk filled just after a checkpoint was staged, and had room again 15 s later. From then on every read failed with `57P03`, while
writes were still acknowledged, and `status` said "Restore from a backup". Nothing was lost, and a restart mended it. It takes all replicas of a shard: one node, or disks that fill together.

**Cause.** After a failed ingest, `Replica` closes its database and opens it again. On a full disk the opening fails too. The replica then held nothing, and was not
damaged either. Only a new checkpoint, a leader or a repair opens such a one, and none of them comes while a shard has no holder. A copy that was moved in and
could not be opened ended the same way, and so did an unverified replica.

**Fix.** `DatabaseSlot` notes any opening that fails for a reason other than damage. Every task of a replica ends by looking at that, and has it tried again each second
until it opens. Meanwhile the replica still counts as holding nothing, so that others lead. `status` cannot tell it from one that is gone, and so now says to make room on a full disk before it speaks of a restore.

**Tests.** `ReopeningTest`, and `MissingShardsTest.aFullDiskIsRuledOutBeforeARestoreIsAdvised`.

**Cost.** One attempt a second for each replica that cannot be opened.
