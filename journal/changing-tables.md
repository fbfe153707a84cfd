# Tables change by a check, a copy and a cut-over

## The problem
Another key, `INT` to `TEXT`, a narrower type and `SET NOT NULL` were refused (Q11 to Q13). An independent test (model-run) ranked that second among its reasons not to adopt Shunt.
Tables are the one thing that cannot be computed again, so the options were judged first by how they could lose a row. Only the chosen ones were built.

## How the new table is filled
| Option | Why not, or why |
|---|---|
| Writers write both tables, and a job copies ranges, as in gh-ost | A blind write does not know the old row, so it cannot delete that under its new key. Sessions, loads and sources would each need it |
| A derived store that keeps the latest row of each key | It is not a sum. If `a` and `b` share a new key for a moment and `a` is then deleted, `b` is lost, and a backfill's buffer hides that there ever was a collision |
| An index that stays a multiset after the swap | Every later write would read the whole old row, and backups and new slots would need a second form |
| **An index whose state is a table's trace and a surplus** | It is a sum, so backfills, ranges, holds, twins and catch-ups work unchanged. The surplus is the check for collisions. With none, the swap changes no byte |

Views are planned as if the new table were live and full. Their backfills then wait for its own, as for any store.

## Most changes need no copy
A copy gives the table another identity, so every view below it is computed again. A test of the rows is enough unless the key changes: narrowed values are stored as they were, and
others [move to a new slot](base-columns.md). The planner may assume `NOT NULL` in hidden state while a NULL is still there, since a store is a function of its inputs, and is right once they fit.

## Splits
A split is a copy whose source stays. Its way back needs a join, so a copy reads any source of the dataflow: a merge is a full join, whose unmatched rows do not fit.
`CREATE TABLE ... AS SELECT` would be more general, but could not be turned round for `revert`, nor tell that a dropped column has only moved. Like a rename it is a comment, so the file stays valid in PostgreSQL.

## The cut-over
The swap needs two things of every logged write to the table. It must have been through the check. And it must be in a checkpoint, since a replay runs under the version that is live by
then: it would drop a write to a store that has gone, or feed a NULL that was later mended to a `count(x)` that has become a `count(*)`.

| Option | Why not, or why |
|---|---|
| Check each write at its gateway, under both definitions | It cannot see collisions, and would refuse writes for a change that may be cancelled |
| Keep the old table and its edge until a checkpoint has passed the swap | Writers must still wait for the check's epoch. It saves a checkpoint's time, for a table with two kinds of input |
| **Hold the table's writers for an epoch and a checkpoint** | The ledger voids a swap unless both hold, so the pause itself is only in the coordinator's memory, and a failover needs no care |

## Sources
A source's position names a table by its store. The swap carries the source's record under the new number, as it carries a new declaration, so no reset is needed.
A wrong first guess was that a cast to text needs nothing of the source. But `true` is cast to `'true'` and sent as `t`, so such a column now counts as rounded, and is read again.

A new key at the origin stopped all of a source's tables, as the key here had to be the origin's at every moment. It need only be unique there, and be sent with each deletion. So the source
notes all unique indexes, and goes on while one that is on its key spans two readings of the catalog. The catalog is ahead of the stream, so a new key counts only from a place at which its index was known.

A table that must be read again still holds up the others. Its old rows are wrong from the change on, so no later transaction could land whole.

## Tests
`TableChangesTest` runs each kind against PostgreSQL, with batches of 1 to 8 rows, failovers and missed epochs. `RandomFaultsTest` copies two tables and narrows a third through storms, with
writes that do not fit. It found that a queued change took a copy for a loss of data.
With the ledger's test weakened to the published point, 1 of its 75 seeds fails, and with none 7 do. `RandomEditsTest` narrows and copies the tables of random graphs.
The probe `tables` made 84 changes through eight kills and pauses of real nodes, with no breach.

An independent test (model-run) found that text lost data: it was compared as a value of the new type, which is no test where reading cuts it, as for a `DATE` or a `REAL`.
It is now compared in a wider type, or with its own spelling.

## Figures, and what stands in the way
[The manual](../docs/tables.md#what-it-takes) has the times on 32 cores, where a test in place is 5.6 times as quick as a copy, and the estimates lay between 0.45 and 2.1 times the outcome. At 10M rows on three cores, a test in place took 3.2 s, of which 1.4 s were its scan, and a copy with its views 15.3 s, of which 14.2 s were backfills.
So not copying gains about five times. The cut-over is not what one waits for: no write waited over 0.5 s.

The limit for a new key is one scan, one shuffle and one sorted write of the table. A split is just that, for two narrow columns, and took 3.7 s. Two things keep a new key at four times that:

- The views below are computed again, though their rows stay the same: at 1M rows they were two thirds of the rows read. Their identity names the table's store, so the planner cannot see that it could keep them.
- The rows are written twice, as sorted runs of the multiset and then as the table's trace. Not measured by itself.

Under full cores the estimate was two to six times the outcome for copies, and under half of it for `SET NOT NULL`.
