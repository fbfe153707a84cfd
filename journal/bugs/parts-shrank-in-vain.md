# The parts of a load shrank though smaller ones were no cheaper (L4, L11, K51, K47)

**Who found it.** An independent test (model-run).

**How it showed.** A `COPY` of 60,000 rows into one group of `jsonb_object_agg` went at 50 rows a second, below a view that is built in 3 s (L4).
An `UPDATE` of 2M rows of a table with no views had not ended after 14 minutes, beside another table's ingest (L11).

**Cause.** `PartSize` took all of a part's time for that of its rows. In L4 each part computes the whole group again. In L11 the epoch is the other writers', and at least a quarter of it is put down to the load.
Either way the parts shrank to 100 rows. A round would have ended L4, but needed a part to write 16 rows for each of its own.

**Fix.** Each part is compared with the last that had at least twice or at most half its rows. If the larger took no more than a third longer, the next has twice the larger's rows, while that took under 3 s.
If that is seen twice in a row, and other writers do not explain the time, the stores below take the rest in [one round](../large-loads-as-backfills.md).

| Option | Why, or why not |
|---|---|
| Subtract the first part's time, as a fixed cost | If its rows are dear after all, the next part is several times too long |
| Have the nodes report each store's time | It is exact for L11, but says nothing of L4, and the simulation has no such times |
| Doubling alone | L4 took 31 s, with a lag of 5.5 s: nine parts or so, each of which parses the old and the new object |
| **Doubling, and then a round** | 17 s, with a lag of 2.7 s. Single runs on two shared cores |

L11's `UPDATE` took 122 s, beside 29,000 rows a second. That node had 3 GB, as with 1 GB the statement's read loses its point.

**Tests.** `PartSizeTest.partsGrowIfSmallerOnesAreNoCheaper` and `LoadRoundTest.soHasOneWhosePartsCostTheSameAtAnySize`.

**Cost.** Noise can make dear rows look like a fixed cost. One part then takes up to twice as long as an earlier one did.

**Still open.** A view that a migration uses has no round, and gains only the doubling (K51, `LoadRoundTest.soHasOneBelowAHeldVersion`). Parts whose cost grows slowly with their size, as appends below sessions may, are not recognised.
A second large transaction waits for the first, as the ledger has one place for it (K47, `aLargeLoadOfAnotherTableDoesNotWaitForIt`). Neither was tried.
