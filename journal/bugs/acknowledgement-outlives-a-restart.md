# With five voters, an acknowledgement counted after its node had forgotten it

**How it showed.** A follower acknowledged an entry, and restarted with an old disk. Its witnesses were the three other followers, which did not have
the entry yet. The leader had noticed nothing, as when it is paused. One more follower then acknowledged, the entry counted as committed, and the other three elected a leader without it.

**Cause.** A replicator forgot what a follower had only when a call to it failed. With three voters the leader is always a witness; with more it need not be.

**Fix.** With more than three voters, what a follower has acknowledged counts for 2 s from the sending of the last request that it answered on that connection.
This is checked whenever another acknowledgement is counted. A node that has not heard every voter takes its floor only from reports that it asked for later than
that after its start. To make the witnesses depose the leader would need no clocks, but would cost an election at each such restart.

**Test.** `DivergentLogsTest.theAcknowledgementOfOneOfFive…`. `RaftModel` again lets a leader of up to three voters miss a crash.

**Cost.** With one of five voters down, another takes about 2 s longer to restart. Clocks must run at about the same rate.

# A pair that restarted went by an old list of the members

**Cause.** Such a pair must hear from all members. An old disk has an old list of those, and nodes compared their lists only one by one, a second apart.

**Fix.** A node asks another for its list before it first asks for its report.

**Test.** `DivergentLogsTest.aPairThatRestartsWaits…`. **Cost.** One more call to each node at a start.
