# Shards share a few sets of nodes

**Problem.** `PlacementPolicy` broke ties at random, so nearly every shard had its own three nodes. Any of those sets loses a shard, and one missing shard stops all reads.

**Design.** The even placement still decides how many replicas each node gets. `Copysets` then deals the shards in lots of about half a node's share, each to the three
nodes on different hosts that are owed most and have met least. Later moves are as few as before, but prefer sets that exist, and empty the rarest first.

All figures are counts over the real policy. No repair was timed on a cluster.

| Nodes / shards / hosts | Sets before | After | Three lost nodes lose a shard, before | After |
|---|--:|--:|--:|--:|
| 9 / 36 / 9 | 29 | 6 | 35% | 7.1% |
| 40 / 160 / 40 | 160 | 27 | 1.62% | 0.27% |
| 40 / 160 / 3 | 156 | 33 | 1.58% | 0.33% |
| 40 / 640 / 3 | 550 | 38 | 5.6% | 0.38% |
| 40 / 1,280 / 40 | 1,193 | 28 | 12% | 0.28% |

| One of 40 nodes is lost, with 160 shards; the mean over all nodes | Before | After |
|---|--:|--:|
| Replicas made again, each on another node | 12 | 12 |
| Nodes that they can be copied from | 18.6 | 4.0 |
| Copies that the busiest of them sends, if the last replica is always the source | 1.9 | 5.5 |
| The same, if holders take turns by shard, as they now do | 2.0 | 4.1 |
| The most shards that any node leads meanwhile | 5 | 5 |
| Pairs of nodes that share a shard, and so need stand-ins | 48% | 10% |

So a repair that the sources' links limit takes about twice as long. A new disk in the same node is limited by its own link, as before.
A loss is six times rarer, and takes six shards in place of one, which needs the same restore.

| Rejected, on paper | |
|---|---|
| One set for each node | About 0.15%, but a dead node's four leaders would fall to two nodes, which then lead six |
| The nodes in a line, wrapped into three rows | Exactly even, but the rows' boundaries do not meet, which gives about 40 sets |

**Wrong guess.** The old balancing took a replica from any node that was heavier than the new one. With neighbouring shards on the same nodes it emptied a few and filled them up again:
a 41st node moved 223 replicas of 1,280 shards, where 93 do. The heaviest now give first.

Sets have since become a little smaller, and their nodes take turns to lead, so that [a failover is spread over four disks](landing-warm.md).

**What is left.** Growth moves single replicas, and so adds sets: 54 after growing from 20 nodes to 40 one at a time, and 71 all at once. Nothing regroups them, or a placement that an earlier build made.
