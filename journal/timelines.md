# A timeline for each migration

**Problem.** On forty machines half of all processor time was idle during a change, and only the coordinator's debug log could say for what it waited.
Users have the same question.

## Where it is kept
| Option | |
|---|---|
| On the coordinator's heap | Lost at each election, which is when one wants it |
| A log entry of its own, after the end | Built first. It also kept the timelines of rollbacks. But it is a further entry for each change, which moved every seed of the simulation |
| **In the swap's entry** | Chosen. The swap's own commit is then not in it, and a rollback's stays on the heap |

The moved seeds showed something else. In `OverrunTest.aViewThatKillsNodesIsSetAsideAndReturns` the same `SetAsideStores` was logged twice, 1 ms apart. That was not traced.

## The slowest node
All nodes finish a backfill together, as each waits for the others' rows. So the last to report says nothing. Each node times its steps,
and the stage names the one whose threads spent longest in them. The time by the clock is kept beside the processor's, so a node that waits for a core or a disk shows too.
