# Windows that read each other share one store

This builds on [rankings and windows that compute their results when they are read](windows-on-traces.md).

## The problem
Events are cut into sessions in three steps: `LAG`, a running count of the long gaps, and `FIRST_VALUE` by line and session. Each step had a store, so the same wide
rows were scanned, shuffled, sorted, written and replicated three times. The session's `MIN`, `MAX` and `COUNT(DISTINCT)` then stored a value for nearly every row.
In a profile of `mobile-usage` the windows' arithmetic was 1-3% of a build, and these steps were 23 of the 25 core-seconds of change 06. Every ranking also stored
its sort keys twice, and a read of one row computed its whole partition.

**The roofline.** A new threshold changes no stored row of the windows. Its least work is one scan of the records, and writing the sessions: at a million base
rows, 640,000 read and 174,000 written, before the views below them.

## Options
| Option | Verdict |
|---|---|
| A store for each window, as before, with no rows of its own: it reads those of the one below | The planner would hardly change. But forks, twins, images and catching up all take a store's state to be its own. Not built |
| A source that computes windows from a sorted index | It has no state, so a running sum has no pages, and a write reads its partition. Not built |
| Small partitions in one store, and large ones in the stores of before | It allows any finer partition. But graphs of large partitions gain nothing, and each empty store still costs a scan and an epoch. Not built |
| The old operator once for each step, over a virtual trace of the step below | Each step reads three pages of the one below, so the cost grows threefold with each. Not built |
| **One store of the rows, and a list of calls that each read earlier ones** | Built: `WindowStack` |

## How it works
- **The normal form does not change.** `WindowLayer` finds the windows that can lie on another's store, and the layout reads them from it. A finer partition
  must be a run of neighbours in the store's order, so its keys have to be monotonic: a running count or extreme, or a period of the first sort key.
- **A call is a column, and is no part of the store's identity.** A plan adds it in a free column, and drops it when nothing reads it. Equal calls are found by
  their expressions. So an edit above leaves the readers below with the very edges that they had, and they keep their state.
- **Small partitions,** up to 256 rows, are computed whole, a column at a time. `LAG` is a selection of its argument's vector, and makes no record.
- **Large partitions** have one list of pages for all calls. A page holds, for each call with an unbounded frame, the fold of the run at either end. An update follows
  the stretches that may differ from call to call, and then computes them before and after. The two moments have pages of their own, so none is ever empty,
  which was the source of the old operator's one wrong answer.
- **The pages' trace names the calls** that they were written for. A call that goes leaves a gap there, so stale folds are never taken for those of one that comes back.
- **Short sessions are aggregated in the stack** (`ShortRuns`). Bounded frames say whether a session has over 32 rows. If not, its first row carries the extreme, and
  a row counts as distinct if no earlier one has its value. Only long sessions store their values, so no write reads more for a longer one.

## Measured
One thread runs the whole engine over four shards, on a machine with a load of 60 to 100 on 32 cores. Rows are exact. Seconds are that thread's processor time, in
one run each, and vary by a fifth. Nothing is replicated, so they leave out part of what a store costs.

`RowCountsTest`, `mobile-usage` at 60,000 rows, thousands read and written. Each line adds to the one above:

| | First build | 01 | 04 | 06 |
|---|--:|--:|--:|--:|
| Before | 880; 496 | 292; 159 | 653; 73 | 353; 166 |
| Stacks | 728; 419 | 118; 44 | 570; 57 | 238; 126 |
| Short sessions | 728; 390 | 90; 16 | 414; 36 | 212; 73 |

The same graph at a million rows, in seconds:

| | First build | 01 | 04 | 06 | A change of the traffic, µs |
|---|--:|--:|--:|--:|--:|
| `0736a501`, planning for feature level 5 | 11.5 | 3.6 | 5.7 | 4.5 | 63-72 |
| `454d0409`: stacks, and sort keys once | 8.1 | 1.5 | 3.9 | 1.8 | 54-64 |
| `91a728bf`: short sessions too | 7.3 | 1.0 | 3.7 | 1.2 | 54-60 |
| `0736a501`, planning for level 6, with that level's other gains | 7.0 | 0.7 | 3.4 | 0.9 | 47-57 |

Storing sort keys once was not measured by itself. The five other changes have no stack to gain by. The 8 changes were not timed against DuckDB for this entry.

A million rows under a running sum, the three steps of a session, and its groups. Before is `c1ad8fcb`. The first column, and the reads of the second, were taken before the last work on pages:

| Rows of a partition | 100 | 3,300 | 1,000,000 |
|---|--:|--:|--:|
| Build, s | 5.6 → 2.9 | 5.3 → 2.5 | 7.1 → 3.5 |
| An append, µs | 145 → 115 | **190 → 270-300** | 20-30 → 16-35 |
| Read one row of the running sum, ms | 0.5 → 1.4 | 0.6 → 0.9 | **197 → 0.8** |
| Scan all of the running sum, ms | 151 → 72 | 100 → 55 | 213 → 128 |
| Scan all of the third step, ms | 236 → 177 | 213 → 167 | **143 → 220** |

## What it costs
- An append to a partition of some thousands of rows takes about 1.5 times as long, if each is to another partition. It computes nine calls over three or four
  pages, twice. The stores that it no longer checkpoints, merges and replicates are not in that figure.
- A scan of an upper step computes the steps below it. A read that bounds the order of a small partition opens more scans than one that reads all of it.
- A call with an unbounded frame that is added in place has no folds yet, so the next write to each paged partition reads all of that, at 0.3 µs a row.
  `AddedFolds` therefore has the rows stored anew where partitions have over 3,000 rows on average, or a sampled one has over 65,536. That is a sample: a partition that
  is a small part of its shard can be missed.
- Rows without a key, ranks, and windows that differ in their order or have a filter between them, keep a store each. [`ROW_NUMBER` and the reverse order](more-on-a-stack.md) have since joined.

## Wrong guesses
- **I expected a new threshold to be patched.** The first plans did patch the sessions, as the old and the new count share a `COALESCE`. That read 697,000 rows and wrote 161,000, where
  grouping anew takes 238,000 and 126,000. One gap more renumbers all later sessions of a line. The choice between the two is now made from samples.
- **I took a call that is added in place to be free,** and its first write to be no worse than attaching a backfill. But a backfill makes its pages in the background, and a write is charged to the
  live store, which the guard could set aside. Hence the check at admission.
- **Reading each moment by itself** touched 460 to 1,258 rows for one insert, against a limit of 250. The two now share the stored rows that either has read.
- **One page of context** failed for nearly every session, since a running count must start at a page's edge, and `LAG` is wrong in the first row after it.

## Found on forty machines
The busiest nodes spent 70-90% of their epochs on the pages of `top_shippers`, a top ten, which should have none. A ranking that was only retained for `revert` had no reader to
give it a limit, and so lost the one that it had. It now keeps that. The profile also showed that pages are stored descending, so a walk forwards opened a scan for each.
After four of those it now reads the rest in one. Neither has been measured on those machines.

## Next
Make the folds of a new call in the background, so that large partitions keep their rows too. Then let ranks be calls of a stack, and a new column a further part of a ranking.
