# Ordered windows keep their results, in pages

**Problem.** A change under `LAG` or a running total must cost the rows whose results change, and not the partition. The store can
only scan forwards, and a result depends on the rows before it.

**Options**, of which only the last was built.
- *Recompute the partition*, as a rank that no filter limits does. It is simplest, and fails the goal.
- *Keep only the rows, and compute on read.* A lookup would read back to the partition's start for a running total, and retracting
  an old result would need the rows as they were.
- *An entry for each row, with a pointer back.* A frame of ten rows is then ten gets.
- *Pages of 16 to 31 rows with their results*, each under its last row's key and naming the page before. One forward seek finds a
  row's page. Recomputing spreads from there, and stops where results stay the same.

SQL's functions are formulas over a few kinds of call, and one pure class, `WindowSlice`, computes those for views and ad hoc queries.
Set-returning functions use a ranking too: a row is fed as many times as it has values, and its rank picks the value.

**Measured** by `WindowBenchmark`, for one insert under `LAG`, on a machine that was shared and busy.

| Rows | In each partition | Entries read and written | CPU of the epoch |
|---|---|---|---|
| 10 | 10 | 2.0 | 144 µs |
| 1,000,000 | 10 | 2.0 | 90 µs |
| 1,000,000 | 1,000,000 | 3.4 | 208 µs |

**Wrong guess.** The first run gave 1,100 µs for the large partition, and we blamed the disk. It was the benchmark, which made no
checkpoints, meeting `History`, which did not merge runs of one size a second time: each seek went through up to 1,484 of them.
It now merges a merged run again, and `LayerImageTest` holds 6,000 such epochs to fewer than 40 runs.

**What it costs.** Pages hold results, so a window is built from changes and not from segments, and one more call builds it again.
