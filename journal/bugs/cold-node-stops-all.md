# F1, Z1, L8, K39, Z2: all views waited for one node's cold pages

**Found by** an independent test (model-run), on forty machines and then on one.

**How it showed.** A rebooted node got its shards back after 18 s, with 1.9 of 14 GB read. It then fetched 5 kB at a time, and all views and writers stood still for up to 43 s. On one machine the lag was 12 s, and 25 s with a disk of 2 MB/s.
Followers that took over in a failover did the same for 14 s.

**Cause.** The node read all replicas alike, for 15 s at most, and the coordinator waited 20 s at most. Nothing looked at how its first shards had gone. Any new generation gave a cold node its shards at once, and only a new process read anything ahead.

**Fix.** A node [leads when it is ready](../leading-when-ready.md). One that must lead unread reads the shard in order, beside the replay.

**Tests.** `ColdDisksTest`; `LeadersMoveBackTest.aColdNodeLeadsOnceItIsWarmHoweverLongThatTakes`, in place of the test of the 20 s.

**Cost.** The cluster is not `healthy` until a returning node has read its shards, so a rolling reboot takes longer. Probes and reports have new fields at feature level 7.
