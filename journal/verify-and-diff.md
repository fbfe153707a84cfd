# Verify: the ad hoc operators, digests, and a disk to spill to

**Problem.** `verify` must not share the engine's mistakes, and must outgrow memory. The ad hoc runner shares nothing with the
planner or the incremental operators, but a plain `EXCEPT ALL` of a view of 1.4M rows ran out of its 480 MB.

**Options, by reasoning.**
- Fill a second copy with the engine and compare. It scales, but repeats any fault of the planner or of an operator.
- Slice a view by a hash of its key, until a slice fits. Every slice scans the whole input, so the cost is quadratic, and it does
  not help a small view over a large join. It is kept as `--sample`, where only one slice is wanted.
- A second distributed exchange. It is the only one that spreads a single view over the cluster, and by far the largest.
- **Chosen:** one view on one node, in one pass, with operators that split their input by key onto the disk. Views go to different
  nodes. Each is checked against its direct inputs, so no work is repeated down a chain, and damage is blamed where it is.

Both sides are first summed into 4,096 buckets of row hashes. Only unequal buckets are read again to name the rows.

**Measured** on Larkspur, 20M base rows, 2,000 changes a second, 3 nodes of 4 GB, `--jobs 2`. Other work kept the machine's load
average near 75 on 32 cores, so these are upper bounds, from one run each.

| | Rows compared | Time |
|---|--:|--:|
| All 241 views | 9,760,682 | 73 s |
| `--sample 1%` | 98,705 | 34 s |

No node passed 3.0 GB. The sample saved far less than we had guessed. We did not profile why; the shards scan every row
either way.

To force the disk, we joined 30M orders to 6M customers on 3 nodes of 2 GB, under writes, at a load average above 100.
The same join as an ad hoc query ran out of its 224 MB. No node passed 1.8 GB.

| View | Rows | Time | Spilled | With a sample |
|---|--:|--:|--:|---|
| Orders by amount | 997 | 24 s | 0 | |
| Orders by customer | 6,000,000 | 49 s | 256 MB | 1%: 10 s, nothing spilled |
| The join, by region | 50 | 41 s | 298 MB | 10%: 19 s, 258 MB |

So one view takes 0.6 to 1.3 million input rows a second, which would be 15 to 30 minutes for a billion. Nothing larger was run.
The work is linear, so 3 billion rows on 40 nodes would be about 11 times as much for
each node, and more for whichever has the largest view.

**Planted damage.** `VerifierTest` changes tables behind the stores' backs. By hand we also broke the engine, so that it forgot to retract
some numeric values, and wrote to Larkspur for 15 s. `verify` exited with 6 and named rows in 55 views.

**False alarms.** Views sum doubles exactly, while ad hoc queries rounded as they went; now both are exact. `ROW_NUMBER` breaks
ties by stored bytes, which a second implementation cannot repeat, so a difference there is "undecided" if the order has ties.
The edit fuzzer verifies every view after each swap, whole and sampled, with operators that may hold two rows: no alarm in
776 migrations. A test of our own found that a part with one key and under 64 rows was split for ever.
