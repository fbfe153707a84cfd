# What the passes of a snowflake must read

## The problem
On forty machines the backfills of `parcels`' 12 changes took 6,415 core-seconds, of which change 11 took 2,900. The [least work](counting-rows.md#the-least-work) is about half.
So we listed each scan with its rows and its processor time, to find the passes that need not be made.

**The aim of a half was missed by far.** The steps below save 4% of the changes' core-seconds on a quiet machine, and 8% in `BackfillBenchmark`. On forty machines the core-seconds fell by 2.5%, with all else.

## Change 11, pass by pass
`BackfillBenchmark` at 8M rows on five shards, second round, on a busy machine. It has 0.97M parcels and 0.49M orders. A scan's rows leave out the copies that it loads.

| Scan | Lookups | Rows read | Before, ms | After | Needed? |
|---|--:|--:|--:|--:|---|
| The demand for orders, into a copy with the payer | 2 | 1.3M | 113 | 117 | Yes. The demand and the referrers are reused |
| Orders, into the shippers' reach | 2 | 0.5M | 165 | 163 | Yes |
| Parcels, into the orders' totals and six more stores | 9 | 4.8M | 1,637 | 1,588 | Yes |
| The demand, into a copy of those totals | 1 | 1.2M | 131 | 111 | Yes |
| Orders with their totals | 3 | 1.3M | 193 | 178 | Yes |
| Orders with the first scan of their parcels | 3 | 4.1M; now 5.7M | 609 | 362 | Nearly all its rows are the values behind one `MIN` |
| Parcels again, with their order's totals | 14 | 6.6M | 2,027 | 1,997 | Yes: a parcel's share of the rebate is rounded, so it cannot be summed first |
| Invoiced parcels, for the other half of a `FULL JOIN` | 7 | 1.8M | 420 | under 75 | **No** |
| Sorts | | | about 950 | | |

## What was done
Each gain by itself is the time of the scans or the share of the profile that it concerns, in two runs side by side.

| | Step | By itself |
|---|---|---|
| 1 | A full join's unmatched rows are all of that side, less the matches that the left join's pass sees anyway (`UnmatchedTotals`) | One scan of 370 to 420 ms less in changes 06 and 11, for up to 100 ms more in the other. Change 06 reads 11.0M rows for 13.7M |
| 2 | A scan feeds a crowded key's mark, and not its rows (`CrowdedKeys`). Referrers without such a key are not written again (`ReferrersCensus`) | The first build sorts 38.5M rows for 43.9M, and its last step fell from 4.9% to 1.9%. Change 08 sorts 0.2M for 0.9M |
| 3 | Extremes that lie in several large runs are found without a sort (`FirstValues`). A main run gives spare rows only for keys that other runs have | The scan above, 609 to 362 ms, although it reads more rows. With one main run, a key costs one row for five |
| 4 | Close keys of a loaded copy are found in a bitmap | Directories: 4.9% of the profile to 3.3%, of a total that fell by a tenth. **Large copies on forty machines gain nothing,** as a shard has one id in 80 |
| 5 | A scan of groups decodes only the totals that it reads | Not measured apart. The groups that `parcels` looks up have few totals |
| 6 | Groups below a fork stay forks unless half of a build's rows are inferred to differ | Before, change 05 read 13M rows for 5.2M in two of twelve rounds, and took 4.3 s for 2.4. Too few rounds have run since to show that it has ended |

On 32 quiet cores, with five nodes, 20M rows and 60,000 changes a second, alternately. The later commit is `6be83407` with only these steps. The first run of all lost much time to its host.

| | Before | After |
|---|--:|--:|
| Core-seconds: the 12 changes | 57.5, 51.7, 52.6 | 50.5, 51.2, 47.6 |
| Change 06 | 10.2, 9.2, 9.0 | 8.0, 7.8, 8.3 |
| Change 11 | 23.6, 20.9, 21.6 | 21.0, 20.8, 18.1 |
| The first build | 118.7, 88.7, 93.1 | 91.6, 86.5, 90.0 |
| Seconds until the 12 were live | 16.7, 14.1, 14.3 | 14.4, 15.4, 14.5 |
| Steady cores, over 3 s that began 5 s after the build | 13.5, 13.7, 13.8 | 14.3, 14.0, 14.1 |

**Time to live did not move at this size.** And the steady cores were 0.4 higher in those first seconds. We take that for referrers whose runs are now merged later, in the background, but did not show it.
In `SteadyBenchmark` at 2M rows a write took 56 to 58 µs against 57 to 62, and read 54 rows for 57.

### Subtracting is for the transition alone
Inputs may be exchanged for others that give the same rows, so only the fills are rewritten, and the swap brings the plain edges. No reuse rule sees the new ones, and every feature level can run them.
It applies to totals of a join of key to key, where all unmatched rows fall into one group, as when the groups are of the kept side's columns. Otherwise each matched row might be sent twice more.

### A fed mark needs no feature level
It is the mark that readers know, with the number of rows left out as its weight. An older node that takes over the saved ranges either counts it, or lists it, and a listed mark is a mark.
The rows left out still count as written, since progress is measured against an estimate that has them. Seeing whether the runs can stay costs one more reading of their keys: 0.4% of the first build, but up to 14% more rows read in `RowCountsTest`.

### Why change 05 turned
A sample of 300 parcels seldom has two of one order. So the parcels that go seem to change as many orders' totals, and 3% became 13%. Three small groups below then lost narrowly as forks, and building one turns the shared scan into one of all parcels.
The bias is still there, and grows with the rows of a group. Where a tenth to a quarter of the rows really differ below a fork that stays, those groups can now take up to twice a build's time.

## The limit of a lookup
A probe of a large copy misses the cache three times: for its bucket, its tag and its row. With a dozen misses under way that is about 35 ns, and it takes 31 and then 6.5 for each value ([measured before](cheaper-passes.md)). Bulk passes have long probed loaded copies, and merged the stores beside the facts.
So probing is at its limit, and the cost lies around it. Shares of changes 06 and 08 to 11, after step 4:

| | Share |
|---|--:|
| Formulas | 17% |
| Merging the stores beside the facts, of which extremes are nearly half | 15% |
| Shuffling; sorting and writing | 10%; 10% |
| Loading copies | 10% |
| Putting columns into the order of the facts; directories | 6%; 3% |
| Within those: adding small runs to a main one | 8% |

No method has over 7% of a scan, and the 75 dearest together have two thirds.

## Weighed, and not built
| | Why not |
|---|---|
| A bucket and its tags in one word | One miss for two, at most 2%, for twice the directory's bytes |
| Loaded copies that scans share | After step 1 hardly two scans of one snapshot have a large copy in common. Across snapshots each probe would have to ask what has changed since |
| Keeping the first pass's rows for the second | They are of another snapshot, and would have to be kept fresh: a wide store again |
| A sum that gains a term, as in change 08 | About 4%. The store would feed itself |
| Marking a key from its share of one buffer | A key that is crowded only for a while, as a day's is, would be marked, and its next change would cost a scan |

## What stands in the way
Six passes take every parcel through 7 to 14 lookups, at 1 to 2 µs each, and all six are needed. Half would take a pass that makes fewer arrays: it now allocates about 5 KB for a parcel.
