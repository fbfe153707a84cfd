# D2: the folder of an earlier cluster overwrote one that was founded again

**How it showed.** A cluster was founded again with the same commands, as for a restore. One node later came back with its old folder.
Its log had a later term, so it was elected, and every node then returned the earlier cluster's rows.

**Cause.** A cluster was known only by its name, its shards and its number of founders.

**Fix.** Each founding has a random name, a `Founding`, which is in every folder before the log has an entry. Nodes compare it when they
greet each other, so no vote, append, shape or replica passes between two foundings, and no message needs a field for it.

- Each first voter draws a token. A majority of tokens names the founding, and two names are the same founding if they share a token. So the
  founders need no agreement before there is a log, and a cluster can still be founded with one of three down.
- An empty folder takes the name that most other nodes have. After 2 s it goes by most of those that answer, as a stand-in may be needed
  when only one is up. A founder never does that, and nobody takes a side in a tie.
- The refused node keeps its folder, answers no read, and logs that it must be started with an empty one.

**Tests.** `FoundedAgainIT`, `FoundingDiscoveryTest`, and two cases of `NettyTransportTest`.

**Cost.** The greeting has one more message each way, which earlier releases ignore. A folder has two more files. A cluster that this release
founded refuses nodes of `40f579d`. An empty node joins up to 2 s later while others are down.

**What it cannot do.** Clusters that an earlier release founded have no name, and keep none, since an old disk of such a cluster must still be let in.
They are told from every cluster founded since, but not from each other.

**What the fix broke.** An empty node learned the name only from the nodes that it called. If all in its `--peers` had been replaced, it waited for ever, and after a power
cut so did the cluster. A caller now tells its founding to a node that has none. A founder takes no notice of callers that it was not told of.
Tests: `NettyTransportTest.anEmptyNodeHears…` and `FoundingDiscoveryTest.norNodesThatWereAddedToIt`.
