# D14: a node that returned with a later term never got its vote back

**How it showed.** It refused the leader twenty times a second, and the change of voters never ended.

**Cause.** Ratis steps down for a follower's term only once that follower has caught up, which this one never could.

**Fix.** `Replicator` notes the term in which it was refused. The leader then moves on to that term, by putting to its own Ratis a request
for a vote that cannot be granted. The next leader is in a later term, and adds the node.

**Test.** `ChangeOfVotersTest.aNodeThatReturnsWithALaterTermGetsItsVoteBack`. **Cost.** One election.
