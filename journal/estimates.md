# Estimates come from samples taken on demand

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
- **Disk is shown only in part.** The first builds, which run without writes, grew the fullest node by 19% to 54% of the bound.
  Under writes the folders grew by more than the bound in 37 of 66 changes. Checkpoints of the ordinary writes are in that
  figure (up to 60 MB during a change that wrote 74 rows), and we could not tell the two apart.
- The bound on memory was not measured, nor any size above 3M rows.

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
