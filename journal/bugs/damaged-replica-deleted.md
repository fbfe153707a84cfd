# D3: one bad block deleted a replica, even the last

**How it showed.** One byte of one file read wrongly. On a single node, one `SELECT` deleted that shard for good. On three nodes with
a different bad block each, all three copies were gone within a second.

**Cause.** `Replica.settle` and `DatabaseSlot.open` discarded a database at the first damage, whoever else held the shard. `StagedFiles` did the
same to a checkpoint's file, behind which the log may have been trimmed. Nothing read a follower's files, so bad blocks piled up unseen.

**Fix.**
- A damaged database or staged file stops counting and is sent to nobody, but stays on disk.
- It gives way only to a verified copy that reaches the checkpoint which was recorded when the repair began.
- It is tried again at a restart, and every 30 s, when it counts only if all of it can be read.
- `Scrubber` reads every file in the background, and a replica with a bad block is copied anew. If another replica of the shard is behind, or
  there is none, it only logs an error: it must not stop a cluster for a block that nobody reads.

**Test.** `DamageTest`: `aFileThatReadsWronglyForAWhileLosesNothing`, `aDamagedReplicaGivesWayOnlyToACopyThatIsSoundAndCurrent`, and the two after it.

**Cost.** A damaged replica keeps its room while its copy arrives. The scrubber reads 8 MB/s on average, from five minutes after a start, and
rests for an hour between rounds. No format or message changes.

## A bit in RocksDB's list of files
Flipping a bit in each byte of a replica in turn showed two cases that RocksDB does not report, both in the header of a record of its `MANIFEST`.
A length that reaches past the end passes for a torn append: the replica opened at an older checkpoint, and RocksDB **deleted** its newer files. And one wrong type made
opening spin for ever, so the node never started. `RocksManifest` now checks the records first, and both count as damage.

**Tests.** `DamageTest.norDoesABitInTheLengthOrTheType…` and `aManifestOfManyBlocksIsSound`. **Cost.** That file, of at most about 8 MB, is read twice.

## When every replica is damaged
The cluster then waited for ever, though each row was sound somewhere. Replicas compact on their own, so their files differ, and blocks cannot be swapped. `Salvage` goes by keys:
- A node whose replica is still damaged at its retry fetches all damaged replicas of the shard, and opens them only to read.
- It copies entries in order from one until that fails, and goes on with the next from the same key. It never skips, as a bad block may hide a newer value or a deletion.
- They may have stopped at different checkpoints, so it then ingests every checkpoint's file since the oldest. Only a verified result at the recorded checkpoint replaces the replica.

If some key lies within a bad block's range in every replica, its value cannot be known, and the files stay untouched.

**Tests.** `DamageTest.replicasThatAllHaveBadBlocks…` and `butNotIfTheSameKeysAreBadInAll`.

**Cost.** One endpoint at feature level 2. An attempt needs room for up to five copies of the shard, and one that fails is repeated every 30 s.

## When one of those cannot be opened, or read to its end
Such a replica was left out, with all its sound blocks. Its table files alone are not enough: they do not show which of them count, or that none is missing, and an older
value must never stand in for a newer. So the list of files is not guessed from them.

- Each replica keeps a copy of RocksDB's list, and of the entry that names its checkpoint (`SpareManifests`). Only `Salvage` reads them. RocksDB only appends to the list,
  so a copy that is out of date describes an earlier state in full, and mends all but the last records of the original.
- A table file that is missing or cannot be opened counts as one bad block over its range of keys. The rest of the replica is used.
- A page that the disk refuses to read is sent as filler, and so fails its checksum like any bad block.
- Zeros that began exactly at a record of the list passed for a torn append, and RocksDB **deleted** the files named after them. If a whole record follows, they are now damage.

**Tests.** `DamageTest.aReplicaThatCannotBeOpened…`, the three after it, and `norDoZerosThatBegin…`. The disk's refusal is played by a file that has shrunk.
Of 73 random histories with compactions, and up to three random harms to each replica, 51 were put together exactly and 22 not at all.

**Cost.** Two small writes for each checkpoint of a replica, neither flushed, and the room for the list once more. Earlier releases ignore both files.
A replica that loses the list and its copy, or was last opened by an earlier release, is still left out.
