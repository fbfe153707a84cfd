# No election after a power cut while a voter was being added

**How it showed.** All three nodes were up with sound disks, and never elected a leader. `status` saw no stalemate, so `vouch` did nothing.

**Cause.** A leader sends an entry before it has flushed it, so the newcomer may be the only node that has it. The others' floors then lie beyond their own logs.

**Fix.**
- If that log names the newcomer, it stands. Ratis keeps such a node passive until it has had a heartbeat, so it is given an empty one.
- If it does not, the newcomer cannot stand, and the disks look just as they do when both of a pair were put back. `status` now reports that, and `vouch` ends it,
  without a loss if neither was. A vouch raises the term also on a node that had a floor already.

**Test.** `DivergentLogsTest.aNewVoterIsElected…` and `aPairCanBeVouchedFor…`. **Cost.** None.
