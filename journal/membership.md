# Nodes join and leave by changing one word in the ledger

**Problem.** The peers were a command-line argument, and the numbers of replicas, of voters and of copies that a
checkpoint needs all followed from its length. Nodes had to come and go under load, also in the middle of a migration.

**Choice.** The ledger holds each node's membership state: joining, member, draining or removed. `add-node` and `drain` change
only that. Placement, leaders and voters were already recomputed from what the coordinator sees, so they follow, and the
node moves on when they have. There is no journal of steps, and a new coordinator has nothing to resume. That is also
why draining the coordinator, or a dead node, needed no code of its own.

These alternatives were weighed by reasoning, and not built:

| Question | Rejected | Why |
|---|---|---|
| When does a new node count? | At once | A checkpoint needs two copies once there are two nodes. Adding a second node, or mistyping its address, would stop checkpoints and then writes. |
| How does it learn its peers? | `node --join URL` asks the cluster | After a full stop, a voter with a wiped disk must answer before the cluster can serve it that list. So `add-node` prints a command that needs nobody. |
| How do the others learn of it? | From the log | Only voters have the log, and a restarted voter must find the other voters before it may use it. So each node keeps the list in a file. |
| | Inside the probe | The node must flush the list before it answers, and a probe must not wait for a disk. It is a second call that follows a probe. |

**What failed.** The integration tests passed at their first run, on a light load. Then the referee played Larkspur
(200,000 rows, 2,000 changes/s) while nodes were added and drained, and both drains took 65 s. Each time a node that was
*not* being drained had halted, and the drain waited out its minute of absence. Going from five members to four takes
two voters away. A follower that gets the entry which begins that move, but not the one which ends it, has its Ratis
server close itself, and we took that for a failure of the log. Our first guess was the shutdown flag in Ratis's vote
replies, but that was already being cleared. `RatisLogTest` now cuts such followers off, and failed before the fix.

The next run showed a second fault behind it: closing a server that is closing itself returns at once, so the next one
was opened on files that the last still held.

**Measured**, on one busy 32-core machine, with the referee playing Larkspur at 1,000,000 rows and 4,000 changes/s. The
times include starting the command and the new processes:

| Change | Time |
|---|--:|
| Three nodes to five | 7.6 s |
| Drain a follower | 5.3 s |
| Drain the coordinator | 6.0 s |
| Three nodes to four | 7.2 s |
| Drain a node just killed | 5.7 s |

No answer was wrong. The referee, which was not told of any of this, found two things short: a read failed on the
killed node, and the longest gap between acknowledged writes was 2.7 s.

**Price.** The coordinator does not hand over its lead: it gives up its vote, and the others hold an election. Moving
leaders starts a new generation, which can fail running reads with `40001`. A cluster cannot shrink below three nodes.
