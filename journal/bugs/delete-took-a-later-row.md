# Two `DELETE`s counted one row, and the slower then deleted a newer one (N-C8, H4)

**Found by** independent tests of clients and of histories (model-run).

**How it showed.** A deleted job 7 in an open transaction. B took the lock, deleted it too, and committed. A new job 7 was acknowledged. A's `COMMIT` succeeded, and removed it.

**Cause.** The ledger answered [`Recount`](overlapping-deletes.md) whether it knew of the deletion or only suspected one. The recount asked only whether the key had a row. A load even recounted before its first try.

**Fix.** From feature level 5, `Recounts` has the ledger answer `Conflict`:
- if a deletion is known by its hash to have had a counted key;
- if one is known only by its bounds, and a counted key may have been written after it;
- for counts beyond the 4 MiB that a commit lists, if any key of their table may have been deleted and then written.

The look that a load takes before its first try no longer moves the points of its counts.

**Cost.** Of two deadlocked transactions that each replace the same rows, by `DELETE` and `INSERT`, one now fails with `40001`, as the manual says; both used to commit.
The last two rules can refuse a transaction whose rows were not touched. `OverlappingDeletesTest.itStillDoesNotConflictWithAWriteThatLeavesTheRowThere` demanded the bug: its rival deleted a counted row, and now only overwrites it.
So did `CountedRowsTest`, whose ten recounts now come from doubts.

**What is left.** Where only bounds are known, or the counts are not listed, a deletion and a new row at one point pass for an overwrite. That takes a rival that does both in one transaction,
or a count so old that the ledger has merged both among its last million keys.

**Tests.** Three in `LoadsTest` whose names have `CountedAgain`, and `OverlappingDeletesTest.theOtherFailsThoughANewRowHasTheKeyByThen`.
