# Aggregates and top-N on the shards

Shards only filtered and projected, so `count(*)` and "the newest 20" sent every row to the gateway.

**The same operators on both sides.** `Split` cuts an aggregate or a `LIMIT` into two small relations, and the shards run the
first with the gateway's own operators. We did not reuse the views' partial aggregates: they evaluate leniently, and a query
must fail where PostgreSQL's does. Sums of floats and `DISTINCT` aggregates are not split, nor is anything over a join.

**Descending order by halving.** Storage has only forward iterators, through three layers and the column blocks. A reverse
iterator in each would be the fastest, and a change to all of them. `DescendingRanges` instead halves the range of keys until
a piece is short, reads that forwards and turns it round. It works on any store, in a few dozen seeks a shard whatever the size.
Its first version split a range in two, and would never have ended, as the left half kept the same first rows. It now splits in three.

**Long scans take turns on half the cores**, in slices of a millisecond or two, so thirty dashboards cannot starve the epochs.
A lookup ends before it asks for a turn.

3M rows in a table, three nodes of 2 GB on one machine, median in ms. The machine's load was 55 to 75 on 32 cores, so only the
ratios mean anything, and those roughly.

| | Before | After | PostgreSQL 15 |
|---|--:|--:|--:|
| The newest 20 by key | 1,024 | 108 | 0.1 |
| 100 rows by a range of keys | 133 | 22 | 0.2 |
| `count(*)` | 181 | 124 | 79 |
| 500 groups | 615 | 262 | 224 |
| Top ten by another column | 579 | 138 | 137 |
| One row by key | 9 | 8 | 0.0 |

The first line was taken while a node still went through its shards in turn for a descending scan. Shards still work row by
row, and skip no blocks by their bounds, so an unindexed query is about as fast as PostgreSQL's and not faster.
