# What a graph of events that we had not seen paid for

`storefront` was held out until `1506db85`, and took twice DuckDB's time. This is its first profile, and what followed from that. Its later figures therefore say
nothing of graphs that we have not seen.

## Where its changes went
`BackfillBenchmark` at 2M rows, which are 1.9M events and 270,000 visits: 30 shards in one JVM, no replicas, warm. Seconds are processor time on a busy machine, and vary by a fifth.
*Least* is reasoned from the definitions. Bytes were not counted.

| Change | Read; written, M | Seconds | Least, M | What it did beyond that |
|---|--:|--:|--:|---|
| 01 exit place | 1.9; 0.3 | 0.8 | 1.9; 0.3 | Two frames of 32 rows for each event, to find one value for each visit |
| 02 no crawlers | 7.2; 1.5 | 3.2 | 1.4; 0.1 | Built the visits and four views below them anew. Read each emptied page again for each later one |
| 03 carry agent | 9.7; 2.2 | 4.0 | 5.7; 2.2 | Hashed five columns of each row twice, to pair rows that were in the same order |
| 04 load times | 5.9; 0.7 | 1.2 | 1.9; 0.4 | Two percentiles of one column store it twice |
| 05 longer credit | 0.4; 0.1 | 0.3 | 0.2; 0.01 | Builds the ranking anew, as the join's bound has moved |
| 06 longer visits | 4.9; 1.4 | 2.6 | 2.2; 0.8 | Six frames of 32 rows. Demand, copy and referrers, to join visits to their own visitors |
| 07 no returns | 0.2; 0.0 | 0.3 | 0.1; 0.0 | Eight epochs |
| 08 wish lists | 5.6; 0.3 | 1.8 | 2.4; 0.1 | Two new totals from a scan of all events, though 1% differ |

On five real nodes at 3M rows, changes 04, 05 and 07 take 0.8 s each, with hardly any work. So about two thirds of the 8.9 s are the fixed cost of a change, which none of this touches.

## What was mended
| Mechanism | By itself |
|---|---|
| **Sessions lie beside their window** (`GroupKey.ofSessions`). Groups by a window's partition and one of its results were spread by their whole key | 06 writes 0.8M rows for 1.4M, in two stages fewer. Its processor time did not move: the rig has no network |
| **One row decides an extreme** (`DecidingRow`): `min(at)` is in the first row, and `CASE WHEN step = 1` picks its own | Together with the next line, 06 fell from 2.7 s to 1.8, and 01 from 0.8 to 0.6. In the profile the frames' share fell from 12% to 4% |
| Calls share their partitions' bounds, a read hands on its vectors uncopied, and a sort ranks text only if the keys before it leave ties | From 5% to 3%, 3.5% to under 1%, and 6% to 2% |
| **A filter on the partition's key changes no neighbours** (`TouchedPartitions`). The estimate took the 2% that go to be scattered, and so to renumber most visits | 02 writes 0.1M rows for 1.5M, and took 1.5 s for 3.2 |
| **Emptying pages took their number squared.** An empty page was merged with its neighbour, and both were read again | Deleting 40,000 rows of one partition touched 303 rows for each, and now 8. It was 39% of what remained of 02, and hit ordinary `DELETE`s too |
| **A patch that touches most pages of a partition cuts them anew.** Following each call through them read whole rows many times | From 22% of `mobile-usage` 04 to 13%. It lies in the one step that no other core can help a shard with |
| Kernels for `AT TIME ZONE`, `date_part` and `at - previous_at IS NULL`. The size of a record is no longer found by encoding it | The last of the three was 4% of `mobile-usage` 06, and that size 32% of a `LAG` that is carried through a join. Their gains were not timed |
| `TraceWidener` walks beside each run, and hashes nothing | From 14% of 03 to 4% |

Sessions that are live keep their spread, since a fork must have the shape of its origin.

## On five nodes
10M rows and 20,000 changes a second on 32 cores, with 6 s to settle. Three runs of each commit in turn, all with their rate; these are the medians of the time to live, in seconds. DuckDB was not run.

| | 01 | 02 | 03 | 04 | 05 | 06 | 07 | 08 | All, each run | Backfills' core-seconds |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `storefront`, `7b61362a` | 0.82 | 2.98 | 3.65 | 1.96 | 0.94 | 2.30 | 0.74 | 1.52 | 16.2, 14.9, 14.2 | 99 |
| With all the above | 0.85 | 1.19 | 3.24 | 1.93 | 0.99 | 1.72 | 0.79 | 1.46 | 12.8, 12.0, 11.9 | 72 |
| `mobile-usage`, `7b61362a` | 1.64 | 0.91 | 2.28 | 5.78 | 2.49 | 2.86 | 2.05 | 2.01 | 23.2, 19.8, 17.1 | 103 |
| With all the above | 1.40 | 0.72 | 2.11 | 4.57 | 1.55 | 2.03 | 1.51 | 1.41 | 15.2, 19.1, 14.3 | 84 |

The host of `mobile-usage` was busy: the runs waited 4 to 265 s for their cores, the earlier commit's more, and changes that nothing here touches moved too. So only its core-seconds tell:
04 fell from 36 to 27, and 06 from 15 to 10. **It is still slower than DuckDB's 10.5 s of earlier runs.**

These runs showed what processor time could not: `storefront` 04 took 1.5 s for 6 core-seconds, as its percentiles by platform and day lay on two shards. Such groups are now spread by
their period too, unless a key is an integer (`GroupKey.ofPercentiles`). That came after its runs, and was not timed.

## Wrong guesses
- **That forks below a window were always too rare.** Forcing them in `mobile-usage` 04, which drops 3% of the records wherever they lie, took 8.3 s against 5.4. A glance has about 250 rows, of which five are
  crawlers', so no sample could tell the two cases apart. The filter's columns can.
- **That the profile of a scan was flat.** It was, by method. By cause, a quarter of 06 served frames whose result was thrown away for six rows in seven.

## What stands in the way
We added twenty views in analysts' idioms to the same graph, one at a time. Fifteen took 0.3 to 0.9 µs for each event. The others:

| Idiom | µs | Why |
|---|--:|---|
| A `LAG` that is carried through a join | 3.4 | Its result is stored as a record of one value, which is an object for each row. The normal form would have to give the value itself, and that changes the identity of all below each window of 0.5 |
| `string_agg` over a session | 2.2 | It stores all the events again, each with a record |
| `regexp_replace` | 1.9 | RE2/J |
| `DISTINCT ON` the stack's own partition and order | 1.6 | The first rows of whole partitions get a store of their own, for the sake of reads |

A carried column still shuffles every key of its ranking's order, here an `md5` of 32 characters that is computed again. That and its packing are a third of 03.

`mobile-usage` 04 is a chain of about ten stages, and 06 of six. Three of those only bring 3,000 cells to the sessions. Its 05 still builds its window anew.
