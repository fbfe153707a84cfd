# A timeline for each migration

**Problem.** On forty machines half of all processor time was idle during a change, and only the coordinator's debug log could say for what it waited.
Users have the same question.

## Where it is kept
| Option | |
|---|---|
| On the coordinator's heap | Lost at each election, which is when one wants it |
| A log entry of its own, after the end | Built first. It also kept the timelines of rollbacks. But it is a further entry for each change, which moved every seed of the simulation |
| **In the swap's entry** | Chosen. The swap's own commit is then not in it, and a rollback's stays on the heap |

The moved seeds showed something else. In `OverrunTest.aViewThatKillsNodesIsSetAsideAndReturns` the same `SetAsideStores` was logged twice, 1 ms apart. Nodes tell of a death only when they are back, so two late reports blamed the store again, which took away its freeze. Deaths from before a blame no longer count (`DeathsTest`).

## The slowest node
All nodes finish a backfill together, as each waits for the others' rows. So the last to report says nothing. Each node times its steps,
and the stage names the one whose threads spent longest in them. The time by the clock is kept beside the processor's, so a node that waits for a core or a disk shows too.

A metadata change could be swapped in before the coordinator had handled the reply to its own beginning, and then logged a timeline without its planning.
One of 78 migrations in a benchmark showed that. The spans now wait under the request's token.

## The fixed cost
Five nodes on 32 quiet cores. `parcels` is the median of three runs at 10 million rows, and `mobile-usage` one run at 200,000. Both have the two changes below.

| Seconds waited, over all changes | `parcels` | `mobile-usage` |
|---|--:|--:|
| The command: its start, its request and the reply | 3.2 | 1.9 |
| Planning | 2.0 | 0.5 |
| The estimate | 1.0 | 0.4 |
| The start | 0.6 | 0.2 |
| Backfills | 5.0 | 2.0 |
| Epochs between stages | 0.3 | 0.2 |
| The checkpoint | 0.6 | 0.5 |
| The rehearsal and the check | 0.8 | 0 |
| **Time to live** | **13.5** | **5.9** |

**The aim of 4 s for `mobile-usage` was missed,** and so was 0.3 s for a metadata edit: those of `parcels` took 0.34 to 0.67 s, of which the command is about 0.25.

| Change | Its own gain |
|---|---|
| The coordinator warms up from 12 views and not 30, with 48 edits and not 16, and rehearses some | Planning and the estimate of `mobile-usage` fell from 1.86 s to 1.16, in one run each on a busy machine. Their profile is flat and cold. Nothing that shows for `parcels`, which was warmed up before |
| A glance that objects to the traffic gets its close look at once, and not after 3 s | Not measured: no example's change meets that objection |

**Wrong guess:** that the waits for epochs and for the checkpoint were the idle time. On one machine they are 6 to 13% together.

**Left.** The estimate is still made before the build starts. To run it beside the build, a refusal would have to become a rollback. The command loads only 59 classes that its cache lacks, so its
0.25 s needs a resident client, or one without the JDBC driver.

## Why change 10 of `parcels` took 45 s on forty machines
It writes 1.4 MB, but a new key of its groups makes it read every parcel with its lookups: 0.7 rows for each base row (`RowCountsTest`), or 2.1 billion. That takes 2.0 to 2.5 core-seconds
at 10 million rows, and so about 650 at 3 billion, if the caches did as well. The machines were 38% busy, and 31% with ingest alone. Seven points of 160 cores for 45 s are 500 core-seconds.
So the work was about as expected, and about 11 of some 110 free cores did it at a time. The log has one handover in those 45 s, and machines rated at a twentieth of the others.
We infer that its two stages waited for the slowest leaders. That run had no timeline, so this is not shown. With all free cores it would take 6 s.

At `49354715`, where followers scan too, it took 14.8 s on another forty machines. Its timeline has 1.84 billion rows and 490 core-seconds in a first stage of 8.9 s.
A second stage of 0.2 core-seconds, the start and the waits for epochs took 4.6 s, as an epoch there lasts about 1.6 s. **So on many machines each stage costs an epoch or two, however small it is.**
Over all 12 changes of that run, epochs were waited for during 21 s of 260, and estimates during 9.6. We take the 4.6 s of change 11's estimate for a close look.
