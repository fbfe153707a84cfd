# W1: after ROLLBACK TO SAVEPOINT, COMMIT succeeded without the earlier rows

**How it showed.** Other transactions held the node's memory for writes, so a statement failed. Its client rolled back to a savepoint and
committed. The rows from before the savepoint were gone, or later statements saw only some of them.

**Cause.** `WriteBuffer` could fail while it copied its changes into a load or an index. A rollback did nothing if the number of changes
was the same, so the half-filled thing stayed in use.

**Fix.** The buffer knows when a step has not ended. It then takes no write, read or commit until a rollback has dropped the load and the
indexes, and has gone back to what is in memory. That covers every failure within a step, and not only the three that were found.

**Test.** `WriteBufferTest`.

**Cost.** If such a failure comes after a savepoint that was set beyond the transaction's first megabyte, the whole transaction must be
rolled back, even if the failed statement only read.
