# Any replica scans pieces of a backfill

**Problem.** On forty machines at `f18330ba` the mean machine was 36-48% busy during a change, as each stage waited for the slowest. [Moving leaders by speed](leaders-by-speed.md) was meant to
mend that. It made 48 generations in 30 minutes, and left up to six machines without a shard.

## The design
A follower holds the same files as its leader, and from the next checkpoint on also a backfill's snapshot. It is then just like a generation that resumes: it reads between keys that
it has not chosen, from runs that a checkpoint wrote. So no operator changed. `LoanMessage` has the protocol and its safety argument.

| Choice | Taken | Why not the other |
|---|---|---|
| Whose range has a follower's rows | The leader's. The follower says that it is done once all shards have acknowledged them | In its own range, its END would have to wait for whether it is still wanted. That costs every short backfill a round trip |
| Who begins | The leader names a scan, and the follower asks when its own pieces have run out | A follower that asks blindly opens snapshots in vain, and cannot know who is furthest behind |
| Which checkpoint | Any of this generation that the follower has staged | Waiting until it is recorded and installed adds a probe, and the files are the same |
| A follower fails | The generation ends, as for any member | Taking a loan back needs its rows kept apart on all shards until it is done |

Nothing is sent before the first checkpoint after a backfill's start, or while the leader has less than about a second left.

## Figures
These are in simulation, where a task keeps a core busy for the rows that it has read, by its machine's speed.

`BorrowedPiecesTest`: four nodes, one at a fifth of the speed. One change, in seconds.

| | |
|---|--:|
| All at full speed | 4.5 |
| No loans | 17.9 |
| Loans, answered by a task on the leader's backfill threads | 10.5 |
| **Loans, answered on a thread for reads** | **5.9** |

`FortyMachines`, with 16 nodes at the speeds of the real run, for 220 s. A sound machine scans for 10 s. Epochs take 0.3 of it, and a follower pays a quarter of a shard's scan for its copies.
Moving a leader costs its handover and a slow first epoch, but no cold files. One seed.

| | A change, s | New generations |
|---|--:|--:|
| Neither | 41.5 | 0 |
| Leaders by speed | 39.4 | 4 |
| Both | 36.2 | 4 |
| **Loans** | **29.6** | 0 |

So `LeaderBalancer` and `NodeSpeeds` were deleted. They are in `c1ad8fcb`, with which `spikes/uneven-machines` builds.

With the two changes below and the leader's real pace, a change takes 25.5 s in the first 100 s, which is what `FortyMachinesTest` runs.

The promise check's `borrowers` kills, pauses and cuts off real followers during a loan. In the last of [its runs](promise-audit.md) all six faults met one, and every promise held.

## On forty machines
[One run](forty-machines-with-one-window.md) had loans among many other changes, and none ran beside it without, so it shows no gain by itself. It had 2 generations, where the last had 48, and no wrong answer.

- On one profiled node, 13% of the backfills' time went to borrowed pieces.
- Five machines lost 40-49% of their time. In each stage the busiest node was still busy 1.5 to 3 times as long as the mean: mostly one of those, or the one with the hottest key.
- The changes' backfills took 10,000 core-seconds, which is 63 s of all cores. They were waited for for 211 s.

So stages do still wait for slow machines. Most last 5 to 12 s, of which help can shorten only the end, and sorts cannot move. Two changes came after that run, and have been tried only in tests.
A follower that was slow with its own pieces now borrows little. And a difference that its leader has not begun can be lent; before, it counted as no work, though it is the best to lend, as no copy is loaded twice.

With four processes on crowded cores, one of them with a third of the threads, followers read 17M rows of `parcels` at 12M, and the backfills took 18% more processor time than without loans. The times to live were noise.

## What else the cores waited for
- **The first checkpoint.** Each migration's scans paused after 0.75 s until a checkpoint had their first range: 4 to 6 s on all nodes, in those runs. That is for [failovers within seconds of each other](bugs/close-failovers-kept-nothing.md),
  so a generation that has lasted 10 s now skips it. A failover in a migration's first seconds then costs what one in its middle does.
- **A disk that stalls.** Six times in the real run one node's flush took half a second or more. Each time its shards moved away and back, and once the handover took over 10 s, so all went back to a checkpoint.
  No epoch waits for a flush. So the shards now stay unless the disk is still slow 4 s later, and the handover has a minute. The price: a disk that hangs for good keeps its shards for 7 s, and not 3, or for 4 s if epochs have to read from it.

## Wrong guesses
- **That lending could be one more task of the leader's.** The leader that needs help is the one whose threads are slowest to come free. Followers waited 0.5-0.8 s for each loan of 0.12 s.
- **That processor time tells how much a leader has left.** With real processes on a crowded machine, three changes of 7 to 9 s called nobody. The leader now multiplies it by how much longer its scans have really taken.

## What is left
- Only a shard's two followers can help, and a node has about four partners. Two slow machines in one set share them.
- The leader still sorts and writes all its shards' rows, and rows that would have stayed on their shard now cross the network.
- A pass that [cannot be cut](cheaper-passes.md#differences-in-pieces) stays with its leader.

Followers now [help before their own pieces have run out](waits-between-stages.md).
