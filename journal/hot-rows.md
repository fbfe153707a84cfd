# A write to a row with many partners stays in one epoch

*A write that overwhelms a view no longer holds back the others: the view is [set aside](setting-views-aside.md).*

**Problem.** A write appears whole. So a change to a dimension's row must reach everything that is joined to it before
the next publication, and the 10 s and the memory budget could both break. We did not know how near Larkspur comes.

## Larkspur

We changed nearly every column of the hottest row of each dimension, on 3 nodes of a shared machine. The counts are the
engine's, of rows changed at all levels.

| Write | Rows changed at 5M | At 20M | Epoch at 20M |
|---|--:|--:|--:|
| Update a customer, who has 846,000 scans and 98,000 shipments at 20M | 313 | 313 | 10 ms |
| Update a carrier | 1,527 | 1,541 | 8 ms |
| Update a lane | 16,682 | 16,657 | 30 ms |
| Update a depot | 22,366 | 22,364 | 25 ms |
| Delete a depot | 575,849 | 617,640 | 263 ms |
| Update all 4,000 lanes in one statement | | 3,462,678 | 1,149 ms |

Vehicles and drivers stay under 1,000. We had expected the counts to follow the data, and they do not: Larkspur joins its
dimensions to groups, such as a lane's 300 days, and at 20M rows over 99% of those of its largest view exist. So 100M and
3B rows should give the same counts within a few percent. That is reasoned from the schema, and was not run.

## A join of raw facts

One node of 2 GB with 8 shards, all facts on one key, and an update of that key's row:

| The view | Partners | Epoch |
|---|--:|--:|
| 300 groups over the join | 4M | 2.3 to 4.6 s |
| A group for each fact | 1M | 3.0 s |
| | 2M | 5.7 s |
| | 4M | Out of memory in one run, stalled in another; a restart with 8 GB finished it |
| The same 300 groups, with the facts aggregated before the join | 4M | 36 ms |

## Options (reasoned; only the last was built)

1. Spread the write over epochs that are not published. This bounds memory, but not the time until anything is readable.
   A key would need a cursor and its old partner kept in the state, and every other change to it would have to tell which
   side of that cursor it is on, as well as which side of a fill's.
2. Split a hot key over shards. That divides the time by a constant, and every join pays for copies of the other side.
3. Have the planner aggregate before the join. It is the real cure, but only for sums that can be factored, and it changes
   the normal form by which state is recognised.
4. Say so beforehand. The estimate's samples already show a join's hot keys, so `plan` names the view, the number of
   partners and the remedy. It does not refuse, as many such rows are never written.

**The limit that remains** is in [the documentation](../docs/budgets.md#rows-with-many-partners).
