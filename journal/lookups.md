# Joins that move no facts

## The problem
Every join had two sides, and both went into indexes by its key. To look up a table of 30 tariffs, Shunt copied every parcel, with all the columns
that it had gained so far, to the tariff's shard. On 40 machines one shard of 160 then held over a quarter of such an index, and carrying one column down
copied every parcel four times.

## The design
A join on the other side's whole key is a *lookup*, and any number of them hang on one scan of the facts. A store that is spread by the same key is
probed as it is. For any other, three narrow stores bring the rows over, all by ordinary hashing. `HOME(key)` is the least integer that hashes to the key's shard.

```
demand     groups (foreign key, HOME), spread by the foreign key   <- a count of the facts
copy       index  (HOME, foreign key | columns), spread by HOME    <- the demand, with the dimension and its own lookups
referrers  index  (HOME, foreign key | fact key), spread by HOME   <- the facts
```

**The reuse rules do not see these stores.** Layouts and patches work on a tree of lookups into the real tables and groups, with every filter in the edge.
`CopyPlacer` adds the copies last, and `StoredCopies` takes them out of a live dataflow again. The other way was to design copies like indexes, with labels and
filters. It was not built: each rule would have had to know that a column of one copy equals a column of another.

One law then replaces most reasoning about joins: a lookup that nothing reads may come or go. So any two edges with the same facts can be written over one input,
and compared row by row. An inner join that becomes a left join, and a lookup that is added or exchanged, are changed filters.

| Rule | Without it |
|---|---|
| Demand, referrers and copies ignore all filters | A patch's old edge looks up rows that the new filter has dropped, and finds none |
| Columns that pass through different groups never share a copy | A copy of orders with a total of their parcels would feed itself |
| A key is computed from one store, and is NULL where that has no row | Its demand would have to be counted over a join. Such joins stay binary |
| An edge without a fill reads only live copies, or forks of them | It would not give at the start what its fork holds |
| A ranking is never a side | Its rank was read as the side's presence. The edit fuzzer found this, on its 24th seed |

`LookupCoverage` proves of each finished plan that every lookup's demand and referrers cover its facts.

## Counts
`LayoutBenchmark` on `parcels`, at 2M rows and 160 shards. "Indexes" is `Precautions.ONLY_INDEXES`. It lacks the merging of lookups by one key that the
old planner had, with which 25 values for each base row had been counted. The steps were built at once, so only the whole was counted.

| | Indexes | Lookups | Aim |
|---|--:|--:|--:|
| Values held for joins, for each base row | 31.0 | 9.7 | 6 |
| The same after the 12 changes | 35.0 | 11.6 | |
| Those on the fullest shard, over the median | 7.3 | 1.08 | 1.3 |
| MB in the new stores for joins: change 04 | 94 | 0 | a tenth |
| Change 08 | 106 | 1.2 | a tenth |
| Change 11 | 197 | 13.9 | |
| Change 05 | 0 | 3.0 | |
| Levels of the dataflow | 12 | 9 | |
| Rows changed by a live write | 44.5 | 25.0 | |
| Rows read for it | 56.9 | 67.9 | |

The aim of 6 is missed. With about 1,500 parcels on a shard, few keys reach the 256 referrers at which they are marked, so a larger run should come nearer. None was made.

## Times
`BackfillBenchmark` at 5M rows, in CPU seconds of its second round. The machine was busy, each was run once, and the engine was a few commits newer for lookups.

| | First build | 04 | 05 | 06 | 08 | 09 | 10 | 11 | All 12 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Indexes | 15.5 | 3.7 | 2.4 | 3.6 | 4.3 | 0.3 | 0.6 | 9.5 | 25.3 |
| Lookups | 11.8 | 0.5 | 3.0 | 2.7 | 1.4 | 0.8 | 0.7 | 7.6 | 17.7 |

On five real nodes and 32 quiet cores, at 10M rows and 60,000 writes a second, the 12 changes took 26-29 s and not 30-33, and the disks held 4.0 GB and not 8.7.

**What got worse.** Any new groups of the parcels now repeat all their lookups, where they read one wide index (09, 10). A filter on the orders scans the parcels, as copies
have no filter through which the 3% that differ could arrive (05). And a new column of a table that was joined as it is stored took no work, and now takes a copy.

## What each later change gained
- **One pass for flows that differ only in lookups by the facts' key.** At first a live write cost 57-62 µs, against 49-57 with indexes: nine sources each probed for the
  same parcel. `SharedLookups` brought it to 50. It is applied when the engine compiles. In the plan, spare lookups would have widened footprints and set-asides.
- **One scan for the fills that can start together.** Change 05 went from 14 fills to 7, together with two smaller mends.
- **Facts move where a ranking has moved them anyway.** Events then take one index by parcel, of 4 values each, and not three stores of 10. Moving parcels to their orders
  was not built: without sizes, nothing tells that key from one to a hot customer.
- **The time stays a binary join.** As a lookup, a tick that turned one day's verdict touched 5,001 rows, and under 200 with an index, which holds equal rows once.

Of 2,783 random edits, 122 went from green to backfill, and 23 others became metadata. 32 got dearer. None of the 122 edits in the collected cases did, and 2 got cheaper.

## Wrong guesses
- *That a patch is always worth trying.* With lookups, nearly any two stores of the same facts can be patched into each other. Groups were forked from their neighbours, and a
  reader was patched against groups that were being replaced. Now the one with most aggregates in common wins, and replaced groups rule a patch out.
- *That the count of rows decides whether groups are forked.* It no longer reads left lookups, so a fork of those was missed, and larkspur's change 11 wrote 8 times its allowance.
- *That only reads by a view's own key matter.* `WHERE order_id = 7` had been a prefix of an index, and became a scan. Reads now follow the demand and the referrers.
- *That stopped views need no images of tables.* Every join view now reads its facts' table, so none could be rebuilt or be read while set aside.

## Other skew
| | |
|---|---|
| NULL keys | They ask for no copy, and stay out of a binary join's index. On the side that an outer or anti join keeps, they still lie on one shard |
| A top-N of a table's rows | Two rankings, if it has no partitions or they look few: 127 buckets pass on their first 100 or 1,000. It is tested, and was not timed |
| A hot group | Totals were summed on each shard already, and distinct values are spread by value. The values behind its `MIN` or `MAX` still lie on one shard |
| Heavy keys of many-to-many joins | Not split |
