# Estimates come from samples taken on demand

*The pieces, spools and weights here are those of cursor fills. Counts are now [bounded by keys](estimates-bounded-by-keys.md).*

**Problem.** The first estimate multiplied the number of tables by their past average, and said 70 s for a change that took
2 s. No window could be judged by that, and it knew nothing of disk or of a join that explodes.

**Options for a store's size.** Counters in the engine would be exact, but put work on every write and would still need
samples beside them. That was reasoned, not built. We walk the trie of a store's keys with a few seeks, which gives the size
and a weighted sample at once, and has no state to lose in a failover. The walk alone missed a key that held half of a
store (29,781 rows for 60,000 in `SamplerTest`), so it is now steered by the sizes that RocksDB reports for ranges.

## Estimate against outcome

The referee played Larkspur on 3 nodes held to 8 cores, with a new cluster for each column. **The machine was shared**: its
load was 30 to 55 on 32 cores, and others ran on the same cores. Each cell is one run: estimated / actual seconds, from the
journal's first record to its last. Bold is off by more than a factor of 2. Metadata changes are left out, and the full
refresh at 3M stopped after change 07. The first four columns are from a slightly earlier build than the others.

| Change | 1M, 200/s | 1M, 5,000/s | 3M, 200/s | 3M, 5,000/s | 1M, 5,000/s, full refresh | 3M, 200/s, full refresh | 0.2M, 2,000/s, 2 cores |
|---|--:|--:|--:|--:|--:|--:|--:|
| first build | 11.0 / 6.2 | 9.1 / 5.5 | 12.8 / 7.1 | 11.5 / 7.1 | 10.7 / 7.5 | 18.1 / 9.4 | 12.7 / 15.0 |
| 01 |  |  |  |  | 4.2 / 4.0 | 1.4 / 1.0 |  |
| 02 |  |  |  |  | 3.5 / 2.9 | 1.3 / 1.3 |  |
| 03 |  |  |  |  | 3.8 / 2.1 | 1.3 / 1.0 |  |
| 04 | **1.5 / 0.7** | **2.0 / 0.7** | 1.7 / 1.4 | 2.7 / 2.1 | 4.7 / 6.5 | 2.8 / 4.5 | 5.8 / 6.9 |
| 05 | **1.2 / 0.5** | 1.5 / 0.8 | 1.7 / 1.2 | 1.8 / 1.4 | 4.3 / 7.0 | 2.9 / 4.7 | 5.2 / 2.9 |
| 06 | 0.8 / 0.4 | 0.8 / 0.8 | **0.8 / 0.3** | 1.1 / 1.1 | 1.4 / 0.8 | 1.3 / 1.0 | 2.7 / 3.1 |
| 07 | 0.5 / 0.3 | 0.9 / 1.1 | 0.4 / 0.2 | 1.0 / 0.5 | 1.0 / 0.5 | **0.7 / 0.3** | **3.6 / 1.1** |
| 08 |  |  |  |  | 0.7 / 0.4 |  |  |
| 09 |  |  |  |  | 0.6 / 0.9 |  |  |
| 10 | 0.4 / 0.3 | 0.8 / 0.8 | 0.3 / 0.3 | 0.7 / 0.8 | 0.7 / 0.5 |  | 2.2 / 1.6 |
| 11 | 0.5 / 0.5 | 1.0 / 0.9 | 0.5 / 0.6 | 1.0 / 1.2 | **1.0 / 2.1** |  | 3.0 / 3.0 |
| 12 | 0.5 / 0.8 | 1.1 / 1.1 | 0.4 / 0.6 | 1.2 / 1.1 | 0.9 / 0.8 |  | 6.8 / 7.8 |
| 13 | 0.3 / 0.2 | 1.1 / 1.0 | 0.3 / 0.4 | 1.0 / 1.6 | **0.9 / 1.9** |  | 4.2 / 4.7 |
| 14 | 0.3 / 0.2 | **0.8 / 0.4** | 0.3 / 0.5 | 1.0 / 0.6 | 1.3 / 1.1 |  | 1.7 / 3.0 |

- Of the 17 that took over 3 s, 17 were within a factor of 2; of all 73, 64. Rows read were within 25% in 66.
- 0 passed the bound on time. The nearest used 36% of it. No run had a failover, so its 6 s are reasoned.
- Under writes the nodes' folders grew by more than the bound on disk in 37 of 66 changes.

## Whose disk it is

We sampled one node's files every 50 ms, at 3M rows and 5,000 changes/s. **With no migration running** its shards grew by 8 to
34 MB in 9 of 19 windows of 1.5 s. That is the checkpoint of ordinary writes, every 5 s, and the compaction that it sets off.
Every fill ends with a checkpoint, so it always meets one: changes with a bound of 0.1 MB or less saw up to 13 MB.

We could have added that to the bound, but `--max-disk` would then refuse a change for what happens anyway. So each
checkpoint now says how much of its file belongs to the stores that the migration writes, and `history` has the sum for the
fullest node. It counts a rewritten entry each time, and leaves out a compaction's copy, for which the bound allows a factor
of 2. `shunt bench` prints it beside the growth of the whole folder. With something to compare, three faults showed:

- A build of 2,000 rows took 3,220 bytes against a bound of 1,965. The bound now starts at 1 MB, which also covers the plan.
- One more sum in groups of 47 aggregates was counted at 7 MB and took 21, as a group is rewritten whole. The size of its
  entries is now sampled (30 MB). A cluster also widens its bounds if a recent migration came near its own.
- The values that a `MAX` keeps were counted at 8 bytes, whatever their type.

## Later runs

`shunt bench`, on 3 nodes that shared 18 cores with other work, at a load of 20 to 130. So the cluster's speed changed between
an estimate and its migration. Each row is one run; builds differ, as the bounds were mended on the way.

| Rows, changes/s | Over 3 s | Within a factor of 2 | Misses: estimated / actual s | Past the bound in time, disk |
|---|--:|--:|---|--:|
| 3M, 20,000 | 1 | 1 | | 0, 0 |
| 3M, 20,000, full refresh | 4 | 3 | 04: 4.9 / 13.7 | 0, 0 |
| 1M, 5,000 | 4 | 4 | | 0, 0 |
| 1M, 5,000, full refresh | 5 | 5 | | 0, 0 |
| 10M, 30,000 | 10 | 8 | 11: 5.6 / 13.3; 13: 2.3 / 6.5 | 0, 0 |
| 10M, 30,000, full refresh, stopped early | 4 | 3 | 02: 8.2 / 89, bound 34 | **1**, 0 |
| *The bound allows for longer epochs of writes* | | | | |
| 1M, 2,000 | 1 | 1 | | 0, 0 |
| 1M, 2,000, full refresh | 7 | 6 | 05: 15 / 32 | 0, 0 |
| 3M, 5,000 | 4 | 4 | | 0, 0 |
| 3M, 5,000, full refresh, stopped early | 6 | 5 | 05: 12 / 221, bound 159 | **1**, 0 |
| *And for the new state's upkeep in them; fills take turns* | | | | |
| 2M, 5,000 | 2 | 2 | | 0, 0 |
| 2M, 5,000, full refresh | 6 | 5 | 05: 14 / 60 | 0, 0 |

In both runs that passed the bound the writes alone nearly saturated the cluster, where the fills fall to their floor. There we also saw an
estimate made for an idle cluster, because writers that were held back had committed nothing for a second; they now count.
The full refresh of 05 is still underestimated. We suspect the upkeep of a second copy of 180 views, which is not proved.

In the last two runs, the bound on disk was 4 to 6.3 times the outcome where that passed 50 MB, and up to 44 times where it
was a few MB or less, leaving aside those that the first 1 MB dominates. The nearest was the migration of 221 s, at 369 of 377 MB.

**Memory.** We forced a full collection on one node about every second of a migration, without writes, and took the growth of its
live heap. That can miss a peak between two collections.

| Growth / bound, MB | First build | 04 | 05, full refresh | 11, full refresh |
|---|--:|--:|--:|--:|
| 5M rows | **206 / 140** | 90 / 114 | 119 / 242 | 22 / 60 |
| 20M rows | | 135 / 188 | 299 / 456 | 48 / 156 |

The first build wrote 2.3 times the rows that were counted, and 115 MB stayed afterwards. The bound has since been doubled,
and not measured again.

## Weights for column blocks

With batched scans one learnt speed no longer fitted all changes. On 40 machines at 3 billion rows, 04 was put at 17.1 s and
took 22.2, while 05 was put at 9.6 and took 3.5. So we timed single views on `FillBenchmark`'s rig, each with one kind of work:
10M rows, one replica, CPU seconds of the second of two rounds, on a shared machine. A step is about 0.3 µs there.

| Work | µs | Steps before | Steps now |
|---|--:|--:|--:|
| A block's row that is rejected, or adds nothing | 0.02 to 0.03 | 0.1, or 0.22 | 0.09 |
| One that is added to a few groups, with 2 or 8 columns | 0.13, 0.27 | 0.22 | 0.45, 0.93 |
| One for 1.2M groups, with 3 or 9 columns; without their writes, which were not timed apart | about 0.25, 0.6 | 0.72 | 1.1, 2.2 |
| A value given to a `MAX` | 0.6 to 0.7 | 0 | 2 |
| An entry of groups, or of a join's side, read | 0.4, 0.25 | 1 | 1 |
| An index's row written | about 1 | 8 | 8, as a cluster has three replicas (reasoned) |

- **The full refresh of 05 was not only a matter of upkeep.** Its 1.1M groups were counted as 0.33M, and all below them with
  them, as one key of a sample of 1,000 had come twice. Now the product of the columns' counts stands unless the repeats
  speak against it. At 5M rows and 2,000 changes/s it went from 2.05 / 5.45 s to 5.86 / 6.12.
- **The first migration is allowed up to 4 s for cold code.** First builds took 10.4 s at 5M rows and 13.8 s at 10M. The first
  guess of the speed rose from 0.6M to 2M steps a second.
- **A wrong guess:** we first charged a `MAX` for its distinct values. One over 10M small integers was put at 1.0 s and took
  3.9. Charged for all that it is given, it is 2.8 / 3.3.
- **A spool is counted as it is saved:** at most two partial aggregates a group for each piece, at four pieces a second, and the values of
  extremes. With the least memory, and so the smallest pieces, 10M rows into 24,000 groups took 0.6 MB of a bound of 19, and 13
  of 99 with a `MAX`. For Larkspur up to 20M rows the bound hardly changes, as a group has few rows there.

`shunt bench`, 3 nodes on 7 shared cores, expected / actual seconds. The first three rows are from before the first guess rose
from 1.5M, and the first four from before the `MAX` was mended. No run passed a bound in time or disk.

| Rows, changes/s | First build | 04 | 05 | 11 |
|---|--:|--:|--:|--:|
| 5M, 2,000, full refresh | 15.5 / 10.4 | 3.4 / 5.2 | 5.9 / 6.1 | 0.6 / 0.6 |
| 20M, 10,000 | 27.5 / 20.7 | 4.9 / 3.3 | 3.3 / 1.7 | 1.4 / 0.9 |
| 20M, 2,000, full refresh | 28.6 / 15.9 | 7.9 / 7.8 | 7.0 / 9.2 | 1.4 / 1.3 |
| 20M, 10,000 | 22.1 / 17.0 | 4.2 / 4.0 | 1.5 / 1.9 | |
| 5M, 10,000, full refresh | 13.8 / 11.6 | 9.9 / 5.8 | 9.3 / 10.7 | |

**Nothing above 20M rows was run again.** The disk bound of 11 is still up to 60 times its outcome, probably because its few
sampled rows are multiplied down the joins. A small change that waits for an unusually long epoch of writes is still underestimated.

## What went wrong on the way

- **The estimate throttled a migration.** To keep an exploding fill from making one long epoch, we capped pieces by the
  work that a row sets off, and counted every later fill as set off by each earlier row. The first build at 3M rows ran at
  170 rows a piece, in 23,000 epochs and 159 s; after this and other changes it takes 7 s. Now the engine charges each fill for its own fan-out, and
  short epochs overrule whatever the estimate set.
- **Estimating took 30 to 800 ms** on this machine, against migrations of a second or two. An `apply` without a budget now
  reuses the estimate of its `plan`, or else samples a few shards. The referee always plans first, so its times to live
  hold neither planning nor estimating.
- **A share of the CPU, kept by skipping epochs, did not converge** in `CatchUpTest`: keys were added ahead of the scan in the
  epochs that it sat out. It now runs in every epoch, with a smaller piece.
- **Groups of several columns were overcounted** from small samples, and the error grew down the graph: 47 s for a first
  build of 8 s. The product of the columns' own counts now bounds them.
- **A join on a hot key was put at 20 s and took 0.9 s.** An index holds equal rows once, and the model did not. It now merges
  them for common keys (a change made after the table): 1,314,648 rows to read against 1,339,024. The time was still put
  at 5.8 s for 1.0 s, probably because a `COPY` that had just ended counted as traffic. A probe's writes appeared within 0.8 s.
