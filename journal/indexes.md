# Indexes

## The problem
Nothing could be read quickly but a key. On 2M shipments, finding one by its tracking number took 1,220 ms, and a customer's newest 50 took 778.

## An index is a view
It is bound as a filter and a projection of its relation, and normalised to a sealed atom that has an order. So the planner's rules, the estimate,
the rehearsal, holds, merges, reverts, rebuilds and `verify` needed no new case. The catalog marks it, and no statement can name it.
The other design was a list of further flows on the view. Every reader of a view's stores would then have had to decide whether those count:
an index that is set aside must not take its view along.

It stores its key's values, and for other columns the leaves beneath them, as a ranking does. So editing a formula is no work, and a column that uses
`now()` is computed on read. A formula over a JSON or an array is stored as its result.

It has all columns unless `INCLUDE` says otherwise. Fetching the rest by key would be a second round to up to 50 shards for a page, and many views have no key.

## How it is spread
These are counts for 160 shards, where the mean shard has 0.63% of the rows. None but the last row was timed as a default.

| Rows go by | Shards asked for one value | Fullest shard, if one value has 28% | Shards used by two values |
|---|--:|--:|--:|
| The first value | 1 | 28.5% | 2 |
| The whole key | 160 | 0.63% | 160 |
| The first value's shard, plus a hash of the whole key below 16 | 16 | 2.2% | 32 |

The last is the default, and `spread` gives the other two. Ranges of keys would send all new rows of an index by time to one shard, and need splitting.
Spreading only hot values needs counts that writers and readers agree on, and rows that move when a value turns hot.

A bucket column in the key, `(a, bucket, b)`, would have needed no change to the engine. But a shard could then not give `ORDER BY a, b`. So the step is
in `BatchShape.shardsOf`, and each shard keeps one plain order. The relation's key ends the index's, which spreads equal values.

## First rows
Asking 160 shards for 50 rows each sends 8,000. Rows lie at random, so each is asked for its mean share, four deviations and four rows more, and numbers them.
If some shard's last row is among the first of all, the read is repeated in full. Medians in ms, all 160 shards on one node of three busy cores:

| | Every shard gives 50 (one run) | Its share (two runs) |
|---|--:|--:|
| A page by primary key | 11.4 | 3.9-5.8 |
| The same, backwards | 17.1 | 7.4-7.5 |
| The newest 50 of all, backwards | 47.0 | 11.6-12.8 |
| A page of the largest customer, on 16 shards | 3.2 | 1.9 |
| Its newest 50 | 3.1 | 2.0-3.5 |

Half of what is left is seeking and merging each shard's runs. A backward scan used to split the whole range sixteen ways until a part fitted a batch.
It now asks each run for the key 24 rows before the end. That change was not timed alone.

## Wrong guesses
- The old test for "comes in the key's order" accepted `CASE WHEN c THEN id END`, which equals the key only where it is not NULL. That is enough for a lookup, and gave wrong first rows.
- A page by the key of a join view was to need no index once lookups kept their facts' order. The view that was tried joins a ranking, which is no lookup, and took 239 ms. It needs an index on its key.
