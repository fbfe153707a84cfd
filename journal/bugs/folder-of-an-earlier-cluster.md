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

## Before such a cluster is named
That may take long: it needs `upgrade --finish`, and every node up. But the earlier release did leave one random value in each log. The first migration's token is the graph's id, and
never changes. A cluster without a migration has no rows.

**Fix.** A node without a name reads that id from its own log before it speaks to anyone (`LoggedGraph`), and adds it to its `Greeting`. Two nodes whose ids differ refuse each other, as two foundings do.
It counts only once the log has a swap, which shows that it was committed. A node that starts without one takes it when it applies that swap. Nothing is written, so the earlier release can still run on the folder.

**Tests.** The second case of `FoundedAgainIT.aNodeWithTheFolder…`, and `NettyTransportTest.soDoNodesWithoutAName…`.

**Cost.** Until it is named, a node reads its snapshot or the start of its log once more as it starts.

**What the fix broke.** The id was a second line of the greeting. `40f579d` ignores that, but `1c158207` parses all of it as a founding, and hung up. A tester of these fixes found that a
cluster without a name could not be upgraded from it node by node: the first stayed `down`, and the second took the cluster down. The greeting now has a 64-bit hash of the id in its
call number, which both releases ignore. Test: `NettyTransportTest.theGraphIsNotWhereAnEarlierReleaseLooks`.

## The folder of a node that never voted
**How it showed.** The review of that fix found that such a folder has no log, and so no id. `40f579d` founded a cluster of four twice, and wrote 40 rows in each. With node 3's folder
from the first, the second read 10 rows as the first's under this release, and was `healthy`.

**Cause.** A replica was trusted if its checkpoint had the right numbers. Nothing in the folder says whose it is.

**Fix.** So nothing is assumed. A node that finds no id moves its replicas to `shards/unverified` before it opens any, and counts as not having them (`UnverifiedReplicas`).
- If another node holds a shard, whichever release it runs, the coordinator has it copied as for an empty disk.
- After all nodes were stopped for the upgrade, a shard that no voter holds has only unverified replicas. Their nodes compare digests of the contents at the recorded checkpoint.
  They take their replicas back if there are at least two, and all that answer are the same. No majority decides: if they differ, the shard waits and the log names the nodes.
- An unverified replica is deleted only when the node holds the recorded checkpoint and the old replica has nothing later, or when the coordinator frees it as any other surplus copy.
- The node asks the coordinator for the graph's id, saves it and greets with it (`SavedGraph`). So this happens once, and the folder is then refused by any other cluster.

**Tests.** `UnverifiedReplicasTest`, and `FoundedAgainIT.norDoesTheFolderOfANodeThatNeverVoted…`. On the folders of `40f579d`, all 40 rows are now right, also beside voters of that release. Of ten nodes that were stopped for the upgrade, three compared a shard and went on. With one folder swapped they waited until that node was stopped.

**Cost.** At its first start under this release, a node of such a cluster that has no log copies all its replicas again, or reads them through. It needs disk for four more at a time.
If all were stopped, a shard that no voter holds is unavailable until its holders have read it.
The earlier release does not see unverified replicas. There is one more endpoint, asked at any level, and one more file.

## What that fix broke: a last copy
**How it showed.** A tester of the fix stopped seven nodes of `40f579d` for the upgrade, and one did not come back. Of a shard's other two holders, the voter had stopped a checkpoint early.
The third had the only current replica, and set it aside. The cluster never served. `status` said that no node had a copy, for which the documents advise a restore.

**Cause.** A replica was taken back only if a second one was the same, and the coordinator was not told of unverified ones.

**Fix.** A folder is one cluster's as a whole, so its other replicas can speak for a last copy. The voter's older replica cannot: the checkpoint it has is gone from the newer one.
- When no other holder has answered for 10 s, the node asks for the digests of all its other shards, also from holders that were never in doubt. No checkpoint passes while a shard is missing, so they can still be compared.
- It takes the last copy back if none differs, and one that is the same is not empty. It waits while a node of the earlier release is up, which may hold the shard and cannot say so.
- Meanwhile it deletes no unverified replica, so the evidence outlasts a restart.
- Its report lists the unverified replicas. `status` names the node, the shard and [the remedy](../../docs/operations.md#upgrades).

**Tests.** `UnverifiedReplicasTest.aLastCopyIsUsedIf…` and the three after it, and `MissingShardsTest`. The tester's case now serves by itself, with all rows.

**Cost.** One endpoint, and a field that a coordinator is sent only once it has answered a request for a digest, as `1c158207` could not read it. Such a start takes 10 s more, and the time to read that node's shards on all their holders.
A last copy with no such evidence still waits for another holder, or for a person.

## What is left
All of it ends when the cluster is named. `FoundingDiscoveryTest` and `UnverifiedReplicasTest` have cases that are expected to fail.
- **A node that still runs the earlier release.** No fix is possible in general. Take three voters, of which two still run it, and one of those has the other cluster's folder with a later term.
  These two are a majority. They elect that node, commit its log and answer clients, and not one line of a later release runs on the way. The third can at most refuse to follow.
  With only one such node, a later release could refuse it. But its greeting has only the cluster's name, its shards and its founders, and its votes and appends only terms and indexes.
  They are the same in both clusters, so to refuse by those is to refuse every node of that release, and no cluster could be upgraded while it runs. To download and compare all that such a node holds, whenever it connects, was not built.
- **A log with no swap in it** has no id, and cannot be told from that of a voter which lags. It is that of a cluster which never had a table, and does harm only if its term is the later one. No fix was tried.
- **Two folders of one other cluster** agree with each other. They are taken back if their checkpoint has the recorded numbers, and no true holder of the shard is up.
  To wait for all nodes would narrow that, but one dead node would then keep an upgraded cluster down.
- **Another cluster's last copy** is taken back if its checkpoint has the recorded numbers, no true holder is up, and all else in its folder that can be compared is the same, and not all empty.
  Only the holders that are away could show that it differs.

## The evidence for a last copy was deleted
The tester of that repair started one voter with the old release first. While such a node is up no copy is known to be the last, so the folder's other replicas were deleted as they were
replaced, and nothing could vouch for it afterwards. They are now kept while any replica has no known holder. In a rolling upgrade that can take twice the disk, until all are copied
or the next checkpoint. `UnverifiedReplicasTest.theOtherReplicasAreKeptMeanwhileThoughTheyHaveBeenCopied`.
