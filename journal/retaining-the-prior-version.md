# Revert without recomputing

**Problem.** Going back from a green change should not take as long as the change did.

**Options, weighed by reasoning alone.** Swapping the prior catalog and dataflow back in would need its own path through
the journal, and the prior dataflow's inputs may have been exchanged since. Instead the new dataflow simply keeps the old
version's stores and accumulators. Revert stays an ordinary plan, which finds all that it needs live. It is metadata in
all 86 scenarios and for all 14 of Larkspur's changes, whose own plans are the same with and without retention.

**Freeing it** is one log record, which keeps the version's number, so history, revert and open reads see nothing.
Retained accumulators come last in their store, so no column moves. A plan made before that record might count on the
freed state; the record uses up a store number, which voids such a plan, and it is made again. Each coordinator times
the retention from when it first sees the version, so no clocks have to agree.

**Cost.** Operator rows for 5,000 inserts on 300,000 rows of Larkspur:

| After change | Freed | Retained |
|---|--:|--:|
| 05 | 413,376 | 413,376, with more accumulators in each |
| 11 | 414,024 | 540,601 |
| 12 | 417,792 | 542,409 |

The next migration pays this too, since cancelling it must find the retained state whole. Five minutes is a guess.
