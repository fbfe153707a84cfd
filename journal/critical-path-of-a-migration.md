# The critical path of a migration

## The problem
The 12 changes of `parcels` took 31-40 s at 20M rows, and hardly less at 10M. The coordinator's debug log gave each change a timeline.
These are five nodes on 32 quiet cores, at 60,000 changes a second. Each column is one run, and the two commits were not alternated.

| Seconds, over all changes | `parcels`, 10M, before | `parcels`, 20M, after | `larkspur`, 10M, before | `larkspur`, 20M, after |
|---|--:|--:|--:|--:|
| Planning | 3.8 | 2.0 | 5.2 | 2.1 |
| The estimate | 1.7 | 1.0 | 0.7 | 0.4 |
| The rest before the start: mostly the command | 2.2 | 1.8 | 2.7 | 2.3 |
| Building | 7.6 | 9.3 | 4.0 | 3.1 |
| The check on real keys, or the checkpoint | 2.9 | 2.3 | 1.5 | 1.0 |
| From the swap until the benchmark's line | 1.5 | 1.6 | 1.6 | 1.6 |
| All | 19.8 | 17.8 | 15.7 | 10.5 |

The first column is the best of four runs, and has today's compiler flags and a young generation of 2 GB already. The second is the better of two; the other took 19.2.
"After" is `dcc4920b`, which also has cheaper scans and longer intervals between epochs. **The aim of 14 s was missed.**

## What was done
Where the table above does not isolate a gain, it is from single runs on five cores of an overloaded machine.

| Change | Its own gain |
|---|---|
| `FreqInlineSize` 120, `InlineSmallCode` 1200 and the usual unrolling | 22.0 to 19.8 s at 10M rows on 32 cores, one run each. The shards' threads took 17% less |
| A busy node's heap may grow (`GCTimeRatio=99`) | 8 pauses a second in the cluster became 4 |
| Edges, terms and views remember what is asked of them, and the live state is lifted ahead | About a quarter of planning |
| `Rereading`: an edit that needs the same state lowers no store, and unchanged stores are not validated again | A metadata edit among 2,160 views on an idle node: 0.94-1.41 s to 0.40-0.56 |
| `WarmUp`: a new coordinator plans and estimates made-up filters | Not timed alone. A second pass over a workload's plans takes 25-45% less than the first |
| Dataflows travel as edits, and are compiled during the estimate. Scans are compiled in the background | Epochs without writes in change 05: 0.77 to 0.40 s |
| The backfill with the longest chain behind it goes first. The writes that a new check must see are computed at the start | Not timed alone |
| A spot check reads both sides at once, and gives up on a join from a large table after 2,500 rows | At 1.5M rows, 1.8 s to 1.5. **At 20M rows, nothing that shows:** 1.5 and 2.2 s against 2.0 |
| A glance warms its expressions up for 30 ms, not 200. With a wide margin, no close look follows | With the warm-up, the row above. The close look had taken 3.6-7.4 s on 40 machines |
| `plan --from` gets the optimising compiler | With the planner's gains, 49 to 23 s among 10,000 views. The aim of 5 s was missed |

Giving up early can leave a view undecided whose join gives 2,500 to 25,000 rows from a larger table. At 1,000 rows it cost `parcels` two comparisons, so the limit was raised.

## All stages from one snapshot
This was **not built**; what follows is reasoning. No stage would wait for an epoch, and stages on one shard would need no barrier. But every store
would then be owed all writes since the snapshot, by differences of snapshots, which cost perhaps 2-3 times what an epoch does. Where writes take 30% of
the cluster and the forks 20% more, each round of catching up is 0.7 of the last, and a build of minutes takes three times as long. For the three deep changes of
`parcels` the timelines promised about 1.8 s in all, against 10 s in fixed costs. On 40 machines, where each stage waits for the slowest, it may still pay for short chains.

## Wrong guesses
- **That planning was only cold.** After eight passes it still took half as long. Its profile is flat.
- **That JDK 25's cache of profiles would help.** It halved a process's first plan, and gave its edits 0-15%. It needs a training run, and was left out.
- **That the one epoch of 0.7-1 s in each deep change was deoptimisation.** Without uncommon traps there were 300 for 2,500, and it was as long (18.7 s in all).
  It runs beside the heaviest stage, with 1-4 of 32 cores idle, and the nodes' pauses within it add up to 0.2-0.5 s. A fixed young generation with early tenuring gave 18.4 s.
- **That small first pages would be a safe way to shorten a spot check.** They cost other readers round trips, and were taken out before they were timed alone.

## Left open
- Checks on real keys take 0.4-0.7 s in changes 05, 09 and 11. A join whose filter lies in its source is not bounded by the rows that it reads.
- An edit that needs a new store still designs every view that shares a table with it, a dimension too.
- The command takes about 0.3 s of each change.
