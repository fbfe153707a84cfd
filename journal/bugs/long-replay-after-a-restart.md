# K30: after a restart of all, nobody coordinated for a long time

**Found by** the check of promises under faults (model-run).

**How it showed.** After a kill of all nodes there was no coordinator for 26 to 90 s, the longest with 17 nodes on seven cores. No log said why, and those runs were not traced.

**Causes.** The leader applies all entries since its last snapshot first, and only their bytes led to a snapshot: up to 64 MB, or about 200,000 small entries.
And a process's first election gave a vote only 50 to 300 ms, which a crowded machine can miss again and again.

**Fix.** A voter also writes a snapshot after 1,000 entries, or half a second of applying. The log is not trimmed behind those. Votes [are now awaited](elections-on-slow-disks.md).
After 5 s without a coordinator, a voter logs whether the election or the replay is unfinished.

**That was not enough.** The check's `crashes`, at a load of 170 on 32 cores, again had no coordinator for 57 s, and the new line said why: 1,335 of 4,332 entries were applied after 30 s.
A voter rested for 49 times as long as its last snapshot had taken by the clock. We infer that a snapshot of a few seconds, in a cold and crowded process, put off the next for minutes.
The rest now goes by the snapshot's processor time, or four times its time by the clock if that is longer.

**Tests.** `RatisLogTest.aRestartOfAllDoesNotWaitForAReplayOfTheWholeLog` and `aSnapshotThatWasHeldUpDoesNotPutOffTheNextForMinutes`.

**Cost.** These snapshots take up to a fiftieth of one thread's time. So a ledger that takes a processor a second to write gets one only every 50 s.
