# The exchange: a round for each level, and bytes even within a node

**Problem.** Rows must move between shards once for each level of the dataflow; Larkspur has 13. With 40 nodes a round
is 1,560 messages. And a fill can make millions of partial aggregates in one epoch, which all wait for their round.

**Rounds.** Each node sends each other one message a round, empty or not, and having heard from all is the barrier. A
message also says the first level at which its sender knows of any work. All nodes see the same least one and skip to it,
so an idle epoch takes one round. In one JVM, without sockets, an idle epoch of Larkspur costs 0.8 ms of CPU on 5 nodes and
2.4 ms on 40, and an epoch of 30,000 changes costs the same on 1 node as on 40 (2.17 and 2.18 s). The cost of the sockets
was not measured here.

**Objects or bytes.** The first version kept every partial aggregate as an object until its round, handed objects to shards of the same
node, and unpacked a whole level at once. The guess was that coding is the cost to avoid. The profile showed instead the
hash tables' misses, and the collector copying partial aggregates that lived too long. Larkspur's first build at 2M rows, in one
epoch, with the three run side by side:

| | CPU | Collector's pauses |
|---|--:|--:|
| Objects, a level at once | 21.1 s | 1.9 s |
| Always bytes, unpacked a store at a time | 17.7 s | 1.5 s |
| And packed as soon as a store has 4,096 partial aggregates | 17.6 s | 1.1 s |

Steady traffic did not move (2.20, 2.19 and 2.26 s an epoch). The last is kept: it has one path instead of two, and what
waits for a round is compact. The price is that a store with many groups gets less aggregation before the exchange.

Later, the live partial aggregates that a shard makes [for itself](cost-of-live-writes.md) were left as objects.
