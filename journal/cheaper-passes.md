# Cheaper passes through lookups

## The problem
On [forty machines](where-the-time-goes.md) the 12 changes of `parcels` took about 10,000 core-seconds of backfill, and the target needs half of that. Six passes take all parcels through up to twelve lookups.
And in change 05 all machines waited 16 s for one, whose differences through lookups were one piece on each shard.

**The aim of a half was missed.** The steps here save 12 to 17% on one machine, and with the faster scans of runs up to 30% on forty.

## The limit
Change 06's pass, estimated for one parcel from its plan. The prices are those of small loops on one busy EPYC core.

| | Count | ns each | ns |
|---|--:|--:|--:|
| Stored values that are decoded, with keys and weights | 55 | 1 | 55 |
| Values put into the order of the facts | 40 | 1 | 40 |
| Misses of the cache: two in the directory and one for the row, in each of two large copies | 6 | 12 | 70 |
| Values loaded into those copies | 14 | 2 | 30 |
| Kernels | 100 | 1 | 100 |
| Hashing, partitioning and packing, for six stores | | | 100 |
| **The limit for this design, without the sorts** | | | **about 400** |

The pass took 1,200 ns. **A step over a column costs 0.7 to 0.8 ns a value even if it only copies,** since its result is a new array, which comes from memory. A gather costs 0.95, and a vectorised loop that allocates nothing 0.1.
A parcel allocated 6 KB in that change, and now 5. So the profile is flat: after the copies' misses, no method had over 7%, and that one was the gather of all callers.

## What was done
`BackfillBenchmark`, `parcels` at 24M rows on five shards, core-seconds of the second round. Each row has the steps above it too. The seven builds ran side by side, on four cores each of one machine of 32, three times.

| | Step | The changes but 11 | Change 11 | First build | By itself |
|---|---|--:|--:|--:|---|
| | Before | 37.6, 33.0, 31.1 | 17.0, 15.2, 24.7 | 86, 84, 77 | |
| 1 | Scans take 4,096 rows at a time | 31.2, 28.5, 27.5 | 23.1, 19.6, 25.0 | 81, 80, 78 | 10% of all changes and 18% of 06 and 08, in a pair of runs at 6M rows that began each change together |
| 2 | A large copy is held row by row. A side's constants are not loaded, and a merge's rows are copied once | 31.5, 30.5, 27.2 | 22.8, 20.5, 23.8 | 81, 73, 78 | A value of a copy of 2.25M rows: 19 to 6.5 ns; of 400,000: 10.6 to 4.7; of 140,000: none. The rest: 2.5% of a profile |
| 3 | A directory's loads have loops to themselves | 36.2, 28.4, 27.5 | 15.7, 19.1, 22.8 | 78, 82, 72 | A probe among 2.25M keys: 60 to 31 ns. On forty machines, 7.8% of a backfill to 4.5% |
| 4 | Pieces load a copy together, and grow to four buffers. A difference through lookups is cut | 30.0, 27.4, 32.7 | 21.7, 21.7, 21.2 | 75, 86, 76 | None here. It is for tails: see below |
| 5 | Logic with one answer for a batch is skipped; `CASE` of constants; vectorised comparisons | 29.2, 30.5, 28.7 | 21.7, 16.5, 21.4 | 76, 70, 74 | A comparison: 2.4 to 0.85 ns |
| 6 | A sort leaves alone the high bits that are in order | 29.7, 27.3, 27.2 | 21.9, 20.4, 19.8 | 81, 71, 77 | Such a sort: 29-40 to 19 ns a row |

**Only step 1 stands out of that noise, and change 11 shows no gain in its median.** All 12 changes went from 54.6, 48.2 and 55.8 to 51.6, 47.7 and 47.0. The builds shared the memory's bandwidth, and did not keep in step.
Probably a build that lagged ran change 11 alone, and so took 15 to 17 s. That was not shown.

On forty machines, where a shard's copies have 2.25M rows, the changes went from 9,650 core-seconds to 5,160. That run had steps 1 to 4, the new format of runs, and other machines, which were quicker.
Sorts, which none of those steps touched, rose from 13.0% of a profile to 18.7%. By that at most 30% was saved by code, as they also write the new format.

### Long batches
Epochs and reads keep batches of 1,024 rows, as their latency and their first rows count. So does a scan whose columns and formulas would otherwise take a quarter of a node's limit. Whatever chooses between probes and a scan still goes by 1,024:
at first it went by the batch, and a small patch read twice the rows. A constant's vector now grows with the batches that ask for it, or each would have taken 32 KB.

### Differences in pieces
A change to a looked-up row touches facts anywhere. So the stores' differences and the touched keys are found once for a shard, which is about a quarter of the work, and each piece derives those in its range of the facts' key (`TouchedLookups`).
A follower that borrows repeats that quarter. The longest stage of change 05 on forty machines went from 16.5 s to 6.0, and its busiest node from 2.5 times the mean to 1.5. Those were different machines, too. The three that were profiled borrowed no such piece, so loans of them are shown only by `PatchBackfillTest`.

Facts that are spread by only a part of their key stay one piece. A range could end within such a prefix, and both sides would have to cut its rows.

## Tried or weighed, and not taken
| | Why not |
|---|---|
| A radix sort that moves key and index in one long, by three digits ([the patch](spikes/packed-radix-sort.patch); it is against the sort before step 6, which it includes, and gave the same orders) | 30 to 16 ns for 600,000 keys of 28 bits, but a tenth at most for 100,000, which is what a range brings a shard |
| Testing a product's overflow by the operands' widths | 1.2 to 1.0 ns. The new array is most of it |
| A range's test by minimum and maximum | 0.35 to 0.08 ns with AVX-512, and 0.4 to 0.6 without. One set of the forty had none |
| Hashing longs a byte at a time across rows | 6.4 ns to 3.2, or 4.7 without AVX-512: 0.4% of a backfill |
| Formulas on the dimension's rows; chains joined on the small side | Not built. Copies already hold their snowflake, and a large one has about as many rows as the shard has facts. The dear formulas mix columns of both |
| One directory for the copies that have one key | Not built. At most 2%, and their filters leave different keys |
| Scattering batches to shards without putting them together first | Not built. About 1.5% |
| Longer ranges, for fewer runs and more to add up | Not built. A step of about a second is what [the guarantees](../docs/guarantees.md) promise |

`larkspur` gains little from any of this. At 10M rows, backfills are 38% of the engine's time in its changes, and under a second of one core in each. The rest is epochs, compiling, and choosing merges.

## Wrong guesses
- That copying each column four to six times was most of a lookup. Sparing two of those copies gained 2.5%.
- That readers with different filters computed the same formulas again. Change 11 runs 260 kernels for a parcel, and nearly all are different.
- That a benchmark with small shards shows what forty machines do. With copies of 140,000 rows, holding them row by row gains nothing.

## What stands in the way
Shares of a backfill on forty machines, in the last profile: lookups 39%, with loading copies at 9 and probes of stored runs at 8; sorts and writing 19; formulas 12; the shuffle 11. Reading ranges of runs is 20 of all that.
No part has a single cause that is left. Half would take fewer steps: formulas fused into one loop, and vectors narrower than eight bytes, above all for truths.
The half of a `FULL JOIN` that starts from the other side was about 8% of the changes, and [its totals now need no pass](passes-of-a-snowflake.md).
