# Simulating the cluster

**Problem.** Real processes give one failover in several seconds and never the same one twice. The faults that matter
sit between two particular steps, and need thousands of tries.

**Choice.** `dev.shunt.simulation` runs the real coordinator, ledger, workers, engine and planner on one thread. A seed
draws the cluster (one to six nodes, and limits so small that a few dozen rows meet them), the faults and every delay.
Writers, readers and an operator work through a storm; then all faults end, and the cluster must finish, report itself
healthy, answer, and hold nothing that it does not need. Audits check each read against a model in plain Java.

Three things were decided by reasoning and not measured:

- **Ratis is not in it.** It has threads and clocks of its own. A model does what the log's interface allows: it drops
  entries, commits them and reports failure, lets a successor commit them, and tells a deposed leader late.
- **Nor are RocksDB, Netty and the gateway,** which blocks threads. An event-driven stand-in shares its pins and its
  link. So paging of scans, giving up on a write, and releasing reads for lack of memory are not simulated. Tasks are
  atomic, so races inside one task are not either.
- **Writes stop in the calm,** so that a cluster which only the next write would mend is found out.

A seed replays exactly: `ReplayTest` compares a hash of every event's time and every log entry with another JVM's. We
expected to have to hunt down hash orders in the main code, and found none.

## Bugs found

Each has a test in `RareRacesTest` that failed before its fix.

| Bug | Found by |
|---|---|
| If absent nodes returned within a second of losing their replicas, they never got any again. Shards could stay at two copies for good, under a healthy status | 10 of the first 10,000 seeds |
| A cancel whose coordinator was deposed meanwhile was never answered | reading; 2 of those seeds hung waiting for the operator |
| A deposed coordinator took a checkpoint's name from its ledger, which had moved on. A worker that had not heard of the successor then staged other contents under the successor's name, where they could replace the right file | reading |
| Large writes that started again after a failover waited 20 s for the room that they themselves held | reading |
| A needless repair that ended under a leader closed its state, and reads failed until the next epoch or checkpoint | reading |
| While the shards were behind the log, a migration's checks were judged before rows acknowledged earlier had been computed, so a view that failed on an old row went live | 1 seed in over 55,000 |

The third is the only one that could corrupt data, and 10,000 seeds missed it. It needs a stalled thread, an election
and a cut link at once, so the storm now has that as one fault. Our first staging of it passed, because the old
coordinator's own probe ended the worker's generation; the order has to overtake that probe. We also first thought that
the fifth stopped reads for good, but a generation's first checkpoint usually finds it within 5 s.

## Planted bugs

Each was planted alone and taken out again. The figures are the failures in the usual tests, as they stood before
revert and paced fills were added.

| Planted bug | Of 300 seeds | Of 292 staged steps | Seen as |
|---|--:|--:|---|
| No fence in the ledger | 22 | 18 | a stale step took effect |
| No fence in the worker | 127 | 38 | a stale order was obeyed |
| Scan boundary off by one | 53 | 137 | wrong rows |
| Acknowledgement before the commit | 298 | 292 | an answer that the log does not have |
| Swap without a checkpoint | 35 | 43 | wrong rows |
| Cursors forgotten on a restart | 147 | 197 | a fill went back; leaked cursors |
| A retried write applied again | 77 | 10 | two outcomes for one write |
| No check for conflicts | 189 | 292 | a lost update |
| Publishing inside a transaction | 129 | 277 | a point inside a transaction |
| Pins ignored | 300 | 292 | a read failed in the calm |
| A read's point not confirmed by the log | 1 | 1 | a read went back |
| A checkpoint with one copy counts | 1 | 0 | the cluster never recovered |

The last two were caught by luck. The first of them now has a staged test, and an audit of each checkpoint's copies
raised the second to 12 seeds. The fences are caught by audits of the fence itself, not by wrong rows.

## Long runs

| Run | Result |
|---|---|
| 100,000 seeds, 659 s on six threads | One failure, and the audit's own: it took a late duplicate's answer about an old checkpoint for the one that had counted. It now judges a checkpoint when that is recorded |
| With retained versions added; stopped after the first failure, at seed 55,549 | The last bug above |
| 100,000 seeds after that fix, 661 s | All pass |

How many of those last seeds reached some of the rarer branches:

| Branch | Seeds |
|---|--:|
| A disk came back empty, old or damaged | 30,580 |
| A successor committed its predecessor's entry | 21,984 |
| A fill resumed from a checkpoint | 19,890 |
| A deposed leader applied a later entry | 18,694 |
| A node was added; a node was removed | 12,629; 5,386 |
| A stale checkpoint; swap; rollback was fenced | 5,394; 4,310; 2,081 |
| A half-sent write was abandoned | 1,147 |
| A generation's start was void | 105 |
| A swap was void | 48 |
| A stale start of a generation; placement was fenced | 15; 12 |
