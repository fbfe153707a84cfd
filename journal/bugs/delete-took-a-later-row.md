# Two `DELETE`s counted one row, and the slower then deleted a newer one (N-C8, H4)

**Found by** independent tests of clients and of histories (model-run).

**How it showed.** A deleted job 7 in an open transaction. B took the lock, deleted it too, and committed. A new job 7 was acknowledged. A's `COMMIT` succeeded, and removed it.

**Cause.** The ledger answered [`Recount`](overlapping-deletes.md) whether it knew of the deletion or only suspected one. The recount asked only whether the key had a row. A load even recounted before its first try.

**Fix.** From feature level 5, one rule (`Transactions.mayHaveBeenReplaced`) refuses the commit:
- if a deletion is known by its hash to have had a counted key;
- if one is known only by its bounds, and anything may have written a counted key since its count. The large load that is being applied is left out, as its locks know its keys.

The ledger applies it to the counts that a commit lists. For those beyond 4 MiB, the recount asks the coordinator to apply it, a megabyte of keys at a time.
The look that a load takes before its first try no longer moves the points of its counts.

**The first fix** looked for a write at a *later point* than the deletion. That missed a rival that deletes and inserts in one transaction, and a count so old that the ledger had
merged both under one point. It also refused unlisted counts whenever any row of their table was deleted and written again.

**Cost.** Of two deadlocked transactions that each replace the same rows, by `DELETE` and `INSERT`, one now fails with `40001`, as the manual says; both used to commit.
The second rule can refuse a transaction whose rows were not touched, in the same two cases as for a read: a transaction of over 400,000 rows spans them, or a million rows have been written since.
Loads put the hashes of their keys into the log for ten minutes after a `DELETE` by key, as after a reading write. One more endpoint.

`OverlappingDeletesTest.itStillDoesNotConflictWithAWriteThatLeavesTheRowThere` demanded the bug: its rival deleted a counted row, and now only overwrites it.
So did `CountedRowsTest`, whose ten recounts now come from doubts.

**Tests.** Five in `LoadsTest` whose names have `Counted`; `OverlappingDeletesTest.theOtherFailsThoughANewRowHasTheKeyByThen` and `aRowThatIsReplacedInOneTransactionStaysHoweverManyWereCounted`.
