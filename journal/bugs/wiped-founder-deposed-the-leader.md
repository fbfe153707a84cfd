# A wiped founder deposed the coordinator again and again

**Found by** an independent test of changes of members (model-run), as a lead in its logs.

**How it showed.** A cluster had grown from one node to five. The first came back with an empty disk, and three coordinators in a row lost their lead within 15 s. Each time it gave up its log as damaged.

**Cause.** The leader's snapshot was from when that node was the only voter. Opened on that, Ratis elects itself unless the next append comes within 50 to 300 ms. The node noticed, but its new term deposed the leader.

**Fix.** The leader writes a new snapshot in place of one in which its receiver votes alone.

**What is left.** A new snapshot has the voters as of the last write. If there was none since the cluster got its second voter, the old one is sent.

**Test.** `SuspectDiskTest.aWipedFounderDoesNotTakeItselfForTheOnlyVoterAgain`.

**Cost.** One snapshot, for which that node waits, also while the leader's disk is full.
