# D7: a failed disk on a node without a vote stopped the cluster

**How it showed.** The node lived on and led its shards. Every checkpoint failed there, and every new generation picked it again, until writes stopped.

**Cause.** Only the log halted on a disk error. The coordinator did not ask whose save had failed, and the canary timed a flush that failed as a quick one.

**Fix.**
- A node exits when twenty canaries in a row meet `EIO` or a read-only file system. The others then treat it as dead, and place its replicas anew.
- For any other cause, `FailingDisks` gives a node that could not open or save its shards no leader for 5 s, doubling up to a minute, if another replica can lead.
  The coordinator logs its name, and the cluster is not `healthy` meanwhile.

**Test.** `FailedDiskTest`, `LocalHardwareTest`.

**Cost.** After a save that failed only once, leaders are spread again 5 s later than before.

`status` at first did not name the node that was being avoided. It now shows it as slow in its disk (`FailedDiskTest`).
