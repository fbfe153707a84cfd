# K14, M8, A12: every new generation started a backfill from nothing

**How it showed.** A backfill of 40 s read 5.7M rows for 2M when a follower was restarted every 28 s (K14). One of 11 s never ended while another
view kept being set aside (M8). A finished backfill was done again after a kill 2 s later, and `history` did not count it (A12).

**Cause.** A running backfill had its snapshot, its shuffled rows and its place in the buffer outside the checkpoints. A checkpoint was due when
all of a migration's backfills had finished, and not when one had. Only rows that a checkpoint had counted could count as redone.

**Fix.** The boundary between a backfill and the live changes stays where it was: one snapshot, and one buffer of all changes since. Both now
outlive the generation.

- The epoch that starts a backfill forks the spaces of its sources. Backfills that start together share the forks.
- About once a second an order tells the scans to pause. Each does so at the next place from which it can be opened again
  (`SourceScan.resumesAt`), and sends what it holds. A node reports this once all that it sent is acknowledged.
- When all nodes have, one epoch saves the **range** on every shard: the chunks that the shard was sent, and the points of its own scans
  (`OpenRange`, `RangeKeeper`). So a checkpoint has both or neither. All later messages carry that epoch's number, and wait for it on each peer. At first only rows did, and
  the edit fuzzer found a node that began to sort before it had saved the range, as a peer's end had overtaken the epoch.
  A range is saved only if some node has a scan left, since then no node can have begun to sort.
- From the first saved range on, the buffer is recorded too. A shard that is opened with such a record goes on buffering through the replay. Its scans
  then go on in the forks, and the saved chunks are read back into the sort.
- A checkpoint is due after each range, attachment and finished backfill. The coordinator remembers over generations how far each fill has come.
- A scan of a table or of single rows reads no more than it is allowed, where it used to read a whole block on credit.

The other design was to attach each range as a segment, and to go on from a later snapshot. Then each change must be kept or dropped by the range
of the source row that caused it, through joins and partial aggregates. That moves the boundary at every range, which is where rows get counted twice.

**Left.** The sort at the end, and the range before it, are lost as a whole. A join has no place to
pause within one key, nor `FedValues` within the values that one group has in a segment. Resumed backfills do not share scans. If the coordinator dies, `history` misses rows that no checkpoint had counted.

**Tests.** `KnownMigrationBugsTest.aLongScanOutlivesTheLogAndACrashCostsLittleOfIt` has its old assertion back. `ResumeTest` strikes each step of a
range in the simulation, and so do the random storms. `ResumedBackfillTest` resumes each kind of scan over many blocks, and `ScenarioTest` each golden plan.

A ranking could at first pause only where a batch happened to end with a partition, so one with partitions of 47 rows was repeated whole. A batch that
begins within a partition now ends with it (`ResumedScanTest`). Within a partition it pauses at a bookmark, which is an entry's key
with its rank, and a scan of `FedValues` pauses at a group or an entry of its overflow. `ResumeTest` shows `history` as an expected failure.

**Tried for `history`, and undone.** Each publication carried the scans' positions, and a new coordinator began from the last. In that test it then counted 4 of 166 rows.
Scans run between epochs, and without writes there is an epoch only at the end of a range, whose publication dies with the coordinator. And what the coordinator's
own shards have read since they last reported is known to nobody else. An exact count would need an entry in the log before each batch is read.

**A resumed backfill seemed to redo rows that it had never read.** The check of the promises saw `rows_redone` rise with no fault, by 88,940 rows
after a step had finished (P6, P41). Progress was compared by fill, but a fill has several backfills, which share a pass at first, resume with one each,
and end at different times. `LostRows` now goes by each backfill's own position, which a checkpoint records (`FillProgress.rowsReachedByScan`, level 2).
`ResumeTest.historyCountsExactlyTheRowsThatTwoBackfillsOfOneSourceReadAgain` and `LostRowsTest` show it.

It takes backfills that it first hears of in one epoch for one pass. But a node named each only once it had counted a row for it, one after the other,
so a status taken in between made `rows_redone` count that pass twice. No row of a view was affected. Now all are named as they start
(`ResumedScanTest.backfillsThatShareAPass…`). The race itself was found by reading, and never seen.

**Cost.** While a backfill runs, a write to one of its sources also copies the old entry to the fork. A backfill of over a second writes its shuffled rows
to all replicas, until it is attached, and the bound on disk has a term for that. Scans stand still for up to a ninth of their time, and there are more checkpoints.
At feature level 2, `BuildOrder` and `BuildStatus` have one more component, and the space of backfills has a second kind of record. A later release
must keep the meaning of a scan's positions, and the order of a join's passes, or else change `ShardBackfill.identity`.
