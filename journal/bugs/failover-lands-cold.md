# F2, F3, Z2, K37, L10: a failover landed on cold shards

**Found by** an independent test (model-run), on forty machines and then on one.

**How it showed.** A lost zone gave a lag of 40 s, and a restart of all 22 s. The new leaders fetched 5 kB at a time, and a backfill began again beside them.
On three nodes at full rate the replay's first epoch was aborted for its size, and run again in 16 parts (L10).

**Cause.** Nothing kept a follower's files cached, or knew which mattered. Reading in order took 10 s a shard, and starved the replay's own lookups. Most lost nodes left two shards to one disk.
A replay does the work of several epochs on fewer nodes, and had the limit of one.

**Fix.** See [the design](../landing-warm.md). A lost zone on ordinary cloud disks still misses the 10 s.
L10's probe, with one core to a node in place of two, gave 7.7 to 8.3 s in three kills, and no abort. It was not run so before the fix.

**Tests.** `ColdMachinesTest`, `ColdDisksTest`, `CacheWarmerTest`, `LongReplayTest`, `PlacementPolicyTest`.

**Cost.** Standbys read up to 32 MB/s, and checkpoints come up to once a second while they lack much. A backfill waits until cold leaders have read.
A heavy write in a replay may run several times as long before its epoch is aborted. Probes and reports have new fields at feature level 7.
