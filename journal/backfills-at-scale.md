# What a backfilled row costs at scale

## The problem
At 4M rows the 12 changes of `parcels` took half of DuckDB's processor time. At a billion rows on 40 machines, a parcel cost ten times what it did in that benchmark.
One node with a fifth of the 100M-row target (20M rows, 8 GB, six shards, five cores) showed why: a third of its scans' time went into probes of copies that should have been in memory.
Every pass on every shard loaded its copies at the same time, at about 200 bytes a row, so none fitted. `BackfillBenchmark` has no limit on memory, and could not show that.

## Figures
All but the last table are single runs on a busy machine, where repeats differed by a fifth. Core-seconds are those of `BackfillBenchmark`'s second round with five shards, beside DuckDB on one thread.

| Core-seconds | Before | After steps 1-5 | DuckDB |
|---|--:|--:|--:|
| `parcels`, 4M rows: first build | 9.8-10.4 | 7.8-9.1 | 6.2 |
| Its 12 changes | 11.5-12.3 | 8.7-10.3 | 21.1 |
| `nexmark`, 1M rows: first build | 14.3 | 10.9 | 6.6 |
| Its 4 changes | 2.3 | 1.8 | 1.0 |
| `subscriptions`, 2M rows: first build | 8.4, after step 2 | 5.8 | 2.8 |
| Its 6 changes | 17.3, after step 2 | 12.3 | 7.9 |
| `larkspur`, 4M rows: first build | 6.1 | not run | 2.7 |
| Its 14 changes | 3.7 | not run | 5.6 |

| | Step | What it gained |
|---|---|---|
| 1 | Copies are held in a byte or two a value, behind a directory of 2-9 bytes a key. A scan begins only when its copies will fit | Nothing while all fits. With steps 2-5 and other work on epochs, the single node's changes fell from 75 s to 33, and its first build from 24 s to 17 |
| 2 | Ties are sorted a column at a time, small runs are spliced into a large one, dense keys are read as a range, and referrers keep their facts' order | 8-20% of `parcels`, 15% of `nexmark`. In the first build's profile, ranking fell from 13% to 7% |
| 3 | A block's texts are copied at once and keep sharing bytes. Runs are written in slices that stay in the cache | 29% of `subscriptions`, 10% of `nexmark` |
| 4 | Facts are screened by a filter that has proved selective, and go on in full batches | A fifth of change 05 |
| 5 | Rows wait until a peer's message has up to 256 KB. A stored source's changes are not sorted | Not measured. With 40 nodes a message had about 10 KB, by arithmetic |
| 6 | Small runs on the heap are counted, and crowded piles are packed | A node of 768 MB died in the first build of 60M rows. It now builds 40M in 103 s, a third of the speed with 8 GB. 60M was not tried again |
| 7 | The prefix that a block's texts share is stored and sent once | `nexmark` at 2M rows on three nodes: peak disk from 7.7 GB to 2.6, the first build from 46 s to 28, change 04 from 11 s to 6 |
| 8 | Large Bloom filters take at most an eighth of the heap | Not enough. That small node had spent over 90 s of change 05 collecting garbage, with 3,800 filters loaded. It now takes 46 s, and the first build 74. But the collector still takes four fifths of the later changes, and the run was stopped in change 11 |

The generator's texts are all a prefix and a number, which flatters step 7. It does nothing for prose. LZ4 would, but a probe would then have to unpack a block's whole column; that was not built.

After step 6, on 32 quiet cores with five nodes of 8 GB and 60,000 changes a second. One run each, and DuckDB on 32 threads was timed once.

| Seconds | First build | DuckDB's | Changes | DuckDB's |
|---|--:|--:|--:|--:|
| `parcels`, 100M rows | 34.7 | 13.7 | 61.5 | 75.8 |
| `larkspur`, 100M rows | 12.8 | 6.7 | 15.5 | 12.8 |
| `nexmark`, 10M rows | 53.1 | | 32.8 | |
| `subscriptions`, 20M rows | 14.7 | | 47.8 | |

**Roofline.** By the core-seconds above, 25 free cores would build `parcels` in 8 s, change it in 10, and build `nexmark` in 4. So most of the time is no longer the rows' own.
The suspects are the bytes that three replicas write to one disk, merges that write them again, and cold code. That run was not profiled.

## Wrong guesses
- That the compiler's settings cost a sixth of a warm backfill. One pair of runs said so, and the next three were within the noise.
- That 160 shards would cut the shuffle into uselessly small chunks. On five nodes, packing and sending rose only from 4% to 12% of the first build.
- That splicing would remove the cost of small runs. Most of it is breaking the ties of updated rows, which remains.

## Left open
- Each range makes a run for each part and shard. A stage of 30 s thus leaves 30, which are merged and replicated again. Ranges could grow with a backfill's age.
- A run's index stays on the heap, and is 3-4% of the size of narrow rows.
- Each pass loads its own copies, which is a tenth of a change. A copy that does not fit by itself is still probed at random.
- Windows compute with an object for each value. Rankings store whole rows. An index that gains a column is built anew.
