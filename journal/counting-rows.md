# Guarding a change's cost by its counts

**Problem.** Twice a fix made changes several times dearer, and no test noticed: the golden plans show classes, and times cannot be tested. The spot check's scans came in that way.

**Choice.** `RowCountsTest` carries out every change of every example on the real engine, at 15,000 and 60,000 rows, and holds three counts to the files in `bench/src/test/resources/row-counts`:
the rows that backfills read, lookups included; those that they write; and those that the spot check scans for the views which the rehearsal does not reach. It takes about 40 s on three cores.

- A figure that falls fails too, so that a gain cannot later be given back unseen.
- Reads and writes were the same in each of four runs, and may differ by 2%. A check's count varied by up to 900 rows, as its two sides draw on one allowance at once. It may differ by a quarter, and 10,000 rows.
- The quick check gets 1,000 rows, and not the cluster's 100,000. With those it would never have to scan at these sizes, and the cost that matters at scale would not show.
- It has no traffic, so it counts neither what waits in a backfill's buffer nor the upkeep of both versions.

**A wrong turn.** We first checked before the swap, as the cluster does. The test's snapshot then had the transition's stores under the next version's flows, and a read failed with a `ClassCastException`. That was the rig's fault.

## The least work
At 60,000 rows, beside the counts of `f18330ba`'s planner. *Least* is reasoned from the definitions and the tables' sizes, and was not measured. Those marked * are scaled from independent profiles (model-run) at 3M and 40M rows.
Changes that read nothing are left out. So are those of `larkspur` and `bramble`, whose least work has not been worked out; their READMEs give the least number of views.

| Change | Read | Checked | Least to read | Which is |
|---|--:|--:|--:|---|
| `parcels` 02 | 30,000 | 0 | 30,000 | The tracking events, once |
| 04 | 22,995 | 0 | 15,000 | The parcels, and a lookup for each |
| 05 | 144,745 | 3,410 | 16,500* | The orders, and all that hangs on 3% of them |
| 06 | 110,560 | 1,073 | 67,500* | One pass over the parcels, and one over the orders |
| 08 | 77,991 | 0 | 40,000 | One pass over the parcels, with their lookups |
| 09 | 50,939 | 11,612 | 37,500* | The same |
| 10 | 41,725 | 0 | 40,000 | The same |
| 11 | 318,200 | 14,863 | 165,000* | New copies and two passes, as an order's totals come back to its parcels |
| 12 | 1,605 | 0 | 1,600 | The ranking's input |
| `mobile-usage` 01 | 292,019 | 15,070 | 42,000 | The records, once, in their stored order |
| 02 | 27,378 | 32,474 | 10,800 | The calls |
| 03 | 180,110 | 221,823 | 6,000 | The roaming records, their tariffs and their groups |
| 04 | 1,164,314 | 3,980 | 42,000* | The records, once |
| 05 | 68,638 | 15,114 | 6,000 | The offers and the top-ups |
| 06 | 353,135 | 16,513 | 42,000* | The records, once |
| 07 | 199,121 | 0 | 52,000 | The three kinds of record, once |
| 08 | 285,124 | 0 | 80,000 | The records, and a line for each |
| `rivers` 01 | 318,177 | 0 | 115,000 | The uploads, and a gauge for each |
| 02 | 423,305 | 0 | 8,000 | The gauges, and the readings of 1% in each store |
| 03 | 193,750 | 0 | 115,000 | The readings, and a gauge for each |
| 04 | 228,342 | 0 | 57,000 | The readings, once, in their stored order |
| 05 | 95,334 | 0 | 57,000 | The same |
| `subscriptions` 01, 02, 05 and 06 | 44,587; 65,060; 169,299; 261,463 | 0 | 42,000 | The page views, once |
| 03 and 04 | 58,663; 85,316 | 0 | 13,200 | The charges, once |
| `nexmark` 02 and 04 | 68,940; 55,200 | 0 | 55,200 | The bids, once |
