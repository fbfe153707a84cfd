# Estimates on traces

## The problem
The estimator walked a trie of RocksDB's keys, and read each store's layout. Its weights were those of rows written one by one. Its bounds on disk were
up to 27 times the outcome, since they counted unpacked entries, two spills and a compaction.

## Decisions
| Question | Chosen | Rejected, and why |
|---|---|---|
| Where do sizes come from? | Even strides through the runs' rows. Each stop reads 8 rows through the store's operator, and counts the stored rows that made them | The runs' counts alone, which include rows that cancel. Heaviest keys in each run: a join's key is seldom the stored one, so the scans that count keys stay |
| What does a row take? | The real packer, on 128 sampled rows of each trace | A share of the encoded size |
| A lookup's partner | The sampled row with that key, or else the next unused one | Following keys to their shards, which is a round trip for each level. Not built |
| A patch or a second copy? | The count also sums what each fork would take if built anew. Only if that saves a second and a fifth of the time is a second plan made | Always planning both, which takes longer than most changes gain |

## Measured
`EstimateBenchmark`: one thread, six shards, plans with lookups, close look. One run each, on a busy machine. **The constants were fitted to its single views
and to `parcels`.** `larkspur` was run once afterwards. `nexmark` showed the third fault below, and was run again.

| Estimated / actual | Work, s | Rows written, thousands | MB that stay |
|---|--:|--:|--:|
| `parcels`, 2M rows, first build | 6.9 / 7.5 | 10,114 / 10,126 | 59 / 56 |
| 05 | 1.25 / 1.16 | 352 / 264 | 2.6 / 1.3 |
| 06 | 1.09 / 0.95 | 173 / 218 | 2.0 / 1.8 |
| 11 | 3.6 / 1.7 | 1,329 / 1,183 | 9.2 / 7.5 |
| `larkspur`, 2M, first build | 6.1 / 5.4 | 4,826 / 4,548 | 39 / 38 |
| 04 | 0.49 / 0.25 | 1,097 / 1,097 | 9.1 / 5.9 |
| 11 | 0.27 / 0.37 | 132 / 116 | 1.0 / 0.7 |
| `nexmark`, 0.5M, first build | 10.2 / 13.0 | 6,684 / 8,360 | 491 / 430 |
| 04 | 0.80 / 1.35 | 570 / 570 | 102 / 108 |

A glance at a change of `parcels` took 6 to 300 ms of cold CPU, of which sampling was a fifth. The profile of the rest is flat. A close look took up to 0.6 s.

With patches, 05, 06 and 11 took 1.3-1.9, 1.2-1.9 and 2.2-3.3 s in two runs. Without, they took 2.6, 1.3 and 2.9 s in one. So where every row differs, a patch now costs about
what a second copy does.

Two runs of `shunt bench` on `parcels`, on three cores, both before the last fixes to the counts:

| | Within a factor of 2 in time | Bounds passed | Bound on disk over outcome |
|---|--:|--:|--:|
| One node, 5M rows, 1,000 changes/s | 8 of 10; 3 of the 4 over 3 s | 0 | 1.1 to 4.3; 2.3 for the first build |
| Three nodes, 4M rows, 2,000/s, which they could not hold | 5 of 10; 4 of the 8 over 3 s | 0 | 1.3 to 16; 1.7 for the first build |

**The aim of disk bounds within twice the outcome is missed.** A bound is 1.75 times the count, and the count has a merge's copy, which may come after the migration has ended.
Nothing above 5M rows was run.

## Wrong guesses
- **Random stops drew some rows twice** in stores not much larger than the sample. That passed for keys that repeat, and groups were counted twenty times too few.
- **Chao's estimate is only a lower bound under hot keys:** 1,700 groups for 39,600. A key of several columns now gets the geometric mean of that and the columns' product: 43,500.
- **Made-up pairs cannot judge a condition on both sides.** A bid lies within its own auction's time. The join was put at 7,900 rows for 376,000, and its
  expressions, timed on one row, at 259 s. Where one side is unique and under a tenth of such pairs pass, half are now taken to.
- **A new accumulator read as zero,** so the groups below it seemed to get nothing.
- **A glance of 400 rows was too small for a lookup's matches.** Changes 09, 10 and 12 of `parcels` were put at 36%, 68% and 46% of their rows. With 2,000 they were within a tenth, for 5-50 ms more. Plans with few inputs now take 1,000.
  That left 12 at 47%, as its sample overstated the different keys, and so seemed to seek more than there were.
- **Timing expressions was 40% of an estimate** on forty machines, as its allowance grew with the processor time of all of them. It now has 0.6 s at most.
