# A transaction failed because it was silent for five seconds after a `DELETE` (K42)

**Found by** the developers, as the price of [bounding the wait](overlapping-deletes.md).

**How it showed.** A deleted row 7 inside `BEGIN`, and worked for a while. B deleted it too, took the lock after 5 s, and committed. A got `40001`. In PostgreSQL B waits, and counts none.

**Cause.** The coordinator could not tell a silent transaction from one whose `unlock` was lost, and a gateway could not tell a long wait from a lost coordinator.

**Fix.** From feature level 5 each node's report names its open transactions. Their keys are not taken from them. Whoever waits is told each second to ask again, and keeps its place.
So `statement_timeout`, a cancel request and a hang-up end the wait, also that of a reading `DELETE`, which locks as it commits.

A statement that was cancelled while it waited also stayed in the queue. If its transaction went on from a savepoint, it got the lock later, and held others up. It now leaves.

An independent test of this fix (model-run) found that a `DELETE` which was undone kept its lock, now without limit: after `ROLLBACK TO` under `REPEATABLE READ`, and after an error within a savepoint.
Locks had been freed with the listed counts. They are now freed by the request that took them.

**What is left.** One of two deadlocked transactions fails, as in PostgreSQL. A purge of over 100,000 rows locks a range, and still goes ahead after 7 s: it may have no row in common with the transaction.

**Cost.** A `DELETE` can wait for as long as another client keeps its transaction open. One optional field, and two constants.

**Tests.** `DeleteLocksIT`, and three in `LockTableTest`. They replace `OverlappingDeletesTest.aBlindTransactionCommitsThoughAnotherDeletesARowThatItCounted`, which no database can pass:
it sent B's `DELETE` from the thread that had yet to commit A, to a fake without locks.
