# P50: no coordinator for 72 s after a restart of all, and `healthy` before any read

**How it showed.** In [the check's `mixture`](../promise-audit.md), on starved cores, (aq).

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
the election, which Ratis does not offer. The log's thread also waits for `Machine`'s lock during the replay, but that deposed no leader.

**Tried, and undone: a snapshot every 1,000 entries.** The check's `heavy` ran once without and once with it, on three cores, and 12 busy loops began as all nodes were killed.
Other work made the second machine about one and a half times slower, as the first row shows.

| Seconds | As it is | With more snapshots |
|---|--:|--:|
| From the JVM's first line until it serves SQL | 5.9 | 8.4 |
| Checking the log, and asking the others | 1.5 | 4.8 |
| Restoring the ledger | 1.9, with no snapshot | 6.9, from 2 MB |
| Loading Ratis, and the election | 5.8 | 9.5 |
| The replay, until the leader coordinates | 13.8, of 2,920 entries | 5.7, of 241 |
| In all | 28.9 | 35.3 |

So it saved perhaps a fifth. Much of the cost is that of running the ledger's codecs for the first time, which moved from the replay to the restore. A log that is close to 64 MB would gain more; that was not measured.
But the snapshots had grown to 2 MB after three minutes, so they nearly doubled what the log writes. And the log is purged behind them, which leaves less of it to mend a follower or a damaged snapshot from.
`RatisLogTest` would have passed, though the wait remained.

**Test.** `RatisLogTest.aRestartOfAllDoesNotWaitForAReplayOfTheWholeLog`, expected to fail. It counts the entries that are replayed, and measures no time.

## `healthy` before any read: fixed
**Cause.** A replay stops just before a large load, and publishes that point. No read may use it, as it lacks the writes that were acknowledged since. But the status took any
publication of the new generation for service. In `mixture` all reads ended together 8 s later, which fits.

**Fix.** `healthy` also waits for the point from which reads are served.

**Test.** `CostlyLoadTest.aClusterThatRestartsInALoadIsNotHealthyBeforeItAnswersReads`.

**Cost.** After a failover in a large load, `healthy` comes up to one part of the load later.

## Views that were set aside waited 43 s for their rebuild: not fixed
**How it showed.** The promise check's `heavy` broke P3 after a kill of all nodes, [(be)](../promise-audit.md#2027-01-06-heavy-and-team-at-2bf98133).

**Cause.** The same: steps that each need the one before, in JVMs that have just started and get a part of a core. The run was repeated beside busy loops, with each step logged.

| Seconds | In the check | Beside 12 loops on three cores |
|---|--:|--:|
| From when the views were set aside until the nodes had died and started again | 9 | 33, of which the killed processes took 21 to exit |
| Until one coordinated | 19 | 23 |
| Until the new generation had replayed the heavy write | 7, to `healthy` | 9 |
| Planning the rebuild, and estimating it | 8 | 6 and 5 |
| In all | 43 | 76 |

No step failed or was tried again, and the only pause is the half second of `SetAsideRebuilds`. The rebuild must wait for the heavy write, which would otherwise overwhelm its new stores too,
and it needs the estimate to know that it fits the disk. The status named the views as set aside throughout, whenever there was a coordinator to ask.

**Profiled on the new engine,** after (bu) and (bv) of the promise check, which waited 36 and 42 s. With four cores to itself, `heavy` waited 17 s after its kill of all: 11 until a node coordinated, and 6 for the replay, the plan and the estimate.
In their first 14 s the three nodes spent 38% of their processor time compiling, 14% loading classes and linking lambdas, and 6% applying the log. There is no hot spot.
Beside a build on those cores the wait was 30 s, of which the plan took 3.1 and the estimate 1.6. A close look at the samples added 2.5 s in another case. Leaving that out would have brought neither (bu) nor (bv) under 30 s,
and it is what keeps such a rebuild from filling the disks, so it stays.

That loaded run broke P3 in another place. A person's edit of the view began 7 s after the view was set aside, and took 39 s to build it. The judge counts only the cluster's own migrations as a rebuild, and has not been changed.
