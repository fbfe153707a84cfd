# A patch starts from the rows that differ

## The problem
A change that touched 3% of the rows cost about what one that touched all did. A list of each change's scans, with the processor time of each, showed five causes:

1. Below a patch, every row of each touched key was looked up before and after. A window's partitions and an index's keys have many rows, so that read most of the store twice.
2. A patch by a dimension's condition scanned all facts and loaded all copies, once for each stage.
3. It first copied the condition's column to every shard, and that copy stayed.
4. Groups with a `DISTINCT` aggregate scanned their rows twice.
5. An index that gained a column got new demand, referrers and copies.

All figures are from `BackfillBenchmark`'s last round, on a machine that was busy with other work. Equal work took up to 1.4 times as long from one run to the next, so go by the rows.
`parcels` had 8M rows on five shards, `mobile-usage` 1M on ten, and `rivers` 2M on ten. Each is one run.

## Each change, and its own gain
| | Change | On | Rows read | Rows written | Core-seconds |
|---|---|---|--:|--:|--:|
| 1a | A difference is the unshared runs, added up and applied as an epoch would (`StoreDifference`) | `mobile-usage` 04 | 27.4M to 17.5M | same | 13.1 to 11.3 |
| 1b | A window then reads a touched partition whole, unless it has over 256 rows for each change | the same | to 15.8M | same | to 8.2 |
| 2a | A scan starts from a required lookup whose rows lead to under a tenth of the facts (`FactSearch`) | `parcels` 05 | 18.6M to 19.9M | same | 2.6 to 2.3 |
| 2b | A probe is priced at 12 loaded rows, not 32, and a copy that will not pay is not begun | the same | to 12.7M | same | to 1.7 |
| 3 | Only the keys that fail the new condition are kept (`Exclusions`), and a difference that knows its facts loads no copy in vain | the same | to 6.0M | 1.0M to 0.2M | to 1.3-1.9 |
| | | `parcels` 06, 08, 09 and 10, together | 39.5M to 35.5M | same | within the noise |
| 4 | The totals share the scan that finds the distinct values, in a first backfill; and a new accumulator is no difference to those that do not read it | `parcels` 11 | 43.5M to 34.9M | same | within the noise |
| | | `mobile-usage` 07 | 3.4M to 2.7M | 1.3M to 1.4M | 1.4 to 0.8 |
| 5 | Demand, referrers and copies are forked for a widened index (`LiveKeys`) | `rivers` 01 | 11.5M to 6.6M | 7.5M to 3.8M | 5.2 to 3.2 |

The counts of 2a and 2b had the search's own rows twice, about 2.5M. That was mended before 3, so that much of 3's gain in rows is none.
Steps 3, 4 and 5 need feature level 6. Stores beside the facts are also probed, and not merged, where the facts' own filter leaves under a twelfth, which took change 05 to 5.4M rows.

**The floor.** Cancelling the same orders by `UPDATE` would read about 2.2M rows, the orders included, as scaled from 40M. Change 05 still reads 5.4M. It scans the orders five times, as five sets of
stores start from them in different stages, and derives its 28,000 parcels four times where an update does so twice. A probe costs 0.45 µs and a loaded row 0.05, so at 3% following keys is only twice as cheap as a scan. The gain grows as the share falls.

## The designs for a patch
| Design | For | Against |
|---|---|---|
| Copies hold conditions, and a patch forks them | One pass for each stage, as an update has | Live copies hold columns, so the first edit gains nothing. Each edit of a filter would change a copy that other views share |
| The corrections are held inputs over a set of differing keys, which starts empty | The same single pass | A pass over a difference is one piece on each shard: it is not paced, saved or lent. Nodes of two releases would have to agree on when a fork is made anew |
| **The scan decides, on each shard** | No plan changes. It has pieces, resumes at any bound, and turns to a plain scan by itself. It serves any selective join, and new views too | The corrections and the difference of a stage stay two passes |

By the scans' times the second would have saved about 0.2 s more of change 05's 2.6. Only the third was built.

The planner's part is to say which looked-up rows differ, in conjuncts that are true of each correction anyway (`DifferingLookup`). Without them nothing was required of a left join, an anti join or the half of a full join,
and one such edge made a shared scan read everything.

**Exclusions are only for patches.** A new view's filter may well keep one row in twenty, and ten such views would have ten nearly full sets of keys where one copy serves all. A patch is chosen only where few rows differ. A key has two at most, and
a copy that replaces its family takes their place.

**A second backfill** writes one more run into the groups, which is merged later. A store of totals on the side, to be rolled up, would have needed no change in the engine, but writes all groups twice.

## Wrong guesses
- That following referrers would by itself give most of the gain. The few facts still loaded every copy, as a probe was thought to cost 32 rows.
- That giving up a lookup costs nothing. Eight keys of a small dimension led to thousands of facts, and a plain scan read twice as many rows. It now starts with one key.
- That `parcels` was typical. A random snowflake gained nothing at first: a lookup by an `INT` came back from its copy with a wider key, and was taken for another lookup. So each edit differed in all its nested joins.
- That exclusions were only a smaller copy. They hold a condition with its types, so widening its column built a copy after all. Tests of bare values are now matched whatever their width; those of formulas still are not.
- A random test then found totals of the old definition after a swap, also at the commit before this work. It had read the next version from the transition's layout, without the epoch between. That was the test's fault.

## Left open
- **`parcels`' 12 changes are far from a quarter of DuckDB's time.** Six passes over all parcels, of 0.9-2.2 µs a parcel, are about half of what is left. Changes 06, 08, 09 and 10 make one each, and 11 two, which is their least.
- The half of a `FULL JOIN` that starts from the other side takes a seventh of change 06, to find 6% of its rows. For totals it could be all of that side, less the matches that the first half sees anyway. It [now is](passes-of-a-snowflake.md).
- A difference through lookups was one piece on each shard, and [is now cut](cheaper-passes.md#differences-in-pieces).
- A new column was no further part of an index or a ranking. It [is now](further-columns.md).
- A sum whose formula gains a term, as in change 08, is computed anew through all 12 lookups. The old sum plus a sum of that term would need about half of them. Not built.
- Estimates still price a patch's fill as a scan of all facts. And one store that is built anew beside the forks turns their shared scan into a full one: when the
  [choice of forks](fork-then-compare.md) took a sample's noise for a check's rows, change 05 read 18M. `ForkChoiceTest` now holds that case.
