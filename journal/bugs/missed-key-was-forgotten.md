# "Update, or else insert" lost updates (N-H5)

**Found by** an independent test of histories (model-run). The stopped view was one of its leads, which we reproduced in a test.

**How it showed.** A's `UPDATE counters SET n = n + 1 WHERE id = 7` found no row, so A inserted one. Five increments of B's committed meanwhile. A's commit succeeded too, and left 1.
Likewise, `INSERT ... SELECT` from a stopped view overwrote rows that had been written since that view's point.

**Cause.** An `UPDATE` or a `DELETE` depended only on the rows that it wrote. And every dependency was as of the snapshot, not as of the view that was read.

**Fix.** After an `UPDATE` or a reading `DELETE` that may have missed a row, each row of a plain `INSERT` or a `COPY` into that table depends on its key as of that statement's point.
A statement's point is the earliest that it read. Our first fix depended on the keys that the `WHERE` names. An independent test of it (model-run) got past that with
`1 = 1 AND id = 7`, a join and a cast, so not knowing the keys is now the safe case.

That fix left `COPY` blind. Reading the code for it showed one more hole: beyond 200,000 keys, `ConflictWatch` took a table's first read for its earliest. After a miss,
a large `UPDATE` and then the `INSERT`, it did not see a row that had come before the `UPDATE`. It now goes back to the earliest point.
An independent test of histories (model-run) found both, and a third: an `INSERT` that ended a batch without `BEGIN` passed for a statement on its own, as the `UPDATE` had written nothing.
After its conflict it was run again, alone and blind. A miss now counts as work of the transaction.

**Tests.** `LostUpdatesTest`, `LargeTransactionIT.aRowThatAnUpdateMissedIsNotOverwrittenAfterALargeUpdate`.

**Cost.** Such transactions now get `40001`. A `COPY` after such a statement, as in `BEGIN; DELETE FROM t; COPY t ...`, tracks its keys as a large `UPDATE` does.
