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

**What the fix broke.** An empty node learned the name only from the nodes that it called. If all in its `--peers` had been replaced, it waited for ever, and after a power
cut so did the cluster. A caller now tells its founding to a node that has none. A founder takes no notice of callers that it was not told of.
Tests: `NettyTransportTest.anEmptyNodeHears…` and `FoundingDiscoveryTest.norNodesThatWereAddedToIt`.

**A node that never voted.** A folder of an earlier release was known by its log, which such a node lacks. So it passed for empty, took the name of
whichever cluster it was started in, and kept its replicas. Their checkpoints have the same numbers in every cluster: of 40 acknowledged rows, 9 then read as the
earlier cluster's, and the cluster was `healthy`. Any data now marks the folder as used. Test: `NodeFolderTest.soIsThatOfANodeThatNeverVoted…`.

## Clusters that an earlier release founded
They had no name, so two of them were still not told apart. Now each takes one at feature level 2, when no node of that release can take part any more (`LateNaming`).

- Every node saves a token, and still admits unnamed folders. The name is the tokens of all nodes. So no node is shut out, wherever a crash falls.
- From then on an unnamed folder is either an old disk or another cluster's, and an empty one is safe in place of both. A node that starts with one first calls its peers.
  If most have a late name, it sets its data aside, and catches up.

**Tests.** `FoundedAgainIT.norDoesItOverwrite…`, and the last cases of `FoundingDiscoveryTest`.

**Cost.** One endpoint, and one more form of the greeting, at level 2. Until it has a name, a node starts up to 2 s later if its peers are silent.
A disk from before the upgrade is copied anew. If too few peers are up when it starts, or there is only one, it is refused until it is restarted or emptied.

**Still open.** Until `upgrade --finish` the folders must stay such that the earlier release can run on them, and join. That release greets with nothing but the cluster's
name, its shards and its founders, and takes a leader's entries by term and index alone. So no later release can protect a node that runs it, or refuse such a node
without refusing its own. Nodes of this release could compare their histories of migrations, but those are trimmed, and differ after a vouch. That was not built.
Nor is a cluster named while one of its nodes is down and not drained. `FoundingDiscoveryTest` has a case that is expected to fail.
