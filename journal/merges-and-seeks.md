# What merges, scans and seeks cost

## The problem
On forty machines, large merges took 26-37% of a node's work after the first build, and the nodes wrote about 100 GB of their own files for results of 46 GB.
In the profiles of that run, `KeyProbe.find` was 59% of the epochs, and `RangeCursor` 22% of the backfills.

On one node, a log of all merges of `mobile-usage` at 3M rows showed the same: each large store is written by its backfill as 4 to 14 runs, and then once more as one.
That was about four fifths of the merges' time. So the amplification is two, and it comes from one merge.

## The limit
A stored row must be copied, checked and unpacked: with 36 bytes and three columns, about 4 ns at 10 GB/s and 3 ns for the values. One run takes 12 ns.
A seek misses the cache once in each run's filter, and then about 48 lines of one block: about 0.5 µs if those overlap. It takes 1.3 µs in one run.

## What was changed
**All times are from a machine with a load of 40 to 80,** as processor time of `TraceBenchmark`. The same code varied by a third, so only large differences count.
The one attempt on a quiet machine ran into its time limit, and gave no figures. **No effect on time to live has been measured.**

| Change | Case | Before | After |
|---|---|--:|--:|
| `Splice` moves the main run's rows in place, and drops tombstones there; unpacking takes two values from a word | 12 columns under six small runs, ns a row | 85-96 | 58 |
| | 3 columns | 45-48 | 30 |
| Sparse keys search their pages' fences side by side | 3M rows in 7 runs, µs a key, on one core in turn | 2.1 | 1.8 |
| Their filters too; measured with the fences | 16M rows in 7 runs | 3.1 | 2.4 |
| | 16 equal runs, where keys are dense | 1.1 | 1.2 |
| A scan keeps its place in each run, fetches 32 blocks at once, and lets the largest run end a step | One run, 3 columns, ns a row | 12.8 | 12.6 |

These were not timed by themselves, as each is under the noise: texts are joined to their prefix in one copy, hashed without a string, and get no dictionary in blocks where
it saves under an eighth; JSONB and UUID values need no second buffer; and a run's common values may be as long as a user agent.

**Whole backfills gained nothing that shows.** These are processor seconds of the engine alone, with three shards, before and after all of this and the [stripes](stripes.md).
Both ran at once on the same three cores, one time, and with batches of 1,024 rows.

| | `parcels`, 4M rows | `mobile-usage`, 1.5M | A graph of clicks with wide texts, 0.7M |
|---|--:|--:|--:|
| First build | 20.2; 18.5 | 16.9; 16.6 | 10.5; 10.6 |
| All changes | 12.3; 12.6 | 15.8; 15.8 | 25.8; 24.6 |
| Of both, the scans' `RangeCursor` | 4.2; 4.7 | 5.0; 4.3 | 6.5; 6.0 |
| Steady ingest, µs a row | 51; 52 | 45; 50 | 44; 43 |
| Its lookups, s | 1.6; 1.6 | 0.5; 0.5 | 0.6; 0.7 |

The cases that gained need large runs under many small ones, as forty machines have, and these sizes do not.

Two changes are to the policy, and were reasoned:
- **A merge takes 32 runs, and not 16.** A backfill leaves up to 24, which became two runs for the same writes. All later scans then had to sort them.
- **Large merges get an eighth of their time while the node computes a backfill** (`MergePacing`). They write the same bytes, but between migrations and while a node waits for others.
  They get a third while epochs are late. On forty machines the merges after a backfill had each node write 110-170 MB/s for 5-10 s, and epochs went from 1 to 2.5 s.
  [Credits](credits.md) do not see that, as the cost falls on other nodes and on the disk. The third is a guess, and has not been run there.
  A lower priority for their threads was rejected: one that is not scheduled would hold up every collection.

## What was not changed, and why
- **Merging only once readers have paid for it,** as runs on the heap do, would spare most stores their second write. By estimate, seeks in 24 runs of 1M rows each repay the merge after 20 minutes.
  But the next change would scan those runs, at two to three times the cost of one. The second write is better spent before anyone waits.
- **The merge at a backfill's end** (`RunMerge`) did not show in the profiles of forty machines: all of `FinishTask` was 4 of 1,039 core-seconds.
- **Blocks of at least 48 rows,** and not 16, took the scans of a graph with wide texts from 4.7 to 3.7 s, of 29. Writing gained nothing, and a cold update would read three times the bytes.

## What stands in the way
- A seek in 16 runs costs 55 ns for each, and over half of that is the one miss in its filter. Only fewer runs help.
- The profiles are flat. With wide texts, writing runs is 15% of a backfill and reading them 20%, and no function in either takes much over 2%.
- To write a row once, a backfill's sorts must make fewer and larger runs, or be cut by ranges of the key so that their runs do not overlap. Neither was built.
- [The bytes of a backfill](bytes-of-a-backfill.md) counts them later, and holds merges back for longer.
