# Fewer passes in a migration

## The problem
By `BackfillBenchmark`'s core-seconds, large changes should have taken a quarter of the time that they did. So one run of each of three workloads counted every thread's
processor time, on 32 cores with five nodes and 60,000 changes a second. The host was busy, and a profiler was on.

| | Seconds | Core-seconds: backfills | Epochs | The JIT compiler | Replicas | Idle |
|---|--:|--:|--:|--:|--:|--:|
| `parcels`, 60M rows: first build | 22.5 | 333 | 6 | 138 | 54 | 76 |
| Change 05 | 11.4, with a stall of the disk | 65 | 62 | 35 | 12 | 58 |
| Change 06 | 8.0 | 65 | 73 | 25 | 12 | 26 |
| Change 11 | 11.2 | 116 | 92 | 15 | 14 | 41 |
| `subscriptions`, 20M rows: change 06 | 21.4 | 129 | 239 | 29 | 41 | 126 |
| `nexmark`, 6M rows: first build | 14.7 | 153 | 4 | 100 | 34 | 110 |

The machine is nearly full, and backfills get only 6-10 cores of it during a change. Their profile is flat. But a list of each change's scans showed work that need not be done:

- The first build of `parcels` read the parcels with six to ten lookups six times, and changes 06 and 11 two and four times. The planner unites fills only if the same
  stores lie above them, and knows nothing of accumulators or of held inputs.
- A fork stood still from the migration's start. So its backfill derived all writes since then through all its lookups, or scanned its source twice if they were many.
- In `subscriptions`, three quarters of the epochs' time went into rankings and windows, most of it into one `LAG`.

## What was done
Counts and shares are those of `BackfillBenchmark` and `SteadyBenchmark`, with `parcels` at 4M rows and `subscriptions` at 2M. They are single runs on a machine so busy that times varied by a third.

| | Change | Its own gain |
|---|---|---|
| 1 | Passes over the same facts with the same conditions share one scan, and a backfill waits for such a one where that adds no stage (`SharedScans`) | Rows read: the first build 54M to 40-45M, change 05 11M to 9M, change 06 12M to 9M. Change 11 has three wide scans for four |
| 2 | A fork is made anew from its origin when its backfill starts | Not timed alone. Before, held inputs took a third of change 05's backfills and an eighth of 11's, partly for the patch itself. In `PatchBackfillTest`, after every row has been written, under 6,000 rows are read for 65,000 |
| 3 | A window keeps the page and the added rows that it has read. A bounded frame in the middle of a page needs no other page | A write of `subscriptions`: 67 to 55 µs, and 80 to 58 rows read |
| 4 | A spot check does not begin to read all of a source that has proved too large. The first page of a join is short | The checks of changes 05 and 11 on 32 cores: 0.3-0.8 s to 0.1-0.2 |
| 5 | A window's results are read without the row evaluator | The row evaluator's share of `subscriptions`' backfills: 6.9% to 2.6% |
| 6 | Rows that are not added up are shuffled sooner, and texts are hashed and compared in slices | Shuffling 29% to 27%, finding distinct texts 16% to 14%. Hardly more than the noise |
| 7 | Small runs are spliced into a large one under keys that are no plain longs | Nothing that shows in `subscriptions` |

Step 1 is left out for a paced migration, whose pace was worked out from the rows that each pass reads alone. Step 2 needs origins that are kept fresh, so the old way stays for a rebuild, for
a retained version that is freed meanwhile, and for held inputs that read a new store.

On 32 cores, with five nodes and 60,000 changes a second, alternately. The host was busy in the first pair of runs, and the later commit also has a few minutes of other work. DuckDB was not timed.

| Seconds | Before | After |
|---|--:|--:|
| `parcels`, 20M rows: the 12 changes | 24.2, 19.3, 18.0 | 22.2, 18.7, 17.8 |
| Its first build | 12.4, 10.5, 9.9 | 11.9, 9.4, 9.7 |
| `subscriptions`, 10M rows: the 6 changes, one run | 24.0 | 17.1 |
| Its first build | 6.8 | 6.1 |

**For `parcels` the gain is within the noise, and the aims of 14 s and 5 s were missed.** At that size backfills are a fifth to a quarter of a large change's core-seconds. In change 05 the
JIT compiler takes as much, and in the first build four fifths as much. Larger sizes were not run again.

## Wrong guesses
- That the disk explained the gap to the benchmark. The processors were busy with epochs.
- That epochs could serve a fork's old input and its patch by one pass, too. Uniting passes whose copies were nearly the same changed the rows read by under 3%, either way. It was dropped.
- That a changed page's rows after its last change can always be left alone. A dirty neighbour that shows no row at one moment counts on them. Six of 2,500 seeds found that.

## Left open
The first, and the second's patch, were [done later](patches-from-what-differs.md).

- Groups with a `DISTINCT` aggregate scan their rows twice, as a store's backfill waits for all its sources. A backfill for each source would save about 5% of a first build, by arithmetic.
- Each scan still loads its own copies. A patch by a filter on a looked-up column scans all facts, where the referrers could lead to the few.
- Until a backfill with held inputs is attached, the runs that its sources had at the migration's start are not merged.
