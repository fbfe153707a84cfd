# Loading copies, and the shuffle

**Problem.** On forty machines at `f18330ba`, half of a backfill was lookups, and half of those was loading copies, which each scan does for itself. In a graph of events the shuffle, the sort and the writing were 56% of a build.
Nothing was changed for either. These are the figures by which that was decided, all from `BackfillBenchmark`, once patches followed referrers.

## Sharing loaded copies
`parcels`, 4M rows on 20 shards. The 12 changes load about 16M rows of large copies.

| Of those | M rows | What sharing them needs |
|---|--:|---|
| The first load of a copy in its change | 9 | |
| Again, with the same columns | 2 | A cache by the trace's runs and the side, if those scans have one snapshot |
| Again, with other columns or filters | 5 | Columns that are loaded one by one. In a later stage, also an overlay for the runs that epochs have added, and memory that outlives a scan |

At 12M rows loading is 5.7% of the backfills' processor time. On one node of [the next forty machines](forty-machines-with-one-window.md), during the changes, it was 12%, and no longer a quarter. So there the simple cache would save
about 1.5%, and both together at most 5%. Probes of stored runs, at 13 to 17%, are now the larger part of a lookup.

Why the share fell was not traced. A copy is now loaded only if 12 of its rows, and not 32, pay for a probe; patches scan fewer facts; and leaders no longer move onto cold files.

## The shuffle and the sort
`mobile-usage`, 3M rows on 40 shards, with stacked windows. Shares of the backfills' processor time:

| | % |
|---|--:|
| Adding up, partitioning, packing and sending | 21 |
| Sorting and writing | 22 |
| Within those: dictionaries of text to sort, to send, to write, to sample, to partition | 2.3, 2.0, 2.0, 0.7, 0.7 |
| Looking for a shared prefix | 1.9 |
| Hashing keys | 1.8 |

The profile is flat: no method has 4%. A dictionary that travelled with its rows from the scan to the run would save at most those 8%, but each receiver gets a few hundred rows from each of many senders, and would have to unite theirs.
