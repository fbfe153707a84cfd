# A small test moved shards, and the work did not (F3, F8, K36, K39, K41, K42)

**Found by** an independent test (model-run), on forty machines.

**How it showed.** Just after the first build, one node's arithmetic took 266 ms and all shards went back to a checkpoint. After a restart of all, one node lost its shards twice in a minute, each time with a replay,
as it passed its test once idle. A leader whose disk was slow only to read was not noticed.

**Cause.** Canaries alone decided, and they measure neither reads nor whether anybody waits.

**Fix.** [`Holdups`](../judging-the-work.md). `TaskTimes` also counts the tasks that still run, as one that was stuck on the disk passed for computing.

**Tests.** `JudgedByItsWorkTest`, `TaskTimesTest`, and `FortyMachinesTest` on robbed machines. Three older tests asked that a slow node lose its shards within 5, 6 or 10 s, which took a replay.
Where epochs still end they now allow 7, 11 and 13 s, and the last two ask that nothing is replayed.

**Cost.** Those seconds, in which epochs are slow but the lag stays under 10 s.
