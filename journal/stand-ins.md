# Replicas stay at home through an absence

**Problem.** A node keeps its replicas for 60 s of absence. But a checkpoint needs two copies of every shard, so once *any* shard had fewer, that wait was skipped
for *all* absent nodes, and the placement was made anew over the rest. When they returned it was made anew again, by load alone. Nearly half of all pairs among
40 nodes share a shard, and every restart in waves does this.

| Real processes, single runs, small shards | Before | After |
|---|--:|--:|
| Twelve nodes restart, five of them first: whole copies, of 144 replicas | 158 | 0 |
| The most replicas on a node meanwhile, of 12 | 29 | 12 |
| Two of nine nodes are away for 15 s: whole copies, of the 24 that they hold | 50 | 2 |

**Design.**
1. A shard that cannot be durable gets a **stand-in**, and its home stays as it is. The stand-in is a fourth entry in the shard's list, so repairs, checkpoints and leaders treat it
   as any replica, and no format changes. It goes when the home replicas have caught up, and takes the place of one that is gone after 60 s. This gave the last row.
2. While some shard has no replica at all, nothing can be served, so no home moves and the 60 s do not run. Stand-ins wait until 10 s after that. In an outage of over a minute
   they are made all the same, so that no shard stays on one disk. With the first, this gave the first two rows.
3. Moves go first to nodes that have the files, and first take replicas that are not made yet. A node that returns while its replicas are being made elsewhere gets them back.
4. A node fetched four replicas at once, but any number could fetch from one source. It now sends four. A new copy is begun only if it leaves the 256 MiB under which
   writes are refused. One that replaces a replica may always go alone, since it gives its room back and a checkpoint may depend on it.

The third and fourth have tests, but were not measured on a cluster.

| Rejected | |
|---|---|
| Always wait 60 s | No checkpoint meanwhile, so writers are soon held. On two hosts, losing the smaller one would do that |
| Have the coordinator hand out turns for copies | It would have to follow each copy, and a node that cannot finish would hold a turn for ever. The source sees who is reading |

**Wrong guesses.** The simulation found two. Stand-ins were also given to a shard with no replica to copy from. And after a long outage they were made the moment that
the first late node came, for shards whose other nodes were two seconds behind it; each arrival now starts the 10 s again.

**Not covered.** The bound on the network is a number of copies, not a rate. Homes are still chosen without regard to free disk: a node with no room stays behind, and its log says why.
A node that has missed more than half of a replica's size is still sent a whole copy.

**Tests.** `AbsentNodesTest`, `PlacementPolicyTest` and `CopyLimitsTest`.
