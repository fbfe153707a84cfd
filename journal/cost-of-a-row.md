# A second pass over the cost of a row

## The problem
With lookups, change 11 of `parcels` took 4 core-seconds at 2M rows, where the prototype takes 1.3 at 10M. The profiles were flat: gathering longs took
7-13%, and nothing else over 6%. Only `nexmark` had one large cost, text, at about a third. `BackfillBenchmark` also flattered scans, as its traces had no
small runs. It now writes between changes, which made the 12 changes a quarter dearer.

**The machine was busy, and repeats differed by up to a quarter.** So the versions of each row below ran at the same time, on one core each, with a node's
compiler options. Figures are core-seconds of the second round, with five shards.

| | Before | After steps 1-3 | 1-4 | 1-5 | 1-6 | All |
|---|--:|--:|--:|--:|--:|--:|
| `parcels` at 1M rows, 12 changes | 5.89 | 4.96 | | | | 4.57 |
| The same again | 5.89 | | | | 4.53 | 4.14 |
| Its first build | 3.41 | 2.31 | | | | 2.47 |
| The same again | 3.12 | | | | 2.26 | 2.24 |
| `nexmark` at 400,000 rows, first build | 8.74 | | 6.77 | | | 6.27 |
| The same again | | 7.31 | 6.33 | 5.80 | | |
| Its four changes | 1.69 | | 1.21 | | | 1.11 |
| A write of `parcels` in µs, rounds 2-4 | 59, 61, 40 | 48, 46, 45 | | | | 48, 54, 39 |

The first round, in a cold JVM, gained less: 15-26%.

## The steps
| | Change | By itself |
|---|---|---|
| 1 | A scan of an index decodes only the wanted columns. A vector drops its NULL flags once none is set | 5-7% of the 12 changes* |
| 2 | One call finds a key's rows in a block. Shards are hashed by column, and ties are broken without encoding | 11%* |
| 3 | Conditions and NULLs without branches; numerics of mixed scales in bulk | 8%* |
| 4 | `Utf8Vector`: texts of up to 1 KB that seldom repeat stay bytes | 13% of `nexmark`'s first build |
| 5 | The check for failures runs by batch around a call that has no kernel | 8% of it |
| 6 | Close keys are ranked in a bitmap, and repeating ones in a hash table, with no sort | Within the noise. Ranking fell from 6.2% of the profile to 5.3% |
| 7 | A backfill loads its copies from the first batch on | Probes fell from 10% of the profile to 3% |
| 8 | A lookup's columns are gathered once, after the filters | 7-9 together: 9% of the 12 changes |
| 9 | A step of a lookup leaves room for spare rows, and so filters fewer keys twice | Not measured apart |

\* Single runs, one after another. Side by side the three together gained 16%, so these overstate.

## Wrong guesses, and what is left
- **Change 11 still costs about ten times the prototype's.** It reads 7 stored rows for each row of the tables, and allocates 400 bytes for each of those.
  Gathering a long into a new array takes 0.5-1 ns here, so what is left is the number of passes, and not their speed.
- Bytes in place of strings saved less than half of what text cost. They are still copied about ten times between two files, into memory that is not in the cache.
  Under writes they gained little until the log's rows were read as bytes too: a run on the heap that began with strings decoded all that was merged with it.
  Collecting garbage then took two fifths less.
- A young generation of 16 MB made allocation no cheaper.
- A third less work for a probe was hoped for, but lookups kept their share of an epoch, 44%. The cost of one probe was not measured again.
- Each source loads its own copies, and a patch loads them twice: 12% of a backfill's time. Groups still look each further accumulator up, which is 10%.
- Small runs are still ranked with the large one, and not spliced in. `KeyUnion` and `Totals.add` did not show among the large costs, and were left alone.
