# After a wrong vouch, a replica of the lost history answered

**How it showed.** Two nodes were put back to old disks and vouched for. They took writes, and the third came back with replicas from the history that
had been given up. The cluster was `healthy`, and a read gave that history's rows in place of acknowledged ones.

**Cause.** A replica is current if its checkpoint's generation and number are those in the log. Both are counted in the log, so a log that is put back
hands them out again. Terms were used again too. To note a replica while it is ahead would not do: it may return just as the log has caught up.

**Fix.** No number is used twice.
- A vouch raises the term to the time of day in milliseconds. A fixed jump would repeat itself if the same disks were vouched for twice.
- A coordinator of such a term logs `SkipGenerations` up to it before it starts one. So no checkpoint or epoch of the lost history has the id of a new one.
- A repair compares generations before numbers, and sends a whole copy to a replica whose checkpoint is not among its own ancestors.

Two wrong vouches from the same disks rely on the clock not having gone back between them.

**Test.** `WrongVouchIT`, `VouchTest`, and `ReplicationTest.aReplicaOfAHistoryThatWasGivenUpIsReplaced`.

**Cost.** After any vouch, `status` shows a term and a generation of thirteen digits. The new step needs feature level 2. A vouch [raises the level](wrong-vouch-at-level-1.md) if it can.

**A log of the lost history.** A missing node that returned with a snapshot beyond the new log refused the leader for ever. It now sees that an entry from after the vouch comes
no later than one that it has committed, moves its log to `damaged`, and starts again. Test: `DivergentLogsTest.aNodeThatReturnsWithTheHistory…`.
