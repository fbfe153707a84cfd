# P50: no coordinator for 72 s after a restart of all, and `healthy` before any read

**How it showed.** In [the check's `mixture`](promise-audit.md), on starved cores, (aq).

## No coordinator: not fixed
Three nodes with a log of about 1,500 entries and 15 MB of rows were killed and started on four cores, beside busy loops. Ratis's log and thread dumps gave:

| Seconds | 48 loops | 96 loops |
|---|--:|--:|
| From when the last node served SQL until the first voter ran | 22 | 34 |
| The election | 4 | 6 |
| From then until the leader had applied its log, and coordinated | 20 | 43 |
| In all | 46 | 83 |

**Cause.** Nothing hung. Each node checks its log, loads Ratis, and has Ratis read the log again. It cannot apply any entry after its snapshot until a leader has
committed one, and the leader coordinates only when it has applied them all. That is up to 64 MB, as snapshots are due by bytes. These steps come one after another, and took about
2.5 s of processor time in all, on threads that had a twentieth to a thirtieth of a core. None logs anything. The term rises a little, as the first ballots time out after 50 to 300 ms.
The disks of `mixture` are gone, so that this was its cause too is inferred, from the same signs.

**Why it is left.** No timeout or order is at fault, so only less work would help: more snapshots, which cost every cluster, or a replay up to the mark of what is committed before
the election, which Ratis does not offer. Neither was tried. The log's thread also waits for `Machine`'s lock during the replay, but that deposed no leader.

**Test.** `RatisLogTest.aRestartOfAllDoesNotWaitForAReplayOfTheWholeLog`, expected to fail. It counts the entries that are replayed, and measures no time.

## `healthy` before any read: fixed
**Cause.** A replay stops just before a large load, and publishes that point. No read may use it, as it lacks the writes that were acknowledged since. But the status took any
publication of the new generation for service. In `mixture` all reads ended together 8 s later, which fits.

**Fix.** `healthy` also waits for the point from which reads are served.

**Test.** `CostlyLoadTest.aClusterThatRestartsInALoadIsNotHealthyBeforeItAnswersReads`.

**Cost.** After a failover in a large load, `healthy` comes up to one part of the load later.
