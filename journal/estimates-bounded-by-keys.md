# Estimates are bounded by what keys prove

**Problem.** `parcels` change 05 filters out 3% of the orders and takes 2 s. At 20M rows it was refused as needing up to
1,843 GB. A chain of joins from key to key was refused on 25 rows. A first build was refused just after a load.

We first suspected the join samples. Printing each store's estimate beside what the engine then wrote (300,000 rows, in
memory) showed exact doubling instead: 128,619, 257,239, 514,477, 1,028,954, where each store really took 1,073 rows.

| Cause | Now |
|---|---|
| Each entry written counted as two changes below, also where the entries were already a retraction and an insert | `WorkCount` follows changed rows, and charges two steps for each |
| A join added the changes of its sides, though both came from one filter | `ChangedRows` keeps them by cause, and paths from one cause count once |
| Nothing stopped the changes at the number of rows | They stop there, and a fill's rows set off no more than the whole fill does |
| A join to a unique index could give more rows than its left side | `ProvenKeys` asks the planner's own `Uniqueness` |
| A load's epochs were taken for the rate of traffic | They are not counted |

The same table showed an error the other way, which would pass a bound: 735 groups of `order_charges` where there are
14,931. A join's sample gives each row a made-up partner, two inputs used each partner twice, and the estimator of
unseen keys took that for a small population. `DistinctValues` now follows a key's columns back to where they are stored.
The count is at least the values of any one column, and at most their product.

| Entries written, 300,000 rows | Real | Estimated before | After |
|---|--:|--:|--:|
| `parcels`, first build | 2,286,786 | 1,900,094 | 2,184,688 |
| `parcels` 05 | 36,197 | 4,802,609 | 46,774 |
| `parcels` 11 | 1,194,459 | not taken | 1,193,105 |
| `larkspur`, first build | 1,804,363 | not taken | 2,938,713 |

Of the 18 changes of both workloads that write rows, 17 are within a factor of 2. `larkspur` 11 is at 0.47.

**Not solved.** Single stores can still be far out. Below a `FULL JOIN` of two made-up samples, Larkspur's `depot_monthly`
is put at 87,360 groups for 3,973, and `customer_scan_monthly` at 3,477 for 29,200. Keys prove nothing there; only a
sketch kept with the store, or a slice of the real work, would decide.
