# Views that a rehearsal does not reach are compared on real keys

**Problem.** A [rehearsal](rehearsal.md) says nothing of a view that stays empty on its made-up rows, as one behind
`HAVING count(*) > 1000000` does, or that it has no time for. It counted those views, and nothing read the count. So a wrong plan for one
went live, and `plan` did not say that it was untested. On `parcels` and Larkspur 4 to 6 changes each leave one to three such views.

## Options
Only the last was built.

| Option | Why not |
|---|---|
| `verify --sample` after the swap | The wrong rows are live meanwhile. And its shards scan every row, so the cost grows with the tables |
| Rehearse on sampled real rows | It would run wholly beside the build. But a sample has no huge group, and its joins find few partners |
| Evaluate the SQL during the build, and look the keys up afterwards | The two sides stand at different points, so every busy key differs and is done again. A changed view's inputs are not built yet either |
| Bound only the time, and let the shards filter | The verdict would depend on the machine's load, and over large tables each check would take its whole limit |
| **Compare at one point once the state is built, within a number of rows** | Chosen |

The new state can be read from the first epoch after its backfills, and the swap then still waits for a checkpoint. The check starts at
that epoch. So it runs beside the build's last step only, and what it takes beyond that step is added to the time to live.

- Filters travel as a column, and are applied on the coordinator. Otherwise a shard could scan a billion rows to send none.
- Keys come from the view and from the plain evaluation. With the view's alone, a plan that loses every row would pass.
- A difference counts only if no order has ties and twelve shuffles of the inputs agree, as in a rehearsal.
- A pass is not logged. A new coordinator checks again, which is cheaper than a log entry for every migration.

## What it costs
`shunt bench --rows 200000 --rate 1000` on one node with three shards. The node, the traffic and the command shared three cores of a
32-core machine at a load of about 50. Two runs of each build, taking turns, with seeds 1 and 2. Seconds from `apply` to live:

| Change | Before | After | The check, by its own log |
|---|--:|--:|--:|
| `parcels` 01 and 03, metadata, nothing to check | 1.63, 1.33; 1.19, 1.37 | 1.86, 1.66; 1.45, 1.96 | none |
| `parcels` 07, metadata, one view | 1.33, 1.05 | 1.59, 1.68 | 0.21, 0.15 |
| `parcels` 04 | 3.49, 3.58 | 2.86, 3.13 | 0.19, 0.14 |
| `parcels` 05 | 4.31, 4.40 | 3.34, 5.29 | 0.05, 0.21 |
| `parcels` 09 | 1.63, 1.61 | 3.46, 2.33 | 0.91, 0.70 |
| `parcels` 11 | 3.95, 3.80 | 8.23, 5.68 | 0.76, 0.57 |
| All 12 of `parcels` | 29.4, 28.2 | 39.8, 33.9 | 2.4, 1.8 |
| Larkspur's five metadata changes, nothing to check | 8.64, 10.06 | 9.66, 11.04 | none |
| Larkspur 05 | 2.62, 2.86 | 2.94, 3.94 | 0.68, 0.61 |
| Larkspur 07 | 1.47, 2.15 | 2.18, 2.31 | 0.35, 0.12 |
| Larkspur 10 | 1.35, 1.70 | 1.51, 2.09 | 0.26, 0.31 |
| Larkspur 11 | 2.49, 3.15 | 3.04, 3.98 | 0.26, 0.66 |
| All 14 of Larkspur | 28.2, 33.2 | 33.0, 35.5 | 1.5, 1.7 |

The checks' own time is the most that they can have added to their changes: about 6% of the sum. The sums differ by more, 7 to 35%, and
changes with no check were slower too, by 0.2 to 0.35 s. That seems to be the machine: twelve metadata edits of `parcels` with nothing to check,
applied in turns to two clusters without traffic, had a median of 0.68 s with both builds. The builds' figures still want a quiet machine. No run had a false alarm.

**Wrong guess:** that the lookups would be the cost. Timers showed less there for most views. More goes into finding the keys, 60 to 680 ms a
view: a scan without a key makes every shard compute a first page of 128 KB, on code that is still cold.

**What it misses.** A total by a column that no store is keyed by needs its whole input, and stays undecided over more than 25,000 rows. So does
a lookup that leads to a join key with more rows than that. One of the 8 or 9 views that `parcels`' changes left was undecided, and none of Larkspur's 6.
Bounded cost and a group of a million rows do not go together: that view is named, and only `verify` compares it.

## A failover used up the check's time
On three nodes, the coordinator was killed as it began to check a metadata change with a planted wrong plan. The new one, on a machine at a load of 50,
had compared nothing when the 0.5 s were over. The view was named as undecided, and went live. After a build, or with a follower killed, the same plan was rolled back.

**Wrong guess:** that the time went into waiting for the shards. A test that kept them from serving for 2 s passed without the mend, so that wait does not count.
One that slows the new coordinator's first comparison by a second tells the two builds apart.

Now such a check waits for the shards, and then has a build's 5 s, as a new coordinator is cold. It waits at most 10 s, since the edit may be what lets them serve again.
Trying every check again that runs out of time would also cover a node that hangs, but would make each slow check cost five times as much. Test: `WrongRowsIT`.

## Beyond the allowance
A view that needed more rows than the allowance [went live uncompared](bugs/large-view-went-live-uncompared.md). Only the last option was built.

| Option | Why not |
|---|---|
| Plan it again as `green` | That plan has the same normal form and layout, where [most premises are](forcing-conditions.md), and is just as uncompared. It would also abandon an admitted change, and build every view that is merely empty |
| Refuse it | No large total behind a `HAVING` could be applied |
| Scan for as long as it takes | A rename above 200 views that its rehearsal had no time for would verify the whole graph, and any window could be passed |
| **Scan for as long as the build itself was allowed to take** | Chosen. A view that was built from its inputs has time to scan them again. A roll-up or a metadata change over a huge table has not |

Shuffling needs all rows on the heap. So a difference is now put to the twelve shuffles only if the view chooses among equal values that look different. Ties are looked for in all views.

## One scan for a total
A total has no first row until all its input is read. So finding its keys took one whole scan, and comparing them a second. The keys are now guessed from an evaluation over the first 200 rows of each input.
Any keys are sound, but wrong guesses would show no missing row. So a match counts only if some guess is a key of the true result. Otherwise the check goes on as before, and has then scanned three times.

`parcels` at 500,000 rows, on the engine in memory: processor time of the plain side, as the best of six, on a busy machine.

| | `depot_backlog`, ms | `shipper_credits_monthly`, ms |
|---|--:|--:|
| Two scans | 151 | 207 |
| **Guessed keys** | 92 | 119 |
| And the keys' filter tested among the lookups, so that other facts skip the rest | 98 | 92 |

The last was taken out again, as it gained too little to be sure of. The remaining scan still follows the build, one view at a time, and grows with the tables.
Running it beside the build was not tried: the two sides would stand at different points. [A rehearsal that searches](rehearsals-that-see.md) leaves few views to it.
Since then, [a sample has replaced that scan](checks-on-a-sample.md) over large tables.
