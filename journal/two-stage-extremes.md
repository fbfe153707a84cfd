# MIN and MAX in two stages

**Problem.** An extreme keeps every distinct value on its group's shard, so that it survives deletes. `SELECT max(placed_at) FROM orders` sent a value of every order to one node, which sorted and stored them all.
`DISTINCT` has no such problem, as its finer groups are spread by value.

**Design.** A first stage groups by the keys and by the row's key modulo 127, and the view's groups are added up from that, totals too, so that one scan serves all. A user could have written the same,
so patches, roll-ups, estimates and the engine needed nothing new.

Processor seconds for one backfill of 10M rows on 32 shards, in `BackfillBenchmark`, once each:

| `MAX` of | One stage | Key modulo 127 | Blocks of a million keys, modulo 127 |
|---|--:|--:|--:|
| A timestamp, of all rows | 1.52 | 1.85 | 2.21 |
| An amount with 500,000 values | 0.94 | 1.59 | 1.55 |
| An integer with 1,800 | 0.53 | 1.38 | 0.85 |
| A timestamp, by month | 2.00 | 2.63 | 2.74 |
| The amount | 1.89 | 2.33 | 2.86 |
| The integer | 1.18 | 2.43 | 1.90 |

**Wrong guess:** that a first stage of few groups is nearly free. Senders add up equal values, and buckets keep those apart. On one node of four cores all six changes were slower, by 1.1 to 3.2 times.
The planner knows no sizes, so it now uses two stages only for the first line: values that are seldom equal, in groups that have no key or only flags. A key of text may be a channel or a session, and stays in one stage.

Even there, small clusters gain no time. On three nodes of one core, four builds of 12M rows took 8.7, 6.4, 4.3 and 3.7 s, and in one stage 8.0, 5.3, 4.0 and 4.7. A live write cost 1.8-2.4 µs, and not 1.4-1.8.
What it gains is that the values lie in 127 buckets. In one stage, 3 billion would be sorted and stored by one node of forty. That was not run.

## Edits
Live state is kept, patched and rolled up in as many stages as it has. Classes were compared over about 2,900 plans: the collected edits, random graphs, and 2,000 edits of views with extremes. These had made some dearer:

| | Mend |
|---|---|
| A new first stage was charged to a view that only shares the totals | It goes to the view that needs the extreme |
| A join key to key spelled the bucket by the other table | The live spelling stays |
| Groups with another first stage did not resemble their predecessor, so their readers were not patched | Who feeds an extreme is no part of its outline |

Two of the 2,000 still make a reader `backfill` in place of `metadata`: a view of one row gains a key, and a reader sums it up to one row again.

## Not built
- **A top-N of groups,** as in change 12 of `parcels`, which has 72 partitions. With 127 buckets that pass on 100 rows each, a first stage drops nothing until a partition has 12,700 rows. At 20M rows none has, so it would double the cost.
- **Heavy keys of many-to-many joins.** Both want sizes when a plan is made, and a change without a budget has none.
