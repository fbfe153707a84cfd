# Base tables are column blocks under pending rows, and fills read them in batches

**Problem.** At 100M rows, changes 04 and 05 took 13 s and 6 s, and the scan was most of 05: a RocksDB step, a decoded row
and a walk of closures for each of 52M rows. A table also took 34 bytes a row on each replica.

## Rows against blocks
Both were built and run. Rows are commit `4efd702`; the blocks measured here are `738a1c1`.

`FillBenchmark` has three shards with one replica in one JVM: 10M rows of Larkspur, a tenth of its groups, `lane_daily` as
the only view, and 6,000 writes an epoch. The machine was overloaded, so these are CPU seconds of the process, less
compiling, from three runs side by side. A load includes some of the rig's own work.

| | Rows | Blocks | Rows, random keys | Blocks, random keys |
|---|---|---|---|---|
| Load | 32, 28, 34 | 18, 17, 20 | 31, 30, 35 | **55, 51, 57** |
| Bytes a row just after it | 34 | 13 | 43 | 28 to 32 |
| 300,000 writes, an eighth of them updates, no view | 2.6, 2.0, 2.0 | 1.1, 0.9, 1.1 | 1.7, 1.5, 2.2 | **2.8, 2.8, 2.8** |
| The same under the view | 4.2, 4.0, 4.0 | 2.3, 1.7, 2.2 | 6.2, 6.0, 7.0 | **6.8, 7.0, 7.3** |
| A read by key, µs | 42, 44, 62 | 33, 29, 29 | 46, 38, 37 | 44, 48, 43 |
| First build | 14.7, 14.4, 17.5 | 6.2, 5.4, 6.8 | 16.3, 15.0, 17.9 | 8.8, 7.9, 9.2 |
| 04 | 9.1, 8.9, 12.8 | 2.7, 3.0, 3.1 | 10.3, 9.5, 10.9 | 3.7, 4.2, 4.1 |
| 05 | 5.0, 4.4, 5.4 | 0.8, 0.7, 0.8 | 6.7, 7.2, 5.3 | 1.1, 1.7, 1.3 |

The fills also gain from the batches and the cheaper spool below, which were not measured apart.

On a cluster of three nodes on seven shared cores, with 20M rows, a fifth of the groups, all 240 views and 8,000 changes/s
(`shunt bench`; the runs were made one after the other, and the later run of blocks has other work on the live path too):

| | Rows | Blocks |
|---|---|---|
| 04, s to live | 6.2, 5.4 | 3.3, 3.4 |
| 05 | 7.3, 5.1 | 1.2, 1.5 |
| 11, which scans joins | 6.9, 1.7 | 3.0, 3.0 |
| All 14 | 37, 23 | 18, 19 |
| First build | 18.9, 20.4 | 13.5, 12.5 |
| COPY, million rows/s | 0.72, 0.62 | 0.92, 1.17 |
| Read by key in steady traffic, p99 ms | 38, 67 | 27, 31 |
| A node's folder at the end, MB | 1,085, 1,107 | 647, 502 |

The machine's load swung widely, as 11 shows, and about 0.5 s of each change is the command itself. **Nothing was measured at
100M rows, or at 60,000 changes/s.**

**Blocks stay.** They lose on writes in random key order, and most on such a load, where each row is first stored loose,
then deleted, and packed about nine times as its block grows. A cluster hid that behind the rest of a COPY: 8M such rows
took 19.0 and 17.5 s as rows, and 16.9 and 19.2 s as blocks. Folding later during a load would win part of that back, and
make the first writes after it pay. That was reasoned and not built.

## The design
- **In the engine, not in storage.** Blocks, their directory and the pending rows are ordinary entries that an epoch writes.
  So checkpoints, replicas, snapshots and damage needed no change, and the simulation runs the real thing.
- **A block is replaced when an eighth of it has changed**, by the epoch that passes the mark. There is no background work to
  fall behind. Rows that arrive in key order in bulk go straight into blocks. An eighth was reasoned, not tuned.
- **Pending rows are keyed by their block's number**, which is never used twice. Keyed by primary key alone, each scan would
  have crossed the tombstones of all earlier folds. Reasoned.
- **A column is longs of one form, or a dictionary.** The values decide, not the declared type, so widened columns and
  mixed scales come back exactly.
- **Kernels for the common calls, and the row evaluator for the rest** and for any batch that overflows. We did not compile to
  bytecode: expressions are now a fifth of the scan of 04, and the rest is keys, partial aggregates and copying.
- **Rows that seldom meet are not added up by the sender**, but written straight into parcels. The receiver, which sees all
  rows of its few groups, adds them up before they are spooled. A MIN or MAX sorts longs.

## What went wrong
- **Steady traffic got slower at first, 9 to 16 s**, though tables were hardly in its profile. Blocks had taken the pool of
  mirrors and the cache from the join indexes, since both priced an entry and not its bytes. Pricing by size gave 10 s.
- **With random keys it was 48 against 112 s.** Now the pending rows held the mirrors, and each insert read a block only to
  find no old row. Mirrors now cost more when they are scarce, and a block gets a Bloom filter once a new key has fallen
  into it. That gave 44 against 81 s, and 29 against 36 s at half the rate. Some of that loss remains.
- We expected the scan to stay the largest part of 04. On the cluster it is now about a ninth of the CPU. So is each of
  spooling, sealing, writing checkpoints and collecting garbage, and the JIT compiler takes more than any.

**Not done.** A block that deletes have thinned is not merged with its neighbour, only dropped when empty. Joins and ad hoc
queries read blocks a row at a time. No block is skipped by its least and greatest values, as Larkspur's are not clustered.
