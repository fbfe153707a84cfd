# Room to grow

**Problem.** The number of shards is fixed when a cluster is founded, at four for each founder unless `--shards` says otherwise. Does a cluster that grows to three times its nodes use them all, and would a larger default be better?

## It does
`PlacementPolicyTest` grows clusters of 1 to 13 founders to three times that, a node at a time or all at once. Every node leads one shard or two. A third of them then have twice the others' epochs, sorts and writes.
Only [their scans](pieces-on-any-replica.md) even out. Beyond four times the founders some nodes lead nothing, and `status` now says so.

## What more shards cost
`BackfillBenchmark` with `parcels` at 12M rows, on five nodes. Processor seconds, one cold run each, side by side.

| Shards | First build | The 12 changes | The backfills' own tasks, in both | Of those, the shuffle |
|--:|--:|--:|--:|--:|
| 20 | 36.3 | 26.7 | 49.7 | 6.8 |
| 160 | 38.0 | 39.0 | 51.0 | 10.4 |

So backfills hardly notice. Epochs do: each has work for every shard, and the slower run had half as many epochs again.

`shunt bench` with three nodes, 3M rows and 10,000 changes a second, on cores that other work crowded. Its times to live varied by a factor of two at one count of shards, and say nothing.

| Shards | Steady lag, p50, s | Steady cores |
|--:|--:|--:|
| 12 | 0.59, 0.98 | 4.3, 4.1 |
| 18 | 0.73 | 4.7 |
| 36 | 1.08, 1.47 | 4.5, 4.1 |

## The default stays
Twelve for each founder would leave four for each node of the grown cluster, but made the small one's lag about half as long again. And a node that was started without `--shards` works the count out from its command line
at each start, so another default would part it from its cluster.

## Not built: a node that leads nothing scans
It gets no epochs, so it has no dataflow, and its failure ends no generation, which is all that frees a loan. As a member it would have both. But then each failure of it would send all shards back to a checkpoint,
also with no migration running. Since leaders no longer move by speed, such a node is either slow or one of more nodes than shards.
