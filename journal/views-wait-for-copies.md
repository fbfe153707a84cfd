# A view waits for the copy of a table that it comes to read

## The problem
An independent test (model-run) split a table at its origin, and in one `apply` followed the new table and joined it (Q3). Declarations change with the swap, so the copy
began after it. The view had no rows until 3 s after `apply` had exited with 0, for 300,000 rows. Only `shunt.views` said `source copying`.

## The options
Only the last was built. The others were judged by reading the code, so they have no numbers.

| Option | For | Against |
|---|---|---|
| The source writes into the transition's hidden table | One migration, and a cancel leaves nothing | Writes, loads, twins and snapshots know only live tables. A migration that is planned again renumbers its stores, and would lose the copy. The views would take the copy as one heavy write, and be estimated at 0 rows |
| Swap, and have reads wait or fail until the copy ends | Small | A view that had an answer has none for hours |
| The command sends two requests | Small | The second is lost with the command, and other clients are not protected |
| **Queue the change, and let the coordinator add its tables by a migration of their own** | Nothing new is stored. The views are backfilled in bulk, and judged with the real rows | The table stays after a cancel. A budget can refuse the change after the copy |

The queued request is the only durable state. Each coordinator derives the rest from it: `SourceCopies` finds the copies, and `Preparation` the tables to add.

## Who does not wait
A first `apply` has no answer to lose, and a Debezium source is `copying` until its connector has taken a snapshot, which a script may ask for only afterwards. Waiting would hang it.
For the same reason a new view goes ahead when its origin is out of reach or its source has stopped. In all those cases the view shows its source's state, and is not `fresh`.

A stop refuses a change of a live view, rather than leaving it queued: the edit that mends the source would queue behind it.

## Tests
All six tests of `SourceSplitIT` failed before the coordinator looked at the copies.
