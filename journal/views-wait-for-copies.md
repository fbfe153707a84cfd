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

## What a reader is told meanwhile
Those who do not wait left a wrong answer: a read had the rows so far, and only `shunt.views` said so. A sink even sent tombstones for all that its topic had.

A source's record now lists the tables whose first copy could be read whole, and each frontier names the others. A statement that reads one, however indirectly, gets `01U01`.
An output over one is not stamped, as for a failing view. So a subscriber's first snapshot is whole, and a sink, which cannot pass a warning on, waits.

| Option (judged by reading the code) | Why not |
|---|---|
| Refuse or delay the read | A copy can take hours, and people watch a topic fill. `01U01` is how every other stale read is told |
| Derive it from the position | The log has a copy before readers do, by minutes for a large load. A topic's position does not say that it once reached the end |
| Mark it in the commit of the last rows | Each frontier would need the record at its own point, which a checkpoint forgets while twins are still read |
| **A commit of its own, once the rows can be read** | Chosen. The latest record is then right for every later frontier. The warning outlasts the copy by up to a second, but never into `streaming` |

A source that stops between its copy and that commit keeps the warning until it streams. Nothing is told before feature level 6.

## Tests
`FirstCopyIT` has reads, a subscriber, a sink, a kill and a reset.

All six tests of `SourceSplitIT` failed before the coordinator looked at the copies.
